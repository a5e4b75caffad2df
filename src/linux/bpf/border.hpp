#pragma once

#include "linux/bpf/checks.hpp"
#include "linux/bpf/connections.hpp"
#include "linux/bpf/frames.hpp"
#include "linux/bpf/guards.hpp"
#include "linux/bpf/hops.hpp"
#include "linux/bpf/latch.hpp"
#include "linux/bpf/uplink_queue.hpp"

// Where phones' packets meet the kernel's own routing.
namespace tidemesh::bpf {

// What the kernel's rules and routes would do with a packet that has no mark.
struct Way {
  // The kernel does not tell a packet for the router from one that it has no route for.
  enum Kind : __u32 { maybe_local, refused, forwarded } kind;
  __u32 interface;
};

INLINE Way look_up(__sk_buff* frame, const Packet& packet, __u32 entrance) {
  constexpr __u8 kInet = 2;  // AF_INET and AF_INET6 are only in the C library's headers
  constexpr __u8 kInet6 = 10;
  // A rule may go by the ports or the DSCP, which a phone chooses.
  const __u32 ports = packet.ports(frame);
  bpf_fib_lookup route{.family = packet.v6 ? kInet6 : kInet,
                       .l4_protocol = packet.protocol,
                       .sport = swapped<__u16>(ports >> 16),
                       .dport = swapped<__u16>(ports),
                       .ifindex = entrance};
  if (packet.v6) {
    route.flowinfo = swapped(__u32{packet.dscp()} << 22);
    __builtin_memcpy(route.ipv6_src, &packet.source, sizeof packet.source);
    __builtin_memcpy(route.ipv6_dst, &packet.destination, sizeof packet.destination);
  } else {
    route.tos = packet.dscp() << 2;
    route.ipv4_src = packet.source.words[3];
    route.ipv4_dst = packet.destination.words[3];
  }
  switch (helper<BPF_FUNC_fib_lookup>(frame, &route, sizeof route, __u64{0})) {
    case BPF_FIB_LKUP_RET_SUCCESS:
    case BPF_FIB_LKUP_RET_NO_NEIGH:
    case BPF_FIB_LKUP_RET_FRAG_NEEDED:
      return {Way::forwarded, route.ifindex};
    case BPF_FIB_LKUP_RET_BLACKHOLE:
    case BPF_FIB_LKUP_RET_UNREACHABLE:
    case BPF_FIB_LKUP_RET_PROHIBIT:
      return {Way::refused};
    case BPF_FIB_LKUP_RET_NOT_FWDED:
    case BPF_FIB_LKUP_RET_FWD_DISABLED:
      return {Way::maybe_local};
    default:
      return {Way::forwarded};  // by a route that wraps it, which names no interface
  }
}

// The kernel repeats the lookup for every packet, and one is a tenth of a border's work. So an answer that
// names the uplink stands for the rest of a period of 67 ms.
INLINE Way way_from_hub(__sk_buff* frame, const Packet& packet) {
  constexpr int kPeriodShift = 26;
  const auto period = static_cast<__u32>(helper<BPF_FUNC_ktime_get_coarse_ns, __u64>() >> kPeriodShift);
  const __u32* to = packet.destination.words;
  RecentExit& recent = tables.recent_exits[spread(spread(to[1]) + swapped(to[3])) % kRecentExits];
  const __u32* known = recent.destination.words;
  if (recent.period == period && known[0] == to[0] && known[1] == to[1] && known[2] == to[2] &&
      known[3] == to[3])
    return {Way::forwarded, tables.uplink};
  const Way way = look_up(frame, packet, tables.hub);
  if (way.kind == Way::forwarded && way.interface == tables.uplink) recent = {packet.destination, period};
  return way;
}

// In place of a verdict.
constexpr int kNoWay = -2;

// Gives the kernel a packet for the outside. The border's firewall has the last word, since only it sees the
// route that the packet takes. The lookup
// knows nothing of marks, nor of suppressed and thrown IPv6 routes, so it refuses nothing where there are
// rules.
INLINE int leave_district(__sk_buff* frame, const Packet& packet) {
  const Way way = way_from_hub(frame, packet);
  const bool exact = tables.has_rules == 0;
  if (way.kind == Way::maybe_local && suits_router(frame, packet)) return come_in_latched(frame);
  if (way.kind == Way::maybe_local && exact) return kNoWay;
  if (tables.way_out != WayOut::open && way.interface == tables.hub) return kNoWay;
  const Reach reach = reach_of(packet.destination);
  if (!is_open(reach) && !(is_resolver(reach) && suits_resolver(frame, packet))) {
    if (!is_internet(reach)) return drop(private_network);
    if (exact && way.kind == Way::forwarded && way.interface != tables.uplink) return drop(wrong_way_out);
  }
  __sync_fetch_and_add(&tables.bytes_out, frame->len - ETH_HLEN);
  const bool waits = way.interface == tables.uplink && has_uplink_queue(frame, UplinkQueue::up);
  return waits ? wait_for_uplink() : come_in_latched(frame);
}

// Whether a phone's packet for one of this router's addresses is for a border's resolver or portal, and so
// is to be forwarded. Routers often have one address alike, such as 192.168.1.1.
INLINE bool is_for_a_borders_host(__sk_buff* frame, const Packet& packet) {
  if (index_of(packet, packet.destination) != kOutside) return false;
  if (is_border()) {
    if (frame->ifindex != tables.access || tables.steering.has_peers == 0) return false;
    // Its flow may have another exit, and a peer behind this border's NAT.
    if (packet.protocol == IPPROTO_UDP) return !packet.v6 && !suits_router(frame, packet);
    // Its connection may have begun at another border.
    return packet.protocol == IPPROTO_TCP && find_network(packet) != nullptr && suits_router(frame, packet);
  }
  if (!is_for_portal_or_resolver(frame, packet)) return false;
  const Destination key{kDestinationBits, packet.v6, packet.destination};
  const PrefixRoute* route = lookup<PrefixRoute>(&prefixes, &key);  // a longer one may lead back here
  return (route == nullptr || route->is_default != 0) && find_network(packet) != nullptr &&
         !suits_router(frame, packet);
}

VERIFIED_ONCE int time_handshake(__u32 server, __u32 fingerprint, bool answer) {
  const auto now = helper<BPF_FUNC_ktime_get_ns, __u64>();
  answer ? tables.provider.on_syn_ack(now + wait_for_downloads(now), server, fingerprint)
         : tables.provider.on_syn(now, server, fingerprint);
  return 0;
}

INLINE Calls& calls_of(const Packet& packet) { return tables.calls[opaque(!packet.v6) % 2]; }

INLINE void count_call(__sk_buff* frame, const Packet& packet, __u32 owner, __u32 fingerprint) {
  time_handshake(packet.destination.words[3], fingerprint, false);
  if (reach_of(packet.destination) != Reach::internet) return;
  Calls& calls = calls_of(packet);
  calls.last[calls.count % Calls::kKept] = {owner, packet.port(frame), packet.destination};
  ++calls.count;
}

// For a packet on its way to a phone. A provider's gateway or resolver answers even when the internet is
// gone, so errors and private senders prove nothing.
INLINE void count_answer(__sk_buff* frame, const Packet& packet) {
  const __u32 from = frame->ingress_ifindex;
  const bool strayed = from == tables.hub && index_of(packet, packet.source) == kOutside &&
                       (packet.v6 || reach_of(packet.source) == Reach::internet);
  if (tables.uplink == 0 || (from != tables.uplink && !strayed)) return;
  __sync_fetch_and_add(&tables.bytes_in, frame->len - ETH_HLEN);
  tables.provider.on_answer(index_of(packet, packet.destination), frame->len);
  if (is_syn_ack(frame, packet))
    time_handshake(packet.source.words[3], fingerprint_of_answer(frame, packet), true);
  if (packet.is_icmp_error(frame) || !is_internet(reach_of(packet.source))) return;
  __sync_fetch_and_add(packet.v6 ? &tables.replies[0] : &tables.replies[1], 1);
  if (role_of_answer(frame, packet) == Role::opening) ++calls_of(packet).answers;
}

// A check goes to the kernel as a phone's packet would, and its answer to the daemon.
INLINE int turn_check_round(__sk_buff* frame, bool answer) {
  if (answer) store(frame, 2 * ETH_ALEN, swapped(kCheckAnswer));
  return helper<BPF_FUNC_redirect>(tables.hub, __u64{BPF_F_INGRESS});
}

}  // namespace tidemesh::bpf
