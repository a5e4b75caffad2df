#pragma once

#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>

#include "linux/bpf/kernel.hpp"
#include "linux/bpf/tables.hpp"
#include "linux/bpf/wrapped.hpp"

namespace tidemesh::bpf {

static_assert(kTourBytes == kWrappingRoom);

constexpr __u32 kIcmpHeader = 8;

// Linux 6.1 walks the rest of a program once for each value that it knows a number to have. It cannot tell
// that two readings of the length are equal.
template <typename Number>
INLINE Number hidden(const volatile __sk_buff* frame, Number number) {
  const __u32 length_now = frame->len;
  return static_cast<Number>(static_cast<__u64>(number) ^ (length_now ^ frame->len));
}

struct Packet {
  Address source;
  Address destination;
  __u32 payload;      // its offset, or 0 in a later fragment
  __u32 length;       // as its header states it
  __u32 fragment;     // the same for the fragments of one packet, and 0 if it is whole
  Wrapping wrapping;  // that it has, or is to be given if it goes to a neighbour
  bool wrapped;
  bool has_tour;
  bool v6;
  bool options;       // of IPv4, but for the wrapping
  __u8 first_header;  // of IPv6, but for the wrapping
  __u8 protocol;
  __u8 ttl;
  __u16 start;  // the header's first two bytes, which hold the DSCP
  __u16 tag;    // of a wrapping that names no exit. IPv6 has it in the flow label.

  __attribute__((always_inline)) __u32 wrapping_bytes() const {
    return wrapped * kWrappingBytes + has_tour * sizeof(Tour);
  }

  // Nothing is then known of its wrapping, or in IPv6 of its payload.
  __attribute__((always_inline)) bool detoured() const {
    return !wrapped && wrapping.word == Wrapping::kBehindDetour;
  }

  // False unless an IP header starts at `offset`.
  __attribute__((always_inline)) bool read(__sk_buff* frame, __u32 offset) {
    if (!parse(frame, offset)) return false;
    hide_from_verifier(frame);
    return true;
  }

  // Or Linux 6.1 would take four times as long to load the programs, for all the shapes of a header.
  __attribute__((always_inline)) void hide_from_verifier(const volatile __sk_buff* frame) {
    using Word [[gnu::may_alias]] = volatile __u32;
    const __u32 zero = hidden(frame, 0U);
    for (auto* word = reinterpret_cast<Word*>(&payload); word != reinterpret_cast<Word*>(this + 1); ++word)
      *word = *word ^ zero;
  }

  // The header's version must be the frame's, since a tunnel's far end may go by that alone.
  __attribute__((always_inline)) bool parse(__sk_buff* frame, __u32 offset) {
    v6 = frame->protocol == swapped<__u16>(ETH_P_IPV6);
    wrapping = {};
    tag = 0;
    constexpr __u32 kIsFragment = 1U << 31;
    __u32 option[2]{};
    if (v6) {
      ipv6hdr header;
      if (!load(frame, offset, header) || header.version != 6) return false;
      __builtin_memcpy(&source, &header.saddr, sizeof source);
      __builtin_memcpy(&destination, &header.daddr, sizeof destination);
      payload = offset + sizeof header;
      length = sizeof header + swapped(header.payload_len);
      protocol = header.nexthdr;
      ttl = header.hop_limit;
      options = false;
      __builtin_memcpy(&start, &header, sizeof start);
      if (protocol == IPPROTO_DSTOPTS) load(frame, payload, option);
      has_tour = (swapped(option[0]) & 0xffffff) == kTourFraming6;
      wrapped = has_tour || (swapped(option[0]) & 0xffffff) == kFraming6;
      if ((swapped(option[0]) & 0xffffff) == kDetourFraming6) wrapping = {Wrapping::kBehindDetour};
      if (wrapped) {
        wrapping = {swapped(option[1])};
        tag = header.flow_lbl[1] << 8 | header.flow_lbl[2];
        protocol = swapped(option[0]) >> 24;
        payload += wrapping_bytes();
      }
      first_header = protocol;
      fragment = 0;
      if (protocol == IPPROTO_FRAGMENT && load(frame, payload, option)) {
        protocol = swapped(option[0]) >> 24;
        payload = (swapped(option[0]) & 0xfff8) == 0 ? payload + sizeof option : 0;
        fragment = swapped(option[1]) | kIsFragment;
      }
      return true;
    }
    iphdr header;
    if (frame->protocol != swapped<__u16>(ETH_P_IP) || !load(frame, offset, header)) return false;
    if (header.version != 4 || header.ihl * 4U < sizeof header) return false;
    source = {{0, 0, swapped(0xffffU), header.saddr}};
    destination = {{0, 0, swapped(0xffffU), header.daddr}};
    payload = (swapped(header.frag_off) & 0x1fff) == 0 ? offset + header.ihl * 4 : 0;
    fragment = (swapped(header.frag_off) & 0x3fff) != 0 ? header.id | kIsFragment : 0;
    length = swapped(header.tot_len);
    options = header.ihl * 4U > sizeof header;
    if (options) load(frame, offset + sizeof header, option);
    has_tour = (option[0] & swapped(0xffff0000)) == swapped(kTourFraming4);
    wrapped = has_tour || (option[0] & swapped(0xffff0000)) == swapped(kFraming4);
    if (option[0] == swapped(kDetourFraming4)) wrapping = {Wrapping::kBehindDetour};
    if (wrapped) {
      wrapping = {swapped(option[1])};
      tag = swapped(option[0]);
      options = header.ihl * 4U != sizeof header + wrapping_bytes();
    }
    first_header = protocol = header.protocol;
    ttl = header.ttl;
    __builtin_memcpy(&start, &header, sizeof start);
    return true;
  }

  // It has no ports to judge by, and is of no use unless its packet's first fragment passes.
  __attribute__((always_inline)) bool is_later_fragment() const {
    return payload == 0 && (protocol == IPPROTO_UDP || protocol == IPPROTO_TCP ||
                            protocol == (v6 ? IPPROTO_ICMPV6 : IPPROTO_ICMP));
  }

  // The source port above the destination port, or 0.
  __attribute__((always_inline)) __u32 ports(__sk_buff* frame) const {
    __u32 both = 0;
    if (payload != 0 && (protocol == IPPROTO_UDP || protocol == IPPROTO_TCP)) load(frame, payload, both);
    return swapped(both);
  }

  // The destination port, or 0.
  __attribute__((always_inline)) __u16 port(__sk_buff* frame) const { return ports(frame); }

  // The ICMP or ICMPv6 type, or 0.
  __attribute__((always_inline)) __u8 icmp_type(__sk_buff* frame) const {
    __u8 type = 0;
    if (payload != 0 && protocol == (v6 ? IPPROTO_ICMPV6 : IPPROTO_ICMP)) load(frame, payload, type);
    return type;
  }

  __attribute__((always_inline)) bool is_ping(__sk_buff* frame) const {
    return icmp_type(frame) == (v6 ? 128 : 8);
  }

  __attribute__((always_inline)) bool is_icmp_error(__sk_buff* frame) const {
    const __u8 type = icmp_type(frame);
    return type != 0 && (v6 ? type < 128 : type != 8);
  }

  __attribute__((always_inline)) __u8 dscp() const { return swapped(start) >> (v6 ? 6 : 2) & 0x3f; }

  __attribute__((always_inline)) bool ecn_capable() const {
    return (swapped(start) >> (v6 ? 4 : 0) & 3) != 0;
  }

  __attribute__((always_inline)) void set_dscp(__sk_buff* frame, __u32 offset, __u8 value) const {
    __u16 before = 0;  // `start` has the header's length from before any unwrapping
    load(frame, offset, before);
    const __u16 changed =
        (before & swapped<__u16>(v6 ? 0xf03f : 0xff03)) | swapped<__u16>(value << (v6 ? 6 : 2));
    if (v6) {
      store(frame, offset, changed, BPF_F_RECOMPUTE_CSUM);
      return;
    }
    helper<BPF_FUNC_l3_csum_replace>(frame, offset + __builtin_offsetof(iphdr, check), __u64{before},
                                     __u64{changed}, 2);
    store(frame, offset, changed);
  }

  __attribute__((always_inline)) void set_ttl(__sk_buff* frame, __u32 offset, __u8 value) const {
    if (v6) {
      store(frame, offset + __builtin_offsetof(ipv6hdr, hop_limit), value, BPF_F_RECOMPUTE_CSUM);
      return;
    }
    helper<BPF_FUNC_l3_csum_replace>(frame, offset + __builtin_offsetof(iphdr, check),
                                     __u64{swapped<__u16>(ttl << 8)}, __u64{swapped<__u16>(value << 8)}, 2);
    store(frame, offset + __builtin_offsetof(iphdr, ttl), value);
  }
};

// The Internet checksum, in two steps. The value's size is a multiple of four.
template <typename T>
INLINE __u32 sum_of(const T& value, __u32 before = 0) {
  return helper<BPF_FUNC_csum_diff, __u32>(__u64{0}, __u64{0}, &value, sizeof value, __u64{before});
}

INLINE __u16 checksum(__u32 sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  return ~(sum + (sum >> 16));
}

INLINE __u64 subnet_of(const Address& address) {
  return __u64{swapped(address.words[0])} << 32 | swapped(address.words[1]);
}

}  // namespace tidemesh::bpf
