#include <gtest/gtest.h>

#include "checks/checks.hpp"
#include "sim/simulator.hpp"

namespace tidemesh::lab {
namespace {

// A ring of five with no calls, whose phones stand two hops from the uplink. The first of those is cut.
Scenario cut_ring() {
  Scenario ring{.length = 4s, .nat = true, .steps = {{.t = 2s, .verb = Verb::cut, .links = {{0}}}}};
  for (uint32_t i = 0; i < 5; ++i) {
    ring.routers.push_back({.id = i, .uplink = i == 0});
    ring.links.push_back({{i, (i + 1) % 5}});
  }
  for (uint32_t i = 0; i < 20; ++i) ring.phones.push_back({.id = i, .at = 2});
  return ring;
}

TEST(RerouteProbes, TimeACutThatNoCallCrossesAndThenStop) {
  const Scenario ring = cut_ring();
  const Record record = simulate(ring, {.reroute_probes = 8});
  const Samples outages = check(ring, record).reroute;
  ASSERT_GE(outages.values.size(), 6);
  EXPECT_GT(outages.values.front(), 0ms);
  EXPECT_LT(outages.values.back(), 400ms);
  for (const Series& series : record.series) {
    if (series.kind != Series::Kind::reroute) continue;
    EXPECT_EQ(series.probes[1].sent - series.probes[0].sent, 10ms);
    EXPECT_LT(series.probes.back().sent, 2500ms);
  }
}

TEST(RerouteProbes, GoOnUntilALongOutageEnds) {
  Scenario ring = cut_ring();
  ring.steps[0].links.push_back({4});
  ring.steps.push_back({.t = 3500ms, .verb = Verb::mend, .links = {{4}}});
  size_t watched = 0;
  for (const Series& series : simulate(ring, {.reroute_probes = 8}).series) {
    watched += series.kind == Series::Kind::reroute && series.probes.back().sent > 3500ms;
  }
  EXPECT_GE(watched, 4);
}

}  // namespace
}  // namespace tidemesh::lab
