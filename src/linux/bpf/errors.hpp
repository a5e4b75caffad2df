#pragma once

#include "linux/bpf/budgets.hpp"
#include "linux/bpf/forward.hpp"

// ICMP errors and TCP resets. The kernel would route its own by the router's rules, which may lead anywhere.
namespace tidemesh::bpf {

// The type, then the code.
INLINE __u16 error_for(Snag snag, bool v6) {
  if (snag == Snag::too_long) return v6 ? 0x0200 : 0x0304;
  if (snag == Snag::out_of_hops) return v6 ? 0x0300 : 0x0b00;
  if (snag == Snag::exit_lost) return v6 ? 0x0104 : 0x0303;  // of a port, which ends a socket's connection
  return v6 ? 0x0100 : 0x0301;                               // unreachable
}

// Each pair of hosts has a share, so that one which draws errors does not take another's. A phone chooses
// its destinations, so it has one share for them all.
INLINE bool may_send_error(__sk_buff* frame, const Packet& packet) {
  if (packet.payload == 0 || packet.is_icmp_error(frame) || (packet.v6 && tables.pool6 == 0)) return false;
  const __u32 pair = spread(spread(packet.source.words[1] + packet.source.words[3]) +
                            packet.destination.words[1] + packet.destination.words[3]);
  const __u32 phone = index_of(packet, packet.source);
  return phone < tables.size ? afford_own(Budget::errors, phone, 100, 50)
                             : afford_own(Budget::others_errors, pair, 100, 50);
}

constexpr int kAllHeaders = 256;

// Gives the frame room for any answer, and pads the packet with zeros.
INLINE bool widen(__sk_buff* frame) { return resize(frame, 2 * kAllHeaders); }

// Makes a widened frame an answer to its packet. `sum` is the checksum in
// `body`, whose first `length` bytes are sent and whose others are zeros.
template <typename Body>
INLINE bool build_answer(__sk_buff* frame, const Packet& packet, const Address& from, __u8 protocol,
                         Body& body, __u16& sum, __u16 length) {
  constexpr __u32 kStart = ETH_HLEN + kAllHeaders;
  __u32 pseudo_header = swapped<__u32>(length + protocol);
  __u32 header_length = sizeof(iphdr);
  if (packet.v6) {
    const struct {
      __u32 start;
      __u16 length;
      __u8 protocol;
      __u8 hop_limit;
      Address ends[2];
    } header{swapped(6U << 28), swapped(length), protocol, kMeshTtl, {from, packet.source}};
    pseudo_header = sum_of(header.ends, pseudo_header);
    header_length = sizeof header;
    store(frame, kStart, header);
  } else {
    iphdr header{};
    header.version = 4;
    header.ihl = sizeof header / 4;
    header.tot_len = swapped<__u16>(sizeof header + length);
    header.ttl = kMeshTtl;
    header.protocol = protocol;
    const __u32 ends[]{header.saddr = from.words[3], header.daddr = packet.source.words[3]};
    header.check = checksum(sum_of(header));
    pseudo_header = protocol == IPPROTO_TCP ? sum_of(ends, pseudo_header) : 0;
    store(frame, kStart, header);
  }
  sum = checksum(sum_of(body, pseudo_header));
  return store(frame, kStart + header_length, body) && resize(frame, kAllHeaders + header_length + length) &&
         make_room(frame, -kAllHeaders, BPF_ADJ_ROOM_MAC);
}

INLINE int send_answer(__sk_buff* frame, const Packet& packet, bool built) {
  if (!built) return drop(no_error_sent);
  return owner_of(packet, packet.source) == tables.outbound ? come_in_by_hub(frame) : go_out_by_hub();
}

INLINE Address gateway_address(bool v6) {
  const __u64 subnet = tables.pool6 + kGateway;
  return {
      {swapped<__u32>(subnet >> 32), swapped<__u32>(subnet), 0, swapped(v6 ? 1 : tables.pool + kGateway)}};
}

// Turns the packet into an error about it, from the gateway's address.
INLINE int send_error(__sk_buff* frame, Packet& packet, const Outcome& outcome) {
  constexpr __u32 kQuote = 128;  // which holds a QUIC connection id
  if (!may_send_error(frame, packet) || !unwrap(frame, packet)) return drop(no_error_sent);
  if (is_marked_as_stray(packet) && !restore_source(frame, packet)) return drop(no_error_sent);
  struct {
    __u16 kind;
    __u16 checksum;
    __u32 mtu;
  } icmp;
  const __u32 quoted = frame->len - ETH_HLEN < kQuote ? frame->len - ETH_HLEN : kQuote;
  if (!widen(frame)) return drop(no_error_sent);
  // The stack is small, so the quote goes in pieces to where it will follow the new headers.
  const __u32 place = ETH_HLEN + kAllHeaders + (packet.v6 ? sizeof(ipv6hdr) : sizeof(iphdr)) + sizeof icmp;
  __u32 piece[16];
  __u32 sum = 0;
  for (__u32 done = 0; done < kQuote; done += sizeof piece) {
    load(frame, ETH_HLEN + done, piece);
    store(frame, place + done, piece);
    sum = sum_of(piece, sum);
  }
  icmp.kind = swapped(error_for(outcome.snag, packet.v6));
  icmp.checksum = ~checksum(sum);
  icmp.mtu = swapped(packet.v6 && outcome.snag == Snag::too_long && outcome.mtu < IPV6_MIN_MTU ? IPV6_MIN_MTU
                                                                                               : outcome.mtu);
  return send_answer(
      frame, packet,
      build_answer(frame, packet, gateway_address(packet.v6), packet.v6 ? IPPROTO_ICMPV6 : IPPROTO_ICMP, icmp,
                   icmp.checksum, kIcmpHeader + quoted));
}

// As the far end would answer, had it lost the connection (RFC 9293 §3.10.7.1). It takes no budget: it is no
// longer than the phone's segment, and a phone's connections all end at once.
INLINE int send_reset(__sk_buff* frame, const Packet& packet) {
  TcpHeader tcp;
  if (packet.payload == 0 || !load(frame, packet.payload, tcp) || (tcp.flags & (kAck | kReset)) != kAck ||
      !widen(frame))
    return drop(no_error_sent);
  tcp = TcpHeader{tcp.to, tcp.from, tcp.acknowledged, 0, sizeof tcp / 4 << 4, kReset};
  return send_answer(
      frame, packet,
      build_answer(frame, packet, packet.destination, IPPROTO_TCP, tcp, tcp.checksum, sizeof tcp));
}

// The kernel's own "too big", from a tunnel that has found its path narrow, counts the wrapping, which the
// packet's sender does not.
INLINE void allow_for_wrapping(__sk_buff* frame, const Packet& packet) {
  __u16 icmp[4];
  Packet quoted;
  if (!packet.is_icmp_error(frame) || !load(frame, packet.payload, icmp) ||
      swapped(icmp[0]) != error_for(Snag::too_long, packet.v6) ||
      !quoted.read(frame, packet.payload + sizeof icmp) || !quoted.wrapped)
    return;
  const __u16 mtu = swapped<__u16>(swapped(icmp[3]) - quoted.wrapping_bytes());
  helper<BPF_FUNC_l4_csum_replace>(frame, packet.payload + 2, __u64{icmp[3]}, __u64{mtu}, sizeof mtu);
  store(frame, packet.payload + 6, mtu);
}

}  // namespace tidemesh::bpf
