#pragma once

#include "linux/bpf/addresses.hpp"
#include "linux/bpf/frames.hpp"

// A border that knows its uplink's rate has phones' packets wait their turn on a link to itself, as they do
// for a neighbour. mesh_out runs at its entrance, and mesh_in at its exit.
namespace tidemesh::bpf {

// Tells a phone's entries for this queue from those for links, in Usage and Backlogs.
constexpr __u32 kAtUplink = 1 << 23;

// A connection stays backlogged until one of its packets is not.
INLINE bool is_backlogged_at_uplink(__u32 phone, __u32 ports) {
  return tables.outlets[kHops + UplinkQueue::down].ns_per_byte != 0 &&
         tables.backlogs.has(phone ^ kAtUplink, ports);
}

// Packets pass by a queue that has been removed.
INLINE bool has_uplink_queue(__sk_buff* frame, UplinkQueue::Direction direction) {
  return tables.outlets[kHops + direction].ns_per_byte != 0 && mtu_of(frame, tables.queue.entrance) != 0;
}

INLINE int wait_for_uplink() { return helper<BPF_FUNC_redirect>(tables.queue.entrance, __u64{0}); }

INLINE UplinkQueue::Direction direction_of(const Packet& packet) {
  return index_of(packet, packet.destination) == kOutside ? UplinkQueue::up : UplinkQueue::down;
}

// By how much an answer would wait at the provider, if it did not here.
INLINE __u64 wait_for_downloads(__u64 now) {
  const Outlet& outlet = tables.outlets[kHops + UplinkQueue::down];
  return beyond(outlet.empty_at, now);
}

}  // namespace tidemesh::bpf
