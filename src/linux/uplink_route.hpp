#pragma once

#include <vector>

#include "linux/kernel/exits.hpp"

namespace tidemesh::os {

// Asks the kernel's rules and routes where a packet from `phone` for the internet would leave, if it came in
// by the interface `entrance` and had that firewall mark. Nowhere if there is no route, or only one of the
// mesh's.
std::vector<Exit> exits_for(Netlink& netlink, const Prefix& phone, int entrance, uint32_t mark);

// An interface's counts of packets.
struct Tally {
  uint64_t sent = 0;
  uint64_t received = 0;
};
Tally tally_of(Netlink& netlink, int link);

}  // namespace tidemesh::os
