#pragma once

#include <vector>

#include "linux/kernel/exits.hpp"

namespace tidemesh::os {

struct RouteOut {
  size_t far = 0;  // one of far_away() that takes it
  std::vector<Exit> exits;
};

// Asks the kernel's rules and routes where a packet from `phone` for the internet would leave, if it came in
// by the `hub` and had that firewall mark. Nowhere if there is no route, or only one of the mesh's.
RouteOut route_out(Netlink& netlink, const Prefix& phone, int hub, uint32_t mark);

}  // namespace tidemesh::os
