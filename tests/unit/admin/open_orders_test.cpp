// The known issues of bans, admissions and revocations.
#include <gtest/gtest-spi.h>

#include "records/admissions.hpp"
#include "records/members.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

bool admitted(const LoneSet& router) { return admitted_until(router.set, visitor(1)) > router.context.now; }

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

// Only that member knows what it gave. Revoking it too ends all that bears its name.
TEST(OrdersExpectedToFail, WhatAThiefAdmittedUnderTheIdOfAMemberThatStaysAwayEnds) {
  LoneSet desk;
  LoneSet thief(RouterId::first_of(6).value);
  admit(thief.set, visitor(1), records::kLongestAdmission);
  desk.hear(thief);
  desk.set.merge(records::member_record(6, {}, 1));
  desk.set.merge(records::member_record(5, {.revoked = true}, 2));
  desk.set.merge(records::key_change_record({2, desk.context.settings.keys.at(0)}, 1, {5}));
  desk.run(1h);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(admitted(desk)), "admitted");
}

}  // namespace
}  // namespace tidemesh::test
