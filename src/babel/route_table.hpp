#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "babel/speaker.hpp"
#include "babel/wire.hpp"

namespace tidemesh::babel {

// Whole seconds since this router started: enough for the slow timers, in half the space of a Time.
using Uptime = uint32_t;
inline constexpr Uptime kForever = 0xffffffff;

// What one neighbour advertises for a prefix. Retracted routes are not kept.
struct Route {
  RouterId origin;
  Distance distance;
  Uptime expires = kForever;
  NeighbourId neighbour = 0;
};

// Feasibility orders the routes of one origin only (RFC 8966 §2.7), so all uplinks announce as one. No
// router has this id.
inline constexpr RouterId kUplinks{0xffffff'0000000000};

inline constexpr Uptime kSourceLifetime = 180;
inline constexpr Uptime kDefaultSourceLifetime = 600;  // which outlasts a default route's trail

// An entry of the source table (RFC 8966 §3.2.5).
struct Source {
  RouterId origin;
  Distance feasibility;
  Uptime expires = kForever;
};

// Everything known about one prefix.
struct Destination {
  // A trail is a lost route whose packets still go to its last next hop.
  enum class Installed : uint8_t { nothing, route, trail, unreachable };
  // A phone would have to reach a new router more than once a second to fill them. No distance is dropped for
  // room: other origins then wait, but for this router's own.
  static constexpr size_t kMaxSources = 256;

  Route* route_from(NeighbourId neighbour);
  Source* source_of(RouterId id);
  bool is_feasible(const Route& route);
  bool originated() const { return local && installed != Installed::route; }
  // Makes this what neighbours are told, and updates the feasibility distance to match (§3.7.3).
  void advertise(RouterId id, Distance distance, RouterId self, Uptime now);

  Prefix prefix;
  bool live = false;         // false for a gap in the table
  bool local = false;        // announced by this router
  bool last_resort = false;  // and only while no neighbour has a better route
  Installed installed = Installed::nothing;
  NeighbourId next_hop = 0;  // if a route or trail is installed
  uint8_t requests = 0;      // seqno requests of our own since the last good answer
  bool request_planned = false;
  uint16_t forwarded_seqno = 0;
  uint16_t in_flight = 0;  // updates that await an acknowledgment
  uint8_t unsettled = 0;   // how many neighbours may hold a route through this router, or are owed an update
  uint8_t queued = 0;      // and in how many neighbours' queues it stands
  RouterId origin;         // as advertised, with the distance
  Distance advertised;
  Time forwarded_at = Time::min();
  std::vector<Route> routes;
  std::vector<Source> sources;
};

// Numbers the destinations densely. Numbers and references stay valid until erase().
class RouteTable {
 public:
  using Index = uint32_t;
  static constexpr size_t kMaxPrefixes = 1 << 18;

  std::optional<Index> find(const Prefix& prefix) const;
  // Gives nothing if the table is full.
  std::optional<Index> find_or_add(const Prefix& prefix);
  void erase(Index index);

  Destination& operator[](Index index) { return slots_[index]; }
  const Destination& operator[](Index index) const { return slots_[index]; }
  size_t size() const { return index_.size(); }

  // `visit` may erase.
  template <class Visit>
  void for_each(Visit visit) const {
    for (Index index = 0; index < slots_.size(); ++index) {
      if (slots_[index].live) visit(index);
    }
  }

 private:
  struct Hash {
    size_t operator()(const Prefix& prefix) const;
  };

  std::deque<Destination> slots_;
  std::vector<Index> gaps_;
  boost::unordered_flat_map<Prefix, Index, Hash> index_;
};

}  // namespace tidemesh::babel
