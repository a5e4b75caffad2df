#pragma once

#include <optional>
#include <vector>

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

inline const char* family_name(const Prefix& prefix) { return prefix.v4 ? "IPv4" : "IPv6"; }

// Addresses that only a default route should cover. They stand for the internet, and get no packets.
// There are three, so that a route of the operator's for any one is outvoted.
inline constexpr size_t kFarAway = 3;
std::array<Prefix, kFarAway> far_away(bool v4);

// One next hop of a route.
struct Exit {
  int link = 0;
  std::optional<Prefix> gateway;  // none on a point-to-point link
  bool operator==(const Exit&) const = default;
};

// The live next hops of a unicast route, in whichever form the kernel gives them.
class Exits {
 public:
  Exits() = default;
  explicit Exits(const Attributes& route);

  // Asks about a nexthop object, so it is not for the middle of another question.
  std::vector<Exit> list(Netlink& netlink) const;

 private:
  uint32_t object_ = 0;
  std::vector<Exit> named_;
};

// Whether the routes by that interface take the address for a neighbour's: it is on the link, or is the way
// to the internet.
bool is_neighbour_on(Netlink& netlink, int link, const Prefix& address);

}  // namespace tidemesh::os
