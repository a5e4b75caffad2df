#pragma once

#include "base/round_trip.hpp"
#include "mesh/links.hpp"
#include "mesh/routes.hpp"

namespace tidemesh::mesh {

// Round trips of routed exchanges with other routers.
class PathTimer {
 public:
  PathTimer(const Context& context, const babel::Speaker& speaker, const Links& links, const Routes& routes)
      : context_(context), speaker_(speaker), links_(links), routes_(routes) {}

  void sample(Anchor to, Duration trip);
  Duration timeout(Anchor to, unsigned attempt) const;
  // Forgets the paths that have not been measured lately, since their routes and queues have changed.
  void sweep();

 private:
  struct Path {
    RoundTrip round_trip;
    Time measured;
  };

  int hops(Anchor to) const;

  const Context& context_;
  const babel::Speaker& speaker_;
  const Links& links_;
  const Routes& routes_;
  boost::unordered_flat_map<Anchor, Path> paths_;
  RoundTrip per_hop_{0ms};  // of all paths
};

}  // namespace tidemesh::mesh
