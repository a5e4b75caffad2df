#pragma once

#include "linux/kernel/networks.hpp"
#include "linux/kernel/routing_tables.hpp"

// The guards' lookup does not see what some of other programs' rules do: it runs before a firewall marks the
// packet, and for IPv6 it stops at a throw route and takes a suppressed one.
namespace tidemesh::os {

// Rules of ours, each just before such a rule, that leave it no way which the guards would have refused.
struct Cover {
  std::vector<Rule> rules;             // in their order
  std::map<RouteKey, uint8_t> routes;  // of their tables, by type
  bool complete = true;
};

// What phones may reach from this router, outside the mesh.
struct WayOut {
  int uplink;
  const Networks& networks;
};

// It is empty on a router that has no such rule.
Cover read_cover(Netlink& netlink, const Pool& pool, const std::vector<OthersRule>& others,
                 const std::optional<WayOut>& way_out);

}  // namespace tidemesh::os
