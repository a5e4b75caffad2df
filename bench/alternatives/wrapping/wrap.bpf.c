// Three ways to add SIZE bytes to a packet and take them off again. journal/wrapping.md compares them.
#include <linux/bpf.h>
#include <linux/pkt_cls.h>
// After the kernel's types, which these use.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

enum { kOption = 1, kOuterIp, kShim };
enum { kV4 = 0x0800, kV6 = 0x86dd, kShimType = 0x88b5, kOptionV4 = 158, kOptionV6 = 0x1e, kDestination = 60 };
#define INLINE static __always_inline
#define KEEP (BPF_F_ADJ_ROOM_FIXED_GSO | BPF_F_ADJ_ROOM_NO_CSUM_RESET)

// Stores an IP header that is followed by `extra` bytes, and has grown by `growth`.
INLINE void store(struct __sk_buff* skb, __u16* ip, int v4, int extra, int growth) {
  ip[v4 ? 1 : 2] = bpf_htons(bpf_ntohs(ip[v4 ? 1 : 2]) + growth);
  if (v4) {
    *(__u8*)ip = 0x45 + extra / 4;
    ip[5] = 0;
    __u32 sum = 0;
#pragma unroll
    for (int i = 0; i < 10 + extra / 2; ++i) sum += ip[i];
    sum = (sum & 0xffff) + (sum >> 16);
    ip[5] = ~(sum + (sum >> 16));
  }
  bpf_skb_store_bytes(skb, LINK, ip, (v4 ? 20 : 40) + extra, BPF_F_RECOMPUTE_CSUM);
}

INLINE int wrap_family(struct __sk_buff* skb, int v4) {
  const int base = v4 ? 20 : 40;
  __u16 ip[40] = {};
  __u8* bytes = (__u8*)ip;
  if (bpf_skb_load_bytes(skb, LINK, ip, base)) return TC_ACT_SHOT;
  if (bytes[v4 ? 9 : 6] == 58 || (!v4 && bytes[6] == 0)) return TC_ACT_OK;
  if (WAY == kOption) {
    if (bpf_skb_adjust_room(skb, SIZE, BPF_ADJ_ROOM_NET, KEEP)) return TC_ACT_SHOT;
    if (v4) {
      bytes[20] = kOptionV4, bytes[21] = SIZE;
    } else {
      bytes[40] = bytes[6], bytes[41] = SIZE / 8 - 1, bytes[42] = kOptionV6, bytes[43] = SIZE - 4;
      bytes[6] = kDestination;
    }
    store(skb, ip, v4, SIZE, SIZE);
  } else if (WAY == kOuterIp) {
    const __u64 family = v4 ? BPF_F_ADJ_ROOM_ENCAP_L3_IPV4 : BPF_F_ADJ_ROOM_ENCAP_L3_IPV6;
    if (bpf_skb_adjust_room(skb, base, BPF_ADJ_ROOM_MAC, KEEP | family)) return TC_ACT_SHOT;
    bytes[v4 ? 9 : 6] = v4 ? 4 : 41;
    store(skb, ip, v4, 0, base);
  } else {
    const __u16 type = bpf_htons(kShimType);
    if (bpf_skb_adjust_room(skb, SIZE, BPF_ADJ_ROOM_MAC, KEEP)) return TC_ACT_SHOT;
    if (LINK) bpf_skb_store_bytes(skb, 12, &type, 2, 0);
  }
  return TC_ACT_OK;
}

INLINE int unwrap_family(struct __sk_buff* skb, int v4) {
  const int base = v4 ? 20 : 40;
  __u16 ip[24] = {};
  __u8* bytes = (__u8*)ip;
  if (bpf_skb_load_bytes(skb, LINK, ip, base + 4)) return TC_ACT_OK;
  if (WAY == kOuterIp && bytes[v4 ? 9 : 6] == (v4 ? 4 : 41))
    return bpf_skb_adjust_room(skb, -base, BPF_ADJ_ROOM_MAC, KEEP) ? TC_ACT_SHOT : TC_ACT_OK;
  if (WAY != kOption || (v4 ? bytes[0] == 0x45 : bytes[6] != kDestination)) return TC_ACT_OK;
  if (!v4) bytes[6] = bytes[40];
  if (bpf_skb_adjust_room(skb, -SIZE, BPF_ADJ_ROOM_NET, KEEP)) return TC_ACT_SHOT;
  store(skb, ip, v4, 0, -SIZE);
  return TC_ACT_OK;
}

SEC("wrap") int wrap_packet(struct __sk_buff* skb) {
  if (skb->protocol == bpf_htons(kV4)) return wrap_family(skb, 1);
  return skb->protocol == bpf_htons(kV6) ? wrap_family(skb, 0) : TC_ACT_OK;
}

SEC("unwrap") int unwrap_packet(struct __sk_buff* skb) {
  if (skb->protocol == bpf_htons(kV4)) return unwrap_family(skb, 1);
  if (skb->protocol == bpf_htons(kV6)) return unwrap_family(skb, 0);
  if (skb->protocol != bpf_htons(kShimType)) return TC_ACT_OK;
  return bpf_skb_adjust_room(skb, -SIZE, BPF_ADJ_ROOM_MAC, KEEP) ? TC_ACT_SHOT : TC_ACT_OK;
}

char kLicense[] SEC("license") = "Dual MIT/GPL";
