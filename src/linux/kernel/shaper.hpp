#pragma once

#include <set>

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

// The queues in which phones' packets wait for a neighbour's pace: an HTB queueing discipline on each mesh
// interface. mesh_out names each packet's class. Control packets have none, and so pass every queue.
//
// A neighbour has a parent class with the pace, and a class under it for each lane. The sparse lane never
// waits, but is charged to the parent. The bulk lane has no rate of its own, and borrows what is left.
class Shaper {
 public:
  explicit Shaper(Netlink& netlink) : netlink_(netlink) {}

  // `place` is the neighbour's in bpf::Tables::outlets. Whatever is missing is made.
  void set_pace(int link, uint8_t place, uint32_t ns_per_byte);
  static void remove(Netlink& netlink, int link);

 private:
  int build(int link, uint8_t place, uint32_t ns_per_byte);

  Netlink& netlink_;
  std::set<int> refused_;  // links that the log has named
};

}  // namespace tidemesh::os
