#pragma once

#include "linux/bpf/errors.hpp"
#include "linux/bpf/holders.hpp"

// What a border does with a packet that is seeking its exit. Only hub_out may call these.
namespace tidemesh::bpf {

// The best that a tour has found so far.
struct Claim {
  static constexpr __u32 kCertain = (1 << 24) - 1;
  static constexpr __u32 kCannotTell = ~0U;  // in place of an exit

  __u32 exit;
  __u32 bid;  // 0 if no stop has had the flow, and `exit` is where it would begin
};

// The first datagrams of one flow may be on tours that began at different borders. Each stop's mark makes
// them agree on one. Gives that exit, or 0.
INLINE __u32 marked_exit(const Binding* binding) {
  constexpr __u32 kMarkLife = kBeatsPerSecond;
  const __u32 now = current_beat();
  return binding != nullptr && now - binding->born < lesser(kMarkLife, now - tables.steering.marks_from + 1)
             ? binding->number
             : 0;
}

INLINE Claim claim_datagram(__u64 from, __u64 fingerprint, Claim claim) {
  const auto origin = __builtin_bit_cast(Origin, from);
  Binding* binding = any_binding(origin.owner, fingerprint);
  if (binding != nullptr && seems_anothers(*binding, origin))
    return {claim.exit != 0 ? claim.exit : own_exit(), claim.bid};
  if (binding != nullptr && binding->state == Binding::open) {
    const Bid bid = binding->bid(current_beat(), last_outage(fingerprint));
    if (claim.exit == own_exit() || bid.beats({claim.bid})) return {own_exit(), bid.word};
    binding->outbid = 1;
    return claim;
  }
  if (tables.steering.swept == 0) return {Claim::kCannotTell};
  if (claim.bid != 0) return claim;
  const __u32 marked = marked_exit(binding);
  if (marked != 0 && (claim.exit == 0 || marked <= claim.exit)) return {marked};
  if (claim.exit == 0) claim.exit = own_exit();
  bind_flow(from, fingerprint, Binding::marked, claim.exit);
  return claim;
}

// The nearer its number, the more. Short of a close fit it may be another border's, so those are asked too.
INLINE __u32 bid_for_segment(const Binding& binding, __u32 acknowledged) {
  if (binding.state == Binding::marked || binding.misfits(acknowledged)) return 0;
  if (binding.state == Binding::unsure || binding.finished == kClosed) return 1;
  const __u32 off = distance(acknowledged, binding.number);
  if (off <= (binding.state == Binding::open ? Binding::kFirstFlight : 1)) return Claim::kCertain;
  return Claim::kCertain - 1 - (off >> 8);
}

INLINE Claim claim_segment(__u64 from, __u64 fingerprint, __u32 acknowledged, Claim claim) {
  const Binding* binding = binding_of(__builtin_bit_cast(Origin, from), fingerprint);
  const __u32 bid = binding != nullptr ? bid_for_segment(*binding, acknowledged) : 0;
  if (bid != 0) return bid > claim.bid ? Claim{own_exit(), bid} : claim;
  if (may_adopt(fingerprint)) return {claim.exit != 0 ? claim.exit : own_exit(), claim.bid};
  return tables.steering.swept != 0 ? claim : Claim{Claim::kCannotTell};
}

// Takes a Claim, and gives one.
VERIFIED_ONCE __u64 claim_flow(__u64 origin, __u64 fingerprint, __u32 acknowledged, __u64 so_far) {
  const auto claim = __builtin_bit_cast(Claim, so_far);
  return __builtin_bit_cast(__u64, (fingerprint & kFlowIsTcp) != 0
                                       ? claim_segment(origin, fingerprint, acknowledged, claim)
                                       : claim_datagram(origin, fingerprint, claim));
}

// Whether the tour goes back by the border that has just lost, which would otherwise win once the flow had
// visited it in an outage. No probe has tried that way, so only a daemon's route will do.
VERIFIED_ONCE __u32 must_tell(__u64 fingerprint, __u64 so_far, __u32 winner) {
  const auto loser = __builtin_bit_cast(Claim, so_far);
  return (fingerprint & kFlowIsTcp) == 0 && winner != loser.exit && Bid{loser.bid}.has_standing() &&
         border_is_attended() && hop_to_router(loser.exit % kExit).interface != 0;
}

VERIFIED_ONCE bool heed_outbidding(__u32 owner, __u64 fingerprint, __u32 outbid) {
  Binding* binding = outbid != 0 ? any_binding(owner, fingerprint) : nullptr;
  if (binding != nullptr) binding->outbid = 1;
  return binding != nullptr;
}

// False if there is no room.
VERIFIED_ONCE bool take_flow(__u64 origin, __u64 fingerprint) {
  const Binding* binding = binding_of(__builtin_bit_cast(Origin, origin), fingerprint);
  return (binding != nullptr && binding->state != Binding::marked) ||
         bind_flow(origin, fingerprint, Binding::open, 0);
}

// Turns the packet into that.
INLINE int send_receipt(__sk_buff* frame, const Packet& packet, Receipt receipt) {
  if (!afford_own(Budget::receipts, owner_of(packet, packet.source), 1000, 1000) || !widen(frame))
    return TC_ACT_SHOT;
  receipt = {swapped(receipt.fingerprint), swapped(receipt.wrapping), swapped(receipt.kind)};
  return build_answer(frame, packet, gateway_address(packet.v6), Receipt::kProtocol, receipt,
                      receipt.checksum, sizeof receipt)
             ? go_out_by_hub()
             : drop(not_routable);
}

// Takes it off the tour. Gives 0 at the end.
INLINE __u32 take_next_stop(const Packet& packet, Tour& tour) {
  const __u32 next = swapped(tour.rest[0]);
  tour = {{tour.rest[1], tour.rest[2], tour.rest[3], tour.rest[3] & swapped(Stops::kOnward)},
          tour.claimant,
          tour.ttl_and_bid};
  return next +
         is_below(next ^ Stops::kOnward, 1) * (tables.steering.next_border[opaque(!packet.v6) % 2] - next);
}

// Moves the tour on from this stop, and gives its next Wrapping. That is straight to this border if the
// packet leaves here, kNowhere if it is dropped, and 0 if no border has its connection.
INLINE __u32 visit(__sk_buff* frame, const Packet& packet, __u32 owner, FlowOfPacket flow, Tour& tour) {
  const __u64 origin = origin_of(frame, packet, owner, flow.role);
  const __u32 acknowledged = tcp_number(frame, packet, __builtin_offsetof(TcpHeader, acknowledged));
  const bool touring = packet.wrapping.purpose() == Purpose::touring;
  // The last stop asks only itself, since a mark may have changed while the packet was away.
  const Claim before = touring ? Claim{swapped(tour.claimant), swapped(tour.ttl_and_bid) % kExit} : Claim{};
  const __u32 outbid = packet.wrapping.word & Wrapping::kOutbid * (packet.protocol != IPPROTO_TCP);
  heed_outbidding(owner, flow.fingerprint, outbid);
  const auto claim = __builtin_bit_cast(
      Claim, claim_flow(origin, flow.fingerprint, acknowledged, __builtin_bit_cast(__u64, before)));
  if (claim.exit == Claim::kCannotTell) return kNowhere;
  const __u32 tells = must_tell(flow.fingerprint, __builtin_bit_cast(__u64, before), claim.exit) != 0;
  const __u32 next = tells != 0 ? before.exit : take_next_stop(packet, tour);
  const Wrapping wrapping{hidden(frame, (packet.wrapping.word ^ outbid) | tells * Wrapping::kOutbid)};
  if (touring && next != 0 && claim.bid < (next < Stops::kIfUnknown ? Claim::kCertain : 1)) {
    tour.claimant = swapped(claim.exit);
    tour.ttl_and_bid = swapped(swapped(tour.ttl_and_bid) / kExit * kExit | claim.bid);
    return wrapping.toward(next, Purpose::touring).word;
  }
  if (claim.exit != own_exit())
    return claim.exit != 0 ? wrapping.toward(claim.exit, Purpose::last_stop).word : 0;
  const bool gets_out = tables.way_out == WayOut::open || find_network(packet) != nullptr;
  return gets_out && take_flow(origin, flow.fingerprint)
             ? packet.wrapping.toward(own_exit(), Purpose::straight).word
             : kNowhere;
}

// A probe for the claimant goes as a tour would, since the ways to and from a kernel with no daemon may be
// broken. Gives what visit() does.
INLINE __u32 visit_by_probe(const Packet& packet, Tour& tour) {
  // Its daemon may know of a dead provider, and be unable to say so past a neighbour that has stopped.
  const Outage* outages = tables.steering.outages;
  const bool gets_out = tables.way_out == WayOut::open && (outages[0].until | outages[1].until) != 0;
  if (swapped(tour.claimant) == own_exit() && !gets_out) return kNowhere;
  const __u32 next = swapped(tour.rest[0]);
  tour = {{tour.rest[1], tour.rest[2]}, tour.claimant};
  return next != 0 ? packet.wrapping.toward(next, Purpose::probe).word : 0;
}

// An ICMP error leaves by the first border that has the flow which it is about, or else by the last.
INLINE __u32 visit_by_error(__sk_buff* frame, const Packet& packet, Tour& tour) {
  Packet quoted;
  if (!quoted.read(frame, packet.payload + kIcmpHeader)) return kNowhere;
  const Binding* binding =
      any_binding(owner_of(quoted, quoted.destination), fingerprint_of_answer(frame, quoted));
  const __u32 next = take_next_stop(packet, tour);
  if (next == 0 || (binding != nullptr && binding->state != Binding::marked))
    return packet.wrapping.toward(own_exit(), Purpose::straight).word;
  return packet.wrapping.toward(next, Purpose::touring).word;
}

// Wrapping::kInDoubt, or 0. Only a daemon can tell that a provider has died, but what lies behind the border
// needs none.
VERIFIED_ONCE __u32 doubt_about(__u64 fingerprint, bool is_for_network) {
  return is_for_network || (last_outage(fingerprint).is_over() && border_is_attended()) ? 0
                                                                                        : Wrapping::kInDoubt;
}

// For a packet that names this border, and does not simply leave.
INLINE int stop_at_border(__sk_buff* frame, Packet& packet, bool misdirected) {
  const __u32 owner = owner_of(packet, packet.source);
  const FlowOfPacket flow = flow_of(frame, packet, owner);
  const Purpose purpose = packet.wrapping.purpose();
  Tour tour = tour_of(frame, packet);
  __u32 next = 0;
  if (purpose == Purpose::probe) {
    next = visit_by_probe(packet, tour);
  } else if (!misdirected) {
    // The way from stop to stop costs no TTL, so traceroute sees each router once.
    // Nor does this one, since its kernel takes one.
    if (tour.ttl_and_bid == 0) tour.ttl_and_bid = swapped<__u32>(lesser(packet.ttl + 1, kMeshTtl) << 24);
    if (flow.role != Role::query) {
      next = visit(frame, packet, owner, flow, tour);
    } else {
      // A fragment that has outrun its first is in no flow.
      next = packet.is_icmp_error(frame) ? visit_by_error(frame, packet, tour) : kNowhere;
    }
  }
  next = hidden(frame, next);
  for (__u32& stop : tour.rest) stop = hidden(frame, stop);
  tour.claimant = hidden(frame, tour.claimant);
  tour.ttl_and_bid = hidden(frame, tour.ttl_and_bid);
  if (next == kNowhere) return drop(no_route);
  packet.hide_from_verifier(frame);
  Receipt::Kind kind = misdirected ? Receipt::misdirected : Receipt::unclaimed;
  if (next != 0) {
    packet.wrapping = {next};
    const bool leaves = packet.wrapping.purpose() == Purpose::straight;
    if (leaves || purpose == Purpose::touring)
      packet.set_ttl(frame, ETH_HLEN, leaves ? swapped(tour.ttl_and_bid) >> 24 : kMeshTtl);
    if (!set_wrapping(frame, packet, packet.has_tour ? kTourBytes : kWrappingBytes, tour))
      return drop(not_routable);
    if (!leaves || flow.role == Role::query) return go_out_by_hub();
    helper<BPF_FUNC_clone_redirect>(frame, tables.hub, __u64{0});
    kind = Receipt::taken;
    packet.wrapping.word = (packet.wrapping.word & ~Wrapping::kInDoubt) |
                           doubt_about(flow.fingerprint, find_network(packet) != nullptr);
  } else if (purpose == Purpose::probe) {
    kind = Receipt::alive;
  } else {
    drop(wrong_exit);
  }
  packet.hide_from_verifier(frame);
  const __u32 border = purpose == Purpose::probe ? swapped(tour.claimant) : own_exit();
  return send_receipt(frame, packet, {flow.fingerprint, packet.wrapping.toward(border, purpose).word, kind});
}

}  // namespace tidemesh::bpf
