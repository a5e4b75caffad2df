#pragma once

#include "linux/bpf/steering.hpp"

// A border that does not track a connection cannot know that no other does. So it marks its reset as a
// refusal, and the phone's router gives that to its daemon, which asks the others (docs/exits.md).
namespace tidemesh::bpf {

// Of a reset that is meant for the phone. The kernel's own have none.
constexpr __u16 kFinalWindow = 1;

// A reset in IPv4 that acknowledges nothing, as one that answers a segment.
INLINE bool load_bare_reset(__sk_buff* frame, const Packet& packet, TcpHeader& tcp) {
  return packet.length == sizeof(iphdr) + sizeof tcp && !packet.v6 && packet.protocol == IPPROTO_TCP &&
         packet.payload != 0 && load(frame, packet.payload, tcp) && tcp.flags == kReset;
}

INLINE void stamp_reset(__sk_buff* frame, const Packet& packet, TcpHeader& tcp, __u16 window, __u32 exit) {
  const __u32 rest = ~sum_of(tcp);
  tcp.window = swapped(window);
  tcp.acknowledged = swapped(exit);
  const __u32 change = sum_of(tcp, rest);
  if (store(frame, packet.payload, tcp))
    helper<BPF_FUNC_l4_csum_replace>(frame, packet.payload + __builtin_offsetof(TcpHeader, checksum),
                                     __u64{0}, __u64{change}, __u64{0});
}

// For a packet that this border's kernel has made. Its own services' resets are final.
INLINE void mark_refusal(__sk_buff* frame, const Packet& packet) {
  TcpHeader tcp;
  if (load_bare_reset(frame, packet, tcp) && tcp.window == 0 &&
      lookup<__u8>(&own_addresses, &packet.source) == nullptr)
    stamp_reset(frame, packet, tcp, kRefusalWindow, own_exit());
}

// No flow decides the exit to such a network.
VERIFIED_ONCE bool has_one_exit(__u32 address) {
  const Destination key{kDestinationBits, 0, {{0, 0, swapped(0xffffU), address}}};
  const __u32* exit = lookup<__u32>(&network_exits, &key);
  return exit != nullptr && *exit != 0 && *exit < kKeepsConnections;
}

INLINE bool is_refusal_for_guest(__sk_buff* frame, const Packet& packet) {
  TcpHeader tcp;
  return load_bare_reset(frame, packet, tcp) && tcp.window == swapped(kRefusalWindow) &&
         tables.steering.wraps != 0 && is_hosted(swapped(packet.destination.words[3])) &&
         !has_one_exit(packet.source.words[3]);
}

// The daemon gets it as it is to be delivered, should no border have the connection.
INLINE int catch_refusal(__sk_buff* frame, const Packet& packet) {
  HubHeader header{swapped(packet.destination.words[3]), fingerprint_of_answer(frame, packet)};
  TcpHeader tcp;
  if (!load(frame, packet.payload, tcp)) return drop(not_routable);
  header.exit = swapped(tcp.acknowledged) | kExit | HubHeader::kRefusal;
  stamp_reset(frame, packet, tcp, kFinalWindow, 0);
  copy_guess(frame, header);
  return drop(left_to_daemon);
}

}  // namespace tidemesh::bpf
