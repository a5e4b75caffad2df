#include "capacity/supply.hpp"

#include <cmath>

#include "scenario/nearest_first.hpp"

namespace tidemesh::lab {

Supply supply_of(const Scenario& scenario, const Truth& truth, Verb transfer) {
  Supply supply;
  for (const RouterIndex router : all_routers(scenario)) {
    const std::optional<uint32_t> rate = scenario.routers[router].provider_kbps;
    const double provided = rate ? *rate * kYield : kUnlimited;
    supply.provider_kbps.push_back(truth.running(router) && truth.has_provider(router) ? provided : 0);
    std::vector<Supply::Arc>& arcs = supply.arcs.emplace_back();
    for (const auto [to, index] : truth.edges(router)) {
      const LinkSpec& link = truth.link(index);
      const RouterIndex sender = transfer == Verb::upload ? to : router;
      const double loss = link.loss[link.ends[0] == sender ? 0 : 1];
      if (truth.usable(index))
        arcs.push_back(
            {to, link.kbps * (1 - loss) * kYield, 1 / std::sqrt((1 - link.loss[0]) * (1 - link.loss[1]))});
    }
  }
  return supply;
}

Supply shortest_paths_of(const Supply& supply) {
  NearestFirst<double, RouterIndex, double> search(supply.arcs.size());  // via a last hop's start and rate
  Supply paths{supply.provider_kbps, std::vector<std::vector<Supply::Arc>>(supply.arcs.size())};
  for (RouterIndex router = 0; router < supply.arcs.size(); ++router) {
    if (supply.provider_kbps[router] > 0) search.offer(0, router, kNone, 0);
  }
  while (const auto way = search.next()) {
    const auto [cost, router, from, kbps] = *way;
    if (from != kNone) paths.arcs[from].push_back({router, kbps});
    for (const Supply::Arc& arc : supply.arcs[router])
      search.offer(cost + arc.cost, arc.to, router, arc.kbps);
  }
  return paths;
}

}  // namespace tidemesh::lab
