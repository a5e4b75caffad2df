#include "sim/simulator.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <sstream>

#include "explore/draw.hpp"
#include "sim/processor.hpp"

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
  for (const Work& work : record.work) add("work", work[Effort::wake_ups], work[Effort::bytes_heard]);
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

// Routers 0 and 1, with an uplink at the first and a phone at the second.
Record simulate_pair(const std::string& events) {
  std::istringstream file(R"({"scenario": "test", "seconds": 4, "pool": "10.0.0.0/24"}
{"router": 0, "uplink": true}
{"router": 1}
{"link": [0, 1]}
{"phone": 0, "at": 1}
)" + events);
  return simulate(read_scenario(file, "test"), {});
}

// Of a flow from a phone at router 1 to the uplink, in the two seconds after that router's fault.
size_t delivered_after(const std::string& fault) {
  const Record record = simulate_pair(R"({"t": 0, "do": "flow", "phone": 0, "seconds": 3}
{"t": 1, "routers": [1], )" + fault + "}");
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

Duration dhcp_when_slowed(int factor) {
  const Record record = simulate_pair(fmt::format(R"({{"t": 0, "do": "slow", "routers": [0, 1], "factor": {}}}
{{"t": 1, "do": "join", "phone": 1, "at": 1}})",
                                                  factor));
  const auto ack = std::ranges::find_if(
      record.sights, [](const Sight& sight) { return sight.phone == 1 && sight.saw == Saw::ack; });
  return ack == record.sights.end() ? kLost : ack->t - ack->asked;
}

TEST(Simulator, ASlowDaemonAnswersLaterByAtLeastItsWork) {
  const auto work = std::chrono::nanoseconds(cost::kTurn + cost::kInput + cost::kFrameSent);
  const Duration slow = dhcp_when_slowed(500);
  EXPECT_GT(slow, dhcp_when_slowed(1) + 500 * work);
  EXPECT_LT(slow, 2s);
}

TEST(Simulator, ARestartBringsANewDaemonAndLeavesThePhonesAssociated) {
  const Record record = simulate_pair(R"({"t": 1, "do": "restart", "routers": [1]})");
  const auto ready = std::ranges::find_if(
      record.notices, [](const Notice& notice) { return notice.t > 0s && notice.kind == EventKind::ready; });
  ASSERT_NE(ready, record.notices.end());
  EXPECT_EQ(ready->router, 1);
  EXPECT_GE(ready->t, 1s + kUsualDrain + kRestartGap);
  EXPECT_TRUE(std::ranges::none_of(
      record.sights, [](const Sight& sight) { return sight.t > 0s && sight.saw == Saw::associated; }));
  for (const bool upstream : {false, true}) {
    const auto series = std::ranges::find_if(record.series, [&](const Series& one) {
      return one.kind == Series::Kind::restart && one.upstream == upstream;
    });
    ASSERT_NE(series, record.series.end());
    EXPECT_EQ(series->probes.size(), 540);
  }
}

}  // namespace
}  // namespace tidemesh::lab
