#include "world/ways.hpp"

#include <algorithm>
#include <set>

namespace tidemesh::lab {

Way reversed(Way way) {
  std::ranges::reverse(way);
  for (Hop& hop : way) hop.end = 1 - hop.end;
  return way;
}

Ways::Ways(const Truth& truth, size_t routers, std::span<const RouterIndex> sources, double most_attempts)
    : visits_(routers) {
  std::set<std::pair<double, RouterIndex>> frontier;
  for (const RouterIndex source : sources) frontier.emplace(visits_[source].attempts = 0, source);
  while (!frontier.empty()) {
    const auto [so_far, here] = frontier.extract(frontier.begin()).value();
    reached_.push_back(here);
    for (const Truth::Edge& edge : truth.edges(here)) {
      if (!truth.usable(edge.link)) continue;
      const LinkSpec& link = truth.link(edge.link);
      const double attempts = so_far + 1 / ((1 - link.loss[0]) * (1 - link.loss[1]));
      Visit& visit = visits_[edge.to];
      if (attempts >= std::min(visit.attempts, most_attempts)) continue;
      frontier.erase({visit.attempts, edge.to});
      visit = {attempts, here, {edge.link, link.ends[0] == here ? 0U : 1U}};
      frontier.emplace(attempts, edge.to);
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
