#pragma once

#include "linux/bpf/packet.hpp"

// A phone checks its gateway about twice a minute, and stops sending if three questions go unanswered. These
// turn such a question into its answer, for when the daemon is away. Each is false for any other frame.
namespace tidemesh::bpf {

struct Arp {
  __u16 header[4];
  __u8 sender_mac[ETH_ALEN];
  __u32 sender;
  __u8 target_mac[ETH_ALEN];
  __u32 target;

  __attribute__((always_inline)) bool is_request() const {
    return header[0] == swapped<__u16>(1) && header[1] == swapped<__u16>(ETH_P_IP) &&
           header[2] == swapped<__u16>(0x0604) && header[3] == swapped<__u16>(1);
  }
} __attribute__((packed));

INLINE bool address_back(__sk_buff* frame, const __u8* gateway_mac) {
  ethhdr header;
  if (!load(frame, 0, header)) return false;
  __builtin_memcpy(header.h_dest, header.h_source, ETH_ALEN);
  __builtin_memcpy(header.h_source, gateway_mac, ETH_ALEN);
  return store(frame, 0, header);
}

INLINE bool answer_arp(__sk_buff* frame, const Arp& request, const __u8* gateway_mac) {
  Arp reply = request;
  reply.header[3] = swapped<__u16>(2);
  __builtin_memcpy(reply.sender_mac, gateway_mac, ETH_ALEN);
  __builtin_memcpy(reply.target_mac, request.sender_mac, ETH_ALEN);
  reply.sender = request.target;
  reply.target = request.sender;
  return store(frame, ETH_HLEN, reply) && address_back(frame, gateway_mac);
}

constexpr __u64 kLinkLocalSubnet = __u64{0xfe80} << 48;

// A neighbour solicitation for fe80::1 or for ::1 in the gateway's subnet, with the phone's link-layer
// address or with no option. The answer has the same length.
INLINE bool answer_solicitation(__sk_buff* frame, const __u8* gateway_mac, __u64 gateway_subnet) {
  struct {
    __u32 start;
    __u16 length;
    __u8 protocol;
    __u8 hop_limit;
    Address source;
    Address destination;
    __u16 type_and_code;
    __u16 checksum;
    __u32 flags;
    Address target;
    __u16 option;
    __u8 mac[ETH_ALEN];
  } nd{};
  constexpr __u32 kOption = 8;
  if (helper<BPF_FUNC_skb_load_bytes>(frame, ETH_HLEN, &nd, sizeof nd - kOption) != 0) return false;
  const __u32 length = swapped(nd.length);
  const __u32* target = nd.target.words;
  const __u64 subnet = subnet_of(nd.target);
  // A duplicate check comes from ::, and has another answer.
  if (nd.protocol != IPPROTO_ICMPV6 || nd.hop_limit != 255 || nd.type_and_code != swapped<__u16>(135 << 8) ||
      (length != 24 && length != 24 + kOption) || nd.source.words[0] == 0 ||
      (subnet != kLinkLocalSubnet && subnet != gateway_subnet) || target[2] != 0 || target[3] != swapped(1U))
    return false;
  nd.destination = nd.source;
  nd.source = nd.target;
  nd.type_and_code = swapped<__u16>(136 << 8);
  nd.checksum = 0;
  nd.flags = swapped(0xe0000000);  // router, solicited, override
  if (length != 24) {
    nd.option = swapped<__u16>(0x0201);
    __builtin_memcpy(nd.mac, gateway_mac, ETH_ALEN);
  }
  const __u64 summed = sizeof nd - __builtin_offsetof(decltype(nd), source);
  nd.checksum = checksum(helper<BPF_FUNC_csum_diff, __u32>(__u64{0}, __u64{0}, &nd.source, summed,
                                                           __u64{swapped(length + IPPROTO_ICMPV6)}));
  if (length != 24 && !store(frame, ETH_HLEN, nd)) return false;
  return helper<BPF_FUNC_skb_store_bytes>(frame, ETH_HLEN, &nd, sizeof nd - kOption, __u64{0}) == 0 &&
         address_back(frame, gateway_mac);
}

}  // namespace tidemesh::bpf
