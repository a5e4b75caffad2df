#pragma once

#include <vector>

#include "linux/kernel/links.hpp"

namespace tidemesh::os {

// Changes settings that others own too, and lists the old values in a file. The file outlives the daemon,
// so that a restart does not take our own values for the old ones.
class Undo {
 public:
  Undo(std::string path, Netlink& netlink);

  // `name` is a path under /proc/sys/net.
  void set_sysctl(const std::string& name, const std::string& value);
  void set_mac(const Link& link, const Mac& mac);
  void add_mac(const Link& link, const Mac& mac);
  void isolate(const Link& port);
  void add_address(const Link& link, const LinkAddress& address);
  void note_programs(const Link& link);

  // Puts everything back, newest first, and removes the file.
  void restore();

 private:
  struct Entry {
    std::string kind;
    std::string subject;
    std::string value;
  };

  void note(const Entry& entry);
  void restore(const Entry& entry, const Link& link);

  std::string path_;
  Netlink& netlink_;
  std::vector<Entry> entries_;
};

std::string read_sysctl(const std::string& name);

}  // namespace tidemesh::os
