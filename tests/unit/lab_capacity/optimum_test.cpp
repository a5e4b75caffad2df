#include "capacity/optimum.hpp"

#include <gmock/gmock.h>

#include <sstream>

#include "base/random.hpp"

namespace tidemesh::lab {
namespace {

using Numbers = std::vector<double>;

auto are(const Numbers& rates) { return testing::Pointwise(testing::DoubleNear(1e-3), rates); }

TEST(Optimum, GivesNearPhonesWhatANarrowLinkKeepsFromFarOnes) {
  // The two far phones share 20, which leaves 80 for the two near ones.
  const Supply line{{kUnlimited, 0, 0}, {{{1, 100}}, {{2, 20}}, {}}};
  EXPECT_THAT(fair_rates(line, Numbers{0, 2, 2}), are({0, 40, 10}));
  // With 18 near ones, the first link is the limit for all.
  EXPECT_THAT(fair_rates(line, Numbers{0, 18, 2}), are({0, 5, 5}));
}

TEST(Optimum, UsesASecondLongerPath) {
  const Supply triangle{{kUnlimited, 0, 0}, {{{1, 100}, {2, 50}}, {}, {{1, 30}}}};
  EXPECT_THAT(fair_rates(triangle, Numbers{0, 10, 0}), are({0, 13, 0}));
  // A phone on that path has the 20 that cannot go on.
  EXPECT_THAT(fair_rates(triangle, Numbers{0, 10, 1}), are({0, 13, 20}));
}

TEST(Optimum, MovesPhonesThatHaveAChoiceOffTheBorderOfThoseThatHaveNone) {
  // Router 1 can use only border 0. Router 2 can use both.
  const Supply two{{60, 0, 0, 100}, {{{1, 500}, {2, 500}}, {}, {}, {{2, 500}}}};
  EXPECT_THAT(fair_rates(two, Numbers{0, 3, 2, 0}), are({0, 20, 50, 0}));
  EXPECT_THAT(fair_rates(two, Numbers{0, 1, 7, 0}), are({0, 20, 20, 0}));
}

TEST(Optimum, LimitsPhonesAtAnUplinkByItsProviderAlone) {
  const Supply apart{{90, 0, kUnlimited, 0}, {{{1, 10}}, {}, {}, {}}};
  EXPECT_THAT(fair_rates(apart, Numbers{2, 1, 1, 1}), are({40, 10, kUnlimited, 0}));
}

TEST(Optimum, TakesEachDirectionsLossAndLeavesOutWhatIsDown) {
  std::istringstream file(R"({"scenario": "x", "seconds": 9}
    {"router": 0, "uplink": true}
    {"router": 1}
    {"router": 2, "uplink": true, "provider_kbps": 200}
    {"link": [1, 0], "loss": [0.5, 0.25]}
    {"link": [1, 2]}
    {"t": 1, "do": "provider", "routers": [2], "up": false}
    {"t": 2, "do": "cut", "links": [[0, 1]]})");
  const Scenario scenario = read_scenario(file, "x");
  Truth truth(scenario);
  const auto rate = [&](Duration t, Verb transfer) {
    truth.advance(t);
    return fair_rates(supply_of(scenario, truth, transfer), Numbers{0, 1, 0})[1];
  };
  EXPECT_THAT((Numbers{rate(0s, Verb::download), rate(0s, Verb::upload), rate(1s, Verb::download),
                       rate(2s, Verb::download)}),
              are({1432.5 + 191, 955 + 191, 1432.5, 0}));
}

// The poorest phones are those of the set of routers with the least inflow for each. Then the next, and so
// on.
Numbers by_every_cut(const Supply& supply, const Numbers& phones) {
  const uint32_t sets = 1U << phones.size();
  Numbers inflow(sets), inside(sets), rates(phones.size());
  for (uint32_t set = 0; set < sets; ++set) {
    for (RouterIndex router = 0; router < phones.size(); ++router) {
      const bool in = (set >> router & 1) != 0;
      inside[set] += in * phones[router];
      inflow[set] += in * supply.provider_kbps[router];
      for (const auto [to, kbps, cost] : supply.arcs[router]) inflow[set] += !in * (set >> to & 1) * kbps;
    }
  }
  for (uint32_t done = 0; inside[done] < inside.back();) {
    std::pair least(kUnlimited, done);
    for (uint32_t set = done; set < sets; set = (set + 1) | done) {
      if (inside[set] > inside[done])
        least = std::min(least, {(inflow[set] - inflow[done]) / (inside[set] - inside[done]), set});
    }
    for (RouterIndex router = 0; router < phones.size(); ++router) {
      if (((least.second & ~done) >> router & 1) != 0 && phones[router] > 0) rates[router] = least.first;
    }
    done = least.second;
  }
  return rates;
}

TEST(Optimum, AgreesWithTryingEveryCutOfSmallRandomDistricts) {
  constexpr RouterIndex kRouters = 8;
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    Random random(seed);
    Supply supply;
    Numbers phones;
    for (RouterIndex router = 0; router < kRouters; ++router) {
      phones.push_back(random.below(4));
      supply.provider_kbps.push_back(random.chance(0.3) ? random.below(300) : 0);
      supply.arcs.emplace_back();
      for (RouterIndex to = 0; to < kRouters; ++to) {
        if (to != router && random.chance(0.3)) supply.arcs.back().push_back({to, 100 * random.fraction()});
      }
    }
    ASSERT_THAT(fair_rates(supply, phones), are(by_every_cut(supply, phones))) << seed;
  }
}

}  // namespace
}  // namespace tidemesh::lab
