#include "world/budget.hpp"

#include <gtest/gtest.h>

#include "scenario/generate.hpp"
#include "world/plan.hpp"

namespace tidemesh::lab {
namespace {

Scenario line_of_five() {
  return {.routers = {{0}, {1}, {2}, {3}, {4}}, .links = {{{0, 1}}, {{1, 2}}, {{2, 3}}, {{3, 4}}}};
}

int series_that_fit(ProbeBudget& budget, Hop hop, Duration from = 0s) {
  const ProbeBudget::Load load{{hop}, from, from + 1s, 100};
  int count = 0;
  for (; budget.affords(load); ++count) budget.spend(load);
  return count;
}

TEST(ProbeBudget, IsKeptForEachDirectionOfEachLinkAtEachTime) {
  Scenario scenario = line_of_five();
  scenario.links[1].kbps = 500;
  scenario.links[2].loss = {0.5, 0};
  ProbeBudget budget(scenario, 20);
  EXPECT_EQ(series_that_fit(budget, {0, 0}), 20);
  EXPECT_EQ(series_that_fit(budget, {0, 0}, 900ms), 0);
  EXPECT_EQ(series_that_fit(budget, {0, 0}, 1s), 20);
  EXPECT_EQ(series_that_fit(budget, {0, 1}), 20);
  EXPECT_EQ(series_that_fit(budget, {1, 0}), 5);
  EXPECT_EQ(series_that_fit(budget, {2, 0}), 10);
}

TEST(ProbeBudget, IsSharedBySendersThatOneRouterHears) {
  Scenario scenario = line_of_five();
  scenario.channel_kbps = 6000;
  ProbeBudget budget(scenario, 20);
  EXPECT_EQ(series_that_fit(budget, {0, 0}), 9);
  EXPECT_EQ(series_that_fit(budget, {2, 0}), 0);
  EXPECT_EQ(series_that_fit(budget, {3, 0}), 9);
}

TEST(ProbeBudget, NeverShrinksTheSampleOfRoams) {
  for (const auto channel : {std::optional<uint32_t>(), std::optional<uint32_t>(6000)}) {
    const Scenario ferry = generate({.workload = "ferry", .routers = 120, .channel_kbps = channel});
    const Plan plan(ferry, {.full_probes = 0});
    size_t sampled = 0;
    size_t in_the_crowd = 0;
    for (const Plan::Script& script : plan.scripts) {
      sampled += script.handovers.size();
      for (const Plan::Handover& roam : script.handovers)
        in_the_crowd += abs(ferry.steps[roam.step].t - 25s) <= 15s;
    }
    EXPECT_GE(sampled, 2000);
    EXPECT_GE(2 * in_the_crowd, sampled);
  }
}

}  // namespace
}  // namespace tidemesh::lab
