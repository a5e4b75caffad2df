#pragma once

#include <linux/pkt_sched.h>

#include "linux/bpf/addresses.hpp"
#include "linux/bpf/frames.hpp"

// Keeps each neighbour's Watch up to date, and sends its keepalives. One is an Ethernet frame of a type of
// its own, whose contents mean nothing. A link with no Ethernet header has none, and its daemons check it.
namespace tidemesh::bpf {

// IEEE 802's first for local experiments.
constexpr __u16 kKeepaliveType = 0x88b5;
// The priority of a copy that is on its way out, to be made into one.
constexpr __u32 kBecomesKeepalive = 0x6b656570;

// Of the neighbour whose MAC address is at that offset of the frame.
INLINE const __u8* place_of(__sk_buff* frame, bool ethernet, __u64 offset) {
  HopKey key{.interface = frame->ifindex};
  if (ethernet) helper<BPF_FUNC_skb_load_bytes>(frame, offset, key.mac, ETH_ALEN);
  return lookup<__u8>(&places, &key);
}

INLINE void watch_sent(__u8 place, __u64 now) {
  const Alert alert{place, tables.watches[place].on_sent(now)};
  if (alert.alarm != Alarm::none) helper<BPF_FUNC_ringbuf_output>(&alerts, &alert, sizeof alert, __u64{0});
}

// A daemon's probe, or its answer, begins with the sender's identity. The answer needs no keepalive.
INLINE bool is_probe(__sk_buff* frame, const Packet& packet) {
  constexpr __u32 kHeaders = 8 + 4;
  constexpr __u8 kIdentity = 224;
  constexpr __u8 kProbe = 225;
  constexpr __u8 kAsks = 1;
  __u8 tlv[3]{};
  if (!packet.v6 || packet.port(frame) != kBabelPort) return false;
  if (!load(frame, packet.payload + kHeaders, tlv) || tlv[0] != kIdentity) return false;
  return load(frame, packet.payload + kHeaders + 2 + tlv[1], tlv) && tlv[0] == kProbe &&
         (tlv[2] & kAsks) != 0;
}

// For each IP packet that comes in from the mesh.
INLINE void watch_heard(__sk_buff* frame, const Packet& packet, bool ethernet) {
  const __u8* place = place_of(frame, ethernet, ETH_ALEN);
  if (place == nullptr) return;
  Watch& watch = tables.watches[*place];
  const auto now = helper<BPF_FUNC_ktime_get_ns, __u64>();
  const bool answerable = ethernet && frame->pkt_type == PACKET_HOST;
  if (stays_on_link(packet)) {
    watch.on_heard(now);
    if (!answerable || !is_probe(frame, packet) || !watch.on_probe(now)) return;
  } else if (!watch.on_phones_packet(now, frame->len) || !answerable) {
    return;
  }
  const __u32 priority = priority_of(frame);
  frame->priority = kBecomesKeepalive;
  helper<BPF_FUNC_clone_redirect>(frame, frame->ifindex, __u64{0});
  frame->priority = priority;
}

// For any other frame that does.
INLINE int take_keepalive(__sk_buff* frame) {
  if (frame->protocol != swapped(kKeepaliveType) || is_of_a_vlan(frame)) return kPass;
  if (const __u8* place = place_of(frame, true, ETH_ALEN))
    tables.watches[*place].on_keepalive(helper<BPF_FUNC_ktime_get_ns, __u64>());
  return TC_ACT_STOLEN;
}

INLINE bool becomes_keepalive(__sk_buff* frame) { return priority_of(frame) == kBecomesKeepalive; }

// Linux cuts no frame short of its transport header, or of a checksum that is still to be finished.
INLINE int make_keepalive(__sk_buff* frame) {
  constexpr __u32 kShort = 50;
  constexpr __u32 kPastAllHeaders = 146;
  ethhdr came;
  if (!load(frame, 0, came) || (!resize(frame, kShort) && !resize(frame, kPastAllHeaders)))
    return TC_ACT_SHOT;
  frame->priority = TC_PRIO_CONTROL;
  return store(frame, 0, came.h_source) && store(frame, ETH_ALEN, came.h_dest) &&
                 store(frame, 2 * ETH_ALEN, swapped(kKeepaliveType))
             ? kPass
             : TC_ACT_SHOT;
}

}  // namespace tidemesh::bpf
