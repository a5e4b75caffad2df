#pragma once

#include "linux/bpf/arrivals.hpp"
#include "linux/bpf/flows.hpp"
#include "linux/bpf/garden_table.hpp"
#include "linux/bpf/holding.hpp"
#include "linux/bpf/itinerary.hpp"
#include "linux/bpf/occupancy.hpp"
#include "linux/bpf/outlet.hpp"
#include "linux/bpf/provider_gauge.hpp"
#include "linux/bpf/router_rows.hpp"
#include "linux/bpf/watch.hpp"
#include "linux/bpf/window.hpp"

// The memory that the daemon shares with its BPF programs. Both compilers read this file.
namespace tidemesh::bpf {

inline constexpr __u32 kMeshInterfaces = 255;
inline constexpr __u32 kHops = 256;
inline constexpr __u32 kAnchors = 32768;
inline constexpr __u32 kPhones = 8192;
// Twice as many fit in hostapd's send buffer.
inline constexpr __u32 kUnreadReports = 100;
inline constexpr __u32 kSenders = 128;
inline constexpr __u32 kTalkers = 1024;
inline constexpr __u32 kOpenPorts = 9;
inline constexpr __u32 kInboundInterfaces = 16;
inline constexpr __u32 kOtherPorts = 64;
inline constexpr __u32 kPeerBorders = 8;
inline constexpr __u32 kOwnAddresses = 1024;
inline constexpr __u32 kNetworks = 512;
inline constexpr __u32 kStrandedSyns = 256;
inline constexpr __u32 kFirstFragments = 256;
inline constexpr __u32 kHints = 1 << 14;
// The most flows that a border records however much memory it has, since each sweep walks all their buckets.
inline constexpr __u32 kMostBindings = 1 << 20;
// The connections that it can slow.
inline constexpr __u32 kWindows = 1 << 14;
inline constexpr __u32 kLongestCopy = 9000;  // what the daemon can read in one piece
inline constexpr __u32 kRecentExits = 512;
inline constexpr __u32 kBans = 8192;
inline constexpr __u32 kPrefixes = 1 << 21;
inline constexpr __u16 kBabelPort = 6696;
// What phones leave free of a mesh link's MTU. A wrapping takes 8 bytes and a detour 24, or a tour all.
inline constexpr __u32 kWrappingRoom = 32;

inline constexpr __u16 kLocal = 0x8000;

// It changes in one store.
struct alignas(__u32) HostEntry {
  __u16 place;  // 0 for no route, an anchor, or kLocal with a place in Tables::phones
  __u16 version;
};

// An array's elements take 8 bytes at least, so two addresses share one.
struct HostGroup {
  __u32 entries[2];
};

struct PrefixKey {
  __u32 length;
  Address address;
};

// A prefix of a route. With the family first, no IPv6 route covers the mapped IPv4 addresses.
struct Destination {
  __u32 length;  // of what follows
  __u32 v6;
  Address address;
};
inline constexpr __u32 kDestinationBits = 32 + 128;

struct PrefixRoute {
  __u8 place;  // in Tables::hops
  __u8 is_default;
};

struct FlowOfPacket {
  __u64 fingerprint;
  Role role;
};

struct FirstFragment {
  __u32 owner;
  __u32 id;
  FlowOfPacket flow;
};

struct MeshInterface {
  __u32 index;
  __u32 ethernet;    // 0 on a tunnel that carries bare packets
  __u64 bridge_mac;  // 0 unless it is a bridge
};

struct Hop {
  __u32 interface;  // 0 drops
  __u8 macs[12];    // destination, source; zeros on a tunnel that carries bare packets
};

// Finds a Hop from a frame that is leaving. On a tunnel the MAC address is zero.
struct HopKey {
  __u32 interface;
  __u8 mac[8];
  bool operator==(const HopKey&) const = default;
};

// Where a Babel packet last came from.
struct Sender {
  Address address;
  __u32 interface;
  __u8 mac[6];
};

// A tick is about a millisecond, and their count wraps.
inline constexpr int kTickShift = 20;

// When a phone last sent a packet.
struct Talker {
  __u32 index;  // in the pool
  __u32 tick;
};

// A destination that a border's routes were found to send by the uplink.
struct RecentExit {
  Address destination;
  __u32 period;
};

// Phones' SYNs for the internet, at a border. The counts wrap.
struct Calls {
  static constexpr __u32 kKept = 8;

  __u32 count;
  __u32 answers;
  struct {
    __u32 phone;
    __u32 port;
    Address server;
  } last[kKept];  // by their count
};

// See uplink_queue.hpp.
struct UplinkQueue {
  enum Direction : __u32 { down, up, directions };

  __u32 entrance;  // interfaces, or 0
  __u32 exit;
};

// What phones may reach of a network behind a border.
enum class Reach : __u8 {
  internet,  // all of it, but only through the uplink
  closed,
  resolver,       // DNS and ping
  open,           // all of it, through any interface
  open_resolver,  // as both, which differs from `open` only at the border's own address
  // As those three, and a part of the internet as well.
  public_resolver,
  public_open,
  public_open_resolver,
};

// What becomes of a phone's packet that has no route in the mesh.
enum class WayOut : __u32 {
  none,      // its sender is told
  networks,  // the same, unless it is for a network behind this border
  open,      // it goes to the kernel
};

// docs/forwarding.md explains each, under the name that Programs::counters gives it.
enum Drop : __u32 {
  no_route,
  not_routable,
  over_pace,
  left_to_daemon,
  not_ip,
  wrong_source,
  not_for_phones,
  management,
  private_network,
  wrong_way_out,
  over_rate,
  banned,
  isolated,
  hole_before_replay,
  no_error_sent,
  wrong_exit,
  wrapped_outside,
  not_admitted,
  detour_astray,
  from_outside,
  drop_kinds
};

struct Tables {
  __u32 pool;  // host byte order, as is the next
  __u32 size;
  __u64 pool6;       // the first /64, or 0
  __u64 management;  // the routers' /64, or 0
  __u64 salt;        // for label_of()
  __u32 bans;        // how many MAC addresses are banned
  __u32 isolate_phones;
  WayOut way_out;
  __u32 no_default_since[2];  // the second at which the mesh's route went, or 0: IPv6, then IPv4
  Steering steering;
  Occupancy occupancy;
  __u32 outbound;  // this router's IPv4 address for the internet, in host byte order, which ends in its id
  // Interfaces, or 0.
  __u32 access;
  __u32 hub;
  __u32 uplink;
  UplinkQueue queue;
  __u32 inbound[kInboundInterfaces];  // from which hosts may call phones
  __u32 other_ports[kOtherPorts];     // of the bridges beneath `access`, with no phones behind them
  // The exits of the others whose answers may come here, and then zeros: IPv6, then IPv4.
  __u32 peer_borders[2][kPeerBorders];
  __u32 uplink_is_ethernet;
  __u32 uplink_has_gateway;   // as an address of its own
  __u32 latch_may_be_missed;  // since another filter comes before uplink_in
  __u32 holders_reviewed;     // the second at which the daemon last did so
  __u32 has_flowtable;        // so answers may pass the firewall by
  __u8 gateway_mac[6];
  __u8 hub_mac[6];
  __u16 in_charge;  // so that the routes here are the ones to follow
  __u16 open_ports[kOpenPorts];
  __u32 has_gretap;
  // Netlink's batches: the last with a change to one of Babel's routes, and the last that the kernel took.
  __u32 routes_batch;
  __u32 done_batch;
  __u32 mesh_count;
  MeshInterface mesh[kMeshInterfaces];
  __u64 drops[drop_kinds];
  __u64 replies[2];  // from the internet to phones: IPv6, then IPv4
  Calls calls[2];
  // Of the packets that this border has let out, and has taken from the uplink.
  __u64 bytes_out;
  __u64 bytes_in;
  __u32 connections_opened;
  ProviderGauge provider;
  Hop hops[kHops];  // the first stays empty
  Outlet outlets[kHops + UplinkQueue::directions];
  Usage usage;
  Backlogs backlogs;
  Watch watches[kHops];
  __u32 boxes[kAnchors];  // the lasting ids of the anchors that host entries name
  __u32 heirs[kAnchors];  // kExit and a lasting id, or 0
  __u8 anchor_hops[kAnchors];
  __u8 anchor_detours[kAnchors];  // slots in `detours`
  __u64 detours_until;
  Itinerary detours[kDetourSlots];
  __u8 link_hops[kHops];  // by the links' numbers
  Sender senders[kSenders];
  // When the copies of delivered frames will have been paid for, and their number, which wraps.
  __u64 copies_paid;
  __u32 copied;
  __u32 unread_reports;  // from hostapd, since the daemon last read them
  // The tick of the first frame that was left to the daemon since it last ran, or 0.
  __u32 unattended_since;
  __u32 has_rules;  // routing rules of others' that may apply to phones
  RecentExit recent_exits[kRecentExits];
  FirstFragment first_fragments[kFirstFragments];
  Hint no_hint;                        // what a new one is copied from, since the stack is small
  __u32 stranded_syns[kStrandedSyns];  // their sequence numbers
  Talker talkers[kTalkers];
  Arrivals arrivals;
  RouterRows routers;
  GardenTable<kPhones> garden;
  __u64 phones[kPhones];  // a MAC address in the first six bytes, so that it changes in one store
};

inline __u32 spread(__u32 value) { return value * 0x9e3779b1 >> 16; }

inline __u32 talker_slot(__u32 index) { return spread(index) % kTalkers; }

// The flow label that a Babel packet is given as it arrives, by which the daemon can tell whether its Sender
// is still that packet's. Whoever does not know the salt cannot choose a MAC address to match another's
// label.
inline constexpr __u32 kLabelMask = 0xfffff;
inline __u32 label_of(__u64 mac, __u64 salt) { return mac * (salt | 1) >> 44; }

inline __u32 sender_slot(__u32 interface, const Address& address) {
  return spread(spread(address.words[2] + interface) + address.words[3]) % kSenders;
}

}  // namespace tidemesh::bpf
