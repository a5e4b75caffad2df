#pragma once

#include "linux/bpf/addresses.hpp"

// Where the routes lead a packet.
namespace tidemesh::bpf {

enum class Match : __u32 { none, default_route, longer };

// A hop with no interface is a route that drops. The pool has such a route, so its packets never take a
// shorter prefix.
INLINE Match find_hop(const Packet& packet, Hop& hop, __u32& anchor) {
  const __u32 index = index_of(packet, packet.destination);
  const __u16 entry = index == kOutbound ? anchor_of(router_of(packet.destination)) : host_entry(index);
  if ((entry & kLocal) != 0) {
    const __u64 mac = tables.phones[entry % kPhones];
    hop.interface = mac != 0 ? tables.access : 0;
    __builtin_memcpy(hop.macs, &mac, ETH_ALEN);
    __builtin_memcpy(hop.macs + ETH_ALEN, tables.gateway_mac, ETH_ALEN);
    return Match::longer;
  }
  if (entry != 0) {
    anchor = entry;
    hop = tables.hops[tables.anchor_hops[entry % kAnchors]];
    return Match::longer;
  }
  const Destination key{kDestinationBits, packet.v6, packet.destination};
  const PrefixRoute* route = lookup<PrefixRoute>(&prefixes, &key);
  if (route == nullptr) return Match::none;
  hop = tables.hops[route->place];
  return route->is_default != 0 ? Match::default_route : Match::longer;
}

// Null unless some border has announced the destination's network.
INLINE const Stops* find_network(const Packet& packet) {
  const Destination key{kDestinationBits, packet.v6, packet.destination};
  return lookup<Stops>(&network_exits, &key);
}

// For a packet from the pool for a network that lies behind only some borders. Otherwise null.
INLINE const Stops* stops_of_network(const Packet& packet) {
  const Stops* stops = find_network(packet);
  return stops != nullptr && stops->borders[0] != 0 && !packet.options &&
                 index_of(packet, packet.source) != kOutside
             ? stops
             : nullptr;
}

// It drops if that router is out of reach.
INLINE Hop hop_to_router(__u32 id) {
  const __u16 anchor = anchor_of(id);
  return tables.hops[anchor != 0 ? tables.anchor_hops[anchor % kAnchors] : 0];
}

// Why a packet could not simply be sent on or dropped.
enum class Snag : __u32 {
  none,
  no_route,
  out_of_hops,
  too_long,
  exit_awaited,
  exit_lost,
  stop,         // of its tour, or it is a probe
  misdirected,  // this border does not have its flow
  needs_hub,    // only hub_out can choose its exit
};

}  // namespace tidemesh::bpf
