#pragma once

#include <optional>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"
#include "core/event.hpp"
#include "core/exit_tables.hpp"
#include "core/outside_time.hpp"
#include "core/preserved.hpp"
#include "core/table_file.hpp"

namespace tidemesh {

// What is known of the way to the internet. `doubtful` has a link and a route, but does not answer.
enum class Upstream : uint8_t { down, doubtful, working };

// Bytes of phones' packets for one neighbour. The counts wrap.
struct Traffic {
  uint32_t passed = 0;
  uint32_t queued = 0;  // those of `passed` that had to wait for the pace
  uint32_t dropped = 0;
  uint32_t waited = 0;    // the sum of each queued byte's wait, in hundredths of a second
  uint32_t share = 0;     // what one phone that always wanted more would have had
  uint32_t received = 0;  // from that neighbour
};

// A phone that was delivered to here has turned up at another router.
struct Departure {
  Mac phone;
  Ipv4 address;
  Time seen_elsewhere;
};

// A way round a neighbour, to the router at the end of its `onward` link. With none, it leads round the link
// alone, to that neighbour.
struct Detour {
  static constexpr size_t kMaxHops = 16;
  static constexpr size_t kSlots = 64;  // the first stays empty

  LinkNumber link = 0;
  LinkNumber onward = 0;
  uint32_t end = 0;                         // the lasting part of that router's id
  std::array<LinkNumber, kMaxHops> hops{};  // each by the router that takes it, and then zeros
};

// What packets for an address are stamped with.
struct HostRoute {
  Anchor anchor = kSelf;
  uint32_t box = 0;      // the lasting part of that router's id
  uint16_t version = 0;  // see roaming::HostRoutes
};

// The forwarding tables. Changes must take effect in the order given, and before any packet that is
// sent after them leaves: loop freedom rests on that.
//
// A packet for the pool follows a local host route, or else an anchored host route, or else a prefix
// route inside the pool. Failing those it is dropped: it never takes a shorter prefix.
class Forwarding {
 public:
  virtual ~Forwarding() = default;

  // Each of these three replaces the address's last host route, and covers its /64 too.
  virtual void deliver_host(Ipv4 address, Mac phone) = 0;  // also lets that phone send from the address
  virtual void anchor_host(Ipv4 address, const HostRoute& route) = 0;
  virtual void drop_host(Ipv4 address) = 0;
  // Of an address that is delivered.
  virtual void set_version(Ipv4 /*address*/, uint16_t /*version*/) {}
  // A hint that one of them is about to be called.
  virtual void prefetch_host(Ipv4 /*address*/) const {}

  virtual void route_anchor(Anchor anchor, const std::optional<NextHop>& via) = 0;

  // The anchor's packets take the detour in that slot in place of their next hop, if it has any hops.
  virtual void detour_anchor(Anchor /*anchor*/, uint8_t /*slot*/) {}
  virtual void set_detour(uint8_t /*slot*/, const Detour& /*detour*/) {}
  virtual void number_link(LinkNumber /*number*/, const std::optional<NextHop>& /*to*/) {}

  // Packets for the router with that id, or for its phones, follow the anchor, or are dropped.
  virtual void anchor_router(uint32_t /*hardware*/, std::optional<Anchor> /*anchor*/) {}
  // Those for the phones of a lost anchor go by way of the router with that id.
  virtual void set_heir(Anchor /*anchor*/, std::optional<uint32_t> /*hardware*/) {}

  // Babel's prefix routes. No next hop means unreachable, with no fallback to a covering route.
  virtual void route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) = 0;
  virtual void forget_prefix(const Prefix& prefix) = 0;

  // These two are given each feasibility distance before it is advertised, to become the next daemon's
  // Preserved.
  virtual void preserve(Anchor /*anchor*/, const Preserved::Source& /*source*/) {}
  virtual void preserve_default(bool /*v4*/, babel::Distance /*distance*/) {}
  virtual void preserve_pace(uint8_t /*neighbour*/, const Preserved::Pace& /*pace*/) {}
  virtual void preserve_link(LinkNumber /*number*/, const Preserved::Link& /*link*/) {}
  // The link that a route or its trail takes, or 0.
  virtual void preserve_way(Anchor /*anchor*/, LinkNumber /*link*/) {}
  virtual void preserve_default_way(bool /*v4*/, LinkNumber /*link*/) {}
  // Whether the phone has shown that it uses an address that is delivered. Each delivery begins without it.
  virtual void preserve_use(Ipv4 /*address*/, bool /*in_use*/) {}
  // After a start with Boot::preserved, the old daemon's tables go on forwarding, and no change takes effect
  // until this.
  virtual void take_over() {}

  // The packet that is being read has a right MAC, if any is needed. Unless `fresh`, it may be a replay.
  virtual void on_authentic(const NextHop& /*from*/, bool /*fresh*/) {}
  // Its link is down, perhaps because it has another MAC address now.
  virtual void on_neighbour_lost(const NextHop& /*at*/) {}
  // Its place in the tables may go to another, and any trails to it then end.
  virtual void forget_neighbour(const NextHop& /*at*/) {}

  // Phones' packets to that neighbour wait, or are dropped, if they come faster than this, which is not 0.
  virtual void pace(const NextHop& to, uint32_t ns_per_byte) = 0;
  virtual Traffic traffic(const NextHop& to) = 0;

  // The kernel answers a neighbour's packets if it has sent it nothing for `gap`, and expects as much of the
  // neighbour's. See bpf::Watch.
  virtual void keep_alive(const NextHop& /*to*/, Duration /*gap*/) {}
  // When its kernel last showed that it forwards. Nothing unless that kernel is known to answer.
  virtual std::optional<Time> heard(const NextHop& /*from*/) { return std::nullopt; }
};

// Waking for every neighbour's every multicast would be most of a router's work. So the shell that receives
// a routine packet may leave it unread until it wakes for something else, or for this long. While news is
// rare it may wait longer: see Router::routine_wait().
enum class Urgency : uint8_t { routine, urgent };
inline constexpr Duration kRoutineWait = 50ms;
// Marks a routine multicast on the wire: DSCP 51, for local use, with the precedence of network control.
inline constexpr int kRoutineTrafficClass = 0xcc;

// What an access point says of a station. `listed`: it was in the list, which may be minutes out of date.
enum class StationEvent : uint8_t { connected, listed, disconnected };

// Everything that the core does to the world. No method may call back into the router.
class Host {
 public:
  virtual ~Host() = default;

  virtual Forwarding& forwarding() = 0;
  virtual ExitTables& exit_tables() = 0;

  // One UDP datagram from and to port 6696. `to` is a neighbour's link-local address, or ff02::1:6.
  virtual void send_mesh(InterfaceId interface, const Ipv6& to, Bytes packet, Urgency urgency) = 0;
  // The same, in a frame that looks to a switch like a phone's wrapped packet of that family.
  virtual void send_wrapped(const NextHop& to, Bytes packet, bool /*v6*/) {
    send_mesh(to.interface, to.address, packet, Urgency::urgent);
  }
  // One whole Ethernet frame.
  virtual void send_access(Bytes frame) = 0;
  virtual void deauthenticate(Mac phone) = 0;
  // Withdraws that, if the access point has had no room for it yet.
  virtual void spare(Mac /*phone*/) {}
  // The router has been given all that phones and access points said before this. It is kNever if nothing
  // waits to be read.
  virtual Time phones_heard_until() const { return kNever; }
  // The longest packet that phones are asked to send, if there is a limit.
  virtual std::optional<uint16_t> phones_mtu() const { return std::nullopt; }
  // Sends on the packets that the phone missed (see roaming::ReplayBuffer), and gives their number.
  virtual size_t replay(const Departure& departure, const NextHop& via) = 0;
  // The phone at that address has just come from a router that may do so (see bpf::Arrivals).
  virtual void expect_replay(Ipv4 /*address*/) {}
  // When the phone at that address last sent a packet here, if that is known.
  virtual std::optional<Time> last_heard(Ipv4 /*address*/) { return std::nullopt; }

  // Appends to the store's one file, or atomically replaces it, and syncs. The shell answers with
  // Router::on_saved, and is asked for no other write before then.
  virtual void save(Bytes bytes, bool replace) = 0;
  virtual TableFile* table_file() { return nullptr; }
  virtual std::optional<OutsideTime> outside_time() const { return std::nullopt; }

  virtual void report(const Event& event) = 0;

  // Of two routers whose ids have the same lasting part, the one with the higher title keeps it. The other is
  // told, again and again, until the shell has put a router with another in its place.
  virtual uint8_t title_to_id() const { return 0; }
  virtual void give_up_id() {}

  // The uplinks' seqno, for a border to start from after a reboot. The one kept may be a little behind.
  virtual void keep_uplink_seqno(bool /*v4*/, uint16_t /*seqno*/) {}
  virtual uint16_t kept_uplink_seqno(bool /*v4*/) const { return 0; }
};

}  // namespace tidemesh
