#pragma once

#include "linux/bpf/bindings.hpp"
#include "linux/bpf/border.hpp"
#include "linux/bpf/folding.hpp"

// A provider may send an untranslated answer to any border that has the prefix, but only the one that let the
// question out can tell that it is an answer. So a border copies each *stray*, whose flow it does not know,
// to the others, and their firewalls judge it.
namespace tidemesh::bpf {

// Of a copy on its way to hub_out, beside the 24 bits of a border's id.
constexpr __u32 kStrayPriority = 0x73000000;

// An IPv6 stray's source begins as a multicast address, and the byte that it had ends its flow label. No
// kernel forwards from such a source. In IPv4 its wrapping says that this is its last stop.
constexpr __u8 kStrayByte = 0xff;
constexpr __u32 kEndOfLabelAt = ETH_HLEN + 3;

INLINE bool is_marked_as_stray(const Packet& packet) {
  if (packet.v6) return swapped(packet.source.words[0]) >> 24 == kStrayByte;
  return packet.wrapping.purpose() == Purpose::last_stop && index_of(packet, packet.source) == kOutside;
}

INLINE bool move_byte(__sk_buff* frame, __u32 from, __u32 to) {
  __u8 byte = 0;
  return load(frame, from, byte) && store(frame, to, byte, BPF_F_RECOMPUTE_CSUM);
}

INLINE bool restore_source(__sk_buff* frame, Packet& packet) {
  return !packet.v6 || (move_byte(frame, kEndOfLabelAt, kSourceAt) && load(frame, kSourceAt, packet.source));
}

// The answers to a border's pings show where the prefix is routed, so they stay where they come.
INLINE bool may_stray(const Packet& packet) {
  const __u32 to = index_of(packet, packet.destination);
  if (to == kOutbound) return owner_of(packet, packet.destination) != tables.outbound;
  return is_for_phone(packet) || (to == kCheckSource && packet.protocol == IPPROTO_TCP);
}

INLINE const auto& peers_for(const Packet& packet) { return tables.peer_borders[opaque(!packet.v6) % 2]; }

// For a packet from the uplink.
INLINE bool is_stray(__sk_buff* frame, const Packet& packet) {
  return peers_for(packet)[0] != 0 && !packet.options && !packet.wrapped && !packet.detoured() &&
         index_of(packet, packet.source) == kOutside && may_stray(packet) &&
         (packet.fragment != 0 || role_of_answer(frame, packet) == Role::query ||
          !has_passed_lately(owner_of(packet, packet.destination), fingerprint_of_answer(frame, packet)));
}

INLINE void copy_stray(__sk_buff* frame, const Packet& packet) {
  const __u32 priority = priority_of(frame);
  for (const __u32 exit : peers_for(packet)) {
    if (exit == 0) break;
    frame->priority = kStrayPriority | exit % kExit;
    helper<BPF_FUNC_clone_redirect>(frame, tables.hub, __u64{0});
  }
  frame->priority = priority;
}

INLINE bool is_copy_of_stray(__sk_buff* frame) {
  return is_border() && priority_of(frame) / kExit == kStrayPriority / kExit && tables.uplink != 0 &&
         frame->ingress_ifindex == tables.uplink;
}

// Of the way to that border, or 0.
INLINE __u32 mtu_for_stray(__sk_buff* frame) {
  const __u32 interface = hop_to_router(priority_of(frame) % kExit).interface;
  return interface != 0 ? mtu_of(frame, interface) : 0;
}

INLINE int send_stray(__sk_buff* frame, Packet& packet, __u8 ttl, bool has_room) {
  packet.wrapping = Wrapping::of(priority_of(frame), packet.v6 ? Purpose::straight : Purpose::last_stop, 0);
  const Hop& hop = hop_to_router(packet.wrapping.router());
  if (hop.interface == 0) return drop(no_route);
  packet.set_ttl(frame, ETH_HLEN, ttl);
  const bool marked = !packet.v6 || (move_byte(frame, kSourceAt, kEndOfLabelAt) &&
                                     store(frame, kSourceAt, __u8{kStrayByte}, BPF_F_RECOMPUTE_CSUM));
  if (!marked || (!has_room && !load(frame, kSourceAt, packet.source))) return drop(not_routable);
  if (!(has_room ? wrap(frame, packet) : fold(frame, packet)) || !store(frame, 0, hop.macs))
    return drop(not_routable);
  return helper<BPF_FUNC_redirect>(hop.interface, __u64{0});
}

INLINE int take_stray(__sk_buff* frame, Packet& packet) {
  if (tables.way_out != WayOut::open || !may_stray(packet)) return drop(no_route);
  return unwrap(frame, packet) && restore_source(frame, packet) ? come_in_latched(frame) : drop(not_routable);
}

}  // namespace tidemesh::bpf
