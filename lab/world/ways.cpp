#include "world/ways.hpp"

#include <algorithm>

#include "scenario/nearest_first.hpp"

namespace tidemesh::lab {

Way reversed(Way way) {
  std::ranges::reverse(way);
  for (Hop& hop : way) hop.end = 1 - hop.end;
  return way;
}

Ways::Ways(const Truth& truth, size_t routers, std::span<const RouterIndex> sources, double most_attempts)
    : visits_(routers) {
  NearestFirst<double, size_t> search(routers);
  std::vector<Visit> offered{Visit{}};
  for (const RouterIndex source : sources) search.offer(0, source, 0);
  while (const auto way = search.next()) {
    const auto [so_far, here, visit] = *way;
    visits_[here] = offered[visit];
    reached_.push_back(here);
    for (const Truth::Edge& edge : truth.edges(here)) {
      if (!truth.usable(edge.link)) continue;
      const LinkSpec& link = truth.link(edge.link);
      const double attempts = so_far + 1 / ((1 - link.loss[0]) * (1 - link.loss[1]));
      if (attempts >= most_attempts) continue;
      search.offer(attempts, edge.to, offered.size());
      offered.push_back({here, {edge.link, link.ends[0] == here ? 0U : 1U}});
    }
  }
}

Way Ways::to(RouterIndex router) const {
  Way way;
  for (; visits_[router].from != kNone; router = visits_[router].from) way.push_back(visits_[router].hop);
  std::ranges::reverse(way);
  return way;
}

RouterIndex Ways::source_of(RouterIndex router) const {
  while (visits_[router].from != kNone) router = visits_[router].from;
  return router;
}

Ways ways_from_uplinks(const Truth& truth, size_t routers) {
  std::vector<RouterIndex> uplinks;
  for (RouterIndex router = 0; router < routers; ++router) {
    if (truth.has_provider(router) && truth.running(router)) uplinks.push_back(router);
  }
  return {truth, routers, uplinks};
}

}  // namespace tidemesh::lab
