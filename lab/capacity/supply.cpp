#include "capacity/supply.hpp"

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
      if (truth.usable(index)) arcs.push_back({to, link.kbps * (1 - loss) * kYield});
    }
  }
  return supply;
}

}  // namespace tidemesh::lab
