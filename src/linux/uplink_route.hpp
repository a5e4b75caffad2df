#pragma once

#include <optional>
#include <vector>

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

// An address that only a default route should cover. It is looked up, and nothing is sent to it. The phones'
// table must throw it, so that the answer is the same whether or not the uplink is in use.
Prefix far_away(bool v4);

// One next hop of a route.
struct Exit {
  int link = 0;
  std::optional<Prefix> gateway;  // none on a point-to-point link
  bool operator==(const Exit&) const = default;
};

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
