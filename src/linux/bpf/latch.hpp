#pragma once

#include "linux/bpf/checks.hpp"
#include "linux/bpf/frames.hpp"

// A border's firewall can be flushed while no daemon runs to put it back. So the programs latch each packet
// that the firewall must judge, by calling its frame a multicast. The kernel forwards no such packet, and
// only the firewall's first rules take the latch off. Unlike a mark, no rule of the operator's overwrites it.
namespace tidemesh::bpf {

INLINE void latch(__sk_buff* frame) {
  if (tables.unlatched == 0) helper<BPF_FUNC_skb_change_type>(frame, PACKET_MULTICAST);
}

// The kernel's own UDP and ping take a latched packet, so one for them also loses its address meanwhile.
INLINE void disguise(__sk_buff* frame, __u32 offset, const Packet& packet) {
  if (tables.unlatched != 0) return;
  store(frame, offset + (packet.v6 ? __builtin_offsetof(ipv6hdr, daddr) : __builtin_offsetof(iphdr, daddr)),
        swapped(disguised(swapped(packet.v6 ? packet.destination.words[0] : packet.destination.words[3]))));
}

// The kernel works the frame's type out anew, from its address.
INLINE int come_in_latched(__sk_buff* frame) {
  constexpr __u8 kGroupBit = 1;
  const int verdict = come_in_by_hub(frame);
  return tables.unlatched != 0 || store(frame, 0, __u8{kGroupBit}) ? verdict : drop(not_routable);
}

// These programs forward until the next daemon has caught up, but it loads its own firewall at once.
INLINE void heed_check(__sk_buff* frame) {
  if (frame->ingress_ifindex == 0 && frame->sk != nullptr && priority_of(frame) != kCheckPriority)
    tables.unlatched = 1;
}

// One with `uplink_check = "route"` sends no checks.
INLINE void heed_babel(__sk_buff* frame, const Packet& packet) {
  if (frame->ingress_ifindex == 0 && priority_of(frame) == kFormerBabelPriority &&
      packet.ports(frame) >> 16 == kBabelPort)
    tables.unlatched = 1;
}

}  // namespace tidemesh::bpf
