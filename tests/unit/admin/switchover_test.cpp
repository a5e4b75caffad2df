#include "admin/terms.hpp"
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

TEST(Terms, WorkTogetherIfTheyShareAKeyOrHaveNone) {
  const auto terms = [](std::initializer_list<uint8_t> keys, RouteMode routes = RouteMode::anchored) {
    Settings settings = default_settings();
    settings.routes = routes;
    settings.keys.clear();
    for (const uint8_t key : keys) settings.keys.push_back({key});
    return admin::terms_of(settings);
  };
  EXPECT_EQ(terms({1, 2}), terms({2, 1}));
  EXPECT_LE(terms({1, 2, 3, 4}).size(), admin::Notices::kLongestValue);
  EXPECT_TRUE(admin::work_together(terms({}), terms({})));
  EXPECT_TRUE(admin::work_together(terms({1, 2}), terms({2, 3, 4})));
  for (const std::string& other : {terms({}), terms({3}), terms({1, 2}, RouteMode::plain)}) {
    EXPECT_FALSE(admin::work_together(terms({1, 2}), other)) << other;
    EXPECT_FALSE(admin::work_together(other, terms({1, 2}))) << other;
  }
}

}  // namespace
}  // namespace tidemesh::test
