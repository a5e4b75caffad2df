#pragma once

#include "linux/bpf/budgets.hpp"
#include "linux/bpf/connections.hpp"
#include "linux/bpf/frames.hpp"
#include "linux/bpf/hops.hpp"
#include "linux/bpf/hub_frames.hpp"

// Chooses the exit for a packet that begins its way to the internet at this router.
namespace tidemesh::bpf {

INLINE __u32 own_exit() { return kExit | tables.outbound % kExit; }

// Whether its wrapping names this router as the exit.
INLINE bool leaves_here(const Packet& packet) {
  return packet.wrapping.has(kExit) && packet.wrapping.router() == tables.outbound % kExit;
}

VERIFIED_ONCE FlowSet::Offer offer_in_page(PageKey key, __u32 fingerprint, __u32 beat) {
  FlowSet* set = find_page(&hosted_flows, key);
  return set != nullptr ? set->offer_for(beat, fingerprint) : FlowSet::offer_at(FlowSet::Price::new_page);
}

// Gives whether the word has changed.
VERIFIED_ONCE bool note_ends_word(__u32 owner, __u32 fingerprint, __u64 spot, __u32 word, __u64 value) {
  PageEnds* all = find_or_add<PageEnds>(&tcp_ends, page_key(owner, page_of_ends(Spot{spot}.page(), word)));
  if (all == nullptr) return false;
  __u64& place = all->at(fingerprint, Spot{spot}.offer());
  const bool changed = place != value;
  place = value;
  return changed;
}

// For os::Prodder, and for questions to the borders.
INLINE void note_ends(__sk_buff* frame, const Packet& packet, __u32 owner, FlowOfPacket flow, __u64 spot) {
  const auto note = [&](EndsWord word, __u32 high, __u32 low) __attribute__((always_inline)) {
    return note_ends_word(owner, flow.fingerprint, spot, word, ends_of(swapped(high), swapped(low)));
  };
  const __u32* peer = packet.destination.words;
  const bool is_new =
      note(peer_and_ports, peer[3], swapped(packet.ports(frame))) || flow.role == Role::opening;
  if (!is_new || !packet.v6) return;
  note(peer_subnet, peer[0], peer[1]);
  note(peer_middle, 0, peer[2]);
  note(own_interface, packet.source.words[2], packet.source.words[3]);
}

// A function has five arguments at most.
struct Occasion {
  __u32 at_hub;
  __u32 network;  // as FlowSet::steer takes it
};

// Gives a Course. With no room for a set, the flow is not recorded.
VERIFIED_ONCE __u64 steer_flow(__u32 owner, __u32 fingerprint, Role role, __u64 occasion, __u64 found) {
  const auto [at_hub, network] = __builtin_bit_cast(Occasion, occasion);
  const Spot spot{found};
  if (role == Role::opening) ++tables.connections_opened;
  FlowSet* first = find_or_add(&hosted_flows, owner);
  if (first == nullptr) return __builtin_bit_cast(__u64, unrecorded(fingerprint, tables.steering, network));
  FlowSet* page = spot.page() == 0 ? first : find_or_add(&hosted_flows, page_key(owner, spot.page()));
  FlowSet::Entry* place = nullptr;
  if (page != nullptr && opaque(spot.exists()) != 0) place = &page->place_at(fingerprint, spot.offer());
  return __builtin_bit_cast(__u64, first->steer(place, spot.page() != 0, flow_clock(), fingerprint, role,
                                                tables.steering, at_hub != 0, owner, network));
}

// Gives a Spot.
VERIFIED_ONCE __u64 spot_for(__u32 owner, __u32 fingerprint) {
  const __u32 beat = FlowSet::beat_of(flow_clock());
  const auto offer_in = [&](__u32 page) __attribute__((always_inline)) {
    return offer_in_page(page_key(owner, page), fingerprint, beat);
  };
  return best_spot(offer_in).word;
}

// A packet for a network behind only some borders comes with that network's exit as its wrapping.
INLINE Course course_of(__sk_buff* frame, const Packet& packet, __u32 owner, __u32& fingerprint,
                        bool at_hub) {
  FlowOfPacket flow = flow_of(frame, packet, owner);
  const __u32 network = packet.wrapping.word;
  if (network != 0 && is_syn_ack(frame, packet)) flow.role = Role::opening;  // a host there has called
  fingerprint = flow.fingerprint;
  if (flow.role == Role::query) return unrecorded(fingerprint, tables.steering, network);
  const __u64 spot = spot_for(owner, fingerprint);
  const auto occasion = __builtin_bit_cast(__u64, Occasion{at_hub, network});
  const auto course = __builtin_bit_cast(Course, steer_flow(owner, fingerprint, flow.role, occasion, spot));
  if (Spot{spot}.keeps_ends(fingerprint, course) && packet.payload != 0)
    note_ends(frame, packet, owner, flow, spot);
  return course;
}

// For a phone's packet as it arrives. All but the usual cases are left to hub_out.
INLINE Snag steer_usual(__sk_buff* frame, Packet& packet) {
  if (packet.is_icmp_error(frame)) return Snag::needs_hub;
  __u32 fingerprint;
  const Course course = course_of(frame, packet, owner_of(packet, packet.source), fingerprint, false);
  packet.wrapping = {course.exit};
  return course.action == Course::send ? Snag::none : Snag::needs_hub;
}

// A phone that is delivered here, or this router.
INLINE bool is_hosted(__u32 owner) {
  return owner == tables.outbound || (host_entry(owner - tables.pool) & kLocal) != 0;
}

INLINE FlowSet::Entry* hosted_entry(__u32 owner, __u32 fingerprint) {
  const Spot spot{spot_for(owner, fingerprint)};
  if (!spot.is_own()) return nullptr;
  FlowSet* page = find_page(&hosted_flows, page_key(owner, spot.page()));
  return page != nullptr ? &page->place_at(fingerprint, spot.offer()) : nullptr;
}

// For an ICMP error about the flow, which is no use of it. 0 if it has none.
VERIFIED_ONCE __u32 exit_of_flow(__u32 owner, __u32 fingerprint) {
  if (const FlowSet::Entry* entry = hosted_entry(owner, fingerprint)) return entry->exit;
  const FlowSet* first = find_page(&hosted_flows, owner);
  if (first == nullptr) return 0;
  const FlowSet::Entry rest = first->overflow[fingerprint % kFlowKinds];
  return rest.lives(FlowSet::beat_of(flow_clock())) ? rest.exit : 0;
}

// Gives whether the flow is known.
VERIFIED_ONCE bool date_hosted_flow(__u32 owner, __u32 fingerprint, Role role) {
  FlowSet::Entry* entry = role != Role::query ? hosted_entry(owner, fingerprint) : nullptr;
  if (entry == nullptr) return false;
  *entry = entry->after_answer(FlowSet::beat_of(flow_clock()), role, tables.steering.last);
  return true;
}

// For a packet that is being delivered.
INLINE void note_answer(__sk_buff* frame, const Packet& packet) {
  date_hosted_flow(owner_of(packet, packet.destination), fingerprint_of_answer(frame, packet),
                   role_of_answer(frame, packet));
}

// Only the border that let a packet in can translate an error about it, and only the phone's router knows
// which that was. So the error follows the route of the packet that it quotes, as far as that router.
INLINE void steer_error(__sk_buff* frame, Packet& packet, Hop& hop) {
  Packet quoted;
  if (tables.steering.wraps == 0 || !quoted.read(frame, packet.payload + kIcmpHeader)) return;
  const __u32 owner = owner_of(quoted, quoted.destination);
  if (owner == 0) return;
  if (!came_from_district(frame)) {
    packet.wrapping = {own_exit()};
  } else if (is_hosted(owner)) {
    const __u32 fingerprint = fingerprint_of_answer(frame, quoted);
    const __u32 exit = exit_of_flow(owner, fingerprint);
    packet.wrapping = {exit != 0 ? exit : tables.steering.best[fingerprint & kFlowIsV4]};
  } else if (index_of(packet, packet.source) == kGateway) {
    packet.wrapping = {Wrapping::kFollowsQuote};
    __u32 anchor = 0;
    find_hop(quoted, hop, anchor);
  }
}

// The budget bounds the daemon's work.
INLINE void copy_guess(__sk_buff* frame, const HubHeader& header) {
  if (frame->len > kLongestCopy || !afford_own(Budget::guesses, header.owner, 500, 100)) return;
  if (store(frame, 0, header) && store(frame, sizeof header, swapped(kCopyOfGuess)))
    helper<BPF_FUNC_clone_redirect>(frame, tables.hub, __u64{BPF_F_INGRESS});
  store(frame, sizeof header, static_cast<__u16>(frame->protocol));
}

// For any packet that has no wrapping yet.
INLINE Snag steer_at_hub(__sk_buff* frame, Packet& packet, Hop& hop) {
  if (packet.options) return Snag::none;
  if (packet.is_icmp_error(frame)) {
    steer_error(frame, packet, hop);
    return Snag::none;
  }
  const __u32 owner = owner_of(packet, packet.source);
  if (owner == 0) return Snag::none;
  // A guess may be sent again just as its phone leaves. And as the next daemon takes over, its access_in
  // passes on the packets of phones that have come since this one ended.
  const __u32 from = frame->ingress_ifindex;
  if (!is_hosted(owner)) return from == 0 || from == tables.access ? Snag::exit_awaited : Snag::none;
  __u32 fingerprint;
  const Course course = course_of(frame, packet, owner, fingerprint, true);
  if (course.action == Course::end) return Snag::exit_lost;
  if (course.action == Course::send) {
    packet.wrapping = {course.exit};
    return Snag::none;
  }
  if (course.action == Course::guess) copy_guess(frame, {owner, fingerprint, course.exit});
  packet.wrapping = {course.exit | Wrapping::kGuess};
  return course.exit != 0 ? Snag::none : Snag::exit_awaited;
}

// Answers the next daemon, which cannot open this one's maps.
INLINE int hand_over_flows(__sk_buff* frame) {
  PageQuestion question{};
  load(frame, 0, question);
  const PageKey key = page_key(question.owner, question.page);
  const auto give = [&](const auto* page) __attribute__((always_inline)) {
    if (page == nullptr) return;
    store(frame, ETH_HLEN, *page);
    question.wants = PageQuestion::found;
    store(frame, 0, question);
  };
  if (question.wants == PageQuestion::gate) {
    ConnectionKey connection{};
    load(frame, ETH_HLEN, connection);
    give(lookup<Gate>(&gates, &connection));
  } else if (question.wants == PageQuestion::ends) {
    give(find_page<PageEnds>(&tcp_ends, key));
  } else {
    give(find_page(&hosted_flows, key));
  }
  return helper<BPF_FUNC_redirect>(tables.hub, __u64{BPF_F_INGRESS});
}

}  // namespace tidemesh::bpf
