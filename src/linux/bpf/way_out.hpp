#pragma once

#include "linux/bpf/packet.hpp"

namespace tidemesh::bpf {

// What the kernel's rules and routes will do with an arriving packet.
struct Way {
  enum Kind : __u32 {
    // The kernel says only that it does not forward the packet, which may then be for the router itself.
    maybe_local,
    refused,
    unknown,
    forwarded,
  };

  Kind kind;
  __u32 interface;
  // The route's metric, if its next hop is a link-local address, as those of the daemon's routes are.
  __u32 metric;
  bool too_narrow;  // for the length that was asked about
};

// For IPv6 the kernel's helper stops at a throw route, so the daemon has none on a phone's way.
INLINE Way look_up(__sk_buff* frame, const Packet& packet, __u64 flags = 0, __u16 length = 0) {
  constexpr __u8 kInet = 2;  // AF_INET and AF_INET6 are only in the C library's headers
  constexpr __u8 kInet6 = 10;
  // A rule may go by the ports or the DSCP, which a phone chooses.
  const __u32 ports = packet.ports(frame);
  bpf_fib_lookup route{.family = packet.v6 ? kInet6 : kInet,
                       .l4_protocol = packet.protocol,
                       .sport = swapped<__u16>(ports >> 16),
                       .dport = swapped<__u16>(ports),
                       .tot_len = length,
                       .ifindex = frame->ifindex};
  if (packet.v6) {
    route.flowinfo = swapped(__u32{packet.dscp()} << 22);
    __builtin_memcpy(route.ipv6_src, &packet.source, sizeof packet.source);
    __builtin_memcpy(route.ipv6_dst, &packet.destination, sizeof packet.destination);
  } else {
    route.tos = packet.dscp() << 2;
    route.ipv4_src = packet.source.words[3];
    route.ipv4_dst = packet.destination.words[3];
  }
  const long result = helper<BPF_FUNC_fib_lookup>(frame, &route, sizeof route, flags);
  switch (result) {
    case BPF_FIB_LKUP_RET_SUCCESS:
    case BPF_FIB_LKUP_RET_NO_NEIGH:
    case BPF_FIB_LKUP_RET_FRAG_NEEDED: {
      const bool link_local = route.family == kInet6 && route.ipv6_dst[0] == swapped(0xfe800000);
      return {Way::forwarded, route.ifindex, link_local ? route.rt_metric : 0,
              result == BPF_FIB_LKUP_RET_FRAG_NEEDED};
    }
    case BPF_FIB_LKUP_RET_BLACKHOLE:
    case BPF_FIB_LKUP_RET_UNREACHABLE:
    case BPF_FIB_LKUP_RET_PROHIBIT:
      return {Way::refused};
    case BPF_FIB_LKUP_RET_NOT_FWDED:
    case BPF_FIB_LKUP_RET_FWD_DISABLED:
      return {Way::maybe_local};
    default:
      return {Way::unknown};
  }
}

// What a border's guard tells its firewall of a packet, as the packet's priority. packaging/border.nft has
// the same numbers. No queue has such a class, and by their low bits they are best effort.
constexpr __u32 kInsideMesh = 0x7464'0100;
constexpr __u32 kForInternet = 0x7464'0200;

INLINE bool is_found(const Way& way) { return way.kind != Way::maybe_local; }

}  // namespace tidemesh::bpf
