#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "core/context.hpp"

// What a router answers when it is asked what it knows.
namespace tidemesh {

struct StatusView {
  RouterId id;
  Duration uptime{};
  bool ready = false;        // caught up: it grants, confirms and announces
  size_t routers = 0;        // with a route, itself included
  size_t known_routers = 0;  // that have ever had one, by the lease file
  size_t neighbours = 0;
  size_t leases = 0;     // addresses with a live lease
  size_t phones = 0;     // hosted here
  size_t conflicts = 0;  // not yet settled
  size_t behind = 0;     // logs that a neighbour has more of
  std::string disk_error;
  Counters counters;
  RoamTimes roams;

  // From most of the district. One that has long been alone has forgotten the rest.
  bool apart() const { return routers == 1 || 2 * routers <= known_routers; }
};

struct NeighbourView {
  static constexpr std::string_view kDropsWrapped = "drops packets with IP options";

  NextHop at;
  bool up = false;
  bool tidemesh = false;
  uint16_t rxcost = 0;
  uint16_t txcost = 0;
  uint16_t cost = 0;
  Duration silent{};
  std::string_view note;  // why it is not used, such as "different key"
};

// A route to a prefix, or to a router if there is no prefix.
struct RouteView {
  std::optional<Prefix> prefix;
  RouterId router;
  uint16_t seqno = 0;
  uint16_t metric = 0;
  std::optional<NextHop> via;
};

struct LocationView {
  RouterId router;
  uint32_t version = 0;
  Seconds age{};  // since this router learnt it
  bool here = false;
  std::optional<NextHop> via;
};

// One phone's hold on one address.
struct LeaseView {
  enum class State : uint8_t { firm, tentative, revoked, declined };

  Ipv4 address;
  Mac phone;
  State state{};
  bool holder = false;   // live, and not beaten by a rival
  uint32_t granted = 0;  // the generation; this and the next are logical stamps
  uint32_t renewed = 0;
  Duration since_renewed{};  // too long, if the district's clock has jumped since
  Seconds remaining{};
  Seconds shown_for{};    // until the record with those stamps runs out; another may outlast it
  bool recalled = false;  // from a disk, so it may be long over
  std::optional<LocationView> location;  // of the address
  // When that location was announced, if it may be this phone's. kNever if it must be.
  Time located = Time::min();
  // The table keeps a recalled lease for a moment longer than this.
  Time ends;
};

struct ConflictView {
  enum class Kind : uint8_t { address, clone };

  Kind kind{};
  Ipv4 address;
  Mac winner;
  Mac loser;
  bool settled = false;  // the loser's lease has ended
  Seconds age{};
};

}  // namespace tidemesh
