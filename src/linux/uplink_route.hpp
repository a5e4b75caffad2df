#pragma once

#include <vector>

#include "linux/kernel/exits.hpp"

namespace tidemesh::os {

// Addresses that only a default route should cover. They are looked up, and get no packets. The phones'
// table must throw them, so that the answer is the same whether or not the uplink is in use.
// There are three, so that a route of the operator's for any one is outvoted.
std::array<Prefix, 3> far_away(bool v4);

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
