#pragma once

#include "linux/bpf/border.hpp"

// Takes a phone's packet from the interface where it enters to the one where it leaves.
namespace tidemesh::bpf {

// More than the usual 64, since a path can be longer than that.
constexpr __u8 kMeshTtl = 254;

// A radio ranks packets by their DSCP, but sends the mesh's multicasts as best effort. So no packet from or
// to a phone may rank above that. Those that ask for less keep their mark: RFC 8622's lower effort, and CS1.
INLINE void limit_to_best_effort(__sk_buff* frame, const Packet& packet, __u32 offset) {
  frame->priority = 0;
  const __u8 dscp = packet.dscp();
  if (dscp > 1 && dscp != 8) packet.clear_dscp(frame, offset);
}

// False if there is no route. A hop with no interface is a route that drops. The pool has such a route, so
// its packets never take a shorter prefix.
INLINE bool find_hop(const Packet& packet, Hop& hop) {
  const __u32 index = index_of(packet, packet.destination);
  const __u16 entry = index == kOutbound ? anchor_of(packet.destination) : host_entry(index);
  if ((entry & kLocal) != 0) {
    const __u64 mac = tables.phones[entry % kPhones];
    hop.interface = mac != 0 ? tables.access : 0;
    __builtin_memcpy(hop.macs, &mac, ETH_ALEN);
    __builtin_memcpy(hop.macs + ETH_ALEN, tables.gateway_mac, ETH_ALEN);
    return true;
  }
  const Destination key{kDestinationBits, packet.v6, packet.destination};
  const __u8* place = entry != 0 ? &tables.anchor_hops[entry % kAnchors] : lookup<__u8>(&prefixes, &key);
  if (place != nullptr) hop = tables.hops[*place];
  return place != nullptr;
}

INLINE bool is_in_tunnel(const Hop& hop) {
  __u64 mac = 0;
  __builtin_memcpy(&mac, hop.macs, ETH_ALEN);
  return mac == 0;
}

// A tunnel such as GRE may know that its path is narrower than its MTU. It tells an IPv4 packet's sender only
// if the packet has a route. This attaches one, by that interface whatever the kernel's rules say.
INLINE int send_with_route(__sk_buff* frame, const Hop& hop) {
  helper<BPF_FUNC_skb_change_type>(frame, PACKET_HOST);
  return helper<BPF_FUNC_redirect_neigh>(hop.interface, __u64{0}, __u64{0}, __u64{0});
}

// Why a packet could not simply be sent on or dropped.
enum class Snag : __u32 { none, no_route, out_of_hops, too_long };

struct Outcome {
  int verdict;  // if there is no snag
  Snag snag;
  __u32 mtu;  // if it is too long
};

// Every packet from or to a phone comes here, with an Ethernet header. `ttl` is the one that it is to leave
// with. At a snag it is left as it was.
INLINE Outcome forward(__sk_buff* frame, const Packet& packet, __u8 ttl) {
  if (ttl == 0) return {.snag = Snag::out_of_hops};
  Hop hop;
  if (!find_hop(packet, hop)) {
    const int verdict = tables.way_out == WayOut::open ? leave_district(frame, packet) : kNoWay;
    return {verdict, verdict == kNoWay ? Snag::no_route : Snag::none};
  }
  if (hop.interface == 0) return {drop(no_route)};
  const __u32 length = length_on_link(frame, packet);
  if (length > IPV6_MIN_MTU) {
    const __u32 mtu = mtu_of(frame, hop.interface);
    if (length > mtu) return mtu != 0 ? Outcome{0, Snag::too_long, mtu} : Outcome{drop(no_route)};
  }
  if (!store(frame, 0, hop.macs)) return {drop(not_routable)};
  if (ttl != packet.ttl) packet.set_ttl(frame, ETH_HLEN, ttl);
  if (hop.interface == tables.access) limit_to_best_effort(frame, packet, ETH_HLEN);
  if (length > IPV6_MIN_MTU && !packet.v6 && is_in_tunnel(hop)) return {send_with_route(frame, hop)};
  return {helper<BPF_FUNC_redirect, int>(hop.interface, __u64{0})};
}

// A tunnel would carry a short frame's padding as if it were a part of the packet. A merged packet of over
// 64 kB states no length.
INLINE bool cut_to_length(__sk_buff* frame, const Packet& packet) {
  return frame->len <= ETH_HLEN + packet.length || frame->gso_size != 0 || resize(frame, packet.length);
}

// For a packet that has arrived, and passed the guards. Snags are rare, and left to hub_out. So is every
// packet until this daemon takes over, since the hub still has the last daemon's program and routes.
INLINE int relay(__sk_buff* frame, const Packet& packet) {
  const __u8 ttl = packet.ttl != 0 ? packet.ttl - 1 : 0;
  if (!cut_to_length(frame, packet)) return drop(not_routable);
  if (tables.in_charge != 0) {
    const Outcome outcome = forward(frame, packet, ttl);
    if (outcome.snag == Snag::none) return outcome.verdict;
  }
  packet.set_ttl(frame, ETH_HLEN, ttl);
  return go_out_by_hub();
}

}  // namespace tidemesh::bpf
