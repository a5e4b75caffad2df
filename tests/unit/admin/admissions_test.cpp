#include "records/admissions.hpp"

#include "records/expiring_file.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using records::admit;
using records::ExpiringFile;
using records::RecordSet;

Duration left(const RecordSet& set, uint64_t number) {
  return std::max(admitted_until(set, visitor(number)), set.context().now) - set.context().now;
}

auto about(Duration length) { return testing::AllOf(testing::Ge(length), testing::Le(length + 3s)); }

constexpr Duration kWall = 57 * 365 * 24h;

// As the daemon does it, with a wall clock that is so far out.
void order(RecordSet& set, uint64_t number, Seconds length, Duration error = 0s) {
  set.consult_wall_clock(kWall + set.context().now.time_since_epoch() + error, false);
  admit(set, visitor(number), length);
}

class Admissions : public testing::Test {
 protected:
  RecordSet& at(size_t router) { return net_[router].admin.records; }
  void split() {
    net_.run(5s);
    net_.cut(1, 2);
    net_.run(5s);
  }
  void merge() {
    net_.mend(1, 2);
    net_.run(20s);
    EXPECT_TRUE(records_agree(net_));
  }
  // Their ends are spread over a day.
  void fill(uint32_t count) {
    for (uint32_t i = 0; i < count; ++i) admit(at(0), visitor(1000 + i), 25h + Seconds(23h) * i / count);
    ASSERT_TRUE(net_.run_until([this] { return records_agree(net_); }, 2min));
  }
  void restart_east(Duration off) {
    const Buffer disk = ExpiringFile(at(3), {}).whole();
    for (const size_t router : {2, 3}) net_.kill(router);
    net_.run(off);
    for (const size_t router : {2, 3}) {
      net_.start(router);
      const ExpiringFile loaded(at(router), disk);
    }
  }

  AdminNet net_ = town(4, 1);
};

TEST_F(Admissions, EndAtOneTimeEverywhereAndAreThenForgotten) {
  admit(at(0), visitor(1), 1min);
  net_.run(20s);
  for (size_t i = 0; i < net_.size(); ++i) EXPECT_THAT(left(at(i), 1), about(40s));
  LoneSet later;
  later.set.hear_clock(at(3).clock());
  later.set.merge(at(3).find(records::admission_of(visitor(1))).value());
  later.run(records::kOrderRemembered + 2min);
  EXPECT_EQ(later.set.expiring(), 0U);
}

TEST_F(Admissions, OneThatWasCutShortDoesNotComeBackFromBeyondASplit) {
  for (const int number : {1, 2}) admit(at(0), visitor(number), 24h);
  split();
  admit(at(0), visitor(1), 0s);
  admit(at(0), visitor(2), 10s);
  net_.run(5min);
  merge();
  EXPECT_EQ(left(at(3), 1) + left(at(3), 2), 0s);
}

TEST_F(Admissions, OfTwoOrdersAcrossASplitTheLaterWinsWhateverItsEnd) {
  for (const int number : {1, 2, 3}) order(at(0), number, 1h);
  split();
  order(at(3), 1, 7 * 24h, 24h);
  order(at(3), 2, 7 * 24h);
  order(at(3), 2, 0s);
  order(at(3), 3, 7 * 24h);
  net_.run(100ms);
  order(at(0), 1, 0s);
  order(at(0), 2, 24h, -24h);
  order(at(0), 3, 1s);
  net_.run(5min);
  merge();
  EXPECT_EQ(left(at(3), 1) + left(at(3), 3), 0s);
  EXPECT_THAT(left(at(3), 2), about(24h - 320s));
}

TEST_F(Admissions, OfTwoOrdersWithOneStampTheShorterWins) {
  admit(at(0), visitor(1), 24h);
  split();
  admit(at(3), visitor(1), 48h);
  admit(at(0), visitor(1), 0s);
  merge();
  EXPECT_EQ(left(at(3), 1), 0s);
}

TEST_F(Admissions, AnOrderOfTheLastReleaseReplacesTheOneThatItHadSeen) {
  order(at(0), 1, 24h);
  net_.run(5s);
  records::Record ending = at(3).find(records::admission_of(visitor(1))).value();
  const Buffer early = Writer().varint(++ending.ends).take();
  ending.value.assign(early.begin(), early.end());
  at(3).merge(ending);
  net_.run(5s);
  EXPECT_EQ(left(at(0), 1), 0s);
}

TEST_F(Admissions, NoVersionPinsAnOrder) {
  at(0).hear({.name = records::admission_of(visitor(1)), .version = UINT32_MAX, .ends = at(0).after(48h)});
  for (const Seconds length : {Seconds(1h), Seconds(2h)}) {
    net_.run(5s);
    order(at(3), 1, length);
    net_.run(5s);
    EXPECT_THAT(left(at(0), 1), about(length - 5s));
  }
}

TEST_F(Admissions, OneFromAfterAPowerCutKeepsItsLengthThroughARestartAndAMerge) {
  order(at(0), 1, 1h);
  split();
  restart_east(10min);
  order(at(3), 2, 5min);
  restart_east(0s);
  merge();
  EXPECT_THAT(left(at(0), 1), about(50min - 30s));
  EXPECT_THAT(left(at(0), 2), about(5min - 20s));
}

TEST_F(Admissions, WithNoWallClockOnlyOneFromBetweenTwoBlackoutsIsMovedAtTheMerge) {
  const auto order_with_no_clock = [this](size_t router, uint64_t number, Seconds length) {
    at(router).consult_wall_clock(0s, false);
    admit(at(router), visitor(number), length);
  };
  order_with_no_clock(0, 1, 1h);
  split();
  restart_east(10min);
  order_with_no_clock(3, 2, 5min);
  restart_east(0s);
  const Buffer disk = ExpiringFile(at(0), {}).whole();
  for (const size_t router : {0, 1}) {
    net_.start(router);
    const ExpiringFile loaded(at(router), disk);
  }
  merge();
  EXPECT_THAT(left(at(0), 1), about(50min - 30s));
  EXPECT_THAT(left(at(0), 2), about(5min - 20s));
}

TEST_F(Admissions, ASideThatLostPowerAndHasNoWallClockStillGivesTheLaterOrder) {
  order(at(0), 1, 1h);
  split();
  restart_east(10min);
  order(at(0), 1, 24h);
  net_.run(5s);
  order(at(3), 1, 0s, -kWall);
  merge();
  EXPECT_EQ(left(at(0), 1), 0s);
}

TEST_F(Admissions, ASideWhoseClockWasBehindKeepsItsAdmissionsWhole) {
  split();
  admit(at(0), visitor(1), 1h);
  net_.run(10min);
  admit(at(3), visitor(2), 5min);
  merge();
  for (size_t i = 0; i < net_.size(); ++i) {
    EXPECT_THAT(left(at(i), 1), about(50min - 20s));
    EXPECT_THAT(left(at(i), 2), about(5min - 20s));
  }
}

TEST_F(Admissions, AMergeSendsLittleMoreThanTheDifference) {
  fill(50'000);
  split();
  for (uint32_t i = 0; i < 200; ++i) admit(at(i % 2 == 0 ? 0 : 3), visitor(i), 24h);
  admit(at(0), visitor(20'000), 0s);
  net_.run(5s);
  const uint64_t before = admin_bytes(net_);
  merge();
  EXPECT_EQ(at(3).expiring(), 50'200U);
  EXPECT_LT(admin_bytes(net_) - before, 20'000U);
}

TEST_F(Admissions, APullBringsLittleThatTheRouterHasThoughAllEndTogether) {
  for (uint32_t i = 0; i < 20'000; ++i) admit(at(0), visitor(1000 + i), 24h);
  ASSERT_TRUE(net_.run_until([this] { return records_agree(net_); }, 1min));
  split();
  for (uint32_t i = 0; i < 6; ++i)
    at(i % 2 == 0 ? 0 : 3)
        .merge({.name = records::admission_of(visitor(i)),
                .ends = at(0).find(records::admission_of(visitor(1000))).value().ends});
  net_.run(5s);
  const uint64_t before = admin_bytes(net_);
  merge();
  EXPECT_EQ(at(3).expiring(), 20'006U);
  EXPECT_LT(admin_bytes(net_) - before, 25'000U);
}

TEST_F(Admissions, AnEmptyRouterGetsOneCopyAndFirstWhatCannotWait) {
  net_ = town(4, 3);
  fill(50'000);
  records::ban(at(0), visitor(1), "");
  const Mac last = Mac::of(0xfeff'ffff'ffff);
  admit(at(0), last, 1h);
  net_.run(5s);
  net_.start(3);
  const uint64_t before = admin_bytes(net_);
  ASSERT_TRUE(net_.run_until([&] { return net_.peek(3).admin.replicator.catching_up(); }, 10s));
  net_[3].admin.replicator.ask_for(records::admission_of(last));
  net_.run(1s);
  EXPECT_TRUE(net_[3].admin.replicator.catching_up());
  EXPECT_GT(admitted_until(at(3), last), net_.now());
  EXPECT_EQ(banned_phones(at(3)).size(), 1U);
  merge();
  EXPECT_LT(admin_bytes(net_) - before, 20U * 50'000);
}

TEST_F(Admissions, WhatCannotWaitIsAskedForAgainOnceThereIsALink) {
  net_ = town(4, 3);
  fill(50'000);
  const Mac last = Mac::of(0xfeff'ffff'ffff);
  admit(at(0), last, 1h);
  net_.run(5s);
  net_.start(3);
  net_[3].admin.replicator.ask_for(records::admission_of(last));
  ASSERT_TRUE(net_.run_until([&] { return net_.peek(3).admin.replicator.catching_up(); }, 10s));
  net_.run(1s);
  EXPECT_TRUE(net_[3].admin.replicator.catching_up());
  EXPECT_GT(admitted_until(at(3), last), net_.now());
}

TEST_F(Admissions, ARushedOneOutrunsTheBusyNews) {
  net_ = town(12, 1);
  for (uint32_t i = 0; i < 100; ++i) {
    admit(at(i % net_.size()), visitor(1000 + i), 1h);
    net_.run(50ms);
  }
  for (const int number : {1, 2}) admit(at(0), visitor(number), 1h);
  net_[0].admin.replicator.rush(records::admission_of(visitor(1)), {net_.context(11).id});
  net_.run(300ms);
  EXPECT_GT(left(at(11), 1), 0s);
  EXPECT_EQ(left(at(11), 2), 0s);
}

TEST_F(Admissions, RoutersAgreeAfterRandomCutsAndRestarts) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    net_ = town(6, 2, seed);
    Random random(seed);
    for (int step = 0; step < 40; ++step) {
      const size_t router = random.below(net_.size());
      for (uint64_t count = random.chance(0.1) ? 3000 : 3; count > 0; --count)
        admit(at(router), visitor(random.below(5000)), Seconds(random.below(3) * random.below(1000)));
      const size_t a = random.below(net_.size() - 2);
      const size_t b = a + 1 + random.below(2);
      (random.chance(0.5) ? net_.wire(a, b) : net_.wire(b, a)).up = random.chance(0.5);
      if (random.chance(0.1)) net_.start(random.below(net_.size()));
      net_.run(random.between(0s, random.chance(0.2) ? 30s : 1s));
    }
    for (size_t a = 0; a + 2 < net_.size(); ++a) {
      net_.mend(a, a + 1);
      net_.mend(a, a + 2);
    }
    net_.run(30s);
    EXPECT_TRUE(net_.run_until([this] { return records_agree(net_); }, 5s)) << seed;
  }
}

// The rest of a page, and one for the file system's own books.
constexpr size_t kWornBySync = 8192;

// A router that writes whatever it is told to.
struct ExpiringRecordsOnDisk : testing::Test {
  void run(Duration time) {
    router.run(time);
    const std::optional<ExpiringFile::Write> write = file.next_write();
    if (!write) return;
    carry_out(*write, disk);
    worn += write->bytes.size() + kWornBySync;
  }
  Duration left_after_power_cut(uint64_t number) const {
    LoneSet restarted;
    const ExpiringFile loaded(restarted.set, disk);
    return left(restarted.set, number);
  }

  LoneSet router;
  ExpiringFile file{router.set, {}};
  Buffer disk;
  size_t worn = 0;
};

TEST_F(ExpiringRecordsOnDisk, NothingIsWrittenBeforeTheFirstOrAfterTheLast) {
  run(1h);
  EXPECT_EQ(worn, 0U);
  admit(router.set, visitor(1), 1h);
  run(0s);
  EXPECT_THAT(left_after_power_cut(1), about(1h));
  const size_t with_one = disk.size();
  run(records::kOrderRemembered + 1h);
  EXPECT_LT(disk.size(), with_one);
  worn = 0;
  run(24h);
  EXPECT_EQ(worn, 0U);
}

TEST_F(ExpiringRecordsOnDisk, APowerCutAddsAtMostAQuarterOfAnHourBesideItsOwnLength) {
  admit(router.set, visitor(1), 2h);
  for (int minute = 0; minute < 100; ++minute) run(1min);
  EXPECT_THAT(left_after_power_cut(1), testing::AllOf(testing::Ge(20min), testing::Le(35min)));
  file.hurry();
  run(0s);
  EXPECT_THAT(left_after_power_cut(1), about(20min));
}

TEST_F(ExpiringRecordsOnDisk, OnlyAnAdmissionThatIsReliedOnGoesAheadOfTheRation) {
  for (int number = 1; number <= 50; ++number) {
    admit(router.set, visitor(number), 1h);
    run(0s);
  }
  router.set.rely_on(records::admission_of(visitor(1)));
  run(0s);
  EXPECT_EQ(left_after_power_cut(50), 0s);
  router.set.rely_on(records::admission_of(visitor(50)));
  run(0s);
  EXPECT_THAT(left_after_power_cut(50), about(1h));
}

TEST_F(ExpiringRecordsOnDisk, ATornWriteCostsOnlyItself) {
  for (const int number : {1, 2, 3}) {
    admit(router.set, visitor(number), 1h);
    run(0s);
    if (number == 2) disk.pop_back();
  }
  EXPECT_THAT(left_after_power_cut(1), about(1h));
  EXPECT_EQ(left_after_power_cut(2), 0s);
  EXPECT_THAT(left_after_power_cut(3), about(1h));
}

TEST_F(ExpiringRecordsOnDisk, ABusyDayCostsAWriteEveryFiveSecondsAndLosesOnlyTheLastFive) {
  constexpr uint32_t kVisitors = 50'000;
  for (uint32_t i = 0; i < 3 * kVisitors; ++i) {
    admit(router.set, visitor(i), 24h);
    run(Duration(24h) / kVisitors);
  }
  EXPECT_LT(worn / 3, 3'000'000U + size_t{24h / 5s} * kWornBySync);
  EXPECT_LT(disk.size(), 50 * kVisitors);
  EXPECT_GT(left_after_power_cut(3 * kVisitors - 3), 23h);
}

}  // namespace
}  // namespace tidemesh::test
