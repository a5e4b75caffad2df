#pragma once

#include "linux/bpf/addresses.hpp"
#include "linux/bpf/wrapping.hpp"

// Takes packets round a failure. A detour stands in for one link, so it leaves their TTL alone.
namespace tidemesh::bpf {

// An Itinerary, in network byte order.
struct DetourOption {
  __u32 framing;
  __u32 end;
  HopList hops;
};
static_assert(sizeof(DetourOption) == kDetourBytes);

INLINE bool is_ipv6(const volatile __sk_buff* frame) { return frame->protocol == swapped<__u16>(ETH_P_IPV6); }

INLINE void add_to_checksum(__sk_buff* frame, __u32 offset, __u32 sum) {
  helper<BPF_FUNC_l3_csum_replace>(frame, offset + __builtin_offsetof(iphdr, check), __u64{0}, __u64{sum}, 0);
}

// Makes room for the option after the IP header at `offset`, or takes it out. In IPv6 `next_header` is
// exchanged with the header's.
INLINE bool resize_for_detour(__sk_buff* frame, bool v6, __u32 offset, int growth, __u8& next_header) {
  struct {
    __u8 version;
    __u8 traffic_class;
    __u16 length4;
    __u16 length6;
    __u8 next_header;
    __u8 rest;
  } start;
  if (!make_room(frame, growth, BPF_ADJ_ROOM_NET, kKeepOffloads) || !load(frame, offset, start)) return false;
  if (v6) {
    start.length6 = stated_length(frame->len - offset - sizeof(ipv6hdr));
    const __u8 before = start.next_header;
    start.next_header = next_header;
    next_header = before;
    return store(frame, offset, start, BPF_F_RECOMPUTE_CSUM);
  }
  const __u32 before = sum_of(start);
  start.version += growth / 4;
  start.length4 = stated_length(frame->len - offset);
  add_to_checksum(frame, offset, sum_of(start, ~before));
  return store(frame, offset, start);
}

// One failure often takes several links, and nothing has tried one that was idle.
VERIFIED_ONCE int check_if_idle(__u32 link) {
  const Alert alert{tables.link_hops[link % kHops], Alarm::stopped};
  if (!tables.watches[alert.place].idle(helper<BPF_FUNC_ktime_get_ns, __u64>())) return 0;
  return helper<BPF_FUNC_ringbuf_output>(&alerts, &alert, sizeof alert, __u64{0});
}

INLINE const Hop& first_hop(const HopList& hops) { return tables.hops[tables.link_hops[hops.first()]]; }

// `option` is what the packet has now. An IPv4 header sums to the same before and after, so what a card has
// found of the packet's checksum stands.
INLINE int send_round(__sk_buff* frame, bool v6, DetourOption& option, __u32 framing,
                      const Itinerary& itinerary) {
  const Hop& hop = first_hop(itinerary.hops);
  const HopList rest = itinerary.hops.rest();
  const __u32 before = sum_of(option);
  option = {framing, swapped(itinerary.end), {swapped(rest.high), swapped(rest.low)}};
  if (!v6) add_to_checksum(frame, ETH_HLEN, sum_of(option, ~before));
  const bool stored = v6 ? store(frame, ETH_HLEN + sizeof(ipv6hdr), option, BPF_F_RECOMPUTE_CSUM)
                         : store(frame, ETH_HLEN + sizeof(iphdr), option);
  if (!stored || hop.interface == 0 || !store(frame, 0, hop.macs)) return drop(detour_astray);
  check_if_idle(itinerary.hops.first());
  return helper<BPF_FUNC_redirect>(hop.interface, __u64{0});
}

// The slot of that anchor's detour. Nearly always 0, and then the clock need not be read.
VERIFIED_ONCE int detour_of(__u32 anchor) {
  const __u8 slot = tables.anchor_detours[anchor % kAnchors];
  return slot != 0 && helper<BPF_FUNC_ktime_get_coarse_ns, __u64>() < tables.detours_until ? slot : 0;
}

// Passes a packet that has no room for it, which may yet cross the link itself.
INLINE int begin_detour(__sk_buff* frame, __u32 slot, __u32 length) {
  const Itinerary& way = tables.detours[slot % kDetourSlots];
  const __u32 interface = first_hop(way.hops).interface;
  if (interface == 0 || length + kDetourBytes > mtu_of(frame, interface)) return kPass;
  constexpr __u8 kLongestIpv4Header = 0x4f;
  const bool v6 = is_ipv6(frame);
  __u8 byte = 0;
  if (!v6 && (!load(frame, ETH_HLEN, byte) || byte + kDetourBytes / 4 > kLongestIpv4Header)) return kPass;
  __u8 next_header = IPPROTO_DSTOPTS;
  if (!resize_for_detour(frame, v6, ETH_HLEN, kDetourBytes, next_header)) return drop(not_routable);
  DetourOption option{};
  const __u32 framing = v6 ? __u32{next_header} << 24 | kDetourFraming6 : kDetourFraming4;
  return send_round(frame, v6, option, swapped(framing), way);
}

// At its end the packet loses the option, and comes in again as any other.
INLINE int follow_detour(__sk_buff* frame, Packet& packet, bool ethernet) {
  const bool v6 = is_ipv6(frame);
  const __u32 offset = ethernet ? ETH_HLEN : 0;
  DetourOption option;
  if (!load(frame, offset + (v6 ? sizeof(ipv6hdr) : sizeof(iphdr)), option)) return drop(not_routable);
  Itinerary itinerary{swapped(option.end), {swapped(option.hops.high), swapped(option.hops.low)}};
  if (itinerary.hops.first() == 0) {
    if (itinerary.end != tables.outbound % kExit) return drop(detour_astray);
    if (!v6) {
      // Taking zeros out leaves the card's sum as it is.
      add_to_checksum(frame, offset, ~sum_of(option));
      store(frame, offset + sizeof(iphdr), option = {});
    }
    __u8 next_header = swapped(option.framing) >> 24;
    if (!resize_for_detour(frame, v6, offset, -kDetourBytes, next_header)) return drop(not_routable);
    return helper<BPF_FUNC_redirect>(frame->ifindex, __u64{BPF_F_INGRESS});
  }
  if (!ethernet && !add_ethernet_header(frame, packet)) return drop(not_routable);
  return send_round(frame, v6, option, option.framing, itinerary);
}

}  // namespace tidemesh::bpf
