#include "babel/liveness.hpp"

#include <gtest/gtest.h>

namespace tidemesh::babel {
namespace {

// The link's round trip was once `least`, and is now `usual`. Then phones' packets stop coming back.
Duration time_to_suspect(Duration least, Duration usual) {
  const Timing timing;
  Liveness liveness(timing);
  liveness.start(Time{});
  liveness.on_round_trip(least);
  for (int i = 0; i < 100; ++i) liveness.on_round_trip(usual);
  Time now;
  liveness.doubt(now);
  for (; liveness.state() == Liveness::State::working; now += 1ms) {
    liveness.poll(now);
    liveness.on_probe_sent(now);
  }
  return now - Time{};
}

TEST(Liveness, IsSlowerToSuspectALinkWithAQueue) {
  EXPECT_LT(time_to_suspect(10ms, 10ms), 25ms);
  EXPECT_GT(time_to_suspect(4ms, 10ms), 60ms);
  EXPECT_LT(time_to_suspect(4ms, 10ms), 80ms);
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

}  // namespace
}  // namespace tidemesh::babel
