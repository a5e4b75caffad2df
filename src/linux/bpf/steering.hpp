#pragma once

#include "linux/bpf/hints.hpp"
#include "linux/bpf/stamps.hpp"
#include "linux/bpf/wrapping.hpp"

// Sends a packet that begins its way to the internet at this router to its exit, or on a tour to find it.
namespace tidemesh::bpf {

// Whether its wrapping names this router as the exit.
INLINE bool leaves_here(const Packet& packet) {
  return packet.wrapping.has(kExit) && packet.wrapping.router() == own_box();
}

// Null before the daemon has made any plan.
INLINE const Stops* stops_of(__u32 owner, bool v6) {
  const __u32 router = tables.outbound;
  const Plan* plan = lookup<Plan>(&plans, &owner);
  if (plan == nullptr) plan = lookup<Plan>(&plans, &router);
  return plan != nullptr ? &plan->of[opaque(!v6) % 2] : nullptr;
}

INLINE bool has_default_route(const Packet& packet) {
  return tables.no_default_since[opaque(!packet.v6) % 2] == 0;
}

// After a longer pause, a flow may have worked beyond a split.
constexpr __u32 kShortestVisit = 2 * kBeatsPerSecond;

constexpr __u32 kAnswerTime = kBeatsPerSecond / 4;

INLINE bool is_after(__u32 number, __u32 other) { return static_cast<__s32>(number - other) > 0; }

// Only a radio that announces each association shows that a phone has not been away.
VERIFIED_ONCE bool has_stayed_since(__u32 owner, __u32 beat) {
  const __u32 associated = last_association(mac_of_holder(owner - tables.pool));
  return associated != 0 && is_after(beat, associated);
}

// Numbers that have moved on show that the connection has worked, if only at another router. A keep-alive
// is numbered one too low.
INLINE void note_segment(__sk_buff* frame, const Packet& packet, Role role, Hint& hint) {
  TcpHeader tcp;
  if (packet.payload == 0 || !load(frame, packet.payload, tcp)) return;
  const __u32 sent = swapped(tcp.sequence) + frame->len - packet.payload - (tcp.words >> 4) * 4;
  const __u32 acknowledged = swapped(tcp.acknowledged);
  // The phone may have used the port again while it was away.
  if (role == Role::middle && hint.acknowledged != 0 &&
      distance(acknowledged, hint.acknowledged) > kWidestFlight) {
    hint.end_wait();
    hint.ports = hint.finished = 0;
    hint.confirmed = false;
  }
  hint.finished |= finished_by(role, kPhoneFinished);
  if (hint.ports == 0 || role == Role::opening) {
    hint.peer = packet.destination;
    __builtin_memcpy(hint.interface, &packet.source.words[2], sizeof hint.interface);
    hint.ports = __u32{swapped(tcp.from)} << 16 | swapped(tcp.to);
    constexpr __u32 kWidestWindow = 1 << 30;
    hint.sent = sent;
    hint.settled = sent - kWidestWindow;
    hint.finished *= role != Role::opening;
  } else if (role == Role::closing || (acknowledged == hint.acknowledged && !is_after(sent, hint.sent + 1))) {
    return;
  }
  hint.sent += is_after(sent, hint.sent) * (sent - hint.sent);
  hint.acknowledged = acknowledged;
  hint.waiting_since = 0;
  hint.ended = hint.ended && hint.disowned;
}

// Where a packet goes: a Wrapping's word, with 0 for the default route, or one of these.
constexpr __u32 kNowhere = 1;
constexpr __u32 kEnded = 2;

INLINE __u32 straight_to(const Stops& stops, __u32 exit) { return stops.alone != 0 ? 0 : exit; }

INLINE __u32 tour_from(const Stops& stops, __u32 first) {
  return Wrapping::of(first, stops.borders[1] != 0 ? Purpose::touring : Purpose::last_stop, stops.revision)
      .word;
}

INLINE void refuse_here(Hint& hint, __u32 now) {
  hint.on_refused(now);
  ++tables.steering.refusals;
}

INLINE __u32 course_of_segment(const Packet& packet, Role role, const Stops& stops, Hint& hint, __u32 now) {
  if (role == Role::opening) {
    hint.end_wait();
    hint.exit = stops.opens;
    hint.confirmed = false;
    return straight_to(stops, stops.opens);
  }
  if (hint.ended) return kEnded;
  hint.revision = stops.revision;
  const bool listed = stops.has(hint.exit);
  const __u32 last_chance = hint.confirmed * Wrapping::kLastChance;
  // With no border in sight, a default route leads through a stock Babel router.
  if ((stops.borders[0] | hint.exit) == 0 && has_default_route(packet)) return 0;
  const bool calm = hint.confirmed && (hint.waiting_since | hint.refused) == 0;
  if (calm && !listed && stops.goes_onward()) return hint.exit;
  // No other can have it. Its exit may work all the same, and is asked to say so unless the peer answers.
  if (stops.borders[0] == 0 || (!listed && hint.confirmed && !may_adopt(hint.fingerprint))) {
    refuse_here(hint, now);
    const Purpose purpose = now - hint.waiting_since > kAnswerTime ? Purpose::last_stop : Purpose::straight;
    return hint.exit != 0 ? Wrapping::of(hint.exit, purpose, stops.revision).word | last_chance : kNowhere;
  }
  if (calm && listed) return straight_to(stops, hint.exit);
  return listed ? tour_from(stops, hint.exit) | last_chance : tour_from(stops, stops.borders[0]);
}

INLINE __u32 course_of_datagram(const Packet& packet, __u32 owner, const Stops& stops, Hint& hint,
                                __u32 now) {
  // After such a pause its border may have forgotten it.
  constexpr __u32 kLifeOfHint = 25 * kBeatsPerSecond;
  const bool stranded = stops.borders[0] == 0 && !has_default_route(packet);
  // A way out that is only tried for a moment ends no wait, unless it gives a receipt. Nor does a pause,
  // unless a border has come and gone meanwhile, or the phone may have.
  const bool only_paused = stranded && hint.used == hint.refused && hint.revision == stops.revision;
  if (now - hint.refused > kShortestVisit && !(only_paused && has_stayed_since(owner, hint.used)))
    hint.end_wait();
  if (stranded) {
    refuse_here(hint, now);
    hint.revision = stops.revision;
  }
  // A kernel with no border in sight may still have the way to one, as after a restart.
  if (stops.borders[0] == 0) return stranded && hint.ended ? kEnded : hint.confirmed * hint.exit;
  // Even if it had begun to tour again, as it does when its exit comes and goes.
  if (hint.exit != 0 && stops.awaits(hint.exit)) return hint.exit;
  if (hint.confirmed && hint.revision == stops.revision && now - hint.used < kLifeOfHint &&
      (stops.has(hint.exit) || stops.goes_onward()))
    return hint.exit;
  hint.confirmed = false;
  hint.revision = stops.revision;
  if (stops.borders[1] >= Stops::kForConnections)
    return Wrapping::of(stops.borders[0], Purpose::last_stop, stops.revision).word;
  return tour_from(stops, stops.borders[0]);
}

INLINE __u32 course_of(__sk_buff* frame, const Packet& packet, __u32 owner, const Stops& stops) {
  const FlowOfPacket flow = flow_of(frame, packet, owner);
  const bool tcp = packet.protocol == IPPROTO_TCP;
  if (flow.role == Role::query || (!tcp && stops.alone != 0)) return straight_to(stops, stops.opens);
  if (flow.role == Role::opening) ++tables.connections_opened;
  Hint* hint = hint_of(owner, flow.fingerprint, true);
  if (hint == nullptr) {
    if (flow.role == Role::opening || stops.alone != 0) return straight_to(stops, stops.opens);
    return stops.borders[0] != 0 ? tour_from(stops, stops.borders[0]) : 0;
  }
  const __u32 now = current_beat();
  if (tcp) {
    // The only border has a connection that goes on at once from a SYN, which acknowledges nothing.
    const __u32 differs = hint->acknowledged | (hint->exit ^ stops.opens) | (stops.alone ^ 1);
    hint->confirmed |= is_below(differs, 1) & is_below(now - hint->used, kShortestVisit);
    note_segment(frame, packet, flow.role, *hint);
  }
  const __u32 course = tcp ? course_of_segment(packet, flow.role, stops, *hint, now)
                           : course_of_datagram(packet, owner, stops, *hint, now);
  hint->used = now;
  return course;
}

// The packet's wrapping names the first stop, which changes places with the first of `stops`.
INLINE bool begin_tour(__sk_buff* frame, Packet& packet, const Stops& stops) {
  const __u32 first = kExit | packet.wrapping.router();
  Tour tour{};
  for (__u32 stop = 1; stop < Stops::kMost; ++stop) {
    const __u32 border = stops.borders[stop] % Stops::kForConnections;
    volatile __u32& place = tour.rest[stop - 1];  // or every stop's terms would be on the stack at once
    place = swapped<__u32>(border +
                           is_below(border % Stops::kIfUnknown ^ first, 1) * (stops.borders[0] - border));
  }
  return set_wrapping(frame, packet, kTourBytes, tour);
}

// Only the border that let a packet in can translate an error about it, and only the phone's router knows
// where to seek that. So the error follows the route of the packet that it quotes, as far as that router.
// Gives the stops if it is to tour.
INLINE const Stops* steer_error(__sk_buff* frame, Packet& packet, Step& step) {
  Packet quoted;
  if (tables.steering.has_peers == 0 || !quoted.read(frame, packet.payload + kIcmpHeader)) return nullptr;
  const __u32 owner = owner_of(quoted, quoted.destination);
  if (owner == 0) return nullptr;
  if (!came_from_district(frame)) {
    packet.wrapping = {own_exit()};
  } else if (is_hosted(owner)) {
    const Hint* hint = hint_of(owner, fingerprint_of_answer(frame, quoted), false);
    const Stops* stops = stops_of_network(packet);
    if (stops == nullptr) stops = stops_of(owner, packet.v6);
    if (stops == nullptr || stops->borders[0] == 0) return nullptr;
    packet.wrapping = {hint != nullptr && hint->confirmed ? hint->exit
                                                          : tour_from(*stops, stops->borders[0])};
    return stops;
  } else if (index_of(packet, packet.source) == kGateway) {
    const __u32 stamped = __builtin_bit_cast(Stamp, restamp(owner - tables.pool, 0, 0)).wrapping.word;
    packet.wrapping = {Wrapping::kFollowsQuote | stamped};
    step = find_step(quoted);
  }
  return nullptr;
}

// For a packet that has no wrapping yet. Errors and longer tours are left to hub_out.
template <bool kAtHub>
INLINE Snag steer(__sk_buff* frame, Packet& packet, Step& step) {
  if (packet.options) return Snag::none;
  const Stops* stops = nullptr;
  if (packet.is_icmp_error(frame)) {
    if (!kAtHub) return Snag::needs_hub;
    stops = steer_error(frame, packet, step);
    if (stops == nullptr) return Snag::none;
  } else {
    const __u32 owner = owner_of(packet, packet.source);
    if (owner == 0) return Snag::none;
    // As the next daemon takes over, its access_in passes on the packets of phones that have come since this
    // one ended.
    if (kAtHub && !is_hosted(owner))
      return frame->ingress_ifindex == tables.access ? Snag::exit_awaited : Snag::none;
    stops = stops_of_network(packet);
    if (stops == nullptr) stops = stops_of(owner, packet.v6);
    if (stops == nullptr) return Snag::none;
    const __u32 course = course_of(frame, packet, owner, *stops);
    if (course == kNowhere || course == kEnded)
      return course == kEnded ? Snag::exit_lost : Snag::exit_awaited;
    packet.wrapping = {course};
  }
  if (packet.wrapping.purpose() != Purpose::touring) return Snag::none;
  if (!kAtHub) return Snag::needs_hub;
  return begin_tour(frame, packet, *stops) ? Snag::none : Snag::exit_awaited;
}

}  // namespace tidemesh::bpf
