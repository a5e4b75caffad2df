#pragma once

#include "linux/bpf/border.hpp"
#include "linux/bpf/holders.hpp"
#include "linux/bpf/stand_in.hpp"
#include "linux/bpf/strays.hpp"

// What may enter the district from a router's other interfaces.
namespace tidemesh::bpf {

// Whether it is from a host that phones may reach, or an error from a router on the way to one.
INLINE bool answers_phone(__sk_buff* frame, const Packet& packet) {
  const Reach reach = reach_of(packet.source);
  const bool answers_question = is_dns(packet.ports(frame) >> 16) || packet.is_later_fragment() ||
                                (packet.protocol == IPPROTO_ICMP && !packet.is_ping(frame));
  if (is_open(reach) || (is_resolver(reach) && answers_question)) return true;
  const __u8 type = packet.icmp_type(frame);
  Packet quoted;
  // "Destination unreachable", which includes "fragmentation needed", and "time exceeded".
  if ((type != 3 && type != 11) || !quoted.read(frame, packet.payload + kIcmpHeader)) return false;
  const Reach asked = reach_of(quoted.destination);
  return is_open(asked) || is_resolver(asked);
}

INLINE bool needs_hub(__sk_buff* frame, Packet& packet, __u32 offset) {
  return frame->pkt_type == PACKET_HOST && !is_of_a_vlan(frame) && packet.read(frame, offset) && !packet.v6 &&
         index_of(packet, packet.destination) != kOutside && answers_phone(frame, packet) &&
         lookup<__u8>(&own_addresses, &packet.destination) == nullptr &&
         look_up(frame, packet, frame->ifindex).kind == Way::maybe_local;
}

// For a border's interface behind which phones may reach some hosts. If it does not forward IPv4, their
// answers come in by the hub, which does. Every other packet is left as it is.
extern "C" SECTION("tc") int lan_in(__sk_buff* frame) {
  Packet packet;
  return needs_hub(frame, packet, ETH_HLEN) ? come_in_by_hub(frame) : kPass;
}

// The same for one with no Ethernet header. A frame loses a tunnel's outer headers as it comes in again.
extern "C" SECTION("tc") int tunnel_in(__sk_buff* frame) {
  if (frame->protocol != swapped<__u16>(ETH_P_IP)) return kPass;
  Packet packet;
  const __u32 offset = offset_in_tunnel(frame);
  if (!needs_hub(frame, packet, offset)) return kPass;
  if (offset != 0) return helper<BPF_FUNC_redirect>(frame->ifindex, __u64{BPF_F_INGRESS});
  return add_ethernet_header(frame, packet) ? come_in_by_hub(frame) : drop(not_routable);
}

// The border itself must stay in reach, whatever has become of its firewall.
INLINE bool is_for_border(__sk_buff* frame, const Packet& packet) {
  const __u32 index = index_of(packet, packet.destination);
  if (index == kGateway || index == kOutbound || to_management(packet)) return false;
  if (lookup<__u8>(&own_addresses, &packet.destination) != nullptr) return true;
  return index == kOutside && look_up(frame, packet, frame->ifindex).kind == Way::maybe_local;
}

// The firewall's Chains::unlatch has the same list.
INLINE bool is_for_inner_address(const Packet& packet) {
  const __u32 index = index_of(packet, packet.destination);
  return (index == kGateway || (packet.v6 && index == kOutbound) || to_management(packet)) &&
         lookup<__u8>(&own_addresses, &packet.destination) != nullptr;
}

INLINE bool has_no_listener(__sk_buff* frame, const Packet& packet) {
  const __u32 ports = packet.ports(frame);
  bpf_sock_tuple ends{};
  ends.ipv4 = {packet.source.words[3], packet.destination.words[3], swapped<__u16>(ports >> 16),
               swapped<__u16>(ports)};
  void* socket = helper<BPF_FUNC_sk_lookup_udp, void*>(frame, &ends, sizeof ends.ipv4,
                                                       __s64{BPF_F_CURRENT_NETNS}, __u64{0});
  if (socket == nullptr) return true;
  helper<BPF_FUNC_sk_release>(socket);
  return false;
}

constexpr __u32 kCopiedIndex = 0x746d;

// A copy needs an Ethernet header. The frame loses that, or a tunnel's outer headers, as it comes in again.
INLINE int copy_bare_stray(__sk_buff* frame, Packet& packet, __u32 offset) {
  if (offset == 0) {
    frame->tc_index = kCopiedIndex;
    if (add_ethernet_header(frame, packet)) copy_stray(frame, packet);
  }
  return helper<BPF_FUNC_redirect>(frame->ifindex, __u64{BPF_F_INGRESS});
}

// The latch needs drop_unicast_in_l2_multicast to be off, so this does that setting's work.
INLINE bool is_ipv6_unicast(__sk_buff* frame) {
  __u8 first = 0;
  return frame->protocol == swapped<__u16>(ETH_P_IPV6) && tables.uplink_is_ethernet != 0 &&
         load(frame, ETH_HLEN + __builtin_offsetof(ipv6hdr, daddr), first) && first != 0xff;
}

// The kernel would answer for the access interface, and so pass for a provider's gateway with that address.
INLINE bool asks_for_gateway(__sk_buff* frame) {
  Arp arp;
  return frame->protocol == swapped<__u16>(ETH_P_ARP) && tables.uplink_has_gateway == 0 &&
         load(frame, ETH_HLEN, arp) && arp.is_request() && swapped(arp.target) - tables.pool == kGateway &&
         arp.sender != arp.target;
}

// An uplink may have no link-layer header, as PPP has none.
extern "C" SECTION("tc") int uplink_in(__sk_buff* frame) {
  if (frame->pkt_type == PACKET_OTHERHOST || is_of_a_vlan(frame)) return kPass;
  if (asks_for_gateway(frame)) return TC_ACT_SHOT;
  if (frame->pkt_type != PACKET_HOST) return is_ipv6_unicast(frame) ? drop(not_routable) : kPass;
  // With br_netfilter, a bridge has run the firewall's first rules already, and they do not run again.
  const bool may_latch = priority_of(frame) != kPassedFirewall;
  if (frame->protocol != swapped<__u16>(ETH_P_IP) && frame->protocol != swapped<__u16>(ETH_P_IPV6))
    return kPass;
  Packet packet;
  const __u32 offset = tables.uplink_is_ethernet != 0 ? ETH_HLEN : offset_in_tunnel(frame);
  if (!packet.read(frame, offset)) {
    if (may_latch) latch(frame);
  } else if (!is_for_border(frame, packet)) {
    if (frame->tc_index != kCopiedIndex && is_stray(frame, packet)) {
      if (tables.uplink_is_ethernet == 0) return copy_bare_stray(frame, packet, offset);
      copy_stray(frame, packet);
    }
    if (!may_latch) return kPass;
    latch(frame);
    if (is_for_inner_address(packet)) disguise(frame, offset, packet);
  } else if (!packet.v6 && packet.protocol == IPPROTO_UDP && packet.payload != 0 &&
             has_no_listener(frame, packet)) {
    frame->priority = kNoListener;
  }
  return kPass;
}

VERIFIED_ONCE bool is_let_in(__u32 interface, bool passed_firewall) {
  if (passed_firewall || interface == tables.queue.exit) return true;
  if (interface == tables.uplink && (tables.latch_may_be_missed == 0 || tables.has_flowtable != 0))
    return true;
  for (const __u32 each : tables.inbound) {
    if (each == interface) return true;
  }
  return false;
}

// A flow table takes answers past the firewall. With no daemon, both may have been flushed.
INLINE bool may_be_offloaded(__sk_buff* frame, const Packet& packet) {
  if (reach_of(packet.source) <= Reach::closed) return false;
  if (border_is_attended()) return true;
  const Role role = role_of_answer(frame, packet);
  return packet.protocol == IPPROTO_TCP ? role == Role::middle
                                        : let_flow_in(owner_of(packet, packet.destination),
                                                      fingerprint_of_answer(frame, packet), role, 0, false);
}

// For a packet that the kernel has routed to the hub. Fragments that it has joined and split again have lost
// their interface. Its own have a socket.
INLINE bool came_from_outside(__sk_buff* frame, const Packet& packet) {
  return frame->ingress_ifindex == 0 ? packet.first_header == IPPROTO_FRAGMENT && frame->sk == nullptr
                                     : !came_from_district(frame);
}

// For such a packet. The kernel forwards IPv6 from all interfaces or from none.
INLINE bool may_enter(__sk_buff* frame, const Packet& packet) {
  constexpr __u32 kUnknown = ~0U;
  const __u32 from = frame->ingress_ifindex;
  const bool passed =
      priority_of(frame) == kPassedFirewall || (tables.has_flowtable != 0 && may_be_offloaded(frame, packet));
  return is_let_in(from != 0 ? from : kUnknown, passed);
}

}  // namespace tidemesh::bpf
