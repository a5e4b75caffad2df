#pragma once

#include "linux/bpf/addresses.hpp"

// Where the routes lead a packet.
namespace tidemesh::bpf {

// A place in Tables::hops, or kLocal with one in Tables::phones. The stack has no room for a Hop.
struct Step {
  static constexpr __u16 kByDefault = kHops;
  static constexpr __u16 kNoRoute = 2 * kHops;

  __u16 place;
  __u16 anchor;  // whose route it is, or 0

  __attribute__((always_inline)) bool is_local() const { return (place & kLocal) != 0; }
  __attribute__((always_inline)) bool is_specific() const { return is_local() || place < kByDefault; }
};

// It drops if that router is out of reach, or the anchor is 0. After a test for kLocal the compiler could
// leave out the remainder, which the verifier needs.
INLINE Step step_toward(__u16 anchor) { return {tables.anchor_hops[opaque(anchor) % kAnchors], anchor}; }

INLINE const Hop& hop_to_router(__u32 id) { return tables.hops[step_toward(anchor_of(id)).place % kHops]; }

// Or 0, which drops.
VERIFIED_ONCE __u32 interface_at(__u32 place) {
  if ((place & kLocal) == 0) return tables.hops[place % kHops].interface;
  return tables.phones[place % kPhones] != 0 ? tables.access : 0;
}

INLINE bool address_frame(__sk_buff* frame, Step step) {
  if (!step.is_local()) return store(frame, 0, tables.hops[step.place % kHops].macs);
  __u8 macs[sizeof(Hop::macs)];
  __builtin_memcpy(macs, &tables.phones[step.place % kPhones], ETH_ALEN);
  __builtin_memcpy(macs + ETH_ALEN, tables.gateway_mac, ETH_ALEN);
  return store(frame, 0, macs);
}

// Takes the halves of an Address, and gives a Step. The pool has a route that drops, so its packets never
// take a shorter prefix.
VERIFIED_ONCE __u32 step_to(__u32 index, bool v6, __u64 first, __u64 second) {
  Destination key{kDestinationBits, v6};
  __builtin_memcpy(&key.address.words[0], &first, sizeof first);
  __builtin_memcpy(&key.address.words[2], &second, sizeof second);
  const __u16 entry = index == kOutbound ? anchor_of(router_of(key.address)) : host_entry(index);
  if (entry != 0) return __builtin_bit_cast(__u32, (entry & kLocal) != 0 ? Step{entry} : step_toward(entry));
  const PrefixRoute* route = lookup<PrefixRoute>(&prefixes, &key);
  const __u16 place = route != nullptr ? route->place + route->is_default * Step::kByDefault : Step::kNoRoute;
  return __builtin_bit_cast(__u32, Step{place});
}

// For a packet that names no router.
INLINE Step find_step(const Packet& packet) {
  __u64 halves[2];
  __builtin_memcpy(halves, &packet.destination, sizeof halves);
  return __builtin_bit_cast(Step,
                            step_to(index_of(packet, packet.destination), packet.v6, halves[0], halves[1]));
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
