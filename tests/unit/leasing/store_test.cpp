#include "leasing/store.hpp"

#include <gtest/gtest.h>

#include "support/network.hpp"

namespace tidemesh::leasing {
namespace {

Claim ended(Claim lease) {
  lease.state = Claim::State::revoked;
  lease.ended_at = 10;
  return lease;
}

// One life of a router, on a file that outlasts it.
struct Life : test::RecordingHost {
  explicit Life(Buffer& disk, Time start = Time{} + 1h)
      : file(disk), context(test::default_settings(), *this, {1}, 1, start), store(context, clock, disk) {}

  void save(Bytes bytes, bool replace) override {
    if (replace && error.empty()) file.clear();
    // A failed append leaves half of itself behind.
    if (!replace || error.empty()) {
      file.insert(file.end(), bytes.begin(), bytes.end() - (error.empty() ? 0 : bytes.size() / 2));
    }
    ++syncs;
    replaced = replace;
  }

  Claim lease(uint32_t number, Seconds length = 1h) const {
    return {table::until_for(context.now, length),
            context.settings.pool.at(2 + number),
            7,
            9,
            0,
            Mac{{2, 0, 0, 0, 0, 1}},
            Claim::State::firm};
  }
  bool sync(const std::vector<Claim>& records) {
    size_t saved = 0;
    for (const Claim& record : records) store.save(record, [&](bool ok) { saved += ok ? 1 : 0; });
    context.timers.run(context.now);
    EXPECT_EQ(saved, 0U) << "answered before the sync";
    store.on_saved(error);
    return saved == records.size();
  }

  void run(Duration length) {
    for (const Time end = context.now + length; context.now < end; context.now += 100ms)
      context.timers.run(context.now);
  }

  Buffer& file;
  Context context;
  table::Clock clock{context};
  Store store;
  std::string error;
  int syncs = 0;
  bool replaced = false;  // by the last write
};

TEST(Store, ALapseOutlastsRestartsForAsLongAsItsAddressRests) {
  Buffer disk;
  {
    Life life(disk);
    ASSERT_TRUE(life.sync({life.lease(0, 10s)}));
    life.context.now += 1min;
    ASSERT_TRUE(life.sync({life.lease(1)}));
  }
  // Each life's first write replaces the file.
  for (const size_t lapses : {1, 1, 1, 0}) {
    Life life(disk);
    EXPECT_EQ(life.store.lapsed().size(), lapses);
    EXPECT_EQ(life.store.recall().size(), 1U);
    life.context.now += 50s;
    ASSERT_TRUE(life.sync({life.lease(1)}));
  }
}

TEST(Store, DowntimeDoesNotCountButUptimeDoes) {
  Buffer disk;
  {
    Life life(disk);
    ASSERT_TRUE(life.sync({life.lease(0)}));
    life.context.now += 10min;
    ASSERT_TRUE(life.sync({life.lease(1)}));
  }
  Life later(disk, Time{} + 500h);
  const std::vector<Claim> recalled = later.store.recall();
  ASSERT_EQ(recalled.size(), 2U);
  EXPECT_EQ(recalled[0].until, table::until_for(later.context.now, 50min));
  EXPECT_EQ(recalled[1].until, table::until_for(later.context.now, 60min));
  EXPECT_TRUE(recalled[0].firm());
}

// Written by 0.1.0: a firm lease, and a minute later a tentative one and a release.
TEST(Store, OpensAFileOfTheFirstRelease) {
  using namespace std::string_view_literals;
  constexpr auto kFile =
      "\x74\x69\x64\x65\x6d\x65\x73\x68\x00\x01\xcc\x36\xf6\xad\xa7\x1b\x64\x40\x00\x02\x00\x00\x00\x07"
      "\x00\x00\x00\x09\x02\x00\x00\x00\x00\x01\x01\x00\x00\x00\x00\x00\x00\x0e\x1c\x52\xf6\xb9\xd7\xa7"
      "\x1b\x64\x40\x00\x03\x00\x00\x00\x07\x00\x00\x00\x09\x02\x00\x00\x00\x00\x02\x00\x00\x00\x00\x3c"
      "\x00\x00\x00\xc0\x5a\xa8\x95\x46\xa7\x1b\x64\x40\x00\x04\x00\x00\x00\x07\x00\x00\x00\x09\x02\x00"
      "\x00\x00\x00\x03\x02\x00\x00\x00\x3c\x00\x00\x0e\x1c\xbb\x62\x52\xf8"sv;
  Buffer disk(kFile.begin(), kFile.end());
  Life life(disk);
  const std::vector<Claim> recalled = life.store.recall();
  EXPECT_TRUE(life.problems.empty());
  ASSERT_EQ(recalled.size(), 3U);
  const std::array states{Claim::State::firm, Claim::State::tentative, Claim::State::revoked};
  const std::array<Seconds, 3> left{59min, 2min, 59min};
  for (uint8_t i = 0; i < 3; ++i) {
    EXPECT_EQ(recalled[i].address, life.lease(i).address);
    EXPECT_EQ(recalled[i].phone, (Mac{{2, 0, 0, 0, 0, static_cast<uint8_t>(i + 1)}}));
    EXPECT_EQ(std::pair(recalled[i].generation, recalled[i].renewed), std::pair(7U, 9U));
    EXPECT_EQ(recalled[i].state, states[i]);
    EXPECT_EQ(recalled[i].until, table::until_for(life.context.now, left[i]));
  }
}

TEST(Store, ADeadlineIsThatOfTheClockWhichFirstSavedIt) {
  Buffer disk;
  Life life(disk);
  ASSERT_TRUE(life.sync({life.lease(0)}));
  const table::Reading deadline = life.clock.reading_at(life.lease(0).until);
  Life second(disk, Time{} + 500h);
  second.clock.resume(1'000'000);
  ASSERT_TRUE(second.sync({second.lease(1)}));
  const std::vector<Claim> recalled = Life(disk).store.recall();
  EXPECT_EQ(recalled.at(0).deadline, deadline);
  EXPECT_EQ(recalled.at(1).deadline.era, second.clock.era());
  EXPECT_NE(deadline.era, second.clock.era());
}

TEST(Store, AnOutageDoesNotLengthenTheNextRenewalOnTheDisk) {
  Buffer disk;
  Life life(disk);
  ASSERT_TRUE(life.sync({life.lease(0)}));
  Claim renewal = life.lease(0, 1h + 1min);
  ++renewal.renewed;

  Life second(disk, life.context.now + 50min);
  second.clock.observe(life.clock.reading_at(second.context.now));
  second.store.on_era_joined();
  second.store.note(renewal);
  ASSERT_TRUE(second.sync({second.lease(1)}));
  EXPECT_EQ(Life(disk).store.recall().at(0).deadline, life.clock.reading_at(renewal.until));
}

TEST(Store, ALeaseThatEndedBeforeTheFilesClockBeganIsNotWrittenAgain) {
  Buffer disk;
  Life life(disk);
  ASSERT_TRUE(life.sync({life.lease(0)}));

  Life second(disk, life.context.now + 5h);
  second.clock.observe(life.clock.reading_at(second.context.now));
  second.store.on_era_joined();
  ASSERT_TRUE(second.sync({second.lease(1)}));
  const std::vector<Claim> recalled = Life(disk).store.recall();
  ASSERT_EQ(recalled.size(), 1U);
  EXPECT_EQ(recalled[0].address, second.lease(1).address);
}

TEST(Store, ASpentLeaseIsNotWrittenAgainBeforeTheTableSweepsIt) {
  Buffer disk;
  Life life(disk);
  Claim spent = life.lease(0);
  spent.until = life.context.now - 5h;
  life.store.note(spent);
  ASSERT_TRUE(life.sync({life.lease(1)}));
  EXPECT_EQ(Life(disk).store.recall().size(), 1U);
}

TEST(Store, ALeaseThatTurnsOutToBeOverLeavesTheFile) {
  Buffer disk;
  Life life(disk);
  ASSERT_TRUE(life.sync({life.lease(0)}));

  Life second(disk, life.context.now + 5h);
  second.clock.observe(life.clock.reading_at(second.context.now));
  second.store.on_era_joined();
  second.run(6s);
  EXPECT_TRUE(Life(disk).store.recall().empty());
}

TEST(Store, ADiskWhoseWritesAllFinishLateStaysFailing) {
  Buffer disk;
  Life life(disk);
  life.store.save(life.lease(0), [](bool) {});
  for (int write = 0; write < 3; ++write) {
    life.run(25s);
    life.store.on_saved({});
    EXPECT_NE(life.store.error(), "");
  }
  for (const int before = life.syncs; life.syncs == before;) life.run(100ms);
  life.store.on_saved({});
  EXPECT_EQ(life.store.error(), "");
}

TEST(Store, ClaimsThatDifferOnlyInTheirNonceAreBothKept) {
  Buffer disk;
  {
    Life life(disk);
    Claim twin = life.lease(0);
    twin.nonce = 3000;
    ASSERT_TRUE(life.sync({life.lease(0), twin}));
  }
  const std::vector<Claim> recalled = Life(disk).store.recall();
  ASSERT_EQ(recalled.size(), 2U);
  EXPECT_EQ(recalled[1].nonce, 3000);
}

TEST(Store, RecordsThatComeTogetherShareASync) {
  Buffer disk;
  Life life(disk);
  ASSERT_TRUE(life.sync({life.lease(0), life.lease(1), life.lease(2)}));
  EXPECT_EQ(life.syncs, 1);
}

TEST(Store, AFailureIsReportedAndSpoilsNothing) {
  Buffer disk;
  Life life(disk);
  ASSERT_TRUE(life.sync({life.lease(0)}));
  life.error = "No space left on device";
  EXPECT_FALSE(life.sync({life.lease(1)}));
  ASSERT_EQ(life.problems.size(), 1U);
  EXPECT_NE(life.problems[0].find("No space"), std::string::npos);
  life.error.clear();
  ASSERT_TRUE(life.sync({life.lease(2)}));
  Life later(disk);
  const std::vector<Claim> recalled = later.store.recall();
  ASSERT_EQ(recalled.size(), 2U) << "a lease that was never acknowledged must not come back";
  EXPECT_EQ(recalled[0].address, life.lease(0).address);
  EXPECT_EQ(recalled[1].address, life.lease(2).address);
  EXPECT_TRUE(later.problems.empty());
}

TEST(Store, AWriteThatHangsHasFailedAndSoDoAllBehindIt) {
  Buffer disk;
  Life life(disk);
  life.store.set_ring({}, 0);
  ASSERT_TRUE(life.sync({}));
  life.syncs = 0;
  std::vector<bool> answers;
  const auto save = [&](uint32_t number) {
    life.store.save(life.lease(number), [&](bool saved) { answers.push_back(saved); });
    life.run(1s);
  };
  save(0);
  save(1);
  life.run(2s);
  EXPECT_TRUE(answers.empty());
  EXPECT_NE(life.store.error(), "");
  life.run(2s);
  save(2);
  EXPECT_EQ(answers, std::vector(3, false));
  EXPECT_NE(life.store.error().find("has not finished"), std::string::npos);
  EXPECT_EQ(life.syncs, 1) << "the disk takes one write at a time";

  life.store.on_saved({});
  ASSERT_TRUE(life.sync({}));
  ASSERT_TRUE(life.sync({life.lease(3)}));
  EXPECT_EQ(life.store.error(), "");
  EXPECT_EQ(Life(disk).store.recall().size(), 1U) << "what was given up must not stay on the disk";
}

TEST(Store, AReplacementThatHangsHasFailedAfterTheTimeOfTwoSyncs) {
  Buffer disk;
  Life life(disk);
  std::optional<bool> answer;
  life.store.save(life.lease(0), [&](bool saved) { answer = saved; });
  life.run(2100ms);
  ASSERT_TRUE(life.replaced);
  EXPECT_NE(life.store.error(), "");
  life.run(7800ms);
  EXPECT_EQ(answer, std::nullopt) << "each of its two syncs has an append's 5 s";
  life.run(150ms);
  EXPECT_EQ(answer, false);
}

TEST(Store, ADiskThatIsTooSlowOnlyToReplaceTheFileGoesOnSaving) {
  Buffer disk;
  Life life(disk);
  int saved = 0;
  for (uint32_t number = 0; number < 10; ++number) {
    life.store.save(life.lease(number), [&](bool ok) { saved += ok ? 1 : 0; });
    life.run(100ms);
    life.run(life.replaced ? 5400ms : 2700ms);
    life.store.on_saved({});
  }
  EXPECT_GE(saved, 8);
  EXPECT_EQ(life.store.error(), "");
}

TEST(Store, NoSaveIsGivenUpWhenASlowDiskReplacesItsFile) {
  Buffer disk;
  Life life(disk);
  bool saved = false;
  life.store.save(life.lease(0), [&](bool ok) { saved = ok; });
  for (int write = 0; write < 3; ++write) {
    const int before = life.syncs;
    life.run(100ms);
    if (life.syncs == before) break;
    life.run(life.replaced ? 5400ms : 2700ms);
    life.store.on_saved({});
  }
  EXPECT_TRUE(saved);
}

TEST(Store, AnOldEndingEndsNoOtherClaimHoweverLongItHasLainOnTheDisk) {
  Buffer disk;
  Life life(disk);
  Claim ending = life.lease(0);
  ending.renewed = ending.ended_at = 900;
  ending.state = Claim::State::revoked;
  ASSERT_TRUE(life.sync({ending}));
  const Time granted = life.context.now + 5s;

  Life later(disk, granted + 2min);
  Claim running = life.lease(0);
  running.nonce = 5;
  running.until = table::until_for(granted, 1h);
  const Claim recalled = later.store.recall().at(0);
  EXPECT_FALSE(supersedes(recalled, running));
  EXPECT_TRUE(supersedes(recalled, life.lease(0)));
}

TEST(Store, APauseOfTheRouterIsNoFaultOfItsDisk) {
  Buffer disk;
  Life life(disk);
  life.store.save(life.lease(0), [](bool saved) { EXPECT_TRUE(saved); });
  life.context.timers.run(life.context.now);
  life.context.timers.run(life.context.now += 1min);
  life.store.on_saved({});
  EXPECT_TRUE(life.problems.empty());
}

TEST(Store, OneSlowWriteDoesNotSlowTheRetriesAfterIt) {
  Buffer disk;
  Life life(disk);
  life.store.save(life.lease(0), [](bool) {});
  life.run(4s);
  life.store.on_saved({});
  EXPECT_LE(life.store.sync_time(), 1s);
}

TEST(Store, AQuietRouterFindsThatItsDiskIsMended) {
  Buffer disk;
  Life life(disk);
  life.error = "No space left on device";
  EXPECT_FALSE(life.sync({life.lease(0)}));
  life.error.clear();
  life.run(11s);
  ASSERT_EQ(life.syncs, 2);
  life.store.on_saved({});
  EXPECT_EQ(life.store.error(), "");
}

// A start on a file with one lease, where nothing can replace it.
struct Cramped : testing::Test {
  static Buffer file_with_a_lease() {
    Buffer file;
    Life first(file);
    first.sync({first.lease(0)});
    return file;
  }
  bool save(uint32_t number, const std::string& append_error = {}) {
    std::optional<bool> saved;
    life.store.save(life.lease(number), [&](bool ok) { saved = ok; });
    life.error = kNoSpace;
    life.run(100ms);
    life.error = append_error;
    life.store.on_saved(kNoSpace);
    for (int append = 0; append < 2 && !saved; ++append) life.store.on_saved(append_error);
    return saved.value();
  }

  static constexpr const char* kNoSpace = "No space left on device";
  Buffer disk = file_with_a_lease();
  Life life{disk};
};

TEST_F(Cramped, ADiskWithNoRoomForASecondCopyGoesOnSaving) {
  disk.insert(disk.end(), {0xa7, 0x23, 0x64});  // a torn tail
  EXPECT_TRUE(save(1));
  EXPECT_TRUE(save(2));
  EXPECT_EQ(life.store.error(), "");
  EXPECT_EQ(Life(disk).store.recall().size(), 3U);
  ASSERT_TRUE(life.sync({life.lease(3)}));
  EXPECT_TRUE(life.replaced) << "once there is room";
}

TEST_F(Cramped, AnEndingAndTheRingOutlastAFailedAppend) {
  life.store.note_ending(ended(life.lease(0)));
  life.store.set_ring(std::array{5U, 6U}, 509);
  const Buffer before = disk;
  EXPECT_FALSE(save(1, kNoSpace));
  disk = before;
  EXPECT_TRUE(save(2));
  Life later(disk);
  const std::vector<Claim> recalled = later.store.recall();
  ASSERT_EQ(recalled.size(), 2U);
  EXPECT_TRUE(recalled[0].ended());
  EXPECT_EQ(later.store.routers().size(), 2U);
}

TEST_F(Cramped, ARouterThatIsBackIsNoLongerAbsent) {
  life.store.set_ring(std::array{5U, 6U}, 509, {{5, 23h}, {6, 2h}});
  EXPECT_TRUE(save(1));
  ASSERT_EQ(Life(disk).store.absences().size(), 2U);
  life.store.set_ring(std::array{5U, 6U}, 509, {{6, 2h}});
  EXPECT_TRUE(save(2));
  EXPECT_EQ(Life(disk).store.absences(), (ownership::Ring::Absences{{6, 2h}}));
}

TEST_F(Cramped, NothingIsAppendedToAFileWithAnotherClock) {
  life.store.absorb(file_with_a_lease());
  EXPECT_FALSE(save(1));
}

TEST(Store, AFullFileStillTakesRenewalsAndRefusesTheRestAloud) {
  Buffer disk;
  Life life(disk);
  const auto lease = [&](uint32_t number) {
    Claim record = life.lease(number % 1024);
    record.nonce = number / 1024;
    return record;
  };
  uint32_t next = 0;
  while (next < 131072) {
    std::vector<Claim> batch(4096);
    for (Claim& record : batch) record = lease(next++);
    ASSERT_TRUE(life.sync(batch));
  }
  EXPECT_TRUE(life.sync({lease(0)}));
  std::optional<bool> answer;
  life.store.save(lease(next), [&](bool saved) { answer = saved; });
  life.run(1s);
  EXPECT_EQ(answer, false);
  EXPECT_EQ(life.problems.size(), 1U);

  // After a restart, a renewal has a fresh nonce.
  Life restarted(disk);
  EXPECT_TRUE(restarted.sync({lease(next)}));

  Buffer empty;
  Life before_its_disk(empty);
  before_its_disk.store.absorb(disk);
  EXPECT_EQ(before_its_disk.store.recall().size(), next + 1);
}

TEST(Store, TheFileStaysSmall) {
  Buffer disk;
  Life life(disk);
  size_t largest = 0;
  for (uint32_t i = 0; i < 20'000; ++i) {
    life.context.now += 1s;
    ASSERT_TRUE(life.sync({life.lease(i, 100s)}));
    largest = std::max(largest, disk.size());
  }
  EXPECT_LT(largest, 64'000U);
}

TEST(Store, AnEndingRidesWithTheNextWrite) {
  Buffer disk;
  Life life(disk);
  Claim record = life.lease(0);
  ASSERT_TRUE(life.sync({record}));
  record.state = Claim::State::revoked;
  life.store.note(record);
  life.context.timers.run(life.context.now);
  EXPECT_EQ(life.syncs, 1);
  ASSERT_TRUE(life.sync({life.lease(1)}));
  EXPECT_TRUE(Life(disk).store.recall().front().ended());
}

TEST(Store, AnEndingAlsoEndsWhatThePhoneLeftBehindByADiscover) {
  Buffer disk;
  Life life(disk);
  ASSERT_TRUE(life.sync({life.lease(0)}));
  life.context.now += 31s;
  Claim ending = life.lease(0);
  ending.nonce = 77;
  ending.renewed = ending.ended_at = 200;
  ending.state = Claim::State::revoked;
  life.store.note_ending(ending);
  life.run(6s);
  EXPECT_EQ(Life(disk).store.recall().at(0).state, Claim::State::revoked);
}

TEST(Store, ATentativeRenewalLeavesAFirmLeaseFirm) {
  for (const bool firm_first : {true, false}) {
    Buffer disk;
    Life life(disk);
    Claim tentative = life.lease(0, 2min);
    tentative.renewed += 100;
    tentative.state = Claim::State::tentative;
    ASSERT_TRUE(life.sync(firm_first ? std::vector{life.lease(0), tentative}
                                     : std::vector{tentative, life.lease(0)}));
    EXPECT_TRUE(Life(disk).store.recall().at(0).firm());
  }
}

TEST(Store, ALoanIsKeptUntilItEnds) {
  Buffer disk;
  Life life(disk);
  Claim loan = life.lease(0);
  loan.state = Claim::State::lent;
  ASSERT_TRUE(life.sync({loan}));
  EXPECT_EQ(Life(disk).store.recall().at(0).state, Claim::State::lent);
  life.store.forget_loan(loan);
  ASSERT_TRUE(life.sync({life.lease(1)}));
  EXPECT_EQ(Life(disk).store.recall().size(), 1U);
}

TEST(Store, ANoteIsWrittenWithinHalfAMinute) {
  Buffer disk;
  Life life(disk);
  life.store.note(life.lease(0));
  life.context.timers.run(life.context.now += 30s);
  EXPECT_EQ(Life(disk).store.recall().size(), 1U);
}

TEST(Store, KeepsTheRing) {
  Buffer disk;
  Life life(disk);
  std::vector<uint32_t> routers;
  for (uint32_t i = 0; i < 1200; ++i) routers.push_back(i * 13001);
  life.store.set_ring(routers, 509);
  ASSERT_TRUE(life.sync({life.lease(0)}));
  EXPECT_TRUE(std::ranges::equal(Life(disk).store.routers(), routers));
  EXPECT_EQ(Life(disk).store.agreed_size(), 509U);
}

TEST(Store, TheEndOfALoanDoesNotEndTheClaimThatFollowedIt) {
  Buffer disk;
  Life life(disk);
  Claim loan = life.lease(0);
  loan.state = Claim::State::lent;
  ASSERT_TRUE(life.sync({loan}));
  life.store.save(life.lease(0), [](bool) {});
  life.context.timers.run(life.context.now);
  life.store.forget_loan(loan);
  life.store.on_saved({});
  ASSERT_TRUE(life.sync({life.lease(1)}));
  EXPECT_TRUE(Life(disk).store.recall().at(0).firm());
}

}  // namespace
}  // namespace tidemesh::leasing
