#pragma once

#include "table/flood.hpp"
#include "table/messages.hpp"

namespace tidemesh::table {

// Tells a router whose disk names no other whether its district is still joining up. Such a router takes the
// routers in reach for all that there are, and would hand out the addresses of the rest. Any other router
// that starts watches too while too few are in reach, since a link that is opening may lead to the table.
class Formation {
 public:
  Formation(Context& context, const Flood& flood, mesh::Mesh& mesh)
      : context_(context), flood_(flood), mesh_(mesh) {}

  void begin() { first_start_ = true; }
  void watch_while_under(size_t routers) { enough_ = routers; }
  void end() {
    first_start_ = false;
    enough_ = 0;
  }
  void poll();
  // Later signs may put it off.
  Time over_at() const;

  using Message = std::variant<Forming>;
  void on_message(NeighbourId neighbour, const Forming& forming);

 private:
  bool watching() const { return first_start_ || mesh_.reachable() < enough_; }
  Time growth_ends() const;

  Context& context_;
  const Flood& flood_;
  mesh::Mesh& mesh_;
  bool first_start_ = false;
  size_t enough_ = 0;
  size_t most_reached_ = 1;
  Time grew_ = Time::min();
  Time joining_since_ = kNever;      // a link is opening, or its routes have yet to come
  Time link_awaited_ = Time::min();  // last, by any router in reach
  Time told_ = Time::min();          // the last of those that the neighbours have been told of
};

}  // namespace tidemesh::table
