// What the kernel runs for each packet. docs/forwarding.md shows where each program sits.
#include <linux/if_packet.h>
#include <linux/pkt_cls.h>

#include "linux/bpf/stand_in.hpp"
#include "linux/bpf/way_out.hpp"

using namespace tidemesh::bpf;

extern "C" {

// The kernel lends its route lookup only to programs whose licence is compatible with its own.
char licence[] SECTION("license") = "Dual MIT/GPL";

Tables tables;

// The daemon fits it to the pool.
MAP(hosts, BPF_MAP_TYPE_ARRAY, BPF_F_MMAPABLE, 1, __u32, HostGroup);
// Babel's routes inside the pool, to places in Tables::hops.
MAP(prefixes, BPF_MAP_TYPE_LPM_TRIE, BPF_F_NO_PREALLOC, kPrefixes, PrefixKey, __u8);
MAP(own_addresses, BPF_MAP_TYPE_HASH, 0, kOwnAddresses, Address, __u8);
MAP(networks, BPF_MAP_TYPE_LPM_TRIE, BPF_F_NO_PREALLOC, kNetworks, PrefixKey, Reach);
// With room for a new list beside the old.
MAP(throws, BPF_MAP_TYPE_LPM_TRIE, BPF_F_NO_PREALLOC, 2 * kThrows, PrefixKey, Thrown);
// MAC addresses, in the form of Tables::phones.
MAP(bans, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, kBans, __u64, __u8);
// To places in Tables::hops and Tables::outlets.
MAP(places, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, kHops, HopKey, __u8);
// Of Alerts. One that finds no room is raised again soon.
struct AlertsMap {
  int (*type)[BPF_MAP_TYPE_RINGBUF];
  int (*max_entries)[4096];
} alerts SECTION(".maps");
}

// Passing a packet on lets the operator's own filters run too.
constexpr int kPass = TC_ACT_UNSPEC;
constexpr __u32 kOutside = ~0U;
constexpr __u32 kGateway = 1;

INLINE void count(Drop why) { __sync_fetch_and_add(&tables.drops[why], 1); }

// Every drop is counted.
INLINE int drop(Drop why) {
  count(why);
  return TC_ACT_SHOT;
}

INLINE bool to_management(const Packet& packet) {
  return packet.v6 && tables.management != 0 && subnet_of(packet.destination) == tables.management;
}

INLINE bool is_banned(__u64 mac) { return tables.bans != 0 && lookup<__u8>(&bans, &mac) != nullptr; }

// The address's place in the pool.
INLINE __u32 index_of(const Packet& packet, const Address& address) {
  if (packet.v6 && tables.pool6 == 0) return kOutside;
  const __u64 index = packet.v6 ? subnet_of(address) - tables.pool6 : swapped(address.words[3]) - tables.pool;
  return index < tables.size ? index : kOutside;
}

INLINE __u16 host_entry(__u32 index) {
  const __u32 key = index / 4;
  const volatile HostGroup* group = lookup<HostGroup>(&hosts, &key);
  return group != nullptr ? group->entries[index % 4] : 0;
}

// In the form of Tables::phones.
INLINE __u64 mac_at(__sk_buff* frame, __u32 offset) {
  __u64 mac = 0;
  helper<BPF_FUNC_skb_load_bytes>(frame, offset, &mac, ETH_ALEN);
  return mac;
}

INLINE bool sent_by_holder(__sk_buff* frame, const Packet& packet) {
  const __u16 entry = host_entry(index_of(packet, packet.source));
  return (entry & kLocal) != 0 && tables.phones[entry % kPhones] == mac_at(frame, ETH_ALEN);
}

INLINE const MeshInterface* mesh_interface(__u32 index) {
  for (const MeshInterface& interface : tables.mesh) {
    if (interface.index == index) return &interface;
  }
  return nullptr;
}

INLINE bool is_ethernet(__sk_buff* frame) {
  const MeshInterface* interface = mesh_interface(frame->ifindex);
  return interface == nullptr || interface->ethernet != 0;
}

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
  const bool v6 = frame->protocol == swapped<__u16>(ETH_P_IPV6);
  const __u32 length = swapped(start[v6 ? 2 : 1]) + (v6 ? sizeof(ipv6hdr) : 0);
  // A merged packet of over 64 kB states no length.
  return frame->len - length < kAllHeaders ? frame->len - length : 0;
}

INLINE Reach reach_of(const Address& address) {
  const PrefixKey key{128, address};
  const Reach* reach = lookup<Reach>(&networks, &key);
  return reach != nullptr ? *reach : Reach::internet;
}

INLINE bool is_open(Reach reach) {
  return reach == Reach::open || reach == Reach::open_resolver || reach == Reach::public_open ||
         reach == Reach::public_open_resolver;
}

INLINE bool is_resolver(Reach reach) {
  return reach == Reach::resolver || reach == Reach::open_resolver || reach == Reach::public_resolver ||
         reach == Reach::public_open_resolver;
}

INLINE bool is_internet(Reach reach) { return reach == Reach::internet || reach >= Reach::public_resolver; }

INLINE bool is_dns(__u16 port) { return port == 53 || port == 853; }

// What an allowed flow needs beside its own packets. Routers' errors, such as "packet too big", come from the
// gateway's address, which no phone may send from.
INLINE bool serves_a_flow(__sk_buff* frame, const Packet& packet) {
  return packet.is_later_fragment() ||
         (index_of(packet, packet.source) == kGateway && packet.is_icmp_error(frame));
}

INLINE bool suits_resolver(__sk_buff* frame, const Packet& packet) {
  return is_dns(packet.port(frame)) || packet.is_ping(frame) || serves_a_flow(frame, packet);
}

// A mesh interface may have a subnet of its own, so the interface alone does not tell.
INLINE bool leads_into_mesh(const Way& way, bool to_phone) {
  if (way.kind != Way::forwarded) return false;
  if (way.interface == tables.hub) return true;
  return mesh_interface(way.interface) != nullptr &&
         (way.metric == kBabelMetric || way.metric == (to_phone ? kHostMetric : kFallbackMetric));
}

// A firewall's mark, or for IPv6 a suppressed route, can make the kernel choose another way than the lookup
// found. Only the border's firewall sees which, so it has the last word on a packet for the internet.
INLINE int guard_internet(__sk_buff* frame, const Packet& packet, const Way& way) {
  const bool forwardable = frame->pkt_type == PACKET_HOST;
  if (forwardable) frame->priority = kForInternet;
  if (way.interface == tables.uplink || way.kind == Way::refused) return kPass;
  if (!forwardable || !packet.v6 || way.kind != Way::forwarded || mesh_interface(way.interface) != nullptr)
    return drop(wrong_way_out);
  // The kernel forwards no multicast frame, so this drops it too, unless that firewall takes it up.
  count(wrong_way_out);
  return helper<BPF_FUNC_skb_change_type>(frame, PACKET_MULTICAST) == 0 ? kPass : TC_ACT_SHOT;
}

// On every router, since a border whose uplink interface is missing looks like any other here.
INLINE void note_inside_mesh(__sk_buff* frame, const Packet& packet) {
  if (!packet.v6) frame->priority = kInsideMesh;
}

// A phone's packet may leave only for the mesh or another phone, or from a border for the internet. Routing
// rules say much the same, but other programs remove those.
INLINE int guard_way_out(__sk_buff* frame, const Packet& packet, const Way& way, bool to_phone) {
  if (leads_into_mesh(way, to_phone)) {
    note_inside_mesh(frame, packet);
    return kPass;
  }
  if (tables.uplink != 0 && !to_phone) {
    const Reach reach = reach_of(packet.destination);
    if (is_open(reach) || (is_resolver(reach) && suits_resolver(frame, packet))) return kPass;
    return is_internet(reach) ? guard_internet(frame, packet, way) : drop(private_network);
  }
  return way.kind == Way::refused ? kPass : drop(wrong_way_out);
}

// Of the router itself, a phone may reach only the gateway's ping, the open ports, and a border's resolver.
INLINE int guard_router(__sk_buff* frame, const Packet& packet, bool to_gateway) {
  if (to_gateway && packet.is_ping(frame)) return kPass;
  if (!to_gateway && tables.uplink != 0 && is_resolver(reach_of(packet.destination)) &&
      suits_resolver(frame, packet))
    return kPass;
  if ((to_gateway || tables.open_ports[0] != 0) && serves_a_flow(frame, packet)) return kPass;
  const __u16 port = packet.port(frame);
  if (port == 0) return drop(management);
  for (const __u16 open : tables.open_ports) {
    if (open == port) return kPass;
  }
  return drop(management);
}

INLINE Thrown thrown_to(const Address& address) {
  const PrefixKey key{128, address};
  const Thrown* thrown = lookup<Thrown>(&throws, &key);
  return thrown != nullptr ? *thrown : Thrown::maybe_local;
}

// For an IPv6 packet for which the lookup found no way. It is for the router, or has no route, or has met
// another program's throw route.
INLINE int guard_unrouted(__sk_buff* frame, const Packet& packet, bool to_phone) {
  constexpr __u32 kLoopback = 1;
  const Thrown thrown = thrown_to(packet.destination);
  if (thrown == Thrown::elsewhere) return guard_way_out(frame, packet, {Way::unknown}, to_phone);
  // On any router the main table may come next, by another rule or for want of the phones' rule.
  if (tables.uplink != 0 || thrown == Thrown::to_main) {
    const Way way = look_up(frame, packet, BPF_FIB_LOOKUP_DIRECT);
    if (way.interface == kLoopback) return guard_router(frame, packet, false);
    const int verdict = guard_way_out(frame, packet, way, to_phone);
    if (verdict != kPass) return verdict;
  }
  // A throw route may be too new to be listed, so what may be local has had to pass both guards.
  return thrown == Thrown::to_main ? kPass : guard_router(frame, packet, false);
}

// For a packet from a phone.
INLINE int guard_destination(__sk_buff* frame, const Packet& packet) {
  if (to_management(packet)) return drop(management);
  const __u32 index = index_of(packet, packet.destination);
  if (index != kGateway && lookup<__u8>(&own_addresses, &packet.destination) == nullptr) {
    const Way way = look_up(frame, packet);
    if (is_found(way)) return guard_way_out(frame, packet, way, index != kOutside);
    if (packet.v6) return guard_unrouted(frame, packet, index != kOutside);
  }
  return guard_router(frame, packet, index == kGateway);
}

INLINE bool is_control(__sk_buff* frame, const Packet& packet) {
  if (!packet.v6) return packet.protocol == IPPROTO_UDP && packet.port(frame) == 67;
  const __u8 type = packet.icmp_type(frame);
  // The daemon pings a phone, from the gateway's link-local address, to ask whether it is there.
  if (type == 129) return packet.destination.words[0] == swapped(0xfe800000);
  return type >= 133 && type <= 137;
}

INLINE bool stays_on_link(const Packet& packet) {
  if (packet.v6) return swapped(packet.destination.words[0]) >> 25 == 0x7f;
  return swapped(packet.destination.words[3]) >= 0xe0000000;
}

// A token bucket in one number: `paid` is when it will be full again.
INLINE bool afford(__u64& paid, __u64 per_second, __u64 burst) {
  const __u64 price = 1'000'000'000 / per_second;
  const auto now = helper<BPF_FUNC_ktime_get_ns, __u64>();
  const __u64 from = paid > now ? paid : now;
  if (from - now >= burst * price) return false;
  paid = from + price;
  return true;
}

// The access socket's filter. It returns how many bytes the daemon gets.
extern "C" SECTION("socket") int copy_access(__sk_buff* frame) {
  if (frame->vlan_present != 0) return 0;
  const __u64 sender = mac_at(frame, ETH_ALEN);
  if (is_banned(sender)) return 0;
  const __u32 station = spread(spread(sender) + (sender >> 32)) % kStations;
  Packet packet;
  if (frame->protocol != swapped<__u16>(ETH_P_ARP)) {
    if (!packet.read(frame, ETH_HLEN)) return 0;
    if (!is_control(frame, packet)) {
      return !sent_by_holder(frame, packet) && afford(tables.traffic_paid[station], 25, 4) ? 64 : 0;
    }
  }
  if (afford(tables.control_paid[station], 100, 400)) return frame->len;
  drop(over_rate);
  return 0;
}

// The filter of os::Replayer's socket. The budget bounds the daemon's work behind a fast link.
extern "C" SECTION("socket") int copy_delivered(__sk_buff* frame) {
  constexpr __u32 kLongest = 9000;  // what the daemon can read in one piece
  Packet packet;
  if (!packet.read(frame, ETH_HLEN)) return 0;
  if (frame->pkt_type != PACKET_OUTGOING) {
    if (!sent_by_holder(frame, packet)) return 0;
    const __u32 index = index_of(packet, packet.source);
    const auto tick = static_cast<__u32>(helper<BPF_FUNC_ktime_get_ns, __u64>() >> kTickShift);
    tables.talkers[talker_slot(index)] = {index, tick};
    return 0;
  }
  const bool forwarded = frame->ingress_ifindex != 0 && index_of(packet, packet.destination) != kOutside;
  if (!forwarded || frame->len > kLongest || !afford(tables.copies_paid, 4000, 256)) return 0;
  __sync_fetch_and_add(&tables.copied, 1);
  return frame->len;
}

// The filter of the sockets that hear hostapd, which would wait for a stalled daemon to read them.
extern "C" SECTION("socket") int copy_report(__sk_buff* message) {
  __sync_fetch_and_add(&tables.unread_reports, 1);
  return tables.unread_reports <= kUnreadReports ? message->len + 1 : 0;  // a listing ends with an empty one
}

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
  const __u32 since = tables.unattended_since;
  const auto tick = static_cast<__u32>(helper<BPF_FUNC_ktime_get_ns, __u64>() >> kTickShift);
  if (since == 0) tables.unattended_since = tick;
  return since != 0 && tick - since > kTicks;
}

// A phone that is delivered here is answered about the gateway, or another phone that has a route. Linux asks
// from the source of the packet that is waiting, which may have strayed from another interface.
INLINE bool stand_in_for_arp(__sk_buff* frame) {
  Arp arp;
  if (!load(frame, ETH_HLEN, arp) || !arp.is_request() || arp.sender == arp.target) return false;
  const Packet packet{.source = {{0, 0, 0, arp.sender}}, .destination = {{0, 0, 0, arp.target}}};
  const __u32 target = index_of(packet, packet.destination);
  const bool may_ask =
      index_of(packet, packet.source) == kOutside ? target == kGateway : sent_by_holder(frame, packet);
  return may_ask && (target == kGateway || host_entry(target) != 0) &&
         answer_arp(frame, arp, tables.gateway_mac);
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

// Runs after copy_access, so the daemon sees what the kernel must not answer.
extern "C" SECTION("tc") int access_in(__sk_buff* frame) {
  if (frame->vlan_present != 0) return drop(not_ip);
  // WPA's handshake. With many drivers, hostapd reads it from a packet socket behind this filter.
  if (frame->protocol == swapped<__u16>(ETH_P_PAE)) return kPass;
  if (is_banned(mac_at(frame, ETH_ALEN))) return drop(banned);
  if (frame->protocol == swapped<__u16>(ETH_P_ARP)) return leave_to_daemon(frame);
  Packet packet;
  if (!packet.read(frame, ETH_HLEN)) return drop(not_ip);
  if (is_control(frame, packet)) return leave_to_daemon(frame);
  __u64 gateway = 0;
  __builtin_memcpy(&gateway, tables.gateway_mac, ETH_ALEN);
  if (mac_at(frame, 0) != gateway || stays_on_link(packet)) return drop(not_for_phones);
  if (!sent_by_holder(frame, packet)) return drop(wrong_source);
  const __u32 peer = index_of(packet, packet.destination);
  if (tables.isolate_phones != 0 && peer != kOutside && peer != kGateway) return drop(isolated);
  // Options could route it by source. The port is another phone's DHCP client.
  if (!packet.v6 && packet.options) return drop(not_for_phones);
  if (packet.protocol == IPPROTO_UDP && packet.port(frame) == (packet.v6 ? 546 : 68))
    return drop(not_for_phones);
  if (reports_hole_before_replay(frame, packet)) return drop(hole_before_replay);
  // An interface that is not a bridge keeps its own MAC address, so the kernel took this frame for another
  // host's.
  helper<BPF_FUNC_skb_change_type>(frame, PACKET_HOST);
  return guard_destination(frame, packet);
}

// A bridge gives frames for 01:80:c2:00:00:0x to the port's own stack, where access_in would not see them.
// hostapd needs those that are not IP.
extern "C" SECTION("tc") int port_in(__sk_buff* frame) {
  __u32 start = 0;
  if (!load(frame, 0, start) || start != swapped(0x0180c200U)) return kPass;
  Packet packet;
  const bool arp = frame->protocol == swapped<__u16>(ETH_P_ARP);
  const bool tagged =
      frame->protocol == swapped<__u16>(ETH_P_8021Q) || frame->protocol == swapped<__u16>(ETH_P_8021AD);
  return arp || tagged || packet.read(frame, ETH_HLEN) ? drop(not_for_phones) : kPass;
}

// Whether it is from a host that phones may reach, or an error from a router on the way to one.
INLINE bool answers_phone(__sk_buff* frame, const Packet& packet) {
  const Reach reach = reach_of(packet.source);
  const bool answers_question = is_dns(packet.ports(frame) >> 16) || packet.is_later_fragment() ||
                                (packet.protocol == IPPROTO_ICMP && !packet.is_ping(frame));
  if (is_open(reach) || (is_resolver(reach) && answers_question)) return true;
  constexpr __u32 kIcmpHeader = 8;
  const __u8 type = packet.icmp_type(frame);
  Packet quoted;
  // "Destination unreachable", which includes "fragmentation needed", and "time exceeded".
  if ((type != 3 && type != 11) || !quoted.read(frame, packet.payload + kIcmpHeader)) return false;
  const Reach asked = reach_of(quoted.destination);
  return is_open(asked) || is_resolver(asked);
}

INLINE int come_in_by_hub(__sk_buff* frame) {
  if (!store(frame, 0, tables.hub_mac)) return kPass;
  return helper<BPF_FUNC_redirect>(tables.hub, __u64{BPF_F_INGRESS});
}

// For a border's interface behind which phones may reach some hosts. If it does not forward IPv4, their
// answers come in by the hub, which does. Every other packet is left as it is.
extern "C" SECTION("tc") int lan_in(__sk_buff* frame) {
  Packet packet;
  if (frame->pkt_type != PACKET_HOST || !packet.read(frame, ETH_HLEN) || packet.v6) return kPass;
  // A VLAN's frames are another interface's. Those of VLAN 0 only carry a priority.
  if (frame->vlan_present != 0 && (frame->vlan_tci & 0xfff) != 0) return kPass;
  if (index_of(packet, packet.destination) == kOutside || !answers_phone(frame, packet)) return kPass;
  if (lookup<__u8>(&own_addresses, &packet.destination) != nullptr) return kPass;
  if (is_found(look_up(frame, packet))) return kPass;
  return come_in_by_hub(frame);
}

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

// Of the neighbour whose MAC address is at that offset of the frame.
INLINE const __u8* place_of(__sk_buff* frame, bool ethernet, __u64 offset) {
  HopKey key{.interface = frame->ifindex};
  if (ethernet) helper<BPF_FUNC_skb_load_bytes>(frame, offset, key.mac, ETH_ALEN);
  return lookup<__u8>(&places, &key);
}

INLINE void watch_sent(__u8 place, __u64 now) {
  const Alert alert{place, tables.watches[place].on_sent(now)};
  if (alert.alarm != Alarm::none) helper<BPF_FUNC_ringbuf_output>(&alerts, &alert, sizeof alert, __u64{0});
}

// Whether the kernel will drop this packet and tell its sender why.
INLINE bool draws_error(__sk_buff* frame, const Packet& packet, __u32 offset) {
  constexpr __u16 kDontFragment = 0x4000;
  __u32 length = frame->len - offset;
  if (frame->gso_size != 0) {  // each of the merged packets counts by itself
    __u8 tcp_words = 0;
    load(frame, packet.payload + 12, tcp_words);
    length = packet.payload - offset + (packet.protocol == IPPROTO_TCP ? (tcp_words >> 4) * 4 : 8) +
             frame->gso_size;
  }
  __u16 fragment = 0;
  const bool may_not_fit =
      length > tables.hub_mtu &&
      (packet.v6 || (load(frame, offset + __builtin_offsetof(iphdr, frag_off), fragment) &&
                     (swapped(fragment) & kDontFragment) != 0));
  if (packet.ttl > 1 && !may_not_fit) return false;
  const Way way = look_up(frame, packet, 0, length);
  return way.kind == Way::forwarded && (packet.ttl <= 1 || way.too_narrow);
}

// An error takes the address of the interface that the packet came in by. The hub's is the gateway's, so the
// error follows the phones' table, and no default route of this router's own or of any on the way.
INLINE int err_from_gateway(__sk_buff* frame, bool ethernet) {
  if (ethernet) return come_in_by_hub(frame);
  if (helper<BPF_FUNC_skb_change_head>(frame, ETH_HLEN, __u64{0}) != 0) return kPass;
  store(frame, 2 * ETH_ALEN, static_cast<__u16>(frame->protocol));
  return come_in_by_hub(frame);
}

extern "C" SECTION("tc") int mesh_in(__sk_buff* frame) {
  Packet packet;
  const bool ethernet = is_ethernet(frame);
  const __u32 offset = ethernet ? ETH_HLEN : offset_in_tunnel(frame);
  if (!packet.read(frame, offset)) return kPass;
  if (const __u8* place = place_of(frame, ethernet, ETH_ALEN)) {
    tables.watches[*place].on_heard(helper<BPF_FUNC_ktime_get_ns, __u64>(), !stays_on_link(packet));
  }
  if (index_of(packet, packet.source) != kOutside) return guard_destination(frame, packet);
  const bool for_us = ethernet ? frame->pkt_type == PACKET_HOST && frame->vlan_present == 0 : offset == 0;
  if (index_of(packet, packet.destination) != kOutside) {
    note_inside_mesh(frame, packet);
    if (for_us && draws_error(frame, packet, offset)) return err_from_gateway(frame, ethernet);
  }
  if (packet.v6 && ethernet && packet.port(frame) == kBabelPort && stays_on_link(packet))
    note_sender(frame, packet);
  return kPass;
}

// Names the shaper's class for the packet. False if the packet is to be dropped.
INLINE bool classify(__sk_buff* frame, const Packet& packet, bool ethernet) {
  const __u8* place = place_of(frame, ethernet, 0);
  if (place == nullptr) return true;
  const __u32 sender = index_of(packet, packet.source);
  const __u32 phone = sender != kOutside ? sender : index_of(packet, packet.destination);
  const auto now = helper<BPF_FUNC_ktime_get_ns, __u64>();
  watch_sent(*place, now);
  const Offer offer{frame->len, *place, phone, packet.ports(frame), packet.ecn_capable()};
  const auto [lane, marked] = tables.outlets[*place].admit(now, offer, tables.usage);
  if (marked) helper<BPF_FUNC_skb_ecn_set_ce>(frame);
  frame->priority = class_of(*place, lane);
  return lane != Lane::dropped;
}

// A radio ranks packets by their DSCP, but sends the mesh's multicasts as best effort. So no packet from or
// to a phone may rank above that. Those that ask for less keep their mark: RFC 8622's lower effort, and CS1.
INLINE void limit_to_best_effort(__sk_buff* frame, const Packet& packet, __u32 offset) {
  frame->priority = 0;
  const __u8 dscp = packet.dscp();
  if (dscp > 1 && dscp != 8) packet.clear_dscp(frame, offset);
}

// For a packet on its way to a phone. A provider's gateway or resolver answers even when the internet is
// gone, so errors and private senders prove nothing.
INLINE void count_answer(__sk_buff* frame, const Packet& packet) {
  if (tables.uplink == 0) return;
  Answers& answers = packet.v6 ? tables.answers[0] : tables.answers[1];
  if (!packet.is_icmp_error(frame)) {
    if (frame->ingress_ifindex == tables.uplink && is_internet(reach_of(packet.source)))
      __sync_fetch_and_add(&answers.replies, 1);
    return;
  }
  // The type and code that an unreachable route gives.
  __u16 error = 0;
  if (frame->ingress_ifindex == 0 && load(frame, packet.payload, error) &&
      swapped(error) == (packet.v6 ? 0x0100 : 0x0301))
    __sync_fetch_and_add(&answers.refusals, 1);
}

extern "C" SECTION("tc") int mesh_out(__sk_buff* frame) {
  Packet packet;
  const bool ethernet = is_ethernet(frame);
  const __u32 offset = ethernet ? ETH_HLEN : offset_in_tunnel(frame);
  if (!packet.read(frame, offset) || stays_on_link(packet)) return kPass;
  const bool to_phone = index_of(packet, packet.destination) != kOutside;
  if (to_phone) count_answer(frame, packet);
  if (to_phone || index_of(packet, packet.source) != kOutside) limit_to_best_effort(frame, packet, offset);
  if (!classify(frame, packet, ethernet)) return drop(over_pace);
  // A path can be longer than the usual TTL of 64, so a packet gets a new one as it enters the mesh. Those
  // under 32 are left for traceroute. The kernel has already taken one off.
  const __u32 from = frame->ingress_ifindex;
  if (packet.ttl < 31 || (from != 0 && mesh_interface(from) != nullptr)) return kPass;
  const bool own_error = from == 0 && packet.is_icmp_error(frame);
  if ((from != 0 && from == tables.access) || to_phone || to_management(packet) || own_error)
    packet.set_ttl(frame, offset, 254);
  return kPass;
}

INLINE Hop hop_for(const Packet& packet) {
  const __u16 entry = host_entry(index_of(packet, packet.destination));
  if ((entry & kLocal) != 0) {
    Hop phone{.interface = tables.access};
    const __u64 mac = tables.phones[entry % kPhones];
    __builtin_memcpy(phone.macs, &mac, ETH_ALEN);
    __builtin_memcpy(phone.macs + ETH_ALEN, tables.gateway_mac, ETH_ALEN);
    return mac != 0 ? phone : Hop{};
  }
  if (entry != 0) return tables.hops[tables.anchor_hops[entry % kAnchors]];
  const PrefixKey key{128, packet.destination};
  const __u8* hop = lookup<__u8>(&prefixes, &key);
  return hop != nullptr ? tables.hops[*hop] : Hop{};
}

// The kernel routes the pool to the hub, and this sends each packet on from there.
extern "C" SECTION("tc") int hub_out(__sk_buff* frame) {
  Packet packet;
  if (!packet.read(frame, ETH_HLEN) || stays_on_link(packet)) return drop(not_routable);
  const Hop hop = hop_for(packet);
  if (hop.interface == 0 || !store(frame, 0, hop.macs)) return drop(no_route);
  if (hop.interface == tables.access) {
    count_answer(frame, packet);
    limit_to_best_effort(frame, packet, ETH_HLEN);
  }
  return helper<BPF_FUNC_redirect>(hop.interface, __u64{0});
}
