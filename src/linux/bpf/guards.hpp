#pragma once

#include "linux/bpf/addresses.hpp"

// What a phone may reach of a router, and of the networks behind a border.
namespace tidemesh::bpf {

INLINE bool is_border() { return has_uplink != 0; }

INLINE Reach reach_of(const Address& address) {
  const PrefixKey key{128, address};
  const Reach* reach = lookup<Reach>(&networks, &key);
  return reach != nullptr ? *reach : Reach::internet;
}

INLINE bool is_open(Reach reach) {
  return reach == Reach::open || reach == Reach::open_resolver || reach == Reach::public_open ||
         reach == Reach::public_open_resolver;
}

INLINE bool is_resolver(Reach reach) {
  return reach == Reach::resolver || reach == Reach::open_resolver || reach == Reach::public_resolver ||
         reach == Reach::public_open_resolver;
}

INLINE bool is_internet(Reach reach) { return reach == Reach::internet || reach >= Reach::public_resolver; }

INLINE bool is_dns(__u16 port) { return port == 53 || port == 853; }

// What an allowed flow needs beside its own packets. Routers' errors, such as "packet too big", come from the
// gateway's address, which no phone may send from.
INLINE bool serves_a_flow(__sk_buff* frame, const Packet& packet) {
  return packet.is_later_fragment() ||
         (index_of(packet, packet.source) == kGateway && packet.is_icmp_error(frame));
}

INLINE bool suits_resolver(__sk_buff* frame, const Packet& packet) {
  return is_dns(packet.port(frame)) || packet.is_ping(frame) || serves_a_flow(frame, packet);
}

INLINE bool is_for_portal_or_resolver(__sk_buff* frame, const Packet& packet) {
  const PrefixKey key{128, packet.destination};
  return lookup<__u8>(&garden, &key) != nullptr ||
         (is_resolver(reach_of(packet.destination)) && suits_resolver(frame, packet));
}

// Of the router itself, a phone may reach only the gateway's ping, the open ports, and a border's resolver.
INLINE bool suits_router(__sk_buff* frame, const Packet& packet) {
  const __u32 index = index_of(packet, packet.destination);
  // No phone can send there, and a provider's router may have an address inside the pool.
  if (index == kOutbound) return packet.is_later_fragment() || packet.is_icmp_error(frame);
  const bool to_gateway = index == kGateway;
  if (to_gateway && packet.is_ping(frame)) return true;
  if (!to_gateway && is_border() && is_resolver(reach_of(packet.destination)) &&
      suits_resolver(frame, packet))
    return true;
  if ((to_gateway || tables.open_ports[0] != 0) && serves_a_flow(frame, packet)) return true;
  const __u16 port = packet.port(frame);
  if (port == 0) return false;
  for (const __u16 open : tables.open_ports) {
    if (open == port) return true;
  }
  return false;
}

INLINE int guard_router(__sk_buff* frame, const Packet& packet) {
  return suits_router(frame, packet) ? kPass : drop(management);
}

}  // namespace tidemesh::bpf
