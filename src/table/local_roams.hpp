#pragma once

#include <deque>

#include "mesh/mesh.hpp"
#include "table/table.hpp"

namespace tidemesh::table {

// Keeps the short roams of a phone that has just roamed from far routers. Their packets go to a router that
// the phone has left, which turns them. The phone's router publishes the location again, for all, once the
// phone stands still, or if any router on its way may have been lost.
class LocalRoams {
 public:
  LocalRoams(Context& context, Table& table, const mesh::Mesh& mesh);

  // Whether this router passes on that one's local locations.
  bool is_near(Anchor origin) const;
  // The local location `after` was made in ignorance of the one that it replaces here, whose router is still
  // to be told. That may be too far from its own to be near.
  bool overlooks(Location after, Location before) const;
  void on_reach_changed();

 private:
  struct Pending {
    Time due;
    Ipv4 address;
    Stamp version = 0;
  };

  Walked walked(const Move& move, Location before);
  void spread_until(Time time);

  Context& context_;
  Table& table_;
  const mesh::Mesh& mesh_;
  std::deque<Pending> pending_;  // at most kMostPending
  Timer timer_;
  Time reach_changed_ = context_.now;
};

}  // namespace tidemesh::table
