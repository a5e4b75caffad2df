#include "daemon/notices_file.hpp"

#include <gtest/gtest-spi.h>

#include "core/sealed.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using admin::Notices;

constexpr Mac kPhone{{2, 0, 0, 0, 0, 1}};

// As 0.3.0 writes the file again, without the record that it skips. It may have had an order for the phone.
Buffer through_last_release(const Buffer& file, const std::optional<std::string>& order = {}) {
  Writer out;
  for (Reader in(checked(file).value()); !in.empty();) {
    Notices::Record record;
    wire::get(in, record);
    if (order && Notices::banned_by(record.key) == kPhone) record = {record.key, record.stamp + 1, *order};
    if (record.key.size() <= Notices::kLongestKey) wire::put(out, record);
  }
  return Writer().u32(checksum(out.bytes())).put(out.bytes()).take();
}

struct NoticesFileTest : testing::Test {
  Notices& notices() { return net[0].admin.notices; }
  Buffer save() { return shell::NoticesFile().save(notices()); }
  void load(const Buffer& file) { EXPECT_TRUE(shell::NoticesFile().load(file, notices())); }
  void start_from(const Buffer& file) {
    net.start(0);
    load(file);
  }
  // A daemon's id is odd, which a test router's need not be.
  void ban() {
    notices().on_message({}, Notices::Records{.bans = admin::BanList().to_ban(RouterId{1}, kPhone, "")});
  }
  void ban_others(size_t count) {
    for (size_t i = 0; i < count; ++i)
      notices().ban({{2, 0, 0, 1, static_cast<uint8_t>(i >> 8), static_cast<uint8_t>(i)}}, "");
  }
  bool banned() { return notices().bans().notes().contains(kPhone); }

  AdminNet net = town(1, 1);
};

TEST_F(NoticesFileTest, ABanThatWasLiftedBeforeGoingBackStaysLifted) {
  ban();
  const Buffer backup = save();
  notices().unban(kPhone);
  start_from(through_last_release(save()));
  load(backup);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFileTest, ABanOutlastsGoingBackAndCanThenBeLiftedForGood) {
  ban();
  const Buffer backup = save();
  start_from(through_last_release(backup));
  EXPECT_TRUE(banned());
  notices().unban(kPhone);
  load(backup);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFileTest, ALaterBanDoesNotRenewOneFromTheLastRelease) {
  notices().on_message({}, Notices::Records{.bans = admin::BanList::from_notice(kPhone, 1, "")});
  notices().on_message({},
                       Notices::Records{.bans = admin::BanList::from_notice({{2, 0, 0, 0, 0, 2}}, 2, "")});
  const Buffer returning = through_last_release(save());
  notices().unban(kPhone);
  load(returning);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFileTest, ARouterThatWentBackAloneDoesNotBringALiftedBanBack) {
  ban();
  const Buffer returning = through_last_release(save());
  notices().unban(kPhone);
  load(returning);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFileTest, NorOneFromTheLastReleaseThatHasHadANewNote) {
  notices().on_message({}, Notices::Records{.bans = admin::BanList::from_notice(kPhone, 1, "")});
  notices().ban(kPhone, "new");
  const Buffer returning = through_last_release(save());
  start_from(returning);
  EXPECT_EQ(notices().bans().notes().at(kPhone), "new");
  notices().unban(kPhone);
  load(returning);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFileTest, WhatTheLastReleaseOrdersMeanwhileCounts) {
  ban();
  const Buffer before = save();
  load(through_last_release(before, ""));
  EXPECT_FALSE(banned());
  load(through_last_release(before));
  EXPECT_FALSE(banned());

  start_from(before);
  notices().unban(kPhone);
  load(through_last_release(before, "!again"));
  EXPECT_TRUE(banned());
}

TEST_F(NoticesFileTest, ABanStandsThoughOnlyOneOfTwoRoutersHadRoomForItsName) {
  ban();
  Writer merged;
  merged.put(checked(through_last_release(save())).value());
  wire::put(merged, Notices::handed_over({{RouterId{1}, 1}, 1}));
  start_from(Writer().u32(checksum(merged.bytes())).put(merged.bytes()).take());
  EXPECT_TRUE(banned());
}

TEST_F(NoticesFileTest, OrThoughARouterThatMissedAnUpgradeBringsItsFormerName) {
  ban();
  start_from(through_last_release(save(), "!again"));
  Writer merged;
  merged.put(checked(through_last_release(save())).value());
  wire::put(merged, Notices::named({{RouterId{1}, 1}, kPhone}, 1));
  start_from(Writer().u32(checksum(merged.bytes())).put(merged.bytes()).take());
  EXPECT_TRUE(banned());
  notices().unban(kPhone);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFileTest, ABanStandsThatWasRepeatedOnTwoSidesWhichWentBackApart) {
  ban();
  const Buffer lone = through_last_release(save(), "!again");
  ban_others(1);
  notices().ban(kPhone, "again");
  start_from(through_last_release(save()));
  load(lone);
  EXPECT_TRUE(banned());
}

TEST_F(NoticesFileTest, OrOnOneOfTwoSidesIfTheOtherHadNoRoomForItsName) {
  ban();
  const Buffer before = save();
  ban_others(admin::BanList::kMostPhones / 2);
  const Buffer crowded = through_last_release(save());
  start_from(before);
  notices().ban(kPhone, "again");
  start_from(through_last_release(save()));
  load(crowded);
  EXPECT_TRUE(banned());
}

TEST_F(NoticesFileTest, ALiftedBanOfTheLastReleaseStaysLiftedBehindANewOne) {
  notices().on_message({}, Notices::Records{.bans = admin::BanList::from_notice(kPhone, 1, "")});
  const Buffer backup = save();
  notices().unban(kPhone);
  notices().on_message({}, Notices::Records{.bans = {.bans = {{{RouterId{1}, 1}, kPhone, 3}}}});
  start_from(through_last_release(save()));
  EXPECT_TRUE(banned());
  notices().unban(kPhone);
  load(backup);
  EXPECT_FALSE(banned());
}

TEST_F(NoticesFileTest, TheMostBansFitInTheLastReleaseAndComeForward) {
  for (const size_t count : {admin::BanList::kMostPhones / 2, admin::BanList::kMostPhones}) {
    net.start(0);
    ban_others(count);
    const Buffer file = through_last_release(save());
    size_t records = 0;
    for (Reader in(checked(file).value()); !in.empty(); ++records) {
      Notices::Record record;
      wire::get(in, record);
    }
    EXPECT_LE(records, admin::BanList::kMostPhones + 1);
    start_from(file);
    EXPECT_EQ(notices().bans().notes().size(), count);
  }
}

struct NoticesFileExpectedToFail : NoticesFileTest {
  bool stays_lifted_among(size_t bans) {
    net.start(0);
    ban_others(bans - 1);
    ban();
    EXPECT_EQ(notices().bans().notes().size(), bans);
    const Buffer returning = through_last_release(save());
    notices().unban(kPhone);
    EXPECT_FALSE(banned());
    load(returning);
    return !banned();
  }
};

TEST_F(NoticesFileExpectedToFail, ARouterThatWentBackAloneWithOver512BansBringsNoLiftedOneBack) {
  ASSERT_TRUE(stays_lifted_among(512));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stays_lifted_among(513)), "stays_lifted_among");
}

TEST_F(NoticesFileExpectedToFail, TwoRoutersThatMissedAnUpgradeAndTheWayBackBringNoLiftedBanBack) {
  const admin::BanList::News first = admin::BanList::from_notice(kPhone, 1, "");
  notices().on_message({}, Notices::Records{.bans = first});
  const Buffer last_to_return = through_last_release(save(), "!again");
  start_from(through_last_release(last_to_return, "!and again"));
  const Buffer district = through_last_release(save());
  const auto stays_lifted = [&](const Buffer& file) {
    start_from(file);
    EXPECT_TRUE(banned());
    notices().unban(kPhone);
    load(last_to_return);
    return !banned();
  };
  ASSERT_TRUE(stays_lifted(district));

  Writer merged;
  merged.put(checked(district).value());
  wire::put(merged, Notices::named(first.bans.front(), 1));
  const Buffer with_former_name = Writer().u32(checksum(merged.bytes())).put(merged.bytes()).take();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stays_lifted(with_former_name)), "stays_lifted");
}

}  // namespace
}  // namespace tidemesh::test
