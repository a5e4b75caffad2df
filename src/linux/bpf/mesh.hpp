#pragma once

#include "linux/bpf/errors.hpp"
#include "linux/bpf/forward.hpp"
#include "linux/bpf/keepalive.hpp"

// The programs on the mesh interfaces.
namespace tidemesh::bpf {

INLINE void note_sender(__sk_buff* frame, const Packet& packet) {
  Sender& sender = tables.senders[sender_slot(frame->ifindex, packet.source)];
  const __u64 mac = mac_at(frame, ETH_ALEN);
  sender.address = packet.source;
  sender.interface = frame->ifindex;
  __builtin_memcpy(sender.mac, &mac, ETH_ALEN);
  __u32 start = 0;
  if (!load(frame, ETH_HLEN, start)) return;
  start = swapped((swapped(start) & ~kLabelMask) | label_of(mac, tables.salt));
  store(frame, ETH_HLEN, start, BPF_F_RECOMPUTE_CSUM);
}

// Takes a daemon's packet out of its IPv4 datagram, and brings it in again.
INLINE int unload_carrier(__sk_buff* frame) {
  constexpr __u16 kIpv6 = swapped<__u16>(ETH_P_IPV6);
  constexpr int kGrowth = sizeof(ipv6hdr) - sizeof(iphdr);
  const bool unloaded = helper<BPF_FUNC_skb_change_proto>(frame, __u64{kIpv6}, __u64{0}) == 0 &&
                        make_room(frame, -kGrowth - kCarrierBytes, BPF_ADJ_ROOM_MAC) &&
                        store(frame, 2 * ETH_ALEN, __u16{kIpv6});
  return unloaded ? helper<BPF_FUNC_redirect>(frame->ifindex, __u64{BPF_F_INGRESS}) : drop(not_routable);
}

// Packets that are neither from nor to the pool are the kernel's.
extern "C" SECTION("tc") int mesh_in(__sk_buff* frame) {
  Packet packet;
  const bool ethernet = is_ethernet(frame);
  const __u32 offset = ethernet ? ETH_HLEN : offset_in_tunnel(frame);
  if (is_of_a_vlan(frame) || !packet.read(frame, offset)) return take_keepalive(frame);
  if (frame->vlan_present != 0) helper<BPF_FUNC_skb_vlan_pop>(frame);
  see_through_fold(packet);
  if (is_border() && frame->ifindex == tables.queue.exit)
    return direction_of(packet) == UplinkQueue::up ? come_in_latched(frame) : go_out_by_hub();
  const bool on_link = stays_on_link(packet);
  watch_heard(frame, packet, ethernet);
  if (packet.v6 && ethernet && on_link && packet.port(frame) == kBabelPort) note_sender(frame, packet);
  // It may be for an interface that shares the cable. No router sends a phone's packet that way.
  if (ethernet && frame->pkt_type != PACKET_HOST) return kPass;
  if (ethernet && !packet.v6 && packet.wrapped && packet.destination.words[3] == swapped(kCarrierGroup))
    return unload_carrier(frame);
  const bool from_phone = index_of(packet, packet.source) != kOutside;
  if (!from_phone && index_of(packet, packet.destination) == kOutside) return kPass;
  if (to_management(packet)) return drop(management);
  if (is_receipt_for_guest(packet) && tables.in_charge != 0) return take_receipt(frame, packet);
  packet.hide_from_verifier(frame);
  if (on_link || (!packet.wrapped && !packet.detoured() && !is_folded(packet) && is_for_router(packet))) {
    if (from_phone) {
      const bool stays = on_link || !(is_for_a_borders_host(frame, packet) || is_receipt_for_guest(packet));
      if (stays) return guard_router(frame, packet);
    } else {
      note_answer(frame, packet);
      return kPass;
    }
    packet.hide_from_verifier(frame);
  }
  if (offset != 0 && !ethernet) {
    // No helper takes the outer headers off, but the frame loses them as it comes in again.
    return helper<BPF_FUNC_redirect>(frame->ifindex, __u64{BPF_F_INGRESS});
  }
  if (packet.detoured()) return follow_detour(frame, packet, ethernet);
  if (!ethernet && !add_ethernet_header(frame, packet)) return drop(not_routable);
  return relay<Entrance::mesh>(frame, packet);
}

// For the ports of a mesh interface that is a bridge. It does for phones' packets what port_in does.
extern "C" SECTION("tc") int mesh_port_in(__sk_buff* frame) {
  Packet packet;
  if (is_of_a_vlan(frame) || !packet.read(frame, ETH_HLEN)) return kPass;
  see_through_fold(packet);
  if (index_of(packet, packet.source) == kOutside && index_of(packet, packet.destination) == kOutside)
    return kPass;
  const __u32 bridge = mesh_bridge_with(mac_at(frame, 0));
  if (bridge == 0) return kPass;
  return packet.fragment != 0 ? helper<BPF_FUNC_redirect>(bridge, __u64{BPF_F_INGRESS})
                              : pass_bridges_firewall(frame);
}

// Beside an outlet's place, as in Offer.
constexpr __u32 kMarkable = 2 * kHops;
constexpr __u32 kDownstream = 2 * kMarkable;

// Gives a Fate.
VERIFIED_ONCE __u32 admit_at_outlet(__u64 now, __u32 bytes, __u32 place_and_flags, __u32 phone, __u32 ports) {
  const __u32 place = place_and_flags % kMarkable;
  if (place >= kHops + UplinkQueue::directions) return 0;
  const Offer offer{
      bytes, place, phone, ports, (place_and_flags & kMarkable) != 0, place_and_flags >= kDownstream};
  return __builtin_bit_cast(__u32, tables.outlets[place].admit(now, offer, tables.usage));
}

// A phone's fragments are all one flow, or a short last one would pass its first as a sparse flow.
INLINE __u32 ports_in_queue(__sk_buff* frame, const Packet& packet) {
  return packet.ports(frame) * is_below(packet.fragment, 1);
}

// Names the shaper's class for the packet.
INLINE Fate classify(__sk_buff* frame, const Packet& packet, bool ethernet, __u32 phone) {
  const __u8* place = place_of(frame, ethernet, 0);
  if (place == nullptr) return {Lane::sparse};
  const auto now = helper<BPF_FUNC_ktime_get_ns, __u64>();
  watch_sent(*place, now);
  const auto fate =
      __builtin_bit_cast(Fate, admit_at_outlet(now, frame->len, *place + packet.ecn_capable() * kMarkable,
                                               phone, ports_in_queue(frame, packet)));
  frame->priority = class_of(*place, fate);
  return fate;
}

INLINE int enter_uplink_queue(__sk_buff* frame, const Packet& packet) {
  const UplinkQueue::Direction direction = direction_of(packet);
  const __u32 phone = index_of(packet, direction == UplinkQueue::up ? packet.source : packet.destination);
  if (phone == kOutside) return TC_ACT_SHOT;  // the kernel's own, for this link
  const __u32 ports = reversed(ports_in_queue(frame, packet));
  const Window* window =
      packet.protocol == IPPROTO_TCP ? window_of({phone, packet.source.words[3], ports}) : nullptr;
  const bool slowed = window != nullptr && window->can_fall();
  const __u32 flags = packet.ecn_capable() * kMarkable + slowed * kDownstream;
  const auto fate =
      __builtin_bit_cast(Fate, admit_at_outlet(helper<BPF_FUNC_ktime_get_ns, __u64>(), frame->len,
                                               kHops + direction + flags, phone ^ kAtUplink, ports));
  if (fate.lane == Lane::dropped) return drop(over_pace);
  if (fate.marked) helper<BPF_FUNC_skb_ecn_set_ce>(frame);
  if (slowed && fate.lane == Lane::bulk) {
    tables.backlogs.take(phone ^ kAtUplink, ports);
    if (fate.backlogged) tables.backlogs.note(phone ^ kAtUplink, ports);
  }
  frame->priority = class_of(direction, fate);
  return kPass;
}

// Whether a packet between a phone and the outside is to carry the flag of a backlog.
INLINE bool is_flagged(__sk_buff* frame, const Packet& packet, __u32 from, __u32 to, Fate fate) {
  if (packet.protocol != IPPROTO_TCP) return false;
  if (packet.dscp() == kBacklogDscp && medium_of(frame->ingress_ifindex) != not_mesh) return true;
  if (from == kOutside) return to != kOutbound && fate.backlogged;
  return to == kOutside && frame->ingress_ifindex == tables.access &&
         tables.backlogs.take(from, packet.ports(frame));
}

// Packets that are no phone's follow the kernel's copy of Babel's routes, which may wait long for a lock. The
// neighbours have been told of the change by then, so the old way could lead back here.
INLINE bool takes_outdated_route(__sk_buff* frame, const Packet& packet, bool ethernet) {
  if (tables.done_batch >= tables.routes_batch) return false;
  const Destination key{kDestinationBits, packet.v6, packet.destination};
  const PrefixRoute* route = lookup<PrefixRoute>(&prefixes, &key);
  if (route == nullptr || route->is_default != 0) return false;
  const __u8* place = place_of(frame, ethernet, 0);
  return place != nullptr && *place != route->place;
}

extern "C" SECTION("tc") int mesh_out(__sk_buff* frame) {
  if (becomes_keepalive(frame)) return make_keepalive(frame);
  Packet packet;
  const bool ethernet = is_ethernet(frame);
  const __u32 offset = ethernet ? ETH_HLEN : offset_in_tunnel(frame);
  if (is_of_a_vlan(frame) || !packet.read(frame, offset)) return kPass;
  see_through_fold(packet);
  if (is_border() && frame->ifindex == tables.queue.entrance) return enter_uplink_queue(frame, packet);
  if (stays_on_link(packet)) return kPass;
  const __u32 sender = index_of(packet, packet.source);
  const __u32 receiver = index_of(packet, packet.destination);
  const __u32 phone = sender != kOutside ? sender : receiver;
  if (phone == kOutside && takes_outdated_route(frame, packet, ethernet)) return drop(no_route);
  if (phone != kOutside) frame->priority = 0;
  if (frame->ingress_ifindex == 0 && receiver == kOutside) allow_for_wrapping(frame, packet);
  packet.hide_from_verifier(frame);
  const Fate fate = classify(frame, packet, ethernet, phone);
  if (fate.lane == Lane::dropped) return drop(over_pace);
  if (phone != kOutside) {
    __u8 dscp = allowed_dscp(packet);
    if (dscp == 0 && is_flagged(frame, packet, sender, receiver, fate)) dscp = kBacklogDscp;
    if (dscp != packet.dscp()) packet.set_dscp(frame, offset, dscp);
  }
  if (fate.marked) helper<BPF_FUNC_skb_ecn_set_ce>(frame);
  // A path can be longer than the usual TTL of 64, so a packet gets a new one as it enters the mesh. Those
  // under 32 are left for traceroute. One has already been taken off.
  const __u32 from = frame->ingress_ifindex;
  if (packet.ttl < 31 || (from != 0 && medium_of(from) != not_mesh)) return kPass;
  const bool own = from == 0 && (packet.wrapped || packet.is_icmp_error(frame) ||
                                 index_of(packet, packet.source) == kOutbound);
  if ((from != 0 && from == tables.access) || receiver != kOutside || to_management(packet) || own)
    packet.set_ttl(frame, offset, kMeshTtl);
  return kPass;
}

}  // namespace tidemesh::bpf
