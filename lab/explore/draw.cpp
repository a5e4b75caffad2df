#include "explore/draw.hpp"

#include <fmt/format.h>

#include <set>

#include "core/settings.hpp"
#include "explore/exits.hpp"
#include "scenario/district.hpp"
#include "scenario/tidy.hpp"

namespace tidemesh::lab {
namespace {

uint32_t draw_size(Random& random) {
  const double roll = random.fraction();
  if (roll < 0.30) return 2 + random.below(7);
  if (roll < 0.55) return 9 + random.below(4);
  if (roll < 0.85) return 13 + random.below(12);  // room for fragments of 9 and 10 on one side or both
  if (roll < 0.97) return 25 + random.below(16);
  return 41 + random.below(40);
}

// Each router hangs on an earlier one, so the district is whole. `reach` makes it a line, a strip or a bush.
void draw_links(Scenario& scenario, Random& random) {
  const uint32_t count = scenario.routers.size();
  const uint32_t reach = pick(std::array{1U, 2U, 3U, 4U, count}, random);
  const double density = pick(std::array{0.0, 0.3, 0.6, 1.0}, random);
  const bool clean = random.chance(0.25);
  std::set<std::pair<RouterIndex, RouterIndex>> pairs;
  for (RouterIndex router = 1; router < count; ++router) {
    for (int tries = 0; tries < 3; ++tries) {
      if (tries == 0 || random.chance(density))
        pairs.emplace(router - 1 - random.below(std::min(router, reach)), router);
    }
  }
  if (count > 2 && random.chance(0.3)) pairs.emplace(0, count - 1);
  for (const auto& [a, b] : pairs) {
    LinkSpec& link = scenario.links.emplace_back(draw_link(a, b, random));
    if (clean) link.loss = {};
    if (random.chance(0.05)) link.jitter = 10ms;
  }
}

void draw_routers(Scenario& scenario, uint32_t count, Random& random) {
  for (uint32_t id = 0; id < count; ++id) {
    scenario.routers.push_back({.id = id, .x = 40.0 * id, .y = static_cast<double>(random.below(200))});
  }
  const auto any = [&]() -> RouterSpec& { return scenario.routers[random.below(count)]; };
  for (uint64_t uplinks = random.below(4); uplinks > 0; --uplinks) any().uplink = true;
  if (random.chance(0.15)) any().up = false;
  if (random.chance(0.02)) any().key = 1;
  if (random.chance(0.02)) any().pool = Prefix::of(Ipv4{0x0a000000}, 28);
}

void draw_residents(Scenario& scenario, Random& random) {
  const uint32_t addresses = Pool{scenario.pool}.size() - 3;
  const uint64_t count = random.below(std::min<uint64_t>(addresses * 3 / 4, 4 + scenario.routers.size()) + 1);
  for (uint64_t tries = 0; tries < count; ++tries) {
    const RouterIndex at = random.below(scenario.routers.size());
    const RouterSpec& router = scenario.routers[at];
    if (router.up && !router.pool) scenario.phones.push_back({.id = scenario.phones.size(), .at = at});
  }
}

}  // namespace

Scenario draw_scenario(uint64_t seed, uint32_t most_routers, Mix mix) {
  Random random(seed);
  Scenario scenario{.name = fmt::format("explore {}", seed),
                    .length = Seconds(pick(std::array{15, 25, 25, 40, 60}, random)),
                    .seed = seed,
                    .pool = Prefix::of(Ipv4{0x64400000}, pick(std::array{28, 28, 27, 26, 24, 20}, random)),
                    .lease = Seconds(pick(std::array{10, 20, 30, 60, 3600, 3600}, random))};
  if (tight(mix)) scenario.pool = Prefix::of(scenario.pool.ipv4(), pick(std::array{28, 27}, random));
  if (mix == Mix::delays) {
    // The router has other rules for a pool of over 4,096 addresses, and again for one that is not tight.
    scenario.pool = Prefix::of(scenario.pool.ipv4(), pick(std::array{27, 24, 19, 18, 16}, random));
    scenario.length = Seconds(random.chance(0.08) ? 240 : pick(std::array{40, 60, 80}, random));
  }
  if (random.chance(0.15)) scenario.ipv6 = parse_prefix("2001:db8::/48");
  draw_routers(scenario, std::min(draw_size(random), most_routers), random);
  draw_links(scenario, random);
  draw_residents(scenario, random);
  tell_stories(scenario, mix, random);
  scenario.nat = mix == Mix::exits || random.chance(0.8);
  if (mix == Mix::exits || (mix == Mix::all && random.chance(0.25))) tell_exits(scenario, random);
  if (mix == Mix::exits) mislead_routers(scenario, random);
  for (Step& step : scenario.steps) {
    if (mix == Mix::exits && step.verb == Verb::download && random.chance(0.3)) step.verb = Verb::upload;
    // One call in five sends only a keep-alive, every 3 to 30 s.
    if (const int64_t ms = step.t / 1ms; mix == Mix::exits && step.verb == Verb::flow && ms % 5 == 0)
      step.pps = 1.0 / static_cast<double>(3 + ms % 28);
  }
  scenario.layer2_updates = random.chance(0.5);
  return tidy(std::move(scenario));
}

}  // namespace tidemesh::lab
