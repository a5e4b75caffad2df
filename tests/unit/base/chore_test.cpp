#include "base/chore.hpp"

#include <gtest/gtest.h>

namespace tidemesh {
namespace {

TEST(Chore, IsNeverLateAndKeepsItsRateHoweverOftenTheRouterWakes) {
  for (const Duration sleep : {Duration(1ms), Duration(190ms), kLongestSleep}) {
    Time deadline = Time{} + 1s;
    int done = 0;
    for (Time now; now < Time{} + 100s; now += sleep) {
      ASSERT_LT(now, deadline);
      done += take_chore(now, deadline, 1s) ? 1 : 0;
    }
    EXPECT_EQ(done, 100);
  }
}

TEST(Chore, IsDoneOnceAfterAPause) {
  Time deadline;
  EXPECT_TRUE(take_chore(Time{} + 1h, deadline, 1s));
  EXPECT_FALSE(take_chore(Time{} + 1h, deadline, 1s));
}

}  // namespace
}  // namespace tidemesh
