#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"
#include "core/feasibility.hpp"
#include "core/next_hop.hpp"

namespace tidemesh {

// What a daemon leaves beside its forwarding tables, so that the next one can restart gracefully: the
// feasibility distances that make the neighbours' routes through this router free of loops, where its
// own routes led, and the phones that it served. docs/restarts.md has the whole story.
struct Preserved {
  // Neighbours have long given up a daemon that was silent for this long, and its seqnos are stale.
  static constexpr Duration kLifetime = 60s;

  struct Source {
    RouterId id;
    babel::Distance distance;  // a retraction marks a gap
    // If no daemon has advertised it since one started: that second of the steady clock. 0.5.1 has padding
    // here.
    uint32_t idle_since = 0;
  };

  // What a link was found to carry.
  struct Pace {
    RouterId neighbour;
    uint32_t interface = 0;
    float capacity = 0;  // as a share of the configured rate
  };

  struct Link {
    RouterId neighbour;
    NextHop at;
  };

  // The host routes to other routers.
  struct Hosts {
    Ipv4 first;
    std::vector<Anchor> anchors;  // the old daemon's, for each address from the first; kSelf marks a gap
  };

  std::vector<Source> routers;              // by the old daemon's anchors, so the first is that daemon
  std::array<babel::Distance, 2> defaults;  // IPv6, then IPv4
  std::map<Ipv4, Mac> delivered;
  std::set<Ipv4> in_use;    // those of them that their phones had shown
  std::vector<Pace> paces;  // by the old daemon's numbers for its neighbours; zeros mark a gap
  uint32_t restarts = 0;    // since that daemon, this one included

  std::map<LinkNumber, Link> links;
  std::vector<LinkNumber> ways;              // by the old daemon's anchors; 0 marks a gap
  std::array<LinkNumber, 2> default_ways{};  // IPv6, then IPv4
  Hosts hosts;
};

}  // namespace tidemesh
