// Hand-made records that stand just inside and just outside each deadline.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "checks/handover.hpp"
#include "report/report.hpp"
#include "trial.hpp"

namespace tidemesh::lab {
namespace {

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

TEST(RoamReached, EndsAnOutageOnlyAtAProbeThatArrives) {
  expect_deadline(22s, [](Duration reached) {
    Trial trial(12);
    trial.roams(5, reached);
    for (Probe& probe : trial.record.series[0].probes)
      probe.faded = probe.sent >= reached - 400ms && probe.arrived == kLost;
    return trial.violations(Check::roam_reached);
  });
}

// Another series reaches the phone twice a second from `from`, until `until`. A link carries `bytes` a
// second.
uint64_t beside_other_probes(RouterIndex from, Duration until, uint32_t bytes = 250'000) {
  Trial trial(12);
  trial.record.links.push_back({LinkUse{std::vector<uint32_t>(100), std::vector<uint32_t>(100, bytes)}});
  trial.roams(5, 25s);
  Series& other = trial.record.series.emplace_back(Series{.kind = Series::Kind::stay});
  for (Duration t = 20500ms; t < until; t += 500ms)
    other.probes.push_back({.sent = t, .arrived = t + 10ms, .from = from, .to = 5});
  return trial.violations(Check::roam_reached);
}

TEST(RoamReached, SeesNoOutageOnlyWhileTheSameRoutersOtherProbesArrive) {
  EXPECT_EQ(beside_other_probes(0, 25s), 0);
  EXPECT_EQ(beside_other_probes(1, 25s), 1);
  EXPECT_EQ(beside_other_probes(0, 24s), 1);
}

TEST(RoamReached, SeesOneAllTheSameWhileNoLinkIsHalfFull) {
  EXPECT_EQ(beside_other_probes(0, 25s, 120'000), 1);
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

TEST(LeaseKnown, GivesAShortPauseOneSecond) {
  expect_lease_deadline(25500ms, R"({"t": 19.6, "do": "pause", "routers": [11]}
{"t": 24.5, "do": "resume", "routers": [11]})");
  expect_lease_deadline(29500ms, R"({"t": 19.5, "do": "pause", "routers": [11]}
{"t": 24.5, "do": "resume", "routers": [11]})");
}

TEST(LeaseKnown, AllowsThreeRoundTripsOverSlowLinks) {
  expect_lease_deadline(
      26200ms, R"({"t": 1, "do": "degrade", "links": [[2, 3], [3, 4]], "delay_ms": 94, "jitter_ms": 0})");
  expect_lease_deadline(25s, R"({"t": 1, "do": "degrade", "links": [[2, 3], [3, 4]], "delay_ms": 20})");
}

TEST(LeaseKnown, GivesNothingForLinksThatAreSlowAtOtherTimes) {
  expect_lease_deadline(25s, R"({"t": 1, "do": "degrade", "links": [[2, 3]], "delay_ms": 900}
{"t": 5, "do": "degrade", "links": [[2, 3]], "delay_ms": 2}
{"t": 60, "do": "degrade", "links": [[2, 3]], "delay_ms": 900})");
}

TEST(LeaseKnown, AllowsFiveSeconds) { expect_lease_deadline(25s, ""); }

TEST(LeaseKnown, AllowsTenAfterAMerge) { expect_lease_deadline(50s, split(1, 40, 10)); }

TEST(LeaseKnown, GivesAStartingRouterFiveSeconds) {
  expect_lease_deadline(45s, R"({"t": 1, "do": "kill", "routers": [11]}
{"t": 40, "do": "start", "routers": [11], "disk": "empty"})");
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

TEST(Report, CountsMissedDeadlinesApartFromOtherViolations) {
  Trial trial(12, R"({"expect": "dhcp_ms.max", "at_most": 1}
{"expect": "dhcp_ms.samples", "at_least": 9})");
  trial.roams(5, 25s);
  trial.record.sights.push_back({.t = 95s, .phone = 1, .router = 0, .saw = Saw::discover});
  trial.record.crashes.emplace_back("router 3 ended");
  Verdict verdict = trial.verdict();
  EXPECT_EQ(verdict.tally(Check::roam_reached).violations, 1);
  EXPECT_EQ(verdict.missed_deadlines, verdict.violations.size() - 1) << "all but the crash";
  const uint64_t before = verdict.missed_deadlines;
  check_expectations(trial.scenario, trial.record, verdict);
  EXPECT_EQ(verdict.tally(Check::expectations).violations, 2);
  EXPECT_EQ(report_of(trial.scenario, trial.record, verdict)["missed_deadlines"], before + 1);
}

TEST(Report, TooFewLeasesBeforeAGrantersDeathIsAMissedDeadline) {
  Trial trial(2, R"({"expect": "seen.leases_survived", "at_least": 1})");
  Verdict verdict = trial.verdict();
  check_expectations(trial.scenario, trial.record, verdict);
  EXPECT_EQ(verdict.missed_deadlines, 1);
  EXPECT_EQ(verdict.exit_status(), 1) << "a valid run still fails";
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
