#include <gtest/gtest-spi.h>

#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// The last router's disk takes a second for each sync, and it has just copied the table.
struct SlowCopy : Street {
  SlowCopy() : Street(10) {
    run(10s);
    const Phone& resident = join(1, address(101), 9);
    for (int saves = 0; saves < 2; ++saves) {
      ask_for_lease(resident);
      run_slowly(15s);
    }
    const size_t before = posts[9].copy.size();
    join(3, address(103), 0);
    while (posts[9].copy.size() == before) run_slowly(100ms);
    guest = &join(4, address(104), 0);
    run_slowly(5500ms);
  }
  void run_slowly(Duration length) {
    for (const Time end = now() + length; now() < end; run(tick)) {
      if (posts[9].saving) synced_at = now() + 1s;
      posts[9].saving = now() >= synced_at;
      if (posts[9].saving) synced_at = kNever;
    }
  }
  bool remembers_after_a_power_cut() {
    cut_power();
    run(10s);
    return !posts[9].router->leases(guest->mac).empty();
  }

  Time synced_at = kNever;
  const Phone* guest = nullptr;
};

TEST_F(SlowCopy, IsWrittenOutOfTurnWhenARouterIsLost) {
  cut(8);
  while (posts[9].router->status().routers == 10) run_slowly(10ms);
  run_slowly(100ms);
  EXPECT_TRUE(remembers_after_a_power_cut());
}

using SlowCopyExpectedToFail = SlowCopy;

TEST_F(SlowCopyExpectedToFail, HasALeaseOfFiveSecondsAgoIfPowerFailsAtTheCut) {
  cut(8);
  const bool remembered = remembers_after_a_power_cut();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(remembered), "remembered");
}

}  // namespace
}  // namespace tidemesh::roaming::test
