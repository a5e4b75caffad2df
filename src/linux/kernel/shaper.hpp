#pragma once

#include <map>
#include <set>

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

// The queues in which phones' packets wait for a neighbour's pace: an HTB queueing discipline on each mesh
// interface. mesh_out names each packet's class. Control packets have none, and so pass every queue.
//
// A neighbour has a parent class with the pace, and a class under it for each queue. The sparse lane's never
// waits, but is charged to the parent. The bulk lane's have no rate of their own, and borrow what is left in
// turn.
class Shaper {
 public:
  // `inherited` says that the last daemon's classes are there, with the paces of other neighbours.
  Shaper(Netlink& netlink, bool inherited) : netlink_(netlink), inherited_(inherited) {}
  ~Shaper() { netlink_.finish(); }
  Shaper(const Shaper&) = delete;
  Shaper& operator=(const Shaper&) = delete;

  // `place` is the neighbour's in bpf::Tables::outlets. `held` is the outlet's count of bytes that had to
  // wait or were dropped. The kernel is told of a pace only if that has grown, since each change takes a lock
  // that all its namespaces share, and most links never need a queue.
  void follow(int link, uint8_t place, uint32_t ns_per_byte, uint32_t held);
  // The kernel drops a link's packets while it changes the root queue, so that is done before any route uses
  // it.
  static void attach(Netlink& netlink, int link);
  static void remove(Netlink& netlink, int link);

 private:
  struct Seen {
    int link = 0;
    uint32_t ns_per_byte = 0;  // that the kernel has
    uint32_t held = 0;
  };

  // Whatever is missing is made.
  void set_pace(const Netlink::Attempt& attempt, int link, uint8_t place, uint32_t ns_per_byte);
  static int build(const Netlink::Attempt& attempt, int link, uint8_t place, uint32_t ns_per_byte);

  Netlink& netlink_;
  const bool inherited_;
  std::map<uint8_t, Seen> seen_;  // by place
  std::set<int> refused_;         // links that the log has named; only set_pace uses it
};

}  // namespace tidemesh::os
