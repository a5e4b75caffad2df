#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "core/event.hpp"
#include "core/views.hpp"
#include "scenario/scenario.hpp"
#include "world/work.hpp"

// All that was observed in a run. Times count from the end of the warm-up, so the warm-up's are negative, and
// the tail's are beyond Scenario::length. In the tail phones stand still, but renew, and probing goes on.
namespace tidemesh::lab {

enum class Saw : uint8_t {
  // clang-format off
  associated, left, ack, nak, deauth, released, expired, reached,  // history.jsonl has these
  // clang-format on
  discover,   // the first DISCOVER of an exchange, which may never be answered
  declined,   // follows that address's `ack`
  request,    // it sent a DISCOVER or a REQUEST, for the first time or again
  solicited,  // it sent a router solicitation, which asks for a lease if it has none
  assumed,  // it began to use an address with no ACK: a static one, or its old one since the gateway answered
};

// What a phone was doing when it got an ACK or a NAK.
enum class Asking : uint8_t { discover, reboot, renew };

// One thing that a phone saw. It has `left` when it roams or leaves, and when its router loses power. After
// `deauth` it is not associated either. It holds an address from `ack` until the next `nak`, `released`,
// `expired` or `declined`, and counts the lease from `requested`.
struct Sight {
  Duration t{};
  PhoneIndex phone = 0;
  RouterIndex router = kNone;  // where it stands, or last stood
  Saw saw{};
  Asking asking{};          // ack, nak, request
  Ipv4 address;             // what it holds, gets, or was refused; zero if nothing
  uint32_t lease_s = 0;     // ack
  uint32_t step = kNone;    // associated, left: the join, roam or leave in Scenario::steps that caused it
  Duration asked{};         // ack, nak, request: the exchange's first DISCOVER or REQUEST
  Duration requested{};     // ack, nak: its latest message
  bool waiting = false;     // after this it has no address in use
  bool unreported = false;  // associated: the access point still listed it, and told the router nothing
};

inline constexpr Duration kLost = Duration::max();

// One numbered datagram. Only a phone that holds an address, and is not asleep, sends any.
struct Probe {
  Duration sent{};
  Duration arrived = kLost;
  RouterIndex from = kNone;     // where it entered the mesh
  RouterIndex to = kNone;       // where it came out, to the right receiver
  Ipv4 address;                 // of the series' phone
  PhoneIndex stranger = kNone;  // another phone that took it for its own
  bool faded = false;           // lost by chance, on a link that delivers most frames
  bool off_prefix = false;      // by IPv6, from a phone that lacks the prefix of `address`
  Duration again = kLost;       // when a second copy arrived
  RouterIndex exit = kNone;     // the uplink that NAT has tied its connection to
};

// Probes sent for one purpose, in order. All but flows are for one association and one address, and end when
// either does. None is sent from outside the phone's fragment, or while its router is not running.
struct Series {
  enum class Kind : uint8_t {
    // A sampled roam. Probes go every 10 ms from just before the phone leaves, until they have kept arriving
    // at the
    // new router for over a second. After 2 s of failure they thin out. See also RunOptions::full_probes.
    handover,
    // These two go every 200 ms until one arrives, and thin out after 3 s.
    arrival,     // starts 300 ms after an association with an address, or after the ACK of a new address
    stay,        // starts at a random time, over 2 s after that
    flow,        // one direction of a `flow` step. Between two phones, each has an upstream series.
    background,  // 20 a second for the whole run, for reroute_ms
    restart,     // every 10 ms, while the daemon of the phone's router restarts
    reroute,     // every 10 ms, across a link or router as it fails
  };
  enum class End : uint8_t {
    internet,  // through an uplink
    place,     // downstream only: it enters at the radio of Probe::from
    phone,     // upstream only: to another phone, which may itself be moving. Probes use it if there is no
               // uplink.
  };

  PhoneIndex phone = 0;
  Kind kind{};
  End end{};
  bool upstream = false;
  bool ipv6 = false;
  uint32_t step = kNone;    // the roam, join or flow, if there is one
  PhoneIndex peer = kNone;  // if the end is a phone
  std::vector<Probe> probes;
  bool sparse = false;  // a roam on shared air, with too few probes to count those that it loses

  // It goes on whether or not its probes arrive, and wherever its phone goes.
  bool stream() const { return kind >= Kind::flow; }
};

// The routers that one probe passed. If it was lost on a link, the last is the one that it was sent to. A
// stream has two a second, and any other series five if the scenario has faults.
struct Path {
  uint32_t series = 0;  // in Record::series
  uint32_t probe = 0;
  std::vector<RouterIndex> routers;

  bool uses(const LinkSpec& link) const {
    return std::ranges::adjacent_find(routers, [&](RouterIndex a, RouterIndex b) {
             return std::minmax(a, b) == std::minmax(link.ends[0], link.ends[1]);
           }) != routers.end();
  }
};

// A download's bytes became readable, in order, at its phone.
struct Delivery {
  Duration t{};
  RouterIndex router = 0;
  uint32_t step = 0;
  uint32_t bytes = 0;
};

// Something befell a call, a download or a background flow that goes through NAT.
struct ConnectionEvent {
  enum class Kind : uint8_t {
    tried,    // the phone sent a SYN
    opened,   // its first packet left, by `router`
    moved,    // a packet left by `router` under another public address or port, which reset it
    strayed,  // a datagram left by `router`, which is not its exit, so the host ignored it
    waited,   // the phone sent on it, after a second or more with no answer
    ended,    // the phone was told so, by RST or ICMP
  };

  Duration t{};
  Kind kind{};
  RouterIndex router = 0;  // the phone's, unless the kind says otherwise
  PhoneIndex phone = 0;
  uint16_t port = 0;
  uint16_t host_port = 0;
  Duration silence{};  // since it last worked

  auto operator<=>(const ConnectionEvent&) const = default;
};

// In frames: a packet crossed one link twice in the same direction, which being turned back by a roam does
// not cause. It runs from the first of those crossings to the last, over all packets that overlapped in time.
struct Loop {
  Duration first{};
  Duration last{};
  Ipv4 address;            // the destination, or the IPv4 address of its lease
  RouterIndex router = 0;  // one that was on it
  bool in_tables = false;
};

// One direction of one link: whole frames, retries included, for each second from time 0 to the tail's end.
struct LinkUse {
  std::vector<uint32_t> control_bytes;
  std::vector<uint32_t> phone_bytes;
  uint64_t queue_drops = 0;  // since time 0
};

// A router's Event about an address. Conflicts, clones and revocations are all kept, and the rest are
// sampled.
struct TableEvent {
  Duration t{};
  RouterIndex router = 0;
  Ipv4 address;
  PhoneIndex phone = kNone;  // the first phone with that MAC address, as is `other`
  PhoneIndex other = kNone;
  RouterIndex at = kNone;  // Event::router
  uint32_t version = 0;
  EventKind kind{};
  bool firm = false;
  bool recalled = false;
};

// A router's `ready`, `neighbour_up`, `neighbour_down` or `problem`.
struct Notice {
  Duration t{};
  RouterIndex router = 0;
  EventKind kind{};
  std::string detail;
};

// What a running router knew at the end of the tail. See router_of() and number_of() for ids and MACs.
struct TableDump {
  Duration t{};
  RouterIndex router = 0;
  bool ready = false;
  size_t routers = 0;             // with a route
  size_t live_leases = 0;         // sampled or not
  std::vector<LeaseView> leases;  // sampled
  std::vector<ConflictView> conflicts;
  std::vector<std::pair<std::string, uint64_t>> counters;
  RoamTimes roams;
};

// Of one router. What the engine cannot measure is left out.
struct Resources {
  std::optional<double> memory_mb;           // the peak
  std::optional<double> cpu_share;           // from time 0 to the end
  std::optional<double> instructions_per_s;  // likewise
  std::optional<double> busy_share;      // likewise, of a router that is slowed: its work times the factor
  std::optional<uint64_t> synced_pages;  // of 4 kB, from time 0 to the end
};

// What took the processors of a machine of real daemons in one second.
struct Load {
  // In cores.
  double daemons = 0;
  double frames = 0;  // the lab's carriers, with the routers' kernels, which forward inside their calls
  double chores = 0;  // the rest of the lab
  double others = 0;
  double stolen = 0;  // by a virtual machine's host
  double idle = 0;
  int64_t turns = 0;  // how often a daemon got a core
  // How long a daemon was ready to run, but had no core.
  Duration wait_p50{};
  Duration wait_p90{};
  Duration wait_max{};
  RouterIndex hungriest = kNone;
  Duration hungriest_ran{};
};

// How late the lab itself was.
struct Lag {
  Duration p99{};
  Duration max{};
  Duration start{};          // the longest from a router's `start` until its daemon had a process
  std::string void_because;  // empty unless the run is void
};

// How the machines of a run were joined.
struct Span {
  uint32_t machines = 1;
  Duration round_trip{};   // the mean, between the two that were furthest apart
  Duration clock_error{};  // the most by which any clock may have been out
  uint64_t letters = 0;    // frames, phones and the like that crossed, from time 0
  uint64_t resent = 0;     // datagrams that were lost or slow, in the whole run
  Duration late_p99{};     // how long after they were due those letters came
  Duration late_max{};
};

// Of the leases that an earlier run left on the routers' disks.
struct Survival {
  size_t leases = 0;
  std::vector<std::string> losses;
};

struct Record {
  std::string engine;
  bool graceful = true;  // a restart leaves the routes in the kernel, as it does not with plain ones
  Duration warm_up{};
  Duration tail{};
  bool warmed_up = true;  // false if the warm-up met its limit with routers unready or residents unserved
  double wall_seconds = 0;

  // Routers' events and dumps cover only the addresses whose value is a multiple of this.
  uint32_t sample = 1;
  size_t lightly_probed = 0;  // sampled roams beyond the ProbeBudget
  bool sampled(Ipv4 address) const { return address.value % sample == 0; }

  // These five are in order of time.
  std::vector<Sight> sights;
  std::vector<TableEvent> table_events;
  std::vector<Notice> notices;
  std::vector<Loop> loops;
  std::vector<ConnectionEvent> connections;

  std::vector<Series> series;                 // by phone, and then by when they began
  std::vector<Path> paths;                    // by series, and then by probe
  std::vector<std::array<LinkUse, 2>> links;  // sent by ends[0], and by ends[1]
  std::vector<TableDump> tables;              // by router
  std::vector<Delivery> deliveries;           // by step, and then in order of time
  std::vector<Resources> resources;           // one for each router, or none
  // With a shared channel: by router and second, the microseconds for which control frames took its air.
  std::vector<std::vector<uint32_t>> air;
  std::vector<Work> work;  // of all simulated routers, for each second from time 0
  std::vector<Load> load;  // likewise, of machine 0
  std::optional<Lag> lag;
  std::optional<Span> span;
  Survival survival;
  std::vector<std::string> crashes;  // routers that died of their own accord, and how
};

}  // namespace tidemesh::lab
