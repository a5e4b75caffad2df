// The known issues of bans, admissions and revocations.
#include <gtest/gtest-spi.h>

#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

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

}  // namespace
}  // namespace tidemesh::test
