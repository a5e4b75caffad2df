#pragma once

#include "linux/bpf/hops.hpp"

// Which flow a packet for the internet belongs to.
namespace tidemesh::bpf {

struct TcpHeader {
  __u16 from;
  __u16 to;
  __u32 sequence;
  __u32 acknowledged;
  __u8 words;
  __u8 flags;
  __u16 window;
  __u16 checksum;
  __u16 urgent;
};

// Whose flows the address's are: a phone's IPv4 address or a router's outbound one, or else 0.
INLINE __u32 owner_of(const Packet& packet, const Address& address) {
  const __u32 index = index_of(packet, address);
  if (index == kOutbound) return kOutboundByte << 24 | router_of(address);
  return index != kOutside && index != kGateway ? tables.pool + index : 0;
}

// A phone that is delivered here, or this router.
INLINE bool is_hosted(__u32 owner) {
  return owner == tables.outbound || (host_entry(owner - tables.pool) & kLocal) != 0;
}

INLINE __u32& last_association(__u64 mac) { return tables.steering.associated[scattered(mac) >> 56]; }

INLINE __u32 own_exit() { return kExit | tables.outbound % kExit; }

// The sender_tag() of the phone that an IPv4 address is delivered to, or 0.
VERIFIED_ONCE __u32 tag_of_holder(__u32 address) {
  const __u64 mac = mac_of_holder(swapped(address) - tables.pool);
  return mac != 0 ? sender_tag(swapped(mac) >> 16) : 0;
}

// IPv6's wrapping has no room for the tag, so the flow label has it, beyond this.
constexpr __u32 kSendersLabel = 0x74000 - 1;

INLINE __u32 flow_label(__sk_buff* frame) {
  __u32 start = 0;
  load(frame, ETH_HLEN, start);
  return swapped(start) & kLabelMask;
}

INLINE bool set_label(__sk_buff* frame, __u32 label) {
  __u32 start = 0;
  return load(frame, ETH_HLEN, start) &&
         store(frame, ETH_HLEN, swapped((swapped(start) & ~kLabelMask) | label), BPF_F_RECOMPUTE_CSUM);
}

// Its sender_tag(), or 0 if it has come bare from another router.
INLINE __u16 sender_of(__sk_buff* frame, const Packet& packet) {
  __u16 in_option = 0;
  load(frame, ETH_HLEN + sizeof(iphdr) + 2, in_option);
  const __u32 in_label = flow_label(frame) - kSendersLabel;
  const __u32 named = packet.v6 ? in_label * is_below(in_label, sender_tag(0xffff) + 1) : swapped(in_option);
  return hidden(frame, packet.wrapped ? named : tag_of_holder(swapped(owner_of(packet, packet.source))));
}

INLINE __u32 reversed(__u32 ports) { return ports << 16 | ports >> 16; }

// As Packet::ports, with a ping's identifier for both.
INLINE __u32 ports_or_identifier(__sk_buff* frame, const Packet& packet) {
  if (packet.protocol != (packet.v6 ? IPPROTO_ICMPV6 : IPPROTO_ICMP)) return packet.ports(frame);
  __u16 identifier = 0;
  load(frame, packet.payload + 4, identifier);
  return swapped(identifier) * 0x10001U;
}

// 0 for a later fragment.
INLINE __u32 tcp_number(__sk_buff* frame, const Packet& packet, __u32 offset) {
  __u32 number = 0;
  load(frame, packet.payload + offset, number);
  return swapped(number) * is_below(0, packet.payload);
}

// It has one question and no answer, unlike a VPN's packet on that port.
INLINE bool is_dns_query(__sk_buff* frame, const Packet& packet, __u16 far_port) {
  constexpr __u32 kCountsAt = 8 + 4;
  __u32 counts = 0;
  return far_port == 53 && load(frame, packet.payload + kCountsAt, counts) && counts == swapped(1U << 16);
}

INLINE Role role_of(__sk_buff* frame, const Packet& packet, __u16 far_port) {
  if (packet.protocol == IPPROTO_UDP)
    return is_dns_query(frame, packet, far_port) ? Role::query : Role::middle;
  if (packet.protocol != IPPROTO_TCP) return packet.is_icmp_error(frame) ? Role::query : Role::middle;
  __u8 flags = 0;
  load(frame, packet.payload + kTcpFlagsAt, flags);
  return role_by_flags(flags, false);
}

// Of a packet from the internet. `query` stands for one that shows nothing of any flow.
INLINE Role role_of_answer(__sk_buff* frame, const Packet& packet) {
  if (packet.payload == 0 || packet.is_icmp_error(frame)) return Role::query;
  __u8 flags = 0;
  if (packet.protocol == IPPROTO_TCP) load(frame, packet.payload + kTcpFlagsAt, flags);
  return role_by_flags(flags, true);
}

INLINE bool is_syn_ack(__sk_buff* frame, const Packet& packet) {
  __u8 flags = 0;
  return packet.protocol == IPPROTO_TCP && frame->len < ProviderGauge::kLongPacket &&
         load(frame, packet.payload + kTcpFlagsAt, flags) && (flags & (kSyn | kAck)) == (kSyn | kAck);
}

// The address is given in halves, as it lies in memory. A socket's peers on a border's own network may need
// another exit than its others, so each is a flow by itself.
VERIFIED_ONCE __u64 name_flow(__u64 high, __u64 low, bool v6, __u8 protocol, __u32 ports) {
  Destination key{kDestinationBits, v6};
  __builtin_memcpy(&key.address.words[0], &high, sizeof high);
  __builtin_memcpy(&key.address.words[2], &low, sizeof low);
  const bool by_peer = protocol == IPPROTO_TCP || lookup<Stops>(&network_exits, &key) != nullptr;
  return fingerprint_of(v6, protocol, by_peer ? peer_of(swapped(high), swapped(low)) : 0, ports);
}

INLINE __u64 fingerprint_toward(const Packet& packet, const Address& peer, __u32 ports) {
  __u64 halves[2];
  __builtin_memcpy(halves, &peer, sizeof halves);
  return name_flow(halves[0], halves[1], packet.v6, packet.protocol, ports);
}

// Only a packet's first fragment has ports, so that is noted for the others. One that comes before it is in
// no flow.
INLINE FlowOfPacket flow_of(__sk_buff* frame, const Packet& packet, __u32 owner) {
  FirstFragment& first = tables.first_fragments[spread(spread(owner) + packet.fragment) % kFirstFragments];
  FlowOfPacket flow{0, Role::query};
  if (packet.payload != 0) {
    const __u32 ports = ports_or_identifier(frame, packet);
    flow = {fingerprint_toward(packet, packet.destination, ports), role_of(frame, packet, ports)};
    if (packet.fragment != 0) first = {owner, packet.fragment, flow};
  } else if (first.owner == owner && first.id == packet.fragment) {
    flow = first.flow;
  }
  return {hidden(frame, flow.fingerprint), hidden(frame, flow.role)};
}

// Of the flow that a packet from the internet answers.
INLINE __u64 fingerprint_of_answer(__sk_buff* frame, const Packet& answer) {
  return fingerprint_toward(answer, answer.source, reversed(ports_or_identifier(frame, answer)));
}

// A connection's address stays the same by any border, so it can go on by one that has not seen it begin.
INLINE bool may_adopt(__u64 fingerprint) {
  return (fingerprint & kFlowIsV4) == 0 || tables.steering.adopts_ipv4 != 0;
}

// By this border.
INLINE bool keeps_address(__u64 fingerprint) {
  return (fingerprint & kFlowIsV4) == 0 || tables.steering.keeps_ipv4 != 0;
}

// Flows need no finer clock, and this one is the cheaper.
INLINE __u64 flow_clock() { return helper<BPF_FUNC_ktime_get_coarse_ns, __u64>(); }

INLINE __u32 current_beat() { return beat_of(flow_clock()); }

}  // namespace tidemesh::bpf
