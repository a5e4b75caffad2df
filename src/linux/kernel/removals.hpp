#pragma once

#include "linux/io/event_loop.hpp"
#include "linux/kernel/programs.hpp"

namespace tidemesh::os {

// Notices when another program removes a route, rule, nexthop object or filter of ours.
class Removals {
 public:
  // `own` is the socket that makes the daemon's own changes.
  Removals(EventLoop& loop, const Netlink& own, const Programs& programs, std::function<void()> on_removal);

 private:
  bool concerns_us(const nlmsghdr& notice) const;

  const Programs& programs_;
  Netlink notices_;
};

}  // namespace tidemesh::os
