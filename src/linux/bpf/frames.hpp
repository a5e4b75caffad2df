#pragma once

#include <linux/if_packet.h>

#include "linux/bpf/maps.hpp"

// What is around a packet: its link-layer header, its length, and the interfaces.
namespace tidemesh::bpf {

enum Medium : int { not_mesh, mesh_tunnel, mesh_ethernet };

VERIFIED_ONCE int medium_of(__u32 index) {
  for (__u32 i = 0; i < kMeshInterfaces && i < tables.mesh_count; ++i) {
    if (tables.mesh[i].index == index) return tables.mesh[i].ethernet != 0 ? mesh_ethernet : mesh_tunnel;
  }
  return not_mesh;
}

// 0 if there is none.
VERIFIED_ONCE int mesh_bridge_with(__u64 mac) {
  for (__u32 i = 0; i < kMeshInterfaces && i < tables.mesh_count && mac != 0; ++i) {
    if (tables.mesh[i].bridge_mac == mac) return tables.mesh[i].index;
  }
  return 0;
}

// From a phone, a neighbour or this router itself, and not by way of a border's kernel.
INLINE bool came_from_district(__sk_buff* frame) {
  const __u32 from = frame->ingress_ifindex;
  return from == 0 || from == tables.access || medium_of(from) != not_mesh;
}

INLINE bool is_ethernet(__sk_buff* frame) { return medium_of(frame->ifindex) != mesh_tunnel; }

// Where the packet starts in a tunnel's frame. Multipoint GRE, for one, leaves its outer headers before it.
INLINE __u32 offset_in_tunnel(__sk_buff* frame) {
  constexpr __u32 kAllHeaders = 256;
  __u16 start[3]{};
  const auto read = [&]() __attribute__((always_inline)) {
    return helper<BPF_FUNC_skb_load_bytes_relative>(frame, 0, start, sizeof start, BPF_HDR_START_NET) == 0;
  };
  if (!read()) {
    const __u32 all = frame->len;
    helper<BPF_FUNC_skb_pull_data>(frame, all < kAllHeaders ? all : kAllHeaders);
    read();
  }
  __u16 first[3]{};
  load(frame, 0, first);
  if (first[0] == start[0] && first[1] == start[1] && first[2] == start[2]) return 0;
  const bool v6 = frame->protocol == swapped<__u16>(ETH_P_IPV6);
  const __u32 length = swapped(start[v6 ? 2 : 1]) + (v6 ? sizeof(ipv6hdr) : 0);
  // A merged packet of over 64 kB states no length.
  return frame->len - length < kAllHeaders ? frame->len - length : 0;
}

// It is then another interface's. The tag of VLAN 0 only carries a priority.
INLINE bool is_of_a_vlan(__sk_buff* frame) {
  return frame->vlan_present != 0 && (frame->vlan_tci & 0xfff) != 0;
}

// With br_netfilter, a bridge would show a phone's packet to the firewall before the programs have it, but it
// spares a frame that has a tag. The bridge still learns where its sender is.
INLINE int pass_bridges_firewall(__sk_buff* frame) {
  if (frame->vlan_present == 0)
    helper<BPF_FUNC_skb_vlan_push>(frame, __u64{swapped<__u16>(ETH_P_8021Q)}, __u64{0});
  return kPass;
}

// For a packet that came with no link-layer header. Its addresses are left empty.
INLINE bool add_ethernet_header(__sk_buff* frame, Packet& packet) {
  if (helper<BPF_FUNC_skb_change_head>(frame, ETH_HLEN, __u64{0}) != 0) return false;
  if (packet.payload != 0) packet.payload += ETH_HLEN;
  return store(frame, 2 * ETH_ALEN, static_cast<__u16>(frame->protocol));
}

// Cuts the frame's end off, or adds zeros. A merged packet becomes a single one.
INLINE bool resize(__sk_buff* frame, __u32 packet_length) {
  return helper<BPF_FUNC_skb_change_tail>(frame, __u64{ETH_HLEN + packet_length}, __u64{0}) == 0;
}

// Adds bytes, or takes them away, just after the Ethernet header or the IP header. To take away the start of
// a checksum's data is the only way to make the kernel forget that the checksum is still to be finished.
// Once the transport header's start is gone, a Linux from before 2025 refuses to resize() the frame.
INLINE bool make_room(__sk_buff* frame, int bytes, bpf_adj_room_mode after, __u64 flags = 0) {
  return helper<BPF_FUNC_skb_adjust_room>(frame, bytes, after, flags) == 0;
}

// The length that a link must carry, beside any wrapping. Each of the packets in a merged one counts by
// itself.
INLINE __u32 bare_length(__sk_buff* frame, const Packet& packet) {
  const __u32 around = ETH_HLEN + packet.wrapping_bytes();
  if (frame->gso_size == 0) return frame->len - around;
  constexpr __u32 kTcpWords = 12;
  constexpr __u32 kUdpHeader = 8;
  __u8 words = 0;
  load(frame, packet.payload + kTcpWords, words);
  const __u32 header = packet.protocol == IPPROTO_TCP ? (words >> 4) * 4 : kUdpHeader;
  return packet.payload - around + header + frame->gso_size;
}

// As it is now, even if no daemon runs. 0 if the interface has gone.
INLINE __u32 mtu_of(__sk_buff* frame, __u32 interface) {
  __u32 mtu = 0;
  helper<BPF_FUNC_check_mtu>(frame, interface, &mtu, 0, __u64{0});
  return mtu;
}

// To hub_out.
INLINE int go_out_by_hub() { return helper<BPF_FUNC_redirect>(tables.hub, __u64{0}); }

// To the kernel's own routing.
INLINE int come_in_by_hub(__sk_buff* frame) {
  if (!store(frame, 0, tables.hub_mac)) return drop(not_routable);
  frame->mark = 0;
  return helper<BPF_FUNC_redirect>(tables.hub, __u64{BPF_F_INGRESS});
}

}  // namespace tidemesh::bpf
