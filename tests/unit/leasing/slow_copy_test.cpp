#include <gtest/gtest-spi.h>

#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// The last router's disk takes that long for each sync, and it has just copied the table.
struct SlowCopy : Street {
  explicit SlowCopy(Duration each = 1s) : Street(10), sync(each) {
    run(10s);
    resident = &join(1, address(101), 9);
    for (int saves = 0; saves < 2; ++saves) {
      ask_for_lease(*resident);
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
      if (posts[9].saving) synced_at = now() + sync;
      posts[9].saving = now() >= synced_at;
      if (posts[9].saving) synced_at = kNever;
    }
  }
  bool remembers_after_a_power_cut() {
    cut_power();
    run(10s);
    return !posts[9].router->leases(guest->mac).empty();
  }

  Duration sync;
  Time synced_at = kNever;
  const Phone* resident = nullptr;
  const Phone* guest = nullptr;
};

struct FailingCopy : SlowCopy {
  FailingCopy() : SlowCopy(2600ms) {}
};

TEST_F(FailingCopy, IsWrittenOutOfTurnWhenARouterIsLost) {
  cut(8);
  while (posts[9].router->status().routers == 10) run_slowly(10ms);
  run_slowly(100ms);
  EXPECT_TRUE(remembers_after_a_power_cut());
}

TEST_F(SlowCopy, HasALeaseOfFiveSecondsAgoIfPowerFailsAtTheCut) {
  cut(8);
  EXPECT_TRUE(remembers_after_a_power_cut());
}

struct BusyDisk : SlowCopy {
  BusyDisk() : SlowCopy(200ms) {}
  // Another save is always waiting as one ends.
  void run_crowded(Duration length) {
    for (const Time end = now() + length; now() < end; run_slowly(20ms), ++number)
      arrive(stranger(number, address(100 + number)), 9);
  }
  void arrive(Phone& newcomer, size_t at) {
    newcomer.at = at;
    tell(at, newcomer, StationEvent::connected);
    ask_for_lease(newcomer);
  }

  uint16_t number = 10;
};

TEST_F(BusyDisk, StillHasALeaseOfFiveSecondsAgoWhenPowerFails) {
  run_crowded(2s);
  Phone& late = stranger(5, address(105));
  // In so short a street, a later lease file would have a spare copy.
  const Buffer earlier = posts[9].disk;
  arrive(late, 0);
  run_crowded(5s);
  posts[9].disk = earlier;
  guest = &late;
  cut(8);
  EXPECT_TRUE(remembers_after_a_power_cut());
}

using FailingCopyExpectedToFail = FailingCopy;

TEST_F(FailingCopyExpectedToFail, HasALeaseOfFiveSecondsAgoThoughSyncsTakeSeconds) {
  cut(8);
  const bool remembered = remembers_after_a_power_cut();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(remembered), "remembered");
}

}  // namespace
}  // namespace tidemesh::roaming::test
