#include "sim/simulator.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <sstream>

#include "explore/draw.hpp"

namespace tidemesh::lab {
namespace {

// One line for each thing in the record.
std::vector<std::string> lines_of(const Record& record) {
  std::vector<std::string> lines;
  const auto add = [&](const auto&... fields) { lines.push_back((fmt::format("{} ", fields) + ...)); };
  for (const Sight& s : record.sights)
    add("sight", s.t.count(), s.phone, s.router, static_cast<int>(s.saw), s.address.value);
  for (const TableEvent& e : record.table_events)
    add("event", e.t.count(), e.router, static_cast<int>(e.kind), e.address.value, e.version);
  for (const Notice& notice : record.notices) add("notice", notice.t.count(), notice.router, notice.detail);
  for (const Loop& loop : record.loops) add("loop", loop.first.count(), loop.last.count(), loop.router);
  for (const Series& series : record.series) {
    for (const Probe& p : series.probes)
      add("probe", series.phone, p.sent.count(), p.arrived.count(), p.from, p.to);
  }
  for (const Path& path : record.paths)
    add("path", path.series, path.probe, fmt::to_string(fmt::join(path.routers, " ")));
  for (const auto& link : record.links) {
    for (const LinkUse& use : link) add("link", fmt::to_string(fmt::join(use.control_bytes, " ")));
  }
  return lines;
}

TEST(Simulator, GivesTheSameRecordOnAnyNumberOfThreads) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Scenario scenario = draw_scenario(seed, 12);
    if (seed == 4) scenario.channel_kbps = 6000;
    const auto alone = lines_of(simulate(scenario, {.threads = 1, .tail = 2s}));
    const auto shared = lines_of(simulate(scenario, {.threads = 3, .tail = 2s}));
    ASSERT_EQ(alone.size(), shared.size()) << "seed " << seed;
    const auto [one, other] = std::ranges::mismatch(alone, shared);
    ASSERT_EQ(one, alone.end()) << "seed " << seed << ": " << *one << "against " << *other;
  }
}

TEST(Simulator, GivesAnotherRecordForAnotherSeed) {
  Scenario scenario = draw_scenario(1, 5);
  const auto first = lines_of(simulate(scenario, {}));
  ++scenario.seed;
  EXPECT_NE(first, lines_of(simulate(scenario, {})));
}

// Of a flow from a phone at router 1 to the uplink, in the two seconds after that router's fault.
size_t delivered_after(const std::string& fault) {
  std::istringstream file(R"({"scenario": "test", "seconds": 4, "pool": "10.0.0.0/24"}
{"router": 0, "uplink": true}
{"router": 1}
{"link": [0, 1]}
{"phone": 0, "at": 1}
{"t": 0, "do": "flow", "phone": 0, "seconds": 3}
{"t": 1, "routers": [1], )" +
                          fault + "}");
  const Record record = simulate(read_scenario(file, "test"), {});
  const auto flow = std::ranges::find_if(record.series, [](const Series& series) {
    return series.kind == Series::Kind::flow && series.upstream;
  });
  return std::ranges::count_if(flow->probes,
                               [](const Probe& probe) { return probe.sent >= 1s && probe.arrived != kLost; });
}

TEST(Simulator, AKernelForwardsWithoutItsDaemonButNotWithoutPower) {
  EXPECT_EQ(delivered_after(R"("do": "pause")"), 100);
  EXPECT_EQ(delivered_after(R"("do": "kill", "power": false)"), 100);
  EXPECT_EQ(delivered_after(R"("do": "kill")"), 0);
}

}  // namespace
}  // namespace tidemesh::lab
