#include "daemon/pace.hpp"

#include <gtest/gtest.h>

namespace tidemesh::shell {
namespace {

constexpr Time kStart{100s};

TEST(Pace, AnOccasionalLateTurnChangesNothing) {
  Pace pace;
  for (Time now = kStart; now < kStart + 10s; now += 10ms) {
    pace.on_woken(now, now - ((now - kStart) % 1s == 0s ? 50ms : 1ms));
    ASSERT_FALSE(pace.slowed(now));
    ASSERT_EQ(pace.wake_at(now, now + 1ms), now + 1ms);
  }
  EXPECT_EQ(pace.late_turns(), 10);
}

TEST(Pace, LateTurnsSlowTheDaemonUntilTheyEnd) {
  Pace pace;
  Time now = kStart;
  for (int turn = 0; turn < 50; ++turn) {
    const Time planned = pace.wake_at(now, now + 1ms);
    EXPECT_EQ(planned - now, turn < 2 ? 1ms : 20ms);
    pace.on_woken(now = planned + 10ms, planned);
  }
  const Time last_late = now;
  while (pace.slowed(now)) {
    now = pace.wake_at(now, now);
    pace.on_woken(now, now);
  }
  EXPECT_LT(now - last_late, 300ms);
}

TEST(Pace, WorkThatWasOverdueBeforeTheSleepIsNotLateness) {
  Pace pace;
  pace.on_woken(kStart, pace.wake_at(kStart, {}));
  EXPECT_EQ(pace.late_turns(), 0);
}

}  // namespace
}  // namespace tidemesh::shell
