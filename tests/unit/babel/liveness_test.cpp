#include "babel/liveness.hpp"

#include <gtest/gtest.h>

namespace tidemesh::babel {
namespace {

// A link whose round trip is 6 ms, on a radio whose answers have lately waited so long.
struct Measured {
  explicit Measured(Duration queue, Duration trip = 6ms) : timing{.queue = queue} {
    liveness.start(Time{});
    for (int i = 0; i < 100; ++i) liveness.on_round_trip(trip);
  }

  Timing timing;
  Liveness liveness{timing};
};

Duration time_to_suspect(Duration queue, Duration trip = 6ms) {
  Measured link(queue, trip);
  Time now;
  link.liveness.doubt(now);
  for (; link.liveness.state() == Liveness::State::working; now += 1ms) {
    link.liveness.poll(now);
    link.liveness.on_probe_sent(now);
  }
  return now - Time{};
}

TEST(Liveness, IsSlowerToSuspectALinkOnABusyChannel) {
  EXPECT_LT(time_to_suspect(0ms), 30ms);
  EXPECT_GT(time_to_suspect(5ms), 60ms);
  EXPECT_LT(time_to_suspect(5ms), 80ms);
}

TEST(Liveness, SuspectsATrunkInLittleOverOneRoundTrip) { EXPECT_LT(time_to_suspect(0ms, 44ms), 75ms); }

TEST(Liveness, OneLostProbeMakesNoSuspicion) {
  Measured link(0ms);
  link.liveness.doubt(Time{});
  link.liveness.on_probe_sent(Time{});
  const Time second = link.liveness.probe_due();
  link.liveness.on_probe_sent(second);
  link.liveness.poll(second + 15ms);
  EXPECT_EQ(link.liveness.state(), Liveness::State::working);
}

TEST(Liveness, ChecksALinkLessOftenOnABusyChannel) {
  for (const Duration queue : {0ms, 2ms}) {
    Measured link(queue);
    link.liveness.check(Time{} + 30ms);
    EXPECT_EQ(link.liveness.probe_due(), kNever);
    link.liveness.check(Time{} + 50ms);
    EXPECT_EQ(link.liveness.probe_due() == kNever, queue > 0ms);
  }
}

TEST(Liveness, TakesOnlyALongWaitForAQueueAndSoonForgetsIt) {
  Measured link(0ms);
  link.liveness.on_answer(Time{}, 10ms);
  EXPECT_EQ(link.liveness.queue(Time{}), 0ms);
  link.liveness.on_answer(Time{}, 600ms);
  EXPECT_EQ(link.liveness.queue(Time{}), 12ms);
  EXPECT_EQ(link.liveness.queue(Time{} + 6s), 0ms);
}

TEST(Liveness, GivesUpASuspectLinkThatWasHeardOnceWithinASecond) {
  const Timing timing;
  Liveness liveness(timing);
  liveness.start(Time{});
  Time now;
  liveness.doubt(now);
  for (; liveness.state() != Liveness::State::down; now += 1ms) {
    if (now == Time{} + 100ms) liveness.on_heard(now);
    liveness.poll(now);
    liveness.on_probe_sent(now);
  }
  EXPECT_LT(now - Time{}, 100ms + 1s);
}

// The neighbour's daemon says nothing until `late`, and its kernel answers probes until `cut`.
struct Silence {
  Silence(Duration late, Duration cut, Duration grace = 0s) {
    Measured link(0ms);
    link.timing.grace = grace;
    Liveness& liveness = link.liveness;
    Time shown;
    for (Time now = Time{} + 1ms; now < Time{} + 5s && down == 5s; now += 1ms) {
      if (now >= Time{} + late) liveness.on_heard(now);
      if (shown <= now) liveness.on_forwarding(now, shown);
      liveness.poll(now);
      if (now >= liveness.probe_due()) {
        ++probes;
        liveness.on_probe_sent(now);
        if (now < Time{} + cut) shown = now + 4ms;
      }
      if (liveness.state() != Liveness::State::working) suspect = std::min(suspect, now - Time{});
      if (liveness.state() == Liveness::State::down) down = now - Time{};
    }
  }

  Duration suspect = 5s;
  Duration down = 5s;
  int probes = 0;
};

TEST(Liveness, DoesNotSuspectALateDaemonWhoseKernelAnswers) {
  const Silence silence(800ms, 5s);
  EXPECT_EQ(silence.suspect, 5s);
  EXPECT_LE(silence.probes, 2);
  EXPECT_EQ(Silence(1700ms, 5s, 900ms).suspect, 5s);
}

TEST(Liveness, GivesUpADeadDaemonThoughItsKernelAnswers) {
  EXPECT_LT(Silence(5s, 5s).down, 1200ms);
  EXPECT_LT(Silence(5s, 5s, 900ms).down, 2200ms);
}

TEST(Liveness, ALateRouterStillSoonSuspectsADeadLink) { EXPECT_LT(Silence(5s, 0s, 800ms).suspect, 600ms); }

}  // namespace
}  // namespace tidemesh::babel
