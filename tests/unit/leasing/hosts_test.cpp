#include <gtest/gtest-spi.h>

#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

struct SideOfASplit : Street {
  SideOfASplit() : Street(12) {}

  // From all over the pool, so that most have their owner across the cut too.
  void walk_across() {
    for (uint16_t number = 1; number <= 8; ++number)
      walkers.push_back(&join(number, address(number * 8000), 0));
    for (Phone* walker : walkers) roam(*walker, 11);
  }

  std::vector<Phone*> walkers;
};

TEST_F(SideOfASplit, RemembersThePhonesThatStandInItAfterAPowerCut) {
  walk_across();
  run(5500ms);
  cut(9);
  cut_power();
  run(5s);
  for (const Phone* walker : walkers) {
    const std::vector<LeaseView> known = posts[11].router->leases(walker->mac);
    ASSERT_EQ(known.size(), 1U);
    EXPECT_EQ(known[0].address, walker->address);
    EXPECT_EQ(known[0].state, LeaseView::State::firm);
  }
}

using ExpectedToFail = SideOfASplit;

TEST_F(ExpectedToFail, ASideRemembersThePhonesThatCameJustBeforeItsPowerCut) {
  walk_across();
  run(500ms);
  const auto known = [&](const Phone* walker) { return !posts[11].router->leases(walker->mac).empty(); };
  ASSERT_TRUE(std::ranges::all_of(walkers, known));
  cut(9);
  cut_power();
  run(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(std::ranges::all_of(walkers, known)), "known");
}

}  // namespace
}  // namespace tidemesh::roaming::test
