#pragma once

#include "linux/bpf/wrapping.hpp"

// Packets that are too long for their next hop. Only hub_out may call these.
namespace tidemesh::bpf {

constexpr __u16 kDontFragment = 0x4000;
constexpr __u16 kMoreFragments = 0x2000;

// The kernel then splits a merged TCP packet into shorter ones. It takes what is added for a new header,
// which leaves less room for data, and can be told to forget that only when it is removed again.
INLINE bool shorten_segments(__sk_buff* frame, int by) {
  return make_room(frame, by, BPF_ADJ_ROOM_MAC) &&
         make_room(frame, -by, BPF_ADJ_ROOM_MAC, BPF_F_ADJ_ROOM_FIXED_GSO);
}

// The kernel leaves such a checksum alone when it is told that the data have changed.
INLINE bool is_unfinished(__sk_buff* frame, __u32 checksum_at) {
  __u16 before = 0;
  __u16 after = 0;
  load(frame, checksum_at, before);
  helper<BPF_FUNC_l4_csum_replace>(frame, checksum_at, __u64{0}, __u64{1}, sizeof before);
  load(frame, checksum_at, after);
  store(frame, checksum_at, before);
  return before == after;
}

// A packet from a virtual interface may have left its checksum to the hardware, which would see only a
// fragment.
INLINE bool finish_checksum(__sk_buff* frame, const Packet& packet) {
  if (packet.payload == 0 || (packet.protocol != IPPROTO_TCP && packet.protocol != IPPROTO_UDP)) return true;
  const __u32 checksum_at = packet.payload + (packet.protocol == IPPROTO_TCP ? 16 : 6);
  if (!is_unfinished(frame, checksum_at)) return true;
  __u32 piece[20];  // more than the longest headers
  constexpr __u32 kPieces = ETH_DATA_LEN / sizeof piece + 1;
  constexpr __u32 kLongest = kPieces * sizeof piece;
  if (packet.length > kLongest || !resize(frame, sizeof(Wrapped<iphdr>) + kLongest)) return false;
  __u32 sum = 0;
  for (__u32 each = 0; each < kPieces; ++each) {
    if (!load(frame, packet.payload + each * sizeof piece, piece)) return false;
    sum = sum_of(piece, sum);
  }
  const __u16 finished = checksum(sum);
  return store(frame, checksum_at, finished != 0 ? finished : __u16{0xffff}) &&  // in UDP, 0 means none
         load(frame, ETH_HLEN, piece) && make_room(frame, -int{sizeof piece}, BPF_ADJ_ROOM_MAC) &&
         make_room(frame, sizeof piece, BPF_ADJ_ROOM_MAC) && store(frame, ETH_HLEN, piece) &&
         resize(frame, packet.length);
}

// Each fragment is a copy of all that is left, which hub_out cuts to the length that its header states. What
// is left after the last round stays in the frame.
INLINE bool send_fragments(__sk_buff* frame, Wrapped<iphdr>& all, __u32 wrapping_bytes, __u32 mtu) {
  constexpr int kRounds = 8;
  const __u32 header_length = sizeof all.header + wrapping_bytes;
  const auto begin_fragment = [&](__u16 data, __u16 fragment) __attribute__((always_inline)) {
    all.header.tot_len = swapped<__u16>(header_length + data);
    all.header.frag_off = swapped(fragment);
    return store_header(frame, all, wrapping_bytes);
  };
  const __u32 each = ((mtu < ETH_DATA_LEN ? mtu : ETH_DATA_LEN) - sizeof all.header) & ~7U;
  __u32 left = frame->len - ETH_HLEN - header_length;
  __u16 fragment = swapped(all.header.frag_off);
  for (int round = 0; round < kRounds && left > each; ++round) {
    if (!begin_fragment(each, fragment | kMoreFragments)) return false;
    helper<BPF_FUNC_clone_redirect>(frame, tables.hub, __u64{0});
    if (!make_room(frame, -static_cast<int>(each), BPF_ADJ_ROOM_NET)) return false;
    left -= each;
    fragment += each / 8;
  }
  return begin_fragment(left, fragment);
}

// For a fragment that resize() refuses, since its transport header is gone. The room brings that back.
INLINE bool cut_fragment(__sk_buff* frame, __u32 length) {
  constexpr int kRoom = 4088;  // the most for one call; twice that covers a jumbo frame
  const auto twice = [&](int bytes) __attribute__((always_inline)) {
    make_room(frame, bytes, BPF_ADJ_ROOM_NET);
    return make_room(frame, bytes, BPF_ADJ_ROOM_NET);
  };
  return twice(kRoom) && resize(frame, length + 2 * kRoom) && twice(-kRoom);
}

// False if it may not be split. Otherwise the frame has what is still to be sent, which may need splitting
// again. `mtu` leaves room for its wrapping, which each fragment keeps.
INLINE bool split(__sk_buff* frame, const Packet& packet, __u32 mtu) {
  Wrapped<iphdr> all;
  if (packet.v6 || packet.options || !load(frame, ETH_HLEN, all) ||
      (swapped(all.header.frag_off) & kDontFragment) != 0)
    return false;
  if (frame->gso_size != 0) return shorten_segments(frame, bare_length(frame, packet) - mtu);
  return finish_checksum(frame, packet) && send_fragments(frame, all, packet.wrapping_bytes(), mtu);
}

}  // namespace tidemesh::bpf
