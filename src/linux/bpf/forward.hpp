#pragma once

#include "linux/bpf/border.hpp"
#include "linux/bpf/detours.hpp"
#include "linux/bpf/folding.hpp"
#include "linux/bpf/holders.hpp"
#include "linux/bpf/slowing.hpp"
#include "linux/bpf/steering.hpp"
#include "linux/bpf/strays.hpp"
#include "linux/bpf/wrapping.hpp"

// Takes a phone's packet from the interface where it enters to the one where it leaves.
namespace tidemesh::bpf {

// More than the usual 64, since a path can be longer than that.
constexpr __u8 kMeshTtl = 254;

// A radio ranks packets by their DSCP, but sends the mesh's multicasts as best effort. So no packet from or
// to a phone may rank above that. Those that ask for less keep their mark: RFC 8622's lower effort, and CS1.
INLINE __u8 allowed_dscp(const Packet& packet) {
  const __u8 dscp = packet.dscp();
  return dscp == 1 || dscp == 8 ? dscp : 0;
}

INLINE void prepare_for_phone(__sk_buff* frame, const Packet& packet) {
  frame->priority = 0;
  note_answer(frame, packet);
  if (allowed_dscp(packet) == packet.dscp()) return;
  note_backlog(frame, packet);
  packet.set_dscp(frame, ETH_HLEN, 0);
}

INLINE bool is_in_tunnel(const Hop& hop) {
  __u64 mac = 0;
  __builtin_memcpy(&mac, hop.macs, ETH_ALEN);
  return mac == 0;
}

// A tunnel such as GRE may know that its path is narrower than its MTU. It tells an IPv4 packet's sender only
// if the packet has a route. This attaches one, by that interface whatever the kernel's rules say.
INLINE int send_with_route(__sk_buff* frame, __u32 interface) {
  helper<BPF_FUNC_skb_change_type>(frame, PACKET_HOST);
  return helper<BPF_FUNC_redirect_neigh>(interface, __u64{0}, __u64{0}, __u64{0});
}

// A tunnel that carries Ethernet needs the hop's MAC address too, so the packet gets its route at the hub.
INLINE bool needs_hubs_route(__sk_buff* frame, const Packet& packet) {
  return tables.has_gretap != 0 && !packet.v6 && frame->len > IPV6_MIN_MTU;
}

// Such a tunnel's error would count the stamp, and go out past the programs. So a long packet that enters the
// district by one gets its first stamp at the far end.
INLINE bool enters_by_tunnel(__sk_buff* frame, const Packet& packet, Step step) {
  return frame->len > IPV6_MIN_MTU && !packet.wrapped && !came_from_district(frame) &&
         (packet.wrapping.word & (kExit | Wrapping::kForPhone | Wrapping::kFollowsQuote)) == 0 &&
         (tables.has_gretap != 0 || is_in_tunnel(tables.hops[step.place % kHops]));
}

struct Outcome {
  int verdict;  // if there is no snag
  Snag snag;
  __u32 mtu;  // if it is too long
};

// Keeps the border's table of flows.
INLINE Passage let_out(__sk_buff* frame, const Packet& packet) {
  const __u32 owner = owner_of(packet, packet.source);
  if (owner == 0) return Passage::leaves;
  const FlowOfPacket flow = flow_of(frame, packet, owner);
  const __u64 origin = origin_of(frame, packet, owner, flow.role);
  if (flow.role == Role::opening) count_call(frame, packet, owner, flow.fingerprint);
  if (flow.role != Role::query) {
    const Passage passage =
        let_flow_out(origin, flow.fingerprint, packet.wrapping.has(kExit),
                     tcp_number(frame, packet, __builtin_offsetof(TcpHeader, acknowledged)));
    if (passage != Passage::leaves) return passage;
  }
  // Some servers choose a machine by the label, so a flow must have the same whether it was wrapped or not.
  if (packet.v6) set_label(frame, 0);
  if (packet.protocol != IPPROTO_TCP && packet.payload != 0 && !packet.is_icmp_error(frame))
    note_peer(origin, flow.fingerprint, peer_bits(packet.destination, ports_or_identifier(frame, packet)));
  return Passage::leaves;
}

// A packet that names its exit is dropped in silence while that has no way out, since its connection waits.
INLINE Outcome leave_here(__sk_buff* frame, Packet& packet) {
  if (is_marked_as_stray(packet)) return {take_stray(frame, packet)};
  const bool named = packet.wrapping.has(kExit);
  if (is_border() && packet.wrapping.purpose() != Purpose::straight) return {.snag = Snag::stop};
  int verdict = kNoWay;
  if (is_border() && (tables.way_out == WayOut::open || find_network(packet) != nullptr)) {
    const Passage passage = let_out(frame, packet);
    if (passage != Passage::leaves)
      return passage == Passage::refused ? Outcome{.snag = Snag::misdirected} : Outcome{drop(wrong_exit)};
    packet.hide_from_verifier(frame);
    if (!unwrap(frame, packet)) return {drop(not_routable)};
    packet.hide_from_verifier(frame);
    if (named && is_for_router(packet) && !suits_router(frame, packet)) return {drop(management)};
    limit_window(frame, packet);
    packet.hide_from_verifier(frame);
    verdict = leave_district(frame, packet);
  }
  if (verdict != kNoWay) return {verdict};
  return named ? Outcome{drop(no_route)} : Outcome{.snag = Snag::no_route};
}

// Whether the family has had no way out for longer than a border's restart takes.
VERIFIED_ONCE bool is_stranded(bool v6) {
  constexpr __u32 kRestartSeconds = 10;
  const __u32 since = v6 ? tables.no_default_since[0] : tables.no_default_since[1];
  return since != 0 && (v6 ? tables.steering.in_reach[0] : tables.steering.in_reach[1]) == 0 &&
         current_second() > since + kRestartSeconds;
}

// A border's kernel may be at work though its daemon is not, so a SYN gets one try. A flow that is open
// waits in silence.
INLINE bool is_to_be_refused(__sk_buff* frame, const Packet& packet) {
  if (!is_stranded(packet.v6) || packet.payload == 0 || packet.wrapping.word != 0 ||
      packet.is_icmp_error(frame))
    return false;
  const Role role = role_of(frame, packet, packet.port(frame));
  if (role != Role::opening) return role == Role::query;
  const __u32 sequence = tcp_number(frame, packet, __builtin_offsetof(TcpHeader, sequence));
  __u32& tried = tables.stranded_syns[spread(sequence) % kStrandedSyns];
  const bool repeated = tried == sequence;
  tried = sequence;
  return repeated;
}

// Or Linux 6.1 would walk the rest of forward() once for each way of finding the step.
INLINE void hide_from_verifier(__sk_buff* frame, Packet& packet, Step& step) {
  packet.hide_from_verifier(frame);
  step = __builtin_bit_cast(Step, hidden(frame, __builtin_bit_cast(__u32, step)));
}

enum class Entrance { access, mesh, hub };

// Every packet from or to a phone comes here, with an Ethernet header. `ttl` is the one that it is to leave
// with. At a snag the frame is left as it was.
template <Entrance kEntrance>
INLINE Outcome forward(__sk_buff* frame, Packet& packet, __u8 ttl) {
  if (ttl == 0) return {.snag = Snag::out_of_hops};
  if (kEntrance == Entrance::mesh &&
      (is_folded(packet) || packet.wrapping.is_inward(Wrapping::kFollowsQuote)))
    return {.snag = Snag::needs_hub};
  Step step{};
  bool changed = false;  // its wrapping
  if (!packet.wrapping.has(kExit)) {
    const Stamp stamp = stamp_for(packet);
    if (stamp.wrapping.word == Stamp::kDropped) return {drop(no_route)};
    changed = is_below(0, (stamp.wrapping.word ^ packet.wrapping.word) | (stamp.tag ^ packet.tag));
    packet.wrapping = stamp.wrapping;
    packet.tag = stamp.tag;
    step.anchor = stamp.anchor;
  }
  if (!packet.wrapping.names_router()) {
    step = find_step(packet);
    if (step.is_local() && packet.wrapping.word != 0) {
      if (!holder_is_named(index_of(packet, packet.destination), packet.tag)) return {drop(from_outside)};
      packet.wrapping = {};
    } else if (kEntrance != Entrance::mesh && !step.is_specific()) {
      const Snag snag = steer<kEntrance == Entrance::hub>(frame, packet, step);
      if (snag != Snag::none) return {.snag = snag};
    }
  }
  hide_from_verifier(frame, packet, step);
  bool wraps = packet.wrapping.word != 0;
  if (wraps ? leaves_here(packet) : step.place == Step::kNoRoute) return leave_here(frame, packet);
  if (kEntrance != Entrance::mesh && !step.is_specific() && is_to_be_refused(frame, packet))
    return {.snag = Snag::no_route};
  if (packet.wrapping.names_router())
    step = step_toward(step.anchor != 0 ? step.anchor : anchor_of(packet.wrapping.router()));
  const __u32 interface = interface_at(step.place);
  if (interface == 0) return {drop(no_route)};
  if (kEntrance != Entrance::hub && needs_hubs_route(frame, packet)) return {.snag = Snag::needs_hub};
  if (kEntrance == Entrance::hub) {
    hide_from_verifier(frame, packet, step);
    const __u32 keeps = hidden(frame, !enters_by_tunnel(frame, packet, step));
    packet.wrapping.word *= keeps;
    wraps &= keeps;
    changed &= keeps;
  }
  const __u32 added = wraps * kWrappingBytes + packet.has_tour * sizeof(Tour);
  const __u32 length = bare_length(frame, packet) + added;
  // A packet's fragments must all reach one border, so a short one goes bare wherever a full one would.
  const __u32 full = IPV6_MIN_MTU + added;
  const __u32 room = packet.v6 && packet.fragment != 0 && length < full ? full : length;
  if (room > IPV6_MIN_MTU) {
    const __u32 mtu = mtu_of(frame, interface);
    if (mtu == 0) return {drop(no_route)};
    if (room > mtu) {
      // IPv6 lets no link refuse so short a packet. One for the pool is folded, and the others have no NAT,
      // so the default routes will do.
      const __u32 longest = IPV6_MIN_MTU + (mtu - IPV6_MIN_MTU) * is_for_pool(packet);
      const bool goes_bare = kEntrance == Entrance::hub && packet.v6 && length - added <= longest;
      if (!goes_bare) return {0, Snag::too_long, mtu - added};
      wraps = false;
    }
  }
  packet.hide_from_verifier(frame);
  if (hidden(frame, changed | (wraps ^ packet.wrapped))) {
    if (!set_wrapping(frame, packet, hidden(frame, wraps * kWrappingBytes), {}, ttl))
      return {drop(not_routable)};
  } else if (ttl != packet.ttl) {
    packet.set_ttl(frame, ETH_HLEN, ttl);
  }
  packet.hide_from_verifier(frame);
  if (kEntrance == Entrance::hub && needs_folding(packet) && !fold(frame, packet))
    return {drop(not_routable)};
  if (const __u32 slot = detour_of(step.anchor)) {
    if (const int verdict = begin_detour(frame, slot, length); verdict != kPass) return {verdict};
  }
  if (!address_frame(frame, step)) return {drop(not_routable)};
  if (step.is_local()) {
    prepare_for_phone(frame, packet);
  } else if (length > IPV6_MIN_MTU && !packet.v6 && is_in_tunnel(tables.hops[step.place % kHops])) {
    return {send_with_route(frame, interface)};
  }
  return {helper<BPF_FUNC_redirect, int>(interface, __u64{0})};
}

// A tunnel would carry a short frame's padding as if it were a part of the packet. A merged packet of over
// 64 kB states no length.
INLINE bool cut_to_length(__sk_buff* frame, const Packet& packet) {
  return frame->len <= ETH_HLEN + packet.length || frame->gso_size != 0 || resize(frame, packet.length);
}

// For a packet that has arrived, and passed the guards. Snags are rare, and left to hub_out. So is every
// packet until this daemon takes over, since the hub still has the last daemon's program and routes.
template <Entrance kEntrance>
INLINE int relay(__sk_buff* frame, Packet& packet) {
  const __u8 ttl = packet.ttl != 0 ? packet.ttl - 1 : 0;
  if (!cut_to_length(frame, packet)) return drop(not_routable);
  if (tables.in_charge != 0) {
    const Outcome outcome = forward<kEntrance>(frame, packet, ttl);
    if (outcome.snag == Snag::none) return outcome.verdict;
  } else if (tables.steering.last_is_foreign != 0 && packet.wrapping.purpose() != Purpose::straight) {
    return drop(no_route);
  }
  packet.set_ttl(frame, ETH_HLEN, ttl);
  return needs_hubs_route(frame, packet) ? send_with_route(frame, tables.hub) : go_out_by_hub();
}

}  // namespace tidemesh::bpf
