#pragma once

#include "linux/bpf/wrapping.hpp"

// No router may split IPv6. So where a link has no room for the wrapping of a packet for the pool, all of
// that is *folded* into the header, and the next router takes it out again. Its word is added, bit by bit, to
// the start of the destination, which is the same throughout the pool. The source begins as no address does,
// and the flow label has the four bits that it had, and then the tag.
namespace tidemesh::bpf {

// kForPhone is added to this, and not to the destination, so that a stock router can pass on a plain route's.
constexpr __u32 kFolded = 0xd;
constexpr __u32 kDestinationAt = ETH_HLEN + __builtin_offsetof(ipv6hdr, daddr);

INLINE __u32 start_of_source(const Packet& packet) { return swapped(packet.source.words[0]) >> 28; }

INLINE bool is_folded(const Packet& packet) { return packet.v6 && start_of_source(packet) - kFolded <= 1; }

// Gives a packet that has just been read its true destination. The frame stays as it is.
INLINE void see_through_fold(Packet& packet) {
  __u32& start = packet.destination.words[0];
  start ^= (start ^ swapped<__u32>(tables.pool6 >> 32)) * is_below(start_of_source(packet) - kFolded, 2);
}

// For IPv6. These two have no branch, which the verifier would have to follow to the program's end.
INLINE __u32 is_for_pool(const Packet& packet) {
  const __u64 index = subnet_of(packet.destination) - tables.pool6;
  return is_below(index >> 32, 1) * is_below(static_cast<__u32>(index), tables.size);
}

// For one that is about to leave.
INLINE bool needs_folding(const Packet& packet) {
  return opaque(is_below(packet.wrapped, packet.v6) * is_below(0, packet.wrapping.word) *
                is_for_pool(packet)) != 0;
}

INLINE bool store_ends(__sk_buff* frame, Packet& packet, __u32 source_start, __u32 word) {
  __u32& source = packet.source.words[0];
  source = swapped(source_start << 28 | swapped(source) % (1 << 28));
  return store(frame, kSourceAt, source, BPF_F_RECOMPUTE_CSUM) &&
         store(frame, kDestinationAt, packet.destination.words[0] ^ swapped(word), BPF_F_RECOMPUTE_CSUM);
}

// For one that is bare. A stray has no tag, and needs the end of its label.
INLINE bool fold(__sk_buff* frame, Packet& packet) {
  const __u32 word = packet.wrapping.word;
  const __u16 tag = packet.wrapping.has(kExit) ? flow_label(frame) : packet.tag;
  return set_label(frame, start_of_source(packet) << 16 | tag) &&
         store_ends(frame, packet, kFolded + word / Wrapping::kForPhone % 2, word & ~Wrapping::kForPhone);
}

// After see_through_fold().
INLINE bool unfold(__sk_buff* frame, Packet& packet) {
  const __u32 label = flow_label(frame);
  __u32 start = 0;
  load(frame, kDestinationAt, start);
  packet.wrapping = {swapped(start ^ packet.destination.words[0]) |
                     (start_of_source(packet) - kFolded) * Wrapping::kForPhone};
  packet.tag = label;
  return set_label(frame, packet.tag * packet.wrapping.has(kExit)) &&
         store_ends(frame, packet, label >> 16, 0);
}

}  // namespace tidemesh::bpf
