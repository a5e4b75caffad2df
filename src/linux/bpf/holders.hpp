#pragma once

#include "linux/bpf/bindings.hpp"
#include "linux/bpf/wrapping.hpp"

// Keeps the answers of a phone's connections from any other holder of its address. A border that cannot be
// sure who has the address names each answer's phone, and the router that delivers it compares.
namespace tidemesh::bpf {

// In a phone's name: the rest is a sender_tag(), and not a table::PhoneTag.
constexpr __u32 kAsSender = 1 << 15;

INLINE bool border_is_attended() { return current_second() <= tables.holders_reviewed + 1; }

// For a datagram that leaves. Questions are otherwise not recorded.
VERIFIED_ONCE int note_peer(__u64 from, __u64 fingerprint, __u32 bits) {
  const auto origin = __builtin_bit_cast(Origin, from);
  const Holding* holding = holding_of(origin.owner);
  if (origin.tag == 0 || holding == nullptr || holding->sender() == origin.tag) return 0;
  Binding* binding = binding_of(origin, fingerprint);
  if (binding == nullptr) return holding->tags != 0 && bind_flow(from, fingerprint, Binding::open, bits);
  if (binding->state != Binding::open) return 0;
  binding->sender = origin.tag;
  binding->number |= bits;
  return 0;
}

VERIFIED_ONCE bool may_have_another_holder(__u32 owner) {
  const Holding* holding = holding_of(owner);
  return holding != nullptr &&
         (!border_is_attended() || (holding->tags != 0 && current_second() >= holding->sure_until));
}

// `fragment` is as in Packet. One after the first has no fingerprint.
VERIFIED_ONCE __u32 name_owner(__u32 owner, __u64 fingerprint, __u32 bits, __u32 fragment) {
  FirstFragment& first = tables.first_fragments[spread(spread(~owner) + fragment) % kFirstFragments];
  if (fingerprint == 0 && first.owner == ~owner && first.id == fragment) return first.flow.fingerprint;
  const Holding* holding = holding_of(owner);
  if (holding == nullptr) return 0;
  const Binding* binding = any_binding(owner, fingerprint);
  const __u32 sender = binding != nullptr ? sender_to(*binding, fingerprint, bits) : 0;
  // What answers no phone is for whoever has the address.
  const __u32 noted = binding != nullptr && binding->unsolicited != 0 ? 0 : holding->tag();
  const __u32 name = sender != 0 && sender != holding->sender() ? kAsSender | sender : noted;
  if (fragment != 0) first = {~owner, fragment, {name}};
  return name;
}

// For a packet from outside. Gives 0 if it needs no name.
INLINE __u32 name_phone(__sk_buff* frame, const Packet& packet) {
  const __u32 owner = owner_of(packet, packet.destination);
  if (!may_have_another_holder(owner)) return 0;
  Address peer = packet.source;
  __u32 ports = reversed(ports_or_identifier(frame, packet));
  Packet sent = packet;
  if (packet.is_icmp_error(frame) && sent.read(frame, packet.payload + kIcmpHeader)) {
    peer = sent.destination;
    ports = ports_or_identifier(frame, sent);
  }
  const __u64 fingerprint = fingerprint_toward(sent, peer, hidden(frame, ports));
  return name_owner(owner, fingerprint * is_below(0, packet.payload), peer_bits(peer, ports),
                    packet.fragment);
}

// Whether the phone that is delivered here has that name. If not, the border takes it for another, so its
// packets are wrapped from now on, which names it.
VERIFIED_ONCE bool holder_is_named(__u32 index, __u32 name) {
  const __u64 number = swapped(mac_of_holder(index)) >> 16;
  const __u32 tag = 1 + number % ((1 << 15) - 1);  // as table::tag_of
  if (name == ((name & kAsSender) != 0 ? kAsSender | sender_tag(number) : tag)) return true;
  const __u32 owner = tables.pool + index;
  if (Plan* plan = lookup<Plan>(&plans, &owner)) plan->of[0].alone = plan->of[1].alone = 0;
  return false;
}

}  // namespace tidemesh::bpf
