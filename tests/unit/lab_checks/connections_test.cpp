#include "unit/lab_checks/trial.hpp"
#include "world/datagram.hpp"

namespace tidemesh::lab {
namespace {

using Kind = ConnectionEvent::Kind;

// Phone 0 stands at router 2 of four. Its connection began by router 0 at t=5, and moves to router 3 at t=50.
uint64_t violations_of_a_reset(std::string_view faults, Duration silence = 45s, Kind how = Kind::moved) {
  Trial trial(4, faults);
  trial.stands(-10s, 0, 2);
  trial.record.connections = {{5s, Kind::opened, 0},
                              {.t = 50s, .kind = how, .router = 3, .silence = silence}};
  EXPECT_EQ(trial.verdict().tally(Check::connection_kept).checked, 1);
  return trial.violations(Check::connection_kept);
}

TEST(ConnectionKept, IsBrokenByAResetWithNoFault) { EXPECT_EQ(violations_of_a_reset(""), 1); }

TEST(ConnectionKept, ExcusesOnlyThirtySecondsOutOfReach) {
  EXPECT_EQ(violations_of_a_reset(split(10, 39.5, 0)), 1);
  EXPECT_EQ(violations_of_a_reset(split(10, 40.5, 0)), 0);
  EXPECT_EQ(violations_of_a_reset(split(10, 28, 0) + "\n" + split(29, 48, 0)), 1);
  EXPECT_EQ(violations_of_a_reset(split(10, 45, 2)), 1);
}

TEST(ConnectionKept, DoesNotTakeAMomentsLinkForReach) {
  EXPECT_EQ(violations_of_a_reset(split(10, 28, 0) + "\n" + split(28.2, 48, 0)), 0);
  EXPECT_EQ(violations_of_a_reset(split(10, 28, 0) + "\n" + split(28.6, 48, 0)), 1);
}

TEST(ConnectionKept, ExcusesOnlyItsOwnBordersLossOfPower) {
  EXPECT_EQ(violations_of_a_reset(R"({"t": 49, "do": "kill", "routers": [0]})"), 0);
  EXPECT_EQ(violations_of_a_reset(R"({"t": 49, "do": "kill", "routers": [0], "power": false})"), 1);
  EXPECT_EQ(violations_of_a_reset(R"({"t": 49, "do": "kill", "routers": [1]})"), 1);
}

TEST(ConnectionKept, ExcusesNoResetByACloneThatHadLongGone) {
  for (const Duration opened : {14s, 16s}) {
    Trial trial(4, R"({"t": 1, "do": "join", "phone": 2, "at": 3, "mac_of": 0})");
    trial.stands(-10s, 0, 2);
    trial.stands(1s, 2, 3);
    trial.sees(5s, 2, 3, Saw::left);
    trial.record.connections = {{opened, Kind::opened, 0}, {50s, Kind::moved, 3}};
    EXPECT_EQ(trial.violations(Check::connection_kept), opened == 16s);
  }
}

std::string provider(double t, bool up) {
  return fmt::format(R"({{"t": {}, "do": "provider", "routers": [0], "up": {}}})"
                     "\n",
                     t, up);
}

TEST(ConnectionKept, ExcusesOnlyThirtySecondsWithNoProvider) {
  EXPECT_EQ(violations_of_a_reset(provider(10, false) + provider(39.5, true)), 1);
  EXPECT_EQ(violations_of_a_reset(provider(10, false) + provider(40.5, true)), 0);
}

TEST(ConnectionKept, LetsADatagramStrayOnlyWhileItsExitIsLostAndJustAfter) {
  const auto violations = [](std::string_view faults, Duration at) {
    Trial trial(4, faults);
    trial.stands(-10s, 0, 2);
    trial.record.connections = {{5s, Kind::opened, 0},
                                {.t = at, .kind = Kind::strayed, .router = 3, .silence = at - 8s}};
    return trial.violations(Check::connection_kept);
  };
  EXPECT_EQ(violations("", 9s), 1);
  for (const std::string& fault : {provider(8, false) + provider(20, true), split(8, 20, 0)}) {
    EXPECT_EQ(violations(fault, 9s), 0);
    EXPECT_EQ(violations(fault, 24500ms), 0);
    EXPECT_EQ(violations(fault, 25500ms), 1);
  }
}

TEST(ConnectionKept, CountsFromTheLastProgressOnlyForTcp) {
  const auto violations = [](uint16_t host_port, Duration silence) {
    Trial trial(4, split(10, 28, 0) + "\n" + split(30, 60, 0));
    trial.stands(-10s, 0, 2);
    trial.record.connections = {
        {.t = 5s, .kind = Kind::opened, .router = 0, .host_port = host_port},
        {.t = 45s, .kind = Kind::ended, .router = 2, .host_port = host_port, .silence = silence}};
    return trial.violations(Check::connection_kept);
  };
  EXPECT_EQ(violations(443, 35s), 0);
  EXPECT_EQ(violations(443, 29s), 1);
  EXPECT_EQ(violations(kConnectionPort, 35s), 1);
}

TEST(ConnectionKept, IsBrokenByARouterThatEndsAConnectionEarly) {
  EXPECT_EQ(violations_of_a_reset(split(21, 55, 0), 29s, Kind::ended), 1);
  EXPECT_EQ(violations_of_a_reset(split(19, 55, 0), 31s, Kind::ended), 0);
}

TEST(ConnectionKept, TakesNoExcuseFromAFaultThatTheConnectionOutlived) {
  for (const std::string& fault : {provider(10, false) + provider(41, true), split(10, 41, 0)}) {
    EXPECT_EQ(violations_of_a_reset(fault, 40s), 0);
    EXPECT_EQ(violations_of_a_reset(fault, 1s), 1);
  }
}

// Phone 0's connection by router 0 last worked at t=5, and the phone goes on sending each second until
// `last`.
uint64_t violations_of_a_wait(std::string_view faults, Duration last, bool second_border = true) {
  Trial trial(4, faults);
  trial.scenario.routers[3].uplink = second_border;
  trial.stands(-10s, 0, 2);
  trial.acks(-9s, 0, 2);
  trial.record.connections = {{1s, Kind::opened, 0}};
  for (Duration t = 6s; t <= last; t += 1s)
    trial.record.connections.push_back({.t = t, .kind = Kind::waited, .router = 2, .silence = t - 5s});
  return trial.violations(Check::connection_kept);
}

TEST(ConnectionKept, IsBrokenIfAConnectionThatHangsIsNotEnded) {
  for (const std::string& fault : {provider(5, false), split(5, 59, 0), std::string()}) {
    EXPECT_EQ(violations_of_a_wait(fault, 46s), 0);
    EXPECT_EQ(violations_of_a_wait(fault, 47s), 1);
  }
  EXPECT_EQ(violations_of_a_wait(split(5, 20, 0) + "\n" + split(20.5, 59, 0), 58s), 0);
  EXPECT_EQ(violations_of_a_wait(split(5, 59, 0), 58s, false), 1);
  EXPECT_EQ(violations_of_a_wait(provider(5, false), 58s, false), 0);
}

TEST(ConnectionKept, CountsAWaitAfreshOnlyInAnotherFragment) {
  for (const bool apart : {false, true}) {
    Trial trial(4, apart ? R"({"t": 5, "do": "cut", "links": [[0, 1], [2, 3]]})" : split(5, 59, 0));
    trial.stands(-10s, 0, 2);
    trial.acks(-9s, 0, 2);
    trial.stands(30500ms, 0, 3);
    trial.record.connections = {{1s, Kind::opened, 0}};
    for (Duration t = 6s; t <= 58s; t += 1s)
      trial.record.connections.push_back({.t = t, .kind = Kind::waited, .silence = t - 5s});
    EXPECT_EQ(trial.violations(Check::connection_kept), !apart);
  }
}

TEST(Reroutes, LeaveOutAConnectionWhoseBorderIsBeyondTheCut) {
  for (const bool nat : {false, true}) {
    Trial trial(4, split(10.1, 59, 0));
    trial.scenario.nat = nat;
    trial.scenario.routers[3].uplink = true;
    trial.stands(-10s, 0, 1);
    trial.acks(-9s, 0, 1);
    Series& series =
        trial.record.series.emplace_back(Series{.kind = Series::Kind::reroute, .upstream = true});
    series.probes.push_back({.sent = 10s, .arrived = 10010ms, .from = 1, .to = 0});
    for (Duration t = 10200ms; t < 15s; t += 200ms) series.probes.push_back({.sent = t, .from = 1});
    trial.record.paths.push_back({.probe = 0, .routers = {1, 0}});
    EXPECT_EQ(trial.verdict().reroute.values.size(), !nat);
  }
}

// Routers 0 and 3 are uplinks. Phone 0, at router 1, sends to the internet from t=10 until a probe gets out.
Verdict verdict_on_getting_out(std::string_view faults, RouterIndex exit, Duration out) {
  Trial trial(4, faults);
  trial.scenario.nat = trial.scenario.routers[3].uplink = true;
  trial.stands(-10s, 0, 1);
  trial.acks(-9s, 0, 1);
  Series& series = trial.record.series.emplace_back(Series{.kind = Series::Kind::stay, .upstream = true});
  for (Duration t = 10s; t < out; t += 200ms) series.probes.push_back({.sent = t, .from = 1, .exit = exit});
  series.probes.push_back({.sent = out - 1ms, .arrived = out, .from = 1, .to = 3, .exit = exit});
  return trial.verdict();
}

TEST(ConnectionKept, GivesANewConnectionTwoSecondsFromAProvidersDeath) {
  expect_deadline(12s, [](Duration out) {
    return verdict_on_getting_out(provider(10, false), kNone, out).tally(Check::connection_kept).violations;
  });
}

TEST(RoamReached, LetsAnOldConnectionWaitOnlyForItsOwnExit) {
  const std::string outage = provider(10, false) + provider(20, true);
  for (const auto& [exit, due] : {std::pair(0U, 22s), std::pair(3U, 11s)}) {
    expect_deadline(due, [&, exit = exit](Duration out) {
      return verdict_on_getting_out(outage, exit, out).tally(Check::roam_reached).violations;
    });
  }
}

TEST(ConnectionKept, IsBrokenBySynsThatGoUnansweredWhileABorderWorks) {
  const auto violations = [](std::string_view faults) {
    Trial trial(4, faults);
    trial.stands(-10s, 0, 2);
    trial.acks(-9s, 0, 2);
    for (Duration t = 10s; t <= 15s; t += 1s) trial.record.connections.push_back({t, Kind::tried, 2});
    return trial.violations(Check::connection_kept);
  };
  EXPECT_EQ(violations(""), 1);
  EXPECT_EQ(violations(provider(9, false)), 0);
}

}  // namespace
}  // namespace tidemesh::lab
