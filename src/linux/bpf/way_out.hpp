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
  bool or_local;  // the packet takes this way, or is for the router itself
};

INLINE Way look_up(__sk_buff* frame, const Packet& packet, const Address& source, const Address& destination,
                   __u64 flags = 0) {
  constexpr __u8 kInet = 2;  // AF_INET and AF_INET6 are only in the C library's headers
  constexpr __u8 kInet6 = 10;
  bpf_fib_lookup route{
      .family = packet.v6 ? kInet6 : kInet, .l4_protocol = packet.protocol, .ifindex = frame->ifindex};
  if (packet.v6) {
    __builtin_memcpy(route.ipv6_src, &source, sizeof source);
    __builtin_memcpy(route.ipv6_dst, &destination, sizeof destination);
  } else {
    route.ipv4_src = source.words[3];
    route.ipv4_dst = destination.words[3];
  }
  switch (helper<BPF_FUNC_fib_lookup>(frame, &route, sizeof route, flags)) {
    case BPF_FIB_LKUP_RET_SUCCESS:
    case BPF_FIB_LKUP_RET_NO_NEIGH:
    case BPF_FIB_LKUP_RET_FRAG_NEEDED: {
      const bool link_local = route.family == kInet6 && route.ipv6_dst[0] == swapped(0xfe800000);
      return {Way::forwarded, route.ifindex, link_local ? route.rt_metric : 0};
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

INLINE bool is_found(const Way& way) { return way.kind != Way::maybe_local; }

// Where the packet may take either of two ways, `other` is set to the second.
INLINE Way way_out(__sk_buff* frame, const Packet& packet, Way& other) {
  Way way = look_up(frame, packet, packet.source, packet.destination);
  if (!packet.v6 || is_found(way)) return way;
  // For IPv6 the helper gives one answer for a local address, for no route, and for a throw route, after
  // which the kernel goes on to later rules. A packet with no source skips the phones' table and its throw
  // routes.
  const Way by_rules = look_up(frame, packet, {}, packet.destination);
  way = look_up(frame, packet, packet.source, packet.destination, BPF_FIB_LOOKUP_DIRECT);
  if (is_found(by_rules)) {
    // A rule for the phones' source, which neither lookup meets, may still choose the main table.
    other = way;
    return by_rules;
  }
  constexpr __u32 kLoopback = 1;
  if (way.interface == kLoopback) return by_rules;
  if (!is_found(way)) way.kind = Way::unknown;
  // If there is a route that it could have found, the local table or another program's throw route hid it.
  const Address internet{{swapped(0x20000000U)}};
  way.or_local = is_found(look_up(frame, packet, {}, packet.destination, BPF_FIB_LOOKUP_DIRECT)) ||
                 is_found(look_up(frame, packet, {}, internet));
  return way;
}

}  // namespace tidemesh::bpf
