#pragma once

#include "linux/bpf/packet.hpp"

namespace tidemesh::bpf {

inline constexpr __u32 kNotForwarded = 0;
inline constexpr __u32 kUnknownInterface = ~0U;

// Asks the kernel's rules and routes for the interface that an arriving packet will leave by.
INLINE __u32 way_out(__sk_buff* frame, const Packet& packet) {
  constexpr __u8 kInet = 2;  // AF_INET and AF_INET6 are only in the C library's headers
  constexpr __u8 kInet6 = 10;
  bpf_fib_lookup route{
      .family = packet.v6 ? kInet6 : kInet, .l4_protocol = packet.protocol, .ifindex = frame->ifindex};
  if (packet.v6) {
    __builtin_memcpy(route.ipv6_src, &packet.source, sizeof packet.source);
    __builtin_memcpy(route.ipv6_dst, &packet.destination, sizeof packet.destination);
  } else {
    route.ipv4_src = packet.source.words[3];
    route.ipv4_dst = packet.destination.words[3];
  }
  auto result = helper<BPF_FUNC_fib_lookup>(frame, &route, sizeof route, 0);
  // For IPv6 the helper stops at a throw route, where the kernel goes on to the main table.
  if (packet.v6 && result == BPF_FIB_LKUP_RET_NOT_FWDED)
    result = helper<BPF_FUNC_fib_lookup>(frame, &route, sizeof route, BPF_FIB_LOOKUP_DIRECT);
  switch (result) {
    case BPF_FIB_LKUP_RET_SUCCESS:
    case BPF_FIB_LKUP_RET_NO_NEIGH:
    case BPF_FIB_LKUP_RET_FRAG_NEEDED:
      return route.ifindex;
    case BPF_FIB_LKUP_RET_BLACKHOLE:
    case BPF_FIB_LKUP_RET_UNREACHABLE:
    case BPF_FIB_LKUP_RET_PROHIBIT:
    case BPF_FIB_LKUP_RET_NOT_FWDED:
    case BPF_FIB_LKUP_RET_FWD_DISABLED:
      return kNotForwarded;
    default:
      return kUnknownInterface;
  }
}

}  // namespace tidemesh::bpf
