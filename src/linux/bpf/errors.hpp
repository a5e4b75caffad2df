#pragma once

#include "linux/bpf/forward.hpp"

// ICMP errors. The kernel would route its own by the router's rules, which may lead anywhere.
namespace tidemesh::bpf {

// The type, then the code.
INLINE __u16 error_for(Snag snag, bool v6) {
  if (snag == Snag::too_long) return v6 ? 0x0200 : 0x0304;
  if (snag == Snag::out_of_hops) return v6 ? 0x0300 : 0x0b00;
  return v6 ? 0x0100 : 0x0301;  // unreachable
}

// Each pair of hosts has a share, so that one which draws errors does not take another's. A phone chooses
// its destinations, so it has one share for them all.
INLINE bool may_send_error(__sk_buff* frame, const Packet& packet) {
  if (packet.payload == 0 || packet.is_icmp_error(frame) || (packet.v6 && tables.pool6 == 0)) return false;
  const __u32 pair = spread(spread(packet.source.words[1] + packet.source.words[3]) +
                            packet.destination.words[1] + packet.destination.words[3]);
  const __u32 phone = index_of(packet, packet.source);
  return afford(tables.errors_paid[(phone < tables.size ? spread(phone) : pair) % kErrorShares], 100, 50);
}

// Turns the packet into an error about it, from the gateway's address, and sends that as any other packet.
INLINE int send_error(__sk_buff* frame, const Packet& packet, const Outcome& outcome) {
  constexpr __u32 kQuote = 128;  // which holds a QUIC connection id, and fits on the stack
  constexpr int kAllHeaders = 256;
  if (!may_send_error(frame, packet)) return drop(no_error_sent);
  struct {
    __u16 kind;
    __u16 checksum;
    __u32 mtu;
    __u8 quote[kQuote];
  } icmp;
  const __u32 quoted = frame->len - ETH_HLEN < kQuote ? frame->len - ETH_HLEN : kQuote;
  const __u16 length = sizeof icmp - kQuote + quoted;
  if (!resize(frame, 2 * kAllHeaders) || !load(frame, ETH_HLEN, icmp.quote) ||
      !make_room(frame, -kAllHeaders, BPF_ADJ_ROOM_MAC))
    return drop(no_error_sent);
  icmp.kind = swapped(error_for(outcome.snag, packet.v6));
  icmp.checksum = 0;
  icmp.mtu = swapped(outcome.mtu);
  __u32 pseudo_header = 0;
  __u32 header_length = sizeof(iphdr);
  if (packet.v6) {
    const __u64 subnet = tables.pool6 + kGateway;
    const struct {
      __u32 start;
      __u16 length;
      __u8 protocol;
      __u8 hop_limit;
      Address ends[2];
    } header{swapped(6U << 28),
             swapped(length),
             IPPROTO_ICMPV6,
             kMeshTtl,
             {{{swapped<__u32>(subnet >> 32), swapped<__u32>(subnet), 0, swapped(1U)}}, packet.source}};
    pseudo_header = sum_of(header.ends, swapped<__u32>(length + IPPROTO_ICMPV6));
    header_length = sizeof header;
    store(frame, ETH_HLEN, header);
  } else {
    iphdr header{};
    header.version = 4;
    header.ihl = sizeof header / 4;
    header.tot_len = swapped<__u16>(sizeof header + length);
    header.ttl = kMeshTtl;
    header.protocol = IPPROTO_ICMP;
    header.saddr = swapped(tables.pool + kGateway);
    header.daddr = packet.source.words[3];
    header.check = checksum(sum_of(header));
    store(frame, ETH_HLEN, header);
  }
  icmp.checksum = checksum(sum_of(icmp, pseudo_header));
  if (!store(frame, ETH_HLEN + header_length, icmp) || !resize(frame, header_length + length))
    return drop(no_error_sent);
  return go_out_by_hub();
}

}  // namespace tidemesh::bpf
