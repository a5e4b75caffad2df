#pragma once

#include "linux/bpf/connections.hpp"
#include "linux/bpf/frames.hpp"

// Puts a Wrapping into a packet's own IP header, and takes it off. The frame has an Ethernet header and no
// padding, and an IPv4 packet has no options of its own.
namespace tidemesh::bpf {

// The sizes of a merged packet's segments stay, as does whatever a card has found of its checksum.
constexpr __u64 kKeepOffloads = BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_NO_CSUM_RESET;

constexpr __u32 kSourceAt = ETH_HLEN + __builtin_offsetof(ipv6hdr, saddr);

template <typename Header>
struct Wrapped {
  Header header;
  __u32 framing;
  __u32 wrapping;
  Tour tour;
};

// A merged packet of over 64 kB states no length.
INLINE __u16 stated_length(__u32 length) { return swapped<__u16>(length <= 0xffff ? length : 0); }

// The header, and so many bytes of what follows it.
template <typename Header>
INLINE bool store_wrapped(__sk_buff* frame, const Wrapped<Header>& all, __u32 bytes) {
  const __u64 more = opaque(bytes);
  return more <= kTourBytes && helper<BPF_FUNC_skb_store_bytes>(frame, ETH_HLEN, &all, sizeof(Header) + more,
                                                                __u64{BPF_F_RECOMPUTE_CSUM}) == 0;
}

INLINE bool store_header(__sk_buff* frame, Wrapped<iphdr>& all, __u32 bytes) {
  const __u64 more = opaque(bytes);
  if (more > kTourBytes) return false;
  all.header.ihl = (sizeof all.header + more) / 4;
  all.header.check = 0;
  all.header.check = checksum(
      helper<BPF_FUNC_csum_diff, __u32>(__u64{0}, __u64{0}, &all, sizeof all.header + more, __u64{0}));
  return store_wrapped(frame, all, bytes);
}

// Zeros if it has none.
INLINE Tour tour_of(__sk_buff* frame, const Packet& packet) {
  Tour tour{};
  if (packet.has_tour)
    load(frame, ETH_HLEN + (packet.v6 ? sizeof(ipv6hdr) : sizeof(iphdr)) + kWrappingBytes, tour);
  return tour;
}

// Gives the packet its Wrapping in that many bytes, which may be none. One for an exit is tagged with its
// sender, and keeps that tag. A `ttl` of 0 leaves its own.
INLINE bool set_wrapping(__sk_buff* frame, Packet& packet, __u32 bytes, const Tour& tour = {}, __u8 ttl = 0) {
  const int growth = hidden(frame, bytes - packet.wrapping_bytes());
  const bool outward = packet.wrapping.has(kExit);
  if (outward && !packet.wrapped) {
    packet.tag = tag_of_holder(swapped(owner_of(packet, packet.source)));
  } else if (outward && packet.v6) {
    packet.tag = 0;
  }
  if (packet.options || (growth != 0 && !make_room(frame, growth, BPF_ADJ_ROOM_NET, kKeepOffloads)))
    return false;
  packet.wrapped = bytes != 0;
  packet.has_tour = bytes == kTourBytes;
  packet.length += growth;
  if (packet.payload != 0) packet.payload += growth;
  if (!packet.v6) {
    const __u32 framing = bytes == kTourBytes ? kTourFraming4 : kFraming4;
    Wrapped<iphdr> all{{}, swapped(framing | packet.tag), swapped(packet.wrapping.word), tour};
    if (!load(frame, ETH_HLEN, all.header)) return false;
    all.header.tot_len = stated_length(frame->len - ETH_HLEN);
    all.header.ttl = ttl + all.header.ttl * is_below(ttl, 1);
    return store_header(frame, all, bytes);
  }
  const __u32 framing = bytes == kTourBytes ? kTourFraming6 : kFraming6;
  Wrapped<ipv6hdr> all{
      {}, swapped(__u32{packet.first_header} << 24 | framing), swapped(packet.wrapping.word), tour};
  if (!load(frame, ETH_HLEN, all.header)) return false;
  all.header.payload_len = stated_length(frame->len - ETH_HLEN - sizeof all.header);
  all.header.nexthdr = bytes != 0 ? IPPROTO_DSTOPTS : packet.first_header;
  all.header.hop_limit = ttl + all.header.hop_limit * is_below(ttl, 1);
  if (!outward || packet.tag != 0) {
    const __u32 label = outward ? kSendersLabel + packet.tag : packet.tag * packet.wrapped;
    all.header.flow_lbl[0] = (all.header.flow_lbl[0] & 0xf0) | label >> 16;
    all.header.flow_lbl[1] = label >> 8;
    all.header.flow_lbl[2] = label;
  }
  return store_wrapped(frame, all, bytes);
}

INLINE bool wrap(__sk_buff* frame, Packet& packet) {
  return packet.wrapped || set_wrapping(frame, packet, kWrappingBytes);
}

INLINE bool unwrap(__sk_buff* frame, Packet& packet) {
  return !packet.wrapped || set_wrapping(frame, packet, 0);
}

}  // namespace tidemesh::bpf
