#pragma once

#include "linux/bpf/connections.hpp"
#include "linux/bpf/frames.hpp"

// Puts a Wrapping into a packet's own IP header, and takes it off. The frame has an Ethernet header and no
// padding, and an IPv4 packet has no options of its own.
namespace tidemesh::bpf {

// The sizes of a merged packet's segments stay, as does whatever a card has found of its checksum.
constexpr __u64 kKeepOffloads = BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_NO_CSUM_RESET;

template <typename Header>
struct Wrapped {
  Header header;
  __u32 framing;
  __u32 wrapping;
};

// A merged packet of over 64 kB states no length.
INLINE __u16 stated_length(__u32 length) { return swapped<__u16>(length <= 0xffff ? length : 0); }

INLINE bool store_header(__sk_buff* frame, Wrapped<iphdr>& all, bool wrapped) {
  all.header.ihl = (wrapped ? sizeof all : sizeof all.header) / 4;
  all.header.check = 0;
  all.header.check = checksum(wrapped ? sum_of(all) : sum_of(all.header));
  return wrapped ? store(frame, ETH_HLEN, all, BPF_F_RECOMPUTE_CSUM)
                 : store(frame, ETH_HLEN, all.header, BPF_F_RECOMPUTE_CSUM);
}

INLINE bool set_wrapped(__sk_buff* frame, Packet& packet, bool wrapped) {
  const int growth = wrapped ? kWrappingBytes : -kWrappingBytes;
  if (packet.options || !make_room(frame, growth, BPF_ADJ_ROOM_NET, kKeepOffloads)) return false;
  packet.wrapped = wrapped;
  packet.length += growth;
  if (packet.payload != 0) packet.payload += growth;
  if (!packet.v6) {
    const __u32 tag = wrapped ? tag_of_holder(packet.source.words[3]) : 0;
    Wrapped<iphdr> all{{}, swapped(kFraming4 | tag), swapped(packet.wrapping.word)};
    if (!load(frame, ETH_HLEN, all.header)) return false;
    all.header.tot_len = stated_length(frame->len - ETH_HLEN);
    return store_header(frame, all, wrapped);
  }
  Wrapped<ipv6hdr> all;
  if (!load(frame, ETH_HLEN, all.header)) return false;
  all.header.payload_len = stated_length(frame->len - ETH_HLEN - sizeof all.header);
  all.header.nexthdr = wrapped ? IPPROTO_DSTOPTS : packet.first_header;
  all.framing = swapped(__u32{packet.first_header} << 24 | kFraming6);
  all.wrapping = swapped(packet.wrapping.word);
  return wrapped ? store(frame, ETH_HLEN, all, BPF_F_RECOMPUTE_CSUM)
                 : store(frame, ETH_HLEN, all.header, BPF_F_RECOMPUTE_CSUM);
}

INLINE bool wrap(__sk_buff* frame, Packet& packet) {
  return packet.wrapped || set_wrapped(frame, packet, true);
}

INLINE bool unwrap(__sk_buff* frame, Packet& packet) {
  return !packet.wrapped || set_wrapped(frame, packet, false);
}

}  // namespace tidemesh::bpf
