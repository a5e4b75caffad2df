// Hand-made records that stand just inside and just outside each deadline.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "checks/handover.hpp"
#include "report/report.hpp"
#include "support/line_scenario.hpp"

namespace tidemesh::lab {
namespace {

constexpr Ipv4 kAddress{0x64400009};

class Trial {
 public:
  explicit Trial(uint32_t routers, std::string_view lines = "") : scenario(line_scenario(routers, lines)) {}

  void stands(Duration t, PhoneIndex phone, RouterIndex router) {
    record.sights.push_back({.t = t, .phone = phone, .router = router, .saw = Saw::associated});
  }

  void acks(Duration t, PhoneIndex phone, RouterIndex router, uint32_t lease_s = 3600) {
    record.sights.push_back(
        {t, phone, router, Saw::ack, Asking::discover, kAddress, lease_s, kNone, t - 50ms, t - 50ms});
  }

  // Every router takes phone 0's lease at `t`, except the last, which takes it at `late`.
  void spreads(Duration t, Duration late) {
    for (RouterIndex router = 0; router < scenario.routers.size(); ++router) {
      record.table_events.push_back({.t = router + 1 < scenario.routers.size() ? t : late,
                                     .router = router,
                                     .address = kAddress,
                                     .phone = 0,
                                     .kind = EventKind::lease,
                                     .firm = true});
    }
  }

  // Phone 0 comes to router `to` at t=20, and is probed along the line from router 0 until a probe arrives at
  // `reached`.
  void roams(RouterIndex to, Duration reached) {
    acks(-10s, 0, 0);
    stands(20s, 0, to);
    Series& series = record.series.emplace_back(Series{.kind = Series::Kind::arrival});
    for (Duration t = 20300ms; t < reached; t += 200ms) series.probes.push_back({.sent = t, .from = 0});
    Path& path = record.paths.emplace_back(Path{.probe = 1, .routers = std::vector<RouterIndex>(to + 1)});
    std::iota(path.routers.begin(), path.routers.end(), 0);
    series.probes.push_back({.sent = reached - 1ms, .arrived = reached, .from = 0, .to = to});
  }

  Verdict verdict() {
    std::ranges::stable_sort(record.sights, {}, &Sight::t);
    std::ranges::stable_sort(record.table_events, {}, &TableEvent::t);
    return check(scenario, record);
  }
  uint64_t violations(Check which) { return verdict().tally(which).violations; }

  Scenario scenario;
  Record record;
};

std::string split(double from, double to, RouterIndex after) {
  return fmt::format(R"({{"t": {0}, "do": "cut", "links": [[{2}, {3}]]}}
{{"t": {1}, "do": "mend", "links": [[{2}, {3}]]}})",
                     from, to, after, after + 1);
}

// `attempt` counts the violations if the awaited thing happens at the time given.
template <typename Attempt>
void expect_deadline(Duration due, Attempt attempt) {
  EXPECT_EQ(attempt(due - 10ms), 0) << "just before " << to_seconds(due);
  EXPECT_EQ(attempt(due + 250ms), 1) << "just after " << to_seconds(due);
}

void expect_reach_deadline(Duration due, std::string_view lines) {
  expect_deadline(due, [&](Duration reached) {
    Trial trial(30, lines);
    trial.roams(5, reached);
    return trial.violations(Check::roam_reached);
  });
}

void expect_lease_deadline(Duration due, std::string_view lines) {
  expect_deadline(due, [&](Duration late) {
    Trial trial(12, lines);
    trial.acks(20s, 0, 0);
    trial.spreads(20s, late);
    return trial.violations(Check::lease_known);
  });
}

TEST(RoamReached, AllowsTwoSeconds) { expect_reach_deadline(22s, ""); }

TEST(RoamReached, DoesNotBlameRoutersForProbesThatFaded) {
  for (const size_t missing : {4, 5}) {
    Trial trial(12);
    trial.roams(5, 25s);
    std::vector<Probe>& probes = trial.record.series[0].probes;
    for (size_t i = missing; i + 1 < probes.size(); ++i) probes[i].faded = true;
    EXPECT_EQ(trial.violations(Check::roam_reached), missing == 5);
  }
}

TEST(RoamReached, AllowsTenAcrossAMerge) { expect_reach_deadline(29s, split(1, 19, 2)); }

TEST(RoamReached, GivesNothingForAMergeElsewhere) { expect_reach_deadline(22s, split(1, 19, 20)); }

TEST(RoamReached, StartsAgainAtAFaultOnThePath) {
  expect_reach_deadline(23s, R"({"t": 21, "do": "degrade", "links": [[2, 3]], "delay_ms": 9})");
}

TEST(RoamReached, GivesNothingForAFaultElsewhere) {
  expect_reach_deadline(22s, R"({"t": 21, "do": "kill", "routers": [20]})");
}

TEST(RoamReached, GoesByThePathThatProbesTook) {
  const std::string shortcut = R"({"link": [0, 4]}
{"link": [1, 4]}
)";
  expect_reach_deadline(23s, shortcut + R"({"t": 21, "do": "cut", "links": [[2, 3]]})");
  expect_reach_deadline(22s, shortcut + R"({"t": 21, "do": "cut", "links": [[1, 4]]})");
}

TEST(RoamReached, GivesAStartingRouterFiveSeconds) {
  expect_reach_deadline(24s, R"({"t": 1, "do": "kill", "routers": [5]}
{"t": 1, "do": "kill", "routers": [6]}
{"t": 19, "do": "start", "routers": [5]})");
}

// Every router has the lease. The last takes its renewal of t=20 at `late`.
uint64_t late_renewal(std::string_view lines, Duration late) {
  Trial trial(12, lines);
  trial.acks(-10s, 0, 0);
  trial.spreads(-10s, -10s);
  trial.acks(20s, 0, 0);
  trial.spreads(20s, late);
  for (TableEvent& event : trial.record.table_events) event.version = event.t > 0s ? 2 : 1;
  return trial.violations(Check::lease_known);
}

TEST(LeaseKnown, LetsARenewalWaitOnlyAfterAMerge) {
  EXPECT_EQ(late_renewal(split(1, 30, 10), 45s), 0);
  expect_deadline(25s, [](Duration late) { return late_renewal("", late); });
  expect_deadline(35s, [](Duration late) {
    return late_renewal(R"({"t": 1, "do": "pause", "routers": [11]}
{"t": 30, "do": "resume", "routers": [11]})",
                        late);
  });
}

TEST(LeaseKnown, AllowsFiveSeconds) { expect_lease_deadline(25s, ""); }

TEST(LeaseKnown, AllowsTenAfterAMerge) { expect_lease_deadline(50s, split(1, 40, 10)); }

TEST(LeaseKnown, GivesAStartingRouterFiveSeconds) {
  expect_lease_deadline(45s, R"({"t": 1, "do": "kill", "routers": [11]}
{"t": 40, "do": "start", "routers": [11], "disk": "empty"})");
}

TEST(LeaseSaved, ForbidsADuplicateOnceTheRouterShouldKnow) {
  expect_deadline(25050ms, [](Duration second) {
    Trial trial(12);
    trial.acks(20s, 0, 0);
    trial.acks(second, 1, 11);
    return trial.violations(Check::lease_saved);
  });
}

TEST(LeaseSaved, OutlivesALostDiskOnlyIfThereWasANeighbour) {
  for (const bool alone : {false, true}) {
    Trial trial(12, fmt::format(R"({{"t": 1, "do": "{}", "links": [[0, 1]]}}
{{"t": 20.001, "do": "kill", "routers": [0]}})",
                                alone ? "cut" : "mend"));
    trial.acks(20s, 0, 0);
    trial.acks(40s, 1, 11);
    EXPECT_EQ(trial.violations(Check::lease_saved), alone ? 0 : 1);
  }
}

TEST(SmallFragment, DrawsTheLineBetweenNineAndTen) {
  for (const uint32_t routers : {9, 10}) {
    for (const uint32_t lease_s : {120, 3600}) {
      Trial trial(routers);
      trial.acks(20s, 0, 0, lease_s);
      EXPECT_EQ(trial.violations(Check::small_fragment), (routers == 9) == (lease_s == 3600));
    }
  }
}

TEST(SmallFragment, AllowsAFirmLeaseIfTheExchangeBeganBeforeTheCut) {
  expect_deadline(20050ms, [](Duration acked) {
    Trial trial(12, split(20, 90, 3));
    trial.acks(acked, 0, 0);
    return trial.violations(Check::small_fragment);
  });
}

TEST(NoLongLoop, AllowsOneSecond) {
  expect_deadline(21s, [](Duration last) {
    Trial trial(2);
    trial.record.loops.push_back({20s, last, kAddress});
    return trial.violations(Check::no_long_loop);
  });
}

TEST(ConflictSettled, RefusesTheLoserWithinTenSecondsOfTheMerge) {
  expect_deadline(50s, [](Duration refused) {
    Trial trial(24, split(1, 40, 11));
    trial.stands(19s, 1, 23);
    trial.acks(10s, 0, 0);
    trial.acks(20s, 1, 23);
    for (RouterIndex router = 0; router < 24; ++router) {
      trial.record.table_events.push_back({41s, router, kAddress, 0, 1, kNone, 0, EventKind::conflict});
    }
    trial.record.sights.push_back({.t = refused, .phone = 1, .router = 23, .saw = Saw::nak});
    EXPECT_EQ(trial.violations(Check::address_kept), 0);
    return trial.violations(Check::conflict_settled);
  });
}

TEST(ConflictSettled, ThrowsOffALoserThatNeverStandsStill) {
  for (const bool thrown_off : {false, true}) {
    Trial trial(24, split(1, 40, 11));
    trial.acks(10s, 0, 0);
    trial.acks(20s, 1, 23);
    for (int stay = 0; stay < 50; ++stay) trial.stands(19s + 2s * stay, 1, 23 - stay % 2);
    for (RouterIndex router = 0; router < 24; ++router) {
      trial.record.table_events.push_back({41s, router, kAddress, 0, 1, kNone, 0, EventKind::conflict});
    }
    if (thrown_off) trial.record.sights.push_back({.t = 44s, .phone = 1, .router = 23, .saw = Saw::deauth});
    EXPECT_EQ(trial.violations(Check::conflict_settled), thrown_off ? 0 : 1);
  }
}

TEST(SmallFragment, ServesFromAPoolWhoseLeasesRanOutWhateverWasKilled) {
  Trial trial(12, R"({"t": 1, "do": "kill", "routers": [11]})");
  trial.scenario.pool = Prefix::of(kAddress, 28);
  for (uint32_t i = 0; i < 13; ++i) {
    trial.acks(2s + 2s * i, 0, 0, 1);
    trial.record.sights.back().address = Ipv4{0x64400002 + i};
  }
  trial.stands(70s, 1, 0);
  trial.record.sights.push_back({.t = 70s, .phone = 1, .router = 0, .saw = Saw::discover});
  EXPECT_THAT(trial.verdict().violations,
              testing::Contains(testing::Field(&Violation::detail, testing::HasSubstr("in vain"))));
}

// Probes every 10 ms from t=0 to t=3, of which those in the given times are lost. The others take 5 ms.
Duration gap_with_losses(const std::vector<std::pair<Duration, Duration>>& losses) {
  std::vector<Probe> probes;
  for (Duration t = 0s; t < 3s; t += 10ms) {
    const bool lost =
        std::ranges::any_of(losses, [t](const auto& loss) { return loss.first <= t && t < loss.second; });
    probes.push_back(lost ? Probe{.sent = t} : Probe{.sent = t, .arrived = t + 5ms, .to = 1});
  }
  return handover_gap(probes, {.router = 1, .begin = 0s});
}

TEST(HandoverGap, EndsAtTheFirstArrivalAfterWhichDeliveryStaysUp) {
  EXPECT_EQ(gap_with_losses({{0s, 30ms}}), 35ms);
  EXPECT_EQ(gap_with_losses({{0s, 30ms}, {500ms, 680ms}}), 35ms);
  EXPECT_EQ(gap_with_losses({{0s, 30ms}, {500ms, 720ms}}), 725ms);
  EXPECT_EQ(gap_with_losses({{0s, 30ms}, {1100ms, 1500ms}}), 35ms);
  EXPECT_EQ(gap_with_losses({{0s, 30ms}, {100ms, 3s}}), kLost);
}

TEST(ControlShare, LeavesAMergeOutOfTheSteadyFigureOnly) {
  Trial trial(12, split(1, 40, 9));
  trial.record.links.resize(11);
  for (const auto& [link, bytes] : {std::pair(0, 25'000), std::pair(9, 100'000)}) {
    auto& seconds = trial.record.links[link][0].control_bytes;
    seconds.resize(100);
    std::fill_n(seconds.begin() + 41, 5, bytes);
  }
  const ControlShare share = trial.verdict().control_share;
  EXPECT_DOUBLE_EQ(share.steady, 0.1);
  EXPECT_DOUBLE_EQ(share.worst, 0.4);
}

TEST(Report, WritesInfiniteAndMissingFiguresAndNeverPassesAVoidRun) {
  Trial trial(2);
  trial.record.sights.push_back({.t = 95s, .router = 0, .saw = Saw::discover});
  trial.record.lag = Lag{.void_because = "late"};
  const Verdict verdict = trial.verdict();
  const auto report = report_of(trial.scenario, trial.record, verdict);
  EXPECT_EQ(report["dhcp_ms"]["p99"], 1e9);
  EXPECT_TRUE(report["handover_ms"]["p99"].is_null());
  EXPECT_TRUE(report["memory_mb"].is_null());
  EXPECT_EQ(report["promises"].size(), kPromises);
  EXPECT_EQ(report["void"], true);
  EXPECT_EQ(verdict.exit_status(), 3);
}

TEST(Report, FailsARunThatMissesItsExpectationOrMisspellsIt) {
  Trial trial(2, R"({"expect": "routers", "at_least": 2}
{"expect": "seen.merges", "at_least": 1}
{"expect": "seen.mergers", "at_most": 1})");
  Verdict verdict = trial.verdict();
  check_expectations(trial.scenario, trial.record, verdict);
  EXPECT_EQ(verdict.tally(Check::expectations).violations, 2);
  EXPECT_EQ(verdict.exit_status(), 1);
}

}  // namespace
}  // namespace tidemesh::lab
