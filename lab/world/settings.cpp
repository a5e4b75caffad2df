#include "base/random.hpp"
#include "world/world.hpp"

namespace tidemesh::lab {

Settings settings_of(const Scenario& scenario, const RunOptions& options, RouterIndex router) {
  Key key{};
  Random random(scenario.routers[router].key);
  for (uint8_t& byte : key) byte = random.next();
  return {.pool = {scenario.pool_of(router), scenario.ipv6},
          .routes = options.routes,
          .keys = {key},
          .lease = scenario.lease,
          .link_kbps = scenario.link_kbps,
          .translates = scenario.nat};
}

}  // namespace tidemesh::lab
