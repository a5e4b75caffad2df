#pragma once

#include <vector>

#include "linux/kernel/features.hpp"
#include "linux/kernel/latches.hpp"
#include "linux/kernel/links.hpp"
#include "linux/kernel/mesh_points.hpp"
#include "linux/kernel/sysctls.hpp"

namespace tidemesh::os {

// Changes settings that others own too, and lists the old values in a file. The file outlives the daemon,
// so that a restart does not take our own values for the old ones.
class Undo {
 public:
  Undo(std::string path, Netlink& netlink);

  Sysctls& sysctls() { return sysctls_; }

  // Each of these says that the setting is still wanted, and changes it only if it differs.
  // `name` is a path under /proc/sys/net. True if it differed.
  bool set_sysctl(const std::string& name, const std::string& value);
  void keep_sysctl(const std::string& name) { want({"sysctl", name}, false); }  // without looking at it
  void set_mac(const Link& link, const Mac& mac);
  void add_mac(const Link& link, const Mac& mac);
  void isolate(const Link& port);
  void stop_proxying(const Link& port);
  void stop_snooping(const Link& bridge);
  void stop_searching(const Link& radio);
  void turn_off(const Link& link, std::span<const std::string_view> features);
  void keep_down(const Link& link);
  void add_address(const Link& link, const LinkAddress& address);
  void keep_address(const Link& link, const Prefix& address);  // which the link has
  void note_programs(const Link& link);
  // An earlier daemon's will do. True if the link had none, and this Linux has such programs.
  bool latch(const Link& link, const Program& program);
  void note_firewall() { want({"firewall", "all", "0"}, true); }
  void keep_firewall() { want({"firewall", "all"}, false); }  // if one was noted

  // Whether this daemon or an earlier one found the sysctl with another value.
  bool has_changed(const std::string& name) const;
  // For a value that someone else has set since, and that is to stay.
  void forget_sysctl(const std::string& name);

  // Puts back what has not been asked for since the last call, which bounds the list. `spares` is given an
  // interface's name, or "all". Of one that it spares, this only ends keep_down() and latch(), and forgets
  // addresses that have gone.
  using Spares = std::function<bool(const std::string&)>;
  void sweep(const std::vector<Link>& links, const std::vector<LinkAddress>& addresses, const Spares& spares);
  // Puts back all that has not been asked for, newest first, and removes the file if nothing is left.
  void restore();

 private:
  struct Entry {
    std::string link() const;
    uint32_t number() const { return std::strtoul(value.c_str(), nullptr, 10); }

    std::string kind;
    std::string subject;
    std::string value;
    bool wanted = false;
  };

  bool want(Entry entry, bool differs);
  void restore(const Entry& entry, const Link* link, const std::vector<LinkAddress>& addresses);
  void save() const;

  std::string path_;
  Netlink& netlink_;
  Sysctls sysctls_;
  Features features_;
  MeshPoints mesh_points_;
  std::vector<Entry> entries_;
};

}  // namespace tidemesh::os
