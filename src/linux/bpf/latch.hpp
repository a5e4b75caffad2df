#pragma once

#include "linux/bpf/checks.hpp"
#include "linux/bpf/frames.hpp"

// A border's firewall can be flushed while no daemon runs to put it back. So the programs latch each packet
// that the firewall must judge, by calling its frame a multicast. The kernel forwards no such packet, and
// only the firewall's first rules take the latch off. Unlike a mark, no rule of the operator's overwrites it.
namespace tidemesh::bpf {

INLINE void latch(__sk_buff* frame) { helper<BPF_FUNC_skb_change_type>(frame, PACKET_MULTICAST); }

// The kernel's own UDP and ping take a latched packet, so one for them also loses its address meanwhile.
INLINE void disguise(__sk_buff* frame, __u32 offset, const Packet& packet) {
  store(frame, offset + (packet.v6 ? __builtin_offsetof(ipv6hdr, daddr) : __builtin_offsetof(iphdr, daddr)),
        swapped(disguised(swapped(packet.v6 ? packet.destination.words[0] : packet.destination.words[3]))));
}

// The kernel works the frame's type out anew, from its address.
INLINE int come_in_latched(__sk_buff* frame) {
  constexpr __u8 kGroupBit = 1;
  const int verdict = come_in_by_hub(frame);
  return store(frame, 0, __u8{kGroupBit}) ? verdict : drop(not_routable);
}

}  // namespace tidemesh::bpf
