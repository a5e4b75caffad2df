#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

TEST(Switchover, PasswordsLeaveRoomForEveryRememberedLabel) {
  AdminNet net = town(1, 1);
  constexpr size_t kRemembered = admin::Switchover::kRemembered;
  for (size_t i = 0; i <= kRemembered; ++i) {
    for (const char* start : {"", "#"}) net[0].admin.switchover.order(start + std::to_string(i));
  }
  const std::vector<admin::Notices::Record> orders = net[0].admin.notices.starting_with("s");
  EXPECT_EQ(orders.size(), 2 * kRemembered);
  for (size_t i = 0; i <= kRemembered; ++i)
    EXPECT_EQ(std::ranges::count(orders, std::to_string(i), &admin::Notices::Record::value), i > 0) << i;
}

}  // namespace
}  // namespace tidemesh::test
