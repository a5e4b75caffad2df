// The known issues of bans, admissions and revocations.
#include <gtest/gtest-spi.h>

#include "records/admissions.hpp"
#include "records/members.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

bool admitted(const LoneSet& router) { return admitted_until(router.set, visitor(1)) > router.context.now; }

TEST(OrdersExpectedToFail, AnAdmissionWithNoWallClockOutlastsARestartAndAMerge) {
  LoneSet portal;
  admit(portal.set, visitor(1), 1h);
  LoneSet restarted;
  const records::ExpiringFile loaded(restarted.set, records::ExpiringFile(portal.set, {}).whole());
  restarted.set.hear_clock(2h, {.time = 2h});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(admitted(restarted)), "admitted");
}

TEST(OrdersExpectedToFail, NoOldDiskRevivesABanWhoseLiftingIsForgotten) {
  LoneSet desk;
  LoneSet spare(3);
  records::ban(desk.set, visitor(1), "");
  spare.hear(desk);
  records::unban(desk.set, visitor(1));
  for (uint32_t run = 0; run < records::RecordSet::kMost[records::RecordSet::withdrawn].records; ++run)
    desk.set.merge({.name = {records::Kind::ban, 101 + 2 * run, 1}, .version = 10 + run, .void_from = 1});
  desk.hear(spare);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(banned_phones(desk.set).empty()), "banned_phones");
}

// No router may void a ban by itself there.
TEST(OrdersExpectedToFail, ASignedUnbanAfterABlackoutBeatsAnEarlierBanBeyondTheSplit) {
  LoneSet west(1);
  LoneSet east(3);
  for (LoneSet* side : {&west, &east}) {
    side->set.consult_wall_clock(24h, false);
    records::ban(side->set, visitor(1), "");
    side->run(1h);
  }
  records::unban(east.set, visitor(1));
  east.set.hear_clock(west.set.clock(), west.set.stamp());
  east.hear(west);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(banned_phones(east.set).empty()), "banned_phones");
}

TEST(OrdersExpectedToFail, WhatAThiefAdmittedUnderAnotherIdEndsWithItsRevocation) {
  LoneSet desk;
  LoneSet thief(RouterId::first_of(6).value);
  admit(thief.set, visitor(1), records::kLongestAdmission);
  desk.hear(thief);
  desk.set.merge(records::member_record(5, {.revoked = true}, 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(admitted(desk)), "admitted");
}

TEST(OrdersExpectedToFail, AnAdmissionOutlastsTheOrdersOfTwoThieves) {
  LoneSet desk(RouterId::first_of(1).value);
  admit(desk.set, visitor(1), 1h);
  for (const uint32_t id : {5, 6}) {
    LoneSet thief(RouterId::first_of(id).value);
    thief.hear(desk);
    admit(thief.set, visitor(1), 2h);
    desk.hear(thief);
  }
  for (const uint32_t id : {5, 6}) desk.set.merge(records::member_record(id, {.revoked = true}, 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(admitted(desk)), "admitted");
}

}  // namespace
}  // namespace tidemesh::test
