#pragma once

#include <set>
#include <string>
#include <vector>

#include "linux/kernel/links.hpp"

namespace tidemesh::os {

// An nftables table that closes what a lost filter would open while no daemon runs. It knows interfaces by
// their names, so it outlasts them and their queues. A flush of the firewall in turn leaves the filters.
class Backstop {
 public:
  enum class Kind : uint8_t {
    ports,    // the router's own, which only a frame that the guard has passed may reach
    bridging  // from one phone's port to another's
  };

  explicit Backstop(Kind kind) : kind_(kind) {}

  bool stands() const;
  // These wait for nft if the table differs or has gone. A failure to load it is a fault.
  void close_ports(const Link& access, const std::vector<Link>& ports);
  void part(const std::vector<Link>& ports, const std::vector<Link>& links);
  void mend();
  void remove();
  static void remove_all();

 private:
  void keep(const std::string& rules);
  void load();

  const Kind kind_;
  std::string rules_;
  std::set<std::string> parted_;
  bool loaded_ = false;
};

}  // namespace tidemesh::os
