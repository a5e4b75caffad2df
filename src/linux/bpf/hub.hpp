#pragma once

#include "linux/bpf/errors.hpp"
#include "linux/bpf/forward.hpp"
#include "linux/bpf/fragments.hpp"
#include "linux/bpf/outside.hpp"
#include "linux/bpf/tours.hpp"

// The program on the hub, which has the kernel's own packets for the pool, and those that met a snag.
namespace tidemesh::bpf {

INLINE Outcome pass_stray(__sk_buff* frame, Packet& packet) {
  const __u32 mtu = mtu_for_stray(frame);
  const __u32 length = bare_length(frame, packet);
  const bool has_room = mtu == 0 || length + kWrappingBytes <= mtu;
  if (!has_room && (!packet.v6 || length > mtu)) return {0, Snag::too_long, mtu - kWrappingBytes};
  return {send_stray(frame, packet, kMeshTtl, has_room)};
}

INLINE Outcome pass_on(__sk_buff* frame, Packet& packet) {
  if (packet.detoured()) return {drop(wrapped_outside)};
  if (packet.wrapped) {
    if (!came_from_district(frame)) return {drop(wrapped_outside)};
    const bool travels = packet.wrapping.has(Wrapping::kStamped) && packet.wrapping.router() != own_box();
    if (packet.wrapping.is_inward(Wrapping::kFollowsQuote) && !travels)
      return {unwrap(frame, packet) ? go_out_by_hub() : drop(not_routable)};
  } else if (is_folded(packet)) {
    if (!came_from_district(frame) || !unfold(frame, packet)) return {drop(wrapped_outside)};
  }
  packet.hide_from_verifier(frame);
  const __u32 to = index_of(packet, packet.destination);
  if (to == kCheckSource || index_of(packet, packet.source) == kCheckSource)
    return {turn_check_round(frame, to == kCheckSource)};
  if (is_border() && to != kOutside) count_answer(frame, packet);
  packet.hide_from_verifier(frame);
  if (is_border() && frame->ingress_ifindex == tables.uplink) {
    follow_sender(frame, packet, to);
    if (to != kOutside && has_uplink_queue(frame, UplinkQueue::down)) return {wait_for_uplink()};
  }
  packet.hide_from_verifier(frame);
  if (packet.protocol == Receipt::kProtocol && index_of(packet, packet.source) == kGateway) {
    if (!came_from_district(frame)) return {drop(from_outside)};
    if (is_receipt_for_guest(packet)) return {take_receipt(frame, packet)};
  }
  packet.hide_from_verifier(frame);
  if (is_border() && to != kOutside && index_of(packet, packet.source) == kOutside)
    note_let_in(frame, packet);
  packet.hide_from_verifier(frame);
  if (frame->ingress_ifindex == 0 && to != kOutside) allow_for_wrapping(frame, packet);
  packet.hide_from_verifier(frame);
  if (is_border() && came_from_outside(frame, packet)) {
    packet.tag = name_phone(frame, packet);
    packet.wrapping = {static_cast<__u32>(is_below(0, packet.tag)) * Wrapping::kForPhone};
  }
  packet.hide_from_verifier(frame);
  return forward<Entrance::hub>(frame, packet, packet.ttl);
}

extern "C" SECTION("tc") int hub_out(__sk_buff* frame) {
  if (frame->protocol == swapped(Question::kEtherType)) return answer_next_daemon(frame);
  Packet packet;
  if (!packet.read(frame, ETH_HLEN)) return drop(not_routable);
  see_through_fold(packet);
  if (stays_on_link(packet)) return drop(not_routable);
  if (!is_copy_of_stray(frame) && came_from_outside(frame, packet) && !may_enter(frame, packet))
    return drop(from_outside);
  packet.hide_from_verifier(frame);
  if (!cut_to_length(frame, packet))
    return packet.payload == 0 && cut_fragment(frame, packet.length) ? go_out_by_hub() : drop(not_routable);
  Outcome outcome = is_copy_of_stray(frame) ? pass_stray(frame, packet) : pass_on(frame, packet);
  if (outcome.snag == Snag::none) return outcome.verdict;
  outcome = {0, hidden(frame, outcome.snag), hidden(frame, outcome.mtu)};
  packet.hide_from_verifier(frame);
  if (outcome.snag == Snag::too_long && split(frame, packet, outcome.mtu)) return go_out_by_hub();
  if (outcome.snag == Snag::exit_awaited) return drop(no_route);
  if (is_border() && (outcome.snag == Snag::stop || outcome.snag == Snag::misdirected))
    return stop_at_border(frame, packet, outcome.snag == Snag::misdirected);
  if (outcome.snag == Snag::exit_lost && packet.protocol == IPPROTO_TCP) return send_reset(frame, packet);
  packet.hide_from_verifier(frame);
  if (is_copy_of_stray(frame)) frame->priority = kPassedFirewall;
  return send_error(frame, packet, outcome);
}

}  // namespace tidemesh::bpf
