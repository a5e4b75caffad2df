#include <gtest/gtest.h>

#include "checks/checks.hpp"
#include "sim/simulator.hpp"
#include "support/line_scenario.hpp"

namespace tidemesh::lab {
namespace {

// Two roams in one tick of the clock have one version, and here the earlier wins by its router's id.
TEST(FarRoam, ThatLosesToTheRoamBeforeItIsHandedOverAgain) {
  constexpr int kWalkers = 500;
  constexpr int kJumpers = 30;
  std::string lines;
  for (int phone = 2; phone < 2 + kWalkers + kJumpers; ++phone)
    lines += fmt::format("{{\"phone\": {}, \"at\": {}}}\n", phone, phone < 2 + kWalkers ? phone % 60 : 59);
  const auto roam = [&](double t, int phone, int to) {
    lines += fmt::format("{{\"t\": {}, \"do\": \"roam\", \"phone\": {}, \"to\": {}}}\n", t, phone, to);
  };
  // The walkers keep the flood at its usual pace.
  for (int i = 0; i < kJumpers * 50; ++i) {
    const int walker = 2 + i % kWalkers;
    roam(i * 0.021, walker, (walker % 60) ^ (i / kWalkers % 2 == 0));
    if (i % 50 == 40) roam(i * 0.021, 2 + kWalkers + i / 50, 58);
    if (i % 50 == 43) roam(i * 0.021, 2 + kWalkers + i / 50, 10);
  }
  Scenario scenario = line_scenario(60, lines);
  scenario.length = 35s;
  // With no uplink, probes come from anywhere.
  scenario.routers[0].uplink = false;
  for (LinkSpec& link : scenario.links) link.loss = {0.1, 0.1};

  const Verdict verdict = check(scenario, simulate(scenario, {.threads = 1, .tail = 2s}));
  EXPECT_EQ(verdict.hard_handover.values.size(), kJumpers);
  EXPECT_LT(verdict.hard_handover.percentile(1), 700ms);
}

}  // namespace
}  // namespace tidemesh::lab
