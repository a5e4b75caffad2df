#pragma once

#include "linux/bpf/errors.hpp"

// Confines a phone until it is admitted. docs/portal.md has the rules.
namespace tidemesh::bpf {

// In host byte order. With no flags, nothing is sent.
struct TcpAnswer {
  __u32 sequence;
  __u32 acknowledged;
  __u8 flags;
};

constexpr __u16 kHttp = 80;
constexpr __u8 kPush = 8;

INLINE bool read_tcp(__sk_buff* frame, const Packet& packet, TcpHeader& tcp) {
  return packet.protocol == IPPROTO_TCP && packet.payload != 0 && load(frame, packet.payload, tcp);
}

// For a packet that its address's holder has sent.
INLINE bool is_admitted(const Packet& packet) {
  const __u64 until = tables.garden.admitted_until[host_entry(index_of(packet, packet.source)) % kPhones];
  return helper<BPF_FUNC_ktime_get_coarse_ns, __u64>() < until * 1'000'000'000;
}

// The wall plays a web server that keeps no state, so a redirect needs no daemon, and outlasts a roam. It
// knows its own connections by their sequence numbers, which follow from the phone's port.
INLINE __u32 first_of_redirect(const TcpHeader& asked) { return swapped(asked.from) * 0x9e3779b1; }

// A browser opens spare connections. One that the wall accepted would hang if it were used after admission.
INLINE bool is_request_to_wall(__sk_buff* frame, const Packet& packet) {
  TcpHeader tcp;
  return read_tcp(frame, packet, tcp) && tcp.to == swapped(kHttp) && (tcp.flags & kPush) != 0 &&
         swapped(tcp.acknowledged) == first_of_redirect(tcp);
}

INLINE bool meets_wall(__sk_buff* frame, const Packet& packet) {
  if (tables.garden.wall == Wall::none) return false;
  if (is_admitted(packet)) return is_request_to_wall(frame, packet);
  return index_of(packet, packet.destination) != kGateway && !is_for_portal_or_resolver(frame, packet);
}

// A connection that began while the phone was admitted is left to wait for the next admission.
INLINE TcpAnswer answer_at_wall(const TcpHeader& asked, __u32 data_bytes, bool admitted) {
  const __u32 first = first_of_redirect(asked);
  if (admitted) return {first, 0, kReset};
  if (tables.garden.wall != Wall::answering) return {};
  const bool http = asked.to == swapped(kHttp);
  const __u32 sequence = swapped(asked.sequence);
  const __u8 kind = asked.flags & (kSyn | kReset | kAck);
  if (kind == kSyn) {
    return http ? TcpAnswer{first - 1, sequence + 1, kSyn | kAck} : TcpAnswer{0, sequence + 1, kReset | kAck};
  }
  const __u32 received = swapped(asked.acknowledged) - first;
  const __u32 next = sequence + data_bytes + (asked.flags & kFin);
  if (kind != kAck || !http || received > kRedirectBytes + 1 || next == sequence) return {};
  return received <= kRedirectBytes ? TcpAnswer{first, next, kPush | kFin | kAck}
                                    : TcpAnswer{first + received, next, kAck};
}

INLINE int turn_back(__sk_buff* frame, const Packet& packet) {
  const int dropped = drop(not_admitted);
  TcpHeader tcp;
  if (!read_tcp(frame, packet, tcp)) return dropped;
  const __u32 headers = packet.payload - ETH_HLEN + (tcp.words >> 4) * 4;
  const TcpAnswer reply = answer_at_wall(tcp, packet.length - headers, is_admitted(packet));
  if (headers > packet.length || reply.flags == 0 ||
      !afford_own(Budget::refusals, index_of(packet, packet.source), 200, 100))
    return dropped;

  if (!resize(frame, 2 * kAllHeaders + kRedirectBytes)) return dropped;
  tcp = {tcp.to,      tcp.from, swapped(reply.sequence), swapped(reply.acknowledged), sizeof tcp / 4 << 4,
         reply.flags, 0xffff};
  __u16 length = sizeof tcp;
  if ((reply.flags & kPush) != 0) {
    // It is put where it will follow the new headers, and its sum where theirs will take it in.
    const __u32 ip_header = packet.v6 ? sizeof(ipv6hdr) : sizeof(iphdr);
    store(frame, ETH_HLEN + kAllHeaders + ip_header + sizeof tcp, tables.garden.redirect);
    tcp.checksum = ~checksum(sum_of(tables.garden.redirect));
    length += kRedirectBytes;
  }
  return send_answer(frame, packet,
                     build_answer(frame, packet, packet.destination, IPPROTO_TCP, tcp, tcp.checksum, length));
}

}  // namespace tidemesh::bpf
