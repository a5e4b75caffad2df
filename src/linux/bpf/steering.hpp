#pragma once

#include "linux/bpf/connections.hpp"
#include "linux/bpf/frames.hpp"
#include "linux/bpf/hops.hpp"
#include "linux/bpf/hub_frames.hpp"

// Chooses the exit for a packet that begins its way to the internet at this router.
namespace tidemesh::bpf {

// Whether its wrapping names this router as the exit.
INLINE bool leaves_here(const Packet& packet) {
  return packet.wrapping.has(kExit) && packet.wrapping.router() == tables.outbound % kExit;
}

// For os::Prodder. Gives whether they were noted.
VERIFIED_ONCE bool note_ends(__u32 owner, __u32 fingerprint, __u32 peer, __u32 ports) {
  FlowSet* set = lookup<FlowSet>(&hosted_flows, &owner);
  if (set == nullptr) return false;
  const FlowSet::Entry* entry = set->find(FlowSet::beat_of(flow_clock()), fingerprint);
  AllTcpEnds* all = entry != nullptr ? find_or_add<AllTcpEnds>(&tcp_ends, owner) : nullptr;
  if (all == nullptr) return false;
  __u64 index = entry - set->rows[0];
  asm volatile("" : "+r"(index));  // so that the verifier sees the very value checked that is used
  if (index >= sizeof *all / sizeof(TcpEnds)) return false;
  all->of_entry[index] = {peer, ports};
  return true;
}

// Gives a Course. With no room for a set, the flow is not recorded.
VERIFIED_ONCE __u64 steer_flow(__u32 owner, __u32 fingerprint, Role role, bool at_hub) {
  if (role == Role::opening) ++tables.connections_opened;
  FlowSet* set = find_or_add(&hosted_flows, owner);
  const Course course = set != nullptr
                            ? set->steer(flow_clock(), fingerprint, role, tables.steering, at_hub, owner)
                            : tables.no_flows.steer(0, fingerprint, Role::query, tables.steering);
  return __builtin_bit_cast(__u64, course);
}

INLINE Course course_of(__sk_buff* frame, const Packet& packet, __u32 owner, __u32& fingerprint,
                        bool at_hub) {
  const FlowOfPacket flow = flow_of(frame, packet, owner);
  fingerprint = flow.fingerprint;
  const auto course = __builtin_bit_cast(Course, steer_flow(owner, fingerprint, flow.role, at_hub));
  if (fingerprint % kFlowKinds == (kFlowIsTcp | kFlowIsV4) && packet.payload != 0)
    note_ends(owner, fingerprint, swapped(packet.destination.words[3]), packet.ports(frame));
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

VERIFIED_ONCE __u32 exit_of_flow(__u32 owner, __u32 fingerprint) {
  FlowSet* set = lookup<FlowSet>(&hosted_flows, &owner);
  return set != nullptr ? set->exit_of(flow_clock(), fingerprint) : 0;
}

// Only the border that let a packet in can translate an error about it, and only the phone's router knows
// which that was. So the error follows the route of the packet that it quotes, as far as that router.
INLINE void steer_error(__sk_buff* frame, Packet& packet, Hop& hop) {
  Packet quoted;
  if (tables.steering.wraps == 0 || !quoted.read(frame, packet.payload + kIcmpHeader)) return;
  const __u32 owner = owner_of(quoted, quoted.destination);
  if (owner == 0) return;
  if (!came_from_district(frame)) {
    packet.wrapping = {kExit | tables.outbound % kExit};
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
  if (frame->len > kLongestCopy ||
      !afford(tables.guesses_paid[spread(header.owner) % kGuessShares], 500, 100))
    return;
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
  __u32 owner = 0;
  load(frame, __builtin_offsetof(HubHeader, owner), owner);
  if (const FlowSet* set = lookup<FlowSet>(&hosted_flows, &owner)) store(frame, ETH_HLEN, *set);
  return helper<BPF_FUNC_redirect>(tables.hub, __u64{BPF_F_INGRESS});
}

}  // namespace tidemesh::bpf
