#pragma once

#include "linux/bpf/maps.hpp"

// Whose an address is.
namespace tidemesh::bpf {

constexpr __u32 kOutside = ~0U;
constexpr __u32 kGateway = 1;
// Any router's outbound address, as admin::outbound_addresses makes them. Its packets travel as a phone's.
constexpr __u32 kOutbound = kOutside - 1;
constexpr __u32 kOutboundByte = 240;

INLINE bool to_management(const Packet& packet) {
  return packet.v6 && tables.management != 0 && subnet_of(packet.destination) == tables.management;
}

INLINE bool is_banned(__u64 mac) { return tables.bans != 0 && lookup<__u8>(&bans, &mac) != nullptr; }

// The address's place in the pool.
INLINE __u32 index_of(const Packet& packet, const Address& address) {
  if (packet.v6 && tables.pool6 == 0) return kOutside;
  const __u64 index = packet.v6 ? subnet_of(address) - tables.pool6 : swapped(address.words[3]) - tables.pool;
  const bool outbound = packet.v6 ? index == kGateway && address.words[2] != 0
                                  : swapped(address.words[3]) >> 24 == kOutboundByte;
  if (outbound) return kOutbound;
  return index < tables.size ? index : kOutside;
}

INLINE HostEntry host_at(__u32 index) {
  const __u32 key = index / 2;
  const volatile HostGroup* group = lookup<HostGroup>(&hosts, &key);
  return __builtin_bit_cast(HostEntry, __u32{group != nullptr ? group->entries[index % 2] : 0});
}

INLINE __u16 host_entry(__u32 index) { return host_at(index).place; }

INLINE __u32 own_box() { return tables.outbound % kExit; }

INLINE __u32 router_of(const Address& outbound) { return swapped(outbound.words[3]) & 0xffffff; }

// Of the router with that lasting id, or 0.
VERIFIED_ONCE __u16 anchor_of(__u32 id) {
  if (const __u16 anchor = tables.routers.anchor_of(id)) return anchor;
  const RouterKey key{kRouterKeyBits, id};
  const __u16* anchor = lookup<__u16>(&more_routers, &key);
  return anchor != nullptr ? *anchor : 0;
}

// In the form of Tables::phones.
INLINE __u64 mac_at(__sk_buff* frame, __u32 offset) {
  __u64 mac = 0;
  helper<BPF_FUNC_skb_load_bytes>(frame, offset, &mac, ETH_ALEN);
  return mac;
}

// Of the phone that this place in the pool is delivered to, or 0.
INLINE __u64 mac_of_holder(__u32 index) {
  const __u16 entry = host_entry(index);
  return (entry & kLocal) != 0 ? tables.phones[entry % kPhones] : 0;
}

INLINE bool is_holder(__u32 index, __u64 mac) { return mac != 0 && mac == mac_of_holder(index); }

INLINE bool sent_by_holder(__sk_buff* frame, const Packet& packet) {
  return is_holder(index_of(packet, packet.source), mac_at(frame, ETH_ALEN));
}

// Whether it is for a phone that has a route. With plain routes, only this router's phones have host entries.
INLINE bool is_for_phone(const Packet& packet) {
  const __u32 index = index_of(packet, packet.destination);
  if (index >= tables.size) return false;
  if (host_entry(index) != 0) return true;
  const Destination key{kDestinationBits, packet.v6, packet.destination};
  const PrefixRoute* route = lookup<PrefixRoute>(&prefixes, &key);
  return route != nullptr && route->place != 0;  // the pool's own drops
}

// The router may have an address inside the pool, from a carrier. A phone that is leased it still gets its
// packets.
INLINE bool is_for_router(const Packet& packet) {
  const __u32 index = index_of(packet, packet.destination);
  if (index == kGateway) return true;
  return host_entry(index) == 0 && lookup<__u8>(&own_addresses, &packet.destination) != nullptr &&
         !is_for_phone(packet);
}

INLINE bool stays_on_link(const Packet& packet) {
  if (packet.v6) return swapped(packet.destination.words[0]) >> 25 == 0x7f;
  const __u32 first = swapped(packet.destination.words[3]) >> 24;
  return first >= 224 && first != kOutboundByte;
}

}  // namespace tidemesh::bpf
