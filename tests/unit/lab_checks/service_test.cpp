// The figures for what phones' traffic met, from hand-made records.
#include <gmock/gmock.h>

#include "checks/handover.hpp"
#include "support/line_scenario.hpp"

namespace tidemesh::lab {
namespace {

constexpr Stay kBefore{.router = 0, .begin = -10s, .end = 1s};
constexpr Stay kAfter{.router = 1, .begin = 1030ms};

// One every 10 ms from t=0.9 to t=2.2, each 15 ms on its way.
std::vector<Probe> probes_losing(std::initializer_list<int> sent_ms) {
  std::vector<Probe> probes;
  for (Duration t = 900ms; t <= 2200ms; t += 10ms)
    probes.push_back({.sent = t, .arrived = std::ranges::count(sent_ms, t / 1ms) != 0 ? kLost : t + 15ms});
  return probes;
}

TEST(RoamDamage, CountsProbesThatWereOnTheirWayAndNoneOutsideTheRoam) {
  EXPECT_EQ(roam_damage(probes_losing({920, 990, 1000, 1010, 2020, 2100}), kBefore, kAfter).lost, 4);
}

TEST(RoamDamage, LeavesOutChanceLossesAndTheNextRoams) {
  auto probes = probes_losing({1000, 1010, 1200, 1490, 1500});
  probes[10].faded = true;
  EXPECT_EQ(roam_damage(probes, kBefore, {.router = 1, .begin = 1030ms, .end = 1500ms}).lost, 2);
}

TEST(RoamDamage, CountsSecondCopiesThatComeDuringTheRoam) {
  auto probes = probes_losing({});
  probes[0].again = 950ms;
  probes[1].again = probes[2].again = 1040ms;
  probes[3].again = 2100ms;
  EXPECT_EQ(roam_damage(probes, kBefore, kAfter).doubled, 2);
}

// Phone 0 downloads for 10 s, and is dark from t=2 to t=2.1. It gets 1,000 bytes every 10 ms, but for a
// pause.
Service download_pausing(Duration from, Duration to) {
  const Scenario scenario = line_scenario(2, R"({"t": 0, "do": "download", "phone": 0, "seconds": 10}
{"t": 2, "do": "roam", "phone": 0, "to": 1, "dark_ms": 100})");
  Record record;
  for (Duration t = 10ms; t <= 10s; t += 10ms) {
    if (t <= from || t >= to) record.deliveries.push_back({.t = t, .bytes = 1000});
  }
  return check(scenario, record).service;
}

TEST(Download, AStallRunsFromTheLeavingAndLeavesOutTheDarkTime) {
  EXPECT_THAT(download_pausing(1900ms, 2400ms).download_stall.values, testing::ElementsAre(300ms));
  EXPECT_THAT(download_pausing(3s, 8s).download_stall.values, testing::ElementsAre(5s));
  EXPECT_THAT(download_pausing(3100ms, 8s).download_stall.values, testing::ElementsAre(10ms));
  EXPECT_THAT(download_pausing(2s, 1h).download_stall.values, testing::ElementsAre(kLost));
}

TEST(Download, GoodputIsOverItsWholeLength) {
  EXPECT_THAT(download_pausing(5s, 1h).download_kbps, testing::ElementsAre(400));
}

TEST(Call, LossLeavesOutChanceAndDelayIsSharedAmongTheHops) {
  Record record{.series = {{.kind = Series::Kind::flow, .probes = probes_losing({1000, 1010, 1020})}},
                .paths = {{.routers = {0, 1, 2, 3}}}};
  record.series[0].probes[10].faded = true;
  const Service service = check(line_scenario(4, ""), record).service;
  EXPECT_DOUBLE_EQ(service.call_loss.value_or(Spread{}).max, 2.0 / 131);
  EXPECT_EQ(service.call_delay.percentile(1), 15ms);
  EXPECT_THAT(service.call_hop.values, testing::ElementsAre(5ms));
}

TEST(Restart, TheOutageIsTheLongestRunOfLossesThatChanceDidNotBegin) {
  Record record{
      .series = {{.kind = Series::Kind::restart, .probes = probes_losing({1000, 1010, 1020, 1030, 1500})},
                 {.kind = Series::Kind::restart, .probes = probes_losing({})}}};
  record.series[0].probes[10].faded = true;
  EXPECT_THAT(check(line_scenario(2, ""), record).service.restart.values, testing::ElementsAre(0ms, 30ms));
}

TEST(AirtimeShare, IsOfEachRoutersWorstFiveSeconds) {
  const Scenario scenario = line_scenario(3, "");
  Record record;
  EXPECT_FALSE(check(scenario, record).service.airtime_share);
  record.air = {{0, 0, 0, 0, 0, 0}, {400'000, 0, 0, 0, 0, 500'000}, {0, 900'000, 0, 0, 0, 600'000}};
  const AirtimeShare share = check(scenario, record).service.airtime_share.value_or(AirtimeShare{});
  EXPECT_DOUBLE_EQ(share.p50, 0.1);
  EXPECT_DOUBLE_EQ(share.max, 0.3);
}

TEST(Fades, AnAlarmIsANeighbourGivenUpAfterNothingWorse) {
  const Scenario scenario = line_scenario(4, R"({"t": 1, "do": "cut", "links": [[0, 1], [2, 3]]}
{"t": 1.15, "do": "mend", "links": [[0, 1]]}
{"t": 1.5, "do": "mend", "links": [[2, 3]]})");
  const Record record{
      .notices = {{1200ms, 0, EventKind::neighbour_down}, {1200ms, 3, EventKind::neighbour_down}}};
  const Service service = check(scenario, record).service;
  EXPECT_EQ(service.fades, 1);
  EXPECT_EQ(service.fade_alarms, 1);
}

}  // namespace
}  // namespace tidemesh::lab
