#include "linux/bpf/watch.hpp"

#include <gtest/gtest.h>

#include <queue>

#include "linux/kernel/watches.hpp"

namespace tidemesh::bpf {
namespace {

constexpr Duration kGap = 22ms;
constexpr Duration kTrip = 5ms;

__u64 at(Duration t) { return (1h + t) / 1ns; }

// A flow from one kernel to another.
struct Flow {
  Duration spacing{};
  Duration end{};
  Duration cut = end;  // nothing comes back from then on
  bool both_ways = false;
  Duration gap = kGap;

  std::vector<std::pair<Duration, Alarm>> alarms{};
  int keepalives = 0;

  Flow& run() {
    Watch sender{};
    Watch receiver{};
    os::set_gap(sender, gap);
    os::set_gap(receiver, gap);
    std::queue<Duration> coming;
    for (Duration t = 0s; t < end; t += spacing) {
      for (; !coming.empty() && coming.front() <= t; coming.pop()) {
        both_ways ? void(sender.on_phones_packet(at(coming.front()), 200))
                  : sender.on_keepalive(at(coming.front()));
      }
      if (const Alarm alarm = sender.on_sent(at(t)); alarm != Alarm::none) alarms.emplace_back(t, alarm);
      if (t >= cut) continue;
      const bool owed = receiver.on_phones_packet(at(t), 200);
      keepalives += owed ? 1 : 0;
      if (both_ways) receiver.on_sent(at(t));
      if (owed || both_ways) coming.push(t + kTrip);
    }
    return *this;
  }
};

TEST(Watch, IsQuietWhileAFlowIsAnsweredAndQuickOnceItIsNot) {
  const Flow flow = Flow{.spacing = 20ms, .end = 10s + 130ms, .cut = 10s, .both_ways = true}.run();
  ASSERT_EQ(flow.alarms.size(), 2);
  EXPECT_EQ(flow.alarms[0], std::pair(Duration(10s + 20ms), Alarm::stopped));
  EXPECT_EQ(flow.alarms[1].second, Alarm::one_way);
  EXPECT_LE(flow.keepalives, 1);
}

TEST(Watch, AFlowThatGoesOneWayWakesNoDaemonUntilItsLinkFails) {
  for (const Duration spacing : {1ms, 10ms, 20ms, 50ms, 100ms}) {
    const Flow flow = Flow{.spacing = spacing, .end = 11s, .cut = 10s}.run();
    ASSERT_FALSE(flow.alarms.empty());
    EXPECT_EQ(flow.alarms[0].second, Alarm::stopped);
    EXPECT_GE(flow.alarms[0].first, 10s);
    EXPECT_LE(flow.alarms[0].first, 10s + std::max<Duration>(40ms, spacing));
    EXPECT_LE(flow.keepalives, 10s / kGap + 1);
  }
}

TEST(Watch, CostsNothingForStrayPackets) {
  const Flow flow = Flow{.spacing = 200ms, .end = 10s}.run();
  EXPECT_TRUE(flow.alarms.empty());
  EXPECT_EQ(flow.keepalives, 0);
}

TEST(Watch, LeavesALinkWithNoKeepalivesToItsDaemon) {
  const Flow flow = Flow{.spacing = 1ms, .end = 10s, .gap = 0s}.run();
  EXPECT_EQ(flow.keepalives, 0);
  EXPECT_NEAR(flow.alarms.size(), 220, 10);
  EXPECT_EQ((Flow{.spacing = 50ms, .end = 60ms, .gap = 0s}.run().alarms.size()), 1);
}

TEST(Watch, TellsWhenItsNeighbourForwardedOnlyOnceItHasAnswered) {
  Watch watch{};
  const Time now{100h};
  const auto ns = [](Time time) { return time.time_since_epoch() / 1ns; };
  watch.on_phones_packet(ns(now - 2s), 200);
  EXPECT_FALSE(os::last_forwarded(watch, now));
  watch.on_keepalive(ns(now - 1s));
  watch.on_heard(ns(now));
  EXPECT_LT(std::chrono::abs(os::last_forwarded(watch, now).value() - (now - 1s)), 100us);
  EXPECT_LT(os::last_forwarded(watch, now + 50h).value(), now);
}

}  // namespace
}  // namespace tidemesh::bpf
