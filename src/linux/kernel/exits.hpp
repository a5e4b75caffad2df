#pragma once

#include <optional>
#include <vector>

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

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

}  // namespace tidemesh::os
