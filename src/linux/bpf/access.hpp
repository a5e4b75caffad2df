#pragma once

#include "linux/bpf/checks.hpp"
#include "linux/bpf/copies.hpp"
#include "linux/bpf/forward.hpp"
#include "linux/bpf/garden.hpp"
#include "linux/bpf/stand_in.hpp"

// The programs on the interfaces that phones are behind.
namespace tidemesh::bpf {

INLINE bool reports_hole_before_replay(__sk_buff* frame, const Packet& packet) {
  const auto byte_at = [&](__u32 offset) __attribute__((always_inline)) {
    __u8 byte = 0;
    load(frame, packet.payload + offset, byte);
    return byte;
  };
  return packet.protocol == IPPROTO_TCP && packet.payload != 0 &&
         tables.arrivals.expects_replay(index_of(packet, packet.source),
                                        helper<BPF_FUNC_ktime_get_ns, __u64>()) &&
         only_reports_hole(frame->len - packet.payload, byte_at);
}

// A daemon that runs wakes for its Hellos more often than this.
INLINE bool daemon_is_away() {
  constexpr __u32 kTicks = 600;
  const __u32 tick = current_tick();
  if (tables.unattended_since == 0) tables.unattended_since = tick;
  return tick - tables.unattended_since > kTicks;
}

// A phone that is delivered here is answered about the gateway, or another phone that has a route. Linux asks
// from the source of the packet that is waiting, which may have strayed from another interface.
INLINE bool stand_in_for_arp(__sk_buff* frame) {
  Arp arp;
  if (!load(frame, ETH_HLEN, arp) || !arp.is_request() || arp.sender == arp.target) return false;
  const Packet packet{.source = {{0, 0, 0, arp.sender}},
                      .destination = {{0, 0, swapped(0xffffU), arp.target}}};
  const __u32 target = index_of(packet, packet.destination);
  const bool may_ask =
      index_of(packet, packet.source) == kOutside ? target == kGateway : sent_by_holder(frame, packet);
  return may_ask && (target == kGateway || is_for_phone(packet)) &&
         answer_arp(frame, arp, tables.gateway_mac);
}

// The kernel itself asks for a phone when a service is bound to the access interface. It gets only a holder's
// answer for its own address.
INLINE bool answers_kernels_arp(__sk_buff* frame) {
  Arp arp;
  const __u64 sender = mac_at(frame, ETH_ALEN);
  return load(frame, ETH_HLEN, arp) && arp.header[3] == swapped<__u16>(2) &&
         is_holder(swapped(arp.sender) - tables.pool, sender) &&
         mac_at(frame, ETH_HLEN + __builtin_offsetof(Arp, sender_mac)) == sender;
}

// The same in IPv6, where the answer may name no MAC address.
INLINE bool answers_kernels_solicitation(__sk_buff* frame, const Packet& packet) {
  constexpr __u32 kTargetAt = 8;
  constexpr __u32 kOptionAt = 24;
  Address target;
  const __u64 sender = mac_at(frame, ETH_ALEN);
  if (packet.icmp_type(frame) != 136 || packet.fragment != 0 ||
      !load(frame, packet.payload + kTargetAt, target) || !is_holder(index_of(packet, target), sender) ||
      !(stays_on_link(packet) || is_for_router(packet)))
    return false;
  const __u32 length = ETH_HLEN + packet.length - packet.payload;
  return length == kOptionAt ||
         (length == kOptionAt + 8 && mac_at(frame, packet.payload + kOptionAt + 2) == sender);
}

// The kernel takes the frame for another host's: by the latch, or since an interface that is not a bridge
// keeps its own MAC address. The priority takes it past os::Backstop.
INLINE int give_to_kernel(__sk_buff* frame) {
  frame->priority = kPassedGuard;
  helper<BPF_FUNC_skb_change_type>(frame, PACKET_HOST);
  return kPass;
}

INLINE int leave_to_daemon(__sk_buff* frame) {
  if (!daemon_is_away()) return drop(left_to_daemon);
  const __u64 subnet = tables.pool6 != 0 ? tables.pool6 + kGateway : kLinkLocalSubnet;
  const bool answered = frame->protocol == swapped<__u16>(ETH_P_ARP)
                            ? stand_in_for_arp(frame)
                            : frame->protocol == swapped<__u16>(ETH_P_IPV6) &&
                                  answer_solicitation(frame, tables.gateway_mac, subnet);
  return answered ? helper<BPF_FUNC_redirect>(frame->ifindex, __u64{0}) : drop(left_to_daemon);
}

INLINE bool to_gateways_mac(__sk_buff* frame) {
  __u64 gateway = 0;
  __builtin_memcpy(&gateway, tables.gateway_mac, ETH_ALEN);
  return mac_at(frame, 0) == gateway;
}

// What follows such a header is hidden from the guards (RFC 8200 §4).
INLINE bool has_extension_header(const Packet& packet) {
  return packet.v6 && (packet.protocol == IPPROTO_HOPOPTS || packet.protocol == IPPROTO_ROUTING ||
                       packet.protocol == IPPROTO_FRAGMENT || packet.protocol == IPPROTO_DSTOPTS);
}

// This stays if the guard is removed. The kernel then takes no packet from a phone, for itself or to forward.
extern "C" SECTION("tc") int access_latch(__sk_buff* frame) {
  if (frame->protocol != swapped<__u16>(ETH_P_PAE) && frame->protocol != swapped<__u16>(ETH_P_ARP))
    helper<BPF_FUNC_skb_change_type>(frame, PACKET_OTHERHOST);
  return kPass;
}

// Of a frame that port_in has tagged.
constexpr __u32 kTaggedAtPort = 0x706f7274;

// Runs after copy_access, so the daemon sees what the kernel must not answer.
extern "C" SECTION("tc") int access_in(__sk_buff* frame) {
  if (priority_of(frame) == kTaggedAtPort) {
    frame->priority = 0;
    helper<BPF_FUNC_skb_vlan_pop>(frame);
  }
  if (frame->vlan_present != 0) return drop(not_ip);
  // WPA's handshake. With many drivers, hostapd reads it from a packet socket behind this filter.
  if (frame->protocol == swapped<__u16>(ETH_P_PAE)) return kPass;
  if (is_banned(mac_at(frame, ETH_ALEN))) return drop(banned);
  if (frame->protocol == swapped<__u16>(ETH_P_ARP))
    return answers_kernels_arp(frame) ? kPass : leave_to_daemon(frame);
  Packet packet;
  if (!packet.read(frame, ETH_HLEN)) return drop(not_ip);
  if (is_control(frame, packet))
    return answers_kernels_solicitation(frame, packet) ? give_to_kernel(frame) : leave_to_daemon(frame);
  if (!to_gateways_mac(frame) || stays_on_link(packet)) return drop(not_for_phones);
  if (!sent_by_holder(frame, packet)) return drop(wrong_source);
  const __u32 peer = index_of(packet, packet.destination);
  if (peer == kOutbound) return drop(management);
  if (tables.isolate_phones != 0 && peer != kOutside && peer != kGateway) return drop(isolated);
  if (packet.wrapped || packet.detoured()) return drop(wrapped_outside);
  // Options could route it by source. The port is another phone's DHCP client.
  if (packet.options || (peer != kOutside && has_extension_header(packet))) return drop(not_for_phones);
  if (packet.protocol == IPPROTO_UDP && packet.port(frame) == (packet.v6 ? 546 : 68) &&
      !is_for_internet(packet))
    return drop(not_for_phones);
  if (reports_hole_before_replay(frame, packet)) return drop(hole_before_replay);
  if (to_management(packet)) return drop(management);
  if (meets_wall(frame, packet)) return turn_back(frame, packet);
  if (allowed_dscp(packet) != packet.dscp()) {
    packet.set_dscp(frame, ETH_HLEN, 0);
    load(frame, ETH_HLEN, packet.start);
  }
  if (!is_for_router(packet) || is_for_a_borders_host(frame, packet)) {
    packet.hide_from_verifier(frame);
    return relay<Entrance::access>(frame, packet);
  }
  return suits_router(frame, packet) ? give_to_kernel(frame) : drop(management);
}

INLINE bool is_phones_to_route(__sk_buff* frame, Packet& packet) {
  return frame->vlan_present == 0 && to_gateways_mac(frame) && packet.read(frame, ETH_HLEN) &&
         sent_by_holder(frame, packet) && !is_control(frame, packet);
}

// A bridge gives frames for 01:80:c2:00:00:0x to the port's own stack, where access_in would not see them.
// hostapd needs those that are not IP.
INLINE bool would_miss_guard(__sk_buff* frame) {
  __u32 start = 0;
  const __u16 protocol = swapped<__u16>(frame->protocol);
  return load(frame, 0, start) && start == swapped(0x0180c200U) &&
         (protocol == ETH_P_ARP || protocol == ETH_P_8021Q || protocol == ETH_P_8021AD ||
          protocol == ETH_P_IP || protocol == ETH_P_IPV6);
}

extern "C" SECTION("tc") int port_latch(__sk_buff* frame) {
  if (would_miss_guard(frame)) helper<BPF_FUNC_skb_change_type>(frame, PACKET_OTHERHOST);
  return kPass;
}

extern "C" SECTION("tc") int port_in(__sk_buff* frame) {
  Packet packet;
  if (!is_phones_to_route(frame, packet)) return would_miss_guard(frame) ? drop(not_for_phones) : kPass;
  // A bridge that tracks connections by itself would join even tagged ones, into a packet that is too long.
  if (packet.fragment != 0) return helper<BPF_FUNC_redirect>(tables.access, __u64{BPF_F_INGRESS});
  frame->priority = kTaggedAtPort;
  return pass_bridges_firewall(frame);
}

// The router passes on only frames that were addressed to it, or that have waited in its uplink's queue. A
// bridge passes on only those that were not.
INLINE bool is_bridged_from_phone(__sk_buff* frame) {
  const __u32 from = frame->ingress_ifindex;
  if (frame->pkt_type == PACKET_HOST || from == 0 || from == tables.access || from == tables.queue.exit)
    return false;
  for (const __u32 port : tables.other_ports) {
    if (port == from) return false;
  }
  return true;
}

// No frame goes from phone to phone without a guard. Unlike a port's isolation, this outlasts its leaving the
// bridge, and holds against a new port. Linux's Wi-Fi stack gives that protocol to each frame that it passes
// from one station to another.
extern "C" SECTION("tc") int port_out(__sk_buff* frame) {
  return frame->protocol == swapped<__u16>(ETH_P_802_3) || is_bridged_from_phone(frame) ? TC_ACT_SHOT : kPass;
}

}  // namespace tidemesh::bpf
