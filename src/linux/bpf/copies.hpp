#pragma once

#include <linux/if_packet.h>

#include "linux/bpf/budgets.hpp"
#include "linux/bpf/connections.hpp"
#include "linux/bpf/guards.hpp"

// The filters of the daemon's sockets, which pick the frames that it sees.
namespace tidemesh::bpf {

// A VPN there may be served on DHCP's ports.
INLINE bool is_for_internet(const Packet& packet) {
  return !stays_on_link(packet) && index_of(packet, packet.destination) == kOutside &&
         reach_of(packet.destination) == Reach::internet;
}

INLINE bool is_control(__sk_buff* frame, const Packet& packet) {
  if (!packet.v6)
    return packet.protocol == IPPROTO_UDP && packet.port(frame) == 67 && !is_for_internet(packet);
  const __u8 type = packet.icmp_type(frame);
  // The daemon pings a phone, from the gateway's link-local address, to ask whether it is there.
  if (type == 129) return packet.destination.words[0] == swapped(0xfe800000);
  return type >= 133 && type <= 137;
}

// The access socket's filter. It returns how many bytes the daemon gets.
extern "C" SECTION("socket") int copy_access(__sk_buff* frame) {
  if (frame->vlan_present != 0) return 0;
  const __u64 sender = mac_at(frame, ETH_ALEN);
  if (is_banned(sender)) return 0;
  Packet packet;
  // That of a layer 2 update.
  if (frame->protocol == swapped<__u16>(ETH_P_802_2)) {
    last_association(sender) = current_beat();
  } else if (frame->protocol != swapped<__u16>(ETH_P_ARP)) {
    if (!packet.read(frame, ETH_HLEN)) return 0;
    if (!is_control(frame, packet)) {
      return !sent_by_holder(frame, packet) && afford_own(Budget::traffic, sender, 25, 4) ? 64 : 0;
    }
  }
  if (afford_own(Budget::control, sender, 100, 400)) return frame->len;
  drop(over_rate);
  return 0;
}

// The filter of os::Replayer's socket. The budget bounds the daemon's work behind a fast link.
extern "C" SECTION("socket") int copy_delivered(__sk_buff* frame) {
  Packet packet;
  if (!packet.read(frame, ETH_HLEN)) return 0;
  if (frame->pkt_type != PACKET_OUTGOING) {
    if (!sent_by_holder(frame, packet)) return 0;
    const __u32 index = index_of(packet, packet.source);
    tables.talkers[talker_slot(index)] = {index, current_tick()};
    return 0;
  }
  const bool forwarded = frame->ingress_ifindex != 0 && index_of(packet, packet.destination) != kOutside;
  if (!forwarded || frame->len > kLongestCopy || !afford(tables.copies_paid, 4000, 256)) return 0;
  __sync_fetch_and_add(&tables.copied, 1);
  return frame->len;
}

// The filter of the sockets that hear hostapd, which would wait for a stalled daemon to read them.
extern "C" SECTION("socket") int copy_report(__sk_buff* message) {
  __sync_fetch_and_add(&tables.unread_reports, 1);
  return tables.unread_reports <= kUnreadReports ? message->len + 1 : 0;  // a listing ends with an empty one
}

}  // namespace tidemesh::bpf
