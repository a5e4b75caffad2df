#include "history/daily_totals.hpp"

#include <gtest/gtest.h>

#include "core/sealed.hpp"

namespace tidemesh::shell {
namespace {

using std::chrono::days;

constexpr Day kDay{days(20'823)};

// A daemon that gets one visitor an hour.
struct Lamppost {
  void until(WallTime end) {
    for (; now < end; totals.count(now += 1h, reading)) {
      reading.recorded_ms += 1h / 1ms;
      ++reading.visitors;
    }
  }

  WallTime now;
  DailyTotals totals;
  Totals reading;
};

TEST(DailyTotals, EachOfThirtyFiveDaysHasItsOwn) {
  Lamppost run{kDay - days(100)};
  run.until(kDay + 5h);
  for (Day day = kDay - DailyTotals::kKept; day < kDay; day += days(1))
    EXPECT_EQ(run.totals.sum(day, day), (Totals{days(1) / 1ms, 24}));
  EXPECT_EQ(run.totals.sum(kDay - days(1), kDay).visitors, 29);
  EXPECT_LT(run.totals.file().size(), 2000);
}

TEST(DailyTotals, AWrongClockErasesNoneOfThem) {
  Lamppost run{kDay - days(100)};
  run.until(kDay);
  for (const Day wrong : {Day(), kDay + days(4000)}) {
    run.now = wrong;
    run.until(wrong + days(2));
  }
  EXPECT_EQ(run.totals.sum(kDay - DailyTotals::kKept, kDay).visitors, 35 * 24);
}

TEST(DailyTotals, WhatAPowerCutLosesIsMissingFromTheTimeToo) {
  Lamppost first{kDay};
  first.until(kDay + 10h);
  const Buffer saved = first.totals.file();
  first.until(kDay + 11h);
  Lamppost second{kDay + 13h};
  ASSERT_TRUE(second.totals.merge(saved));
  second.until(kDay + 24h);
  EXPECT_EQ(second.totals.sum(kDay, kDay), (Totals{21h / 1ms, 21}));
  ASSERT_TRUE(second.totals.merge(saved));
  EXPECT_EQ(second.totals.sum(kDay, kDay).visitors, 21);
}

TEST(DailyTotals, ADayThatCameTwiceHidesNoGapInAnother) {
  Lamppost run{kDay};
  run.until(kDay + 24h);
  run.now = kDay;
  run.until(kDay + 30h);
  EXPECT_EQ(run.totals.sum(kDay, kDay + days(1)).recorded_ms, 30h / 1ms);
}

TEST(DailyTotals, ACountThatBeginsAgainGoesOnAdding) {
  Totals sum{.bytes_up = 900};
  sum.add({.bytes_up = 50}, {.bytes_up = 900});
  EXPECT_EQ(sum.bytes_up, 950);
}

TEST(DailyTotals, ADamagedOrLaterFileChangesNothing) {
  Lamppost run{kDay};
  run.until(kDay + 2h);
  const Buffer file = run.totals.file();
  DailyTotals totals;
  for (size_t at = 0; at < file.size(); ++at) {
    Buffer damaged = file;
    damaged[at] ^= 1;
    EXPECT_FALSE(totals.merge(damaged));
  }
  Buffer contents(file.begin() + 8, file.end());
  EXPECT_FALSE(totals.merge(seal(Bytes(contents).first(contents.size() - 1))));
  contents[0] = 2;
  EXPECT_FALSE(totals.merge(seal(contents)));
  EXPECT_EQ(totals.sum(kDay, kDay), Totals());
}

TEST(RoamMeter, ARoamThatIsNeverConfirmedCountsOnce) {
  RoamMeter meter;
  const Time start = Time() + 1h;
  meter.begin({1}, start);
  meter.begin({2}, start);
  meter.end({1}, start + 15ms);
  meter.end({1}, start + 45ms);
  EXPECT_EQ(meter.times(start + 9s).all(), 1);
  const RoamTimes overdue = meter.times(start + 11s);
  EXPECT_EQ(overdue.counts.back(), 1);
  EXPECT_EQ(overdue.percentile_ms(0.5), 12.5);
  EXPECT_EQ(overdue.over(2000), 0);
  meter.end({2}, start + 1min);
  EXPECT_EQ(meter.times(start + 1min).counts, overdue.counts);
  meter.begin({3}, start + 1min);
  meter.abandon({3});
  meter.abandon({3});
  EXPECT_EQ(meter.times(start + 1h).counts.back(), 2);
}

}  // namespace
}  // namespace tidemesh::shell
