#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// The last two routers keep their power in a split, so the others' clock is behind at the merge.
struct LaggingSide : Street {
  LaggingSide() : Street(10) {
    walker = &join(1, address(500), 0);
    run(5s);
    cut(7);
    for (size_t index = 0; index <= 7; ++index) posts[index].router.reset();
    run(60s);
    roam(*walker, 9);
    run(5s);
  }
  void restore_power() {
    for (size_t index = 0; index <= 7; ++index) start(index);
    run(10s);
  }
  bool places_it_at(size_t index, size_t host) const {
    const auto location = lease(index, *walker).location;
    return location && location->router == posts[host].router->status().id;
  }
  bool all_place_it_at(size_t host, size_t routers) const {
    for (size_t index = 0; index < routers; ++index) {
      if (!places_it_at(index, host)) return false;
    }
    return true;
  }

  Phone* walker = nullptr;
};

TEST_F(LaggingSide, NoRouterThereFollowsAnOlderLocationOfAPhoneThatCrossed) {
  restore_power();
  roam(*walker, 0);
  run(5s);
  mend(7);
  EXPECT_FALSE(run_until(10s, [&] { return !all_place_it_at(0, 8); }));
  EXPECT_TRUE(all_place_it_at(0, 10));
}

// Router 0 goes on serving its last daemon's phone, which it has not seen.
TEST_F(LaggingSide, HoldsDoNotAddUpAlongAPathIfTheHostConcedes) {
  posts[0].served = {{walker->address, walker->mac}};
  restore_power();
  ASSERT_TRUE(all_place_it_at(0, 8));
  mend(7);
  ASSERT_TRUE(run_until(5s, [&] { return places_it_at(7, 9); }));
  EXPECT_TRUE(run_until(2s, [&] { return all_place_it_at(9, 10); }));
}

// Catch-up brings it both of the phone's last locations.
TEST_F(Street, ARouterThatStartsHoldsNoLocationBack) {
  Phone& walker = join(1, address(500), 0);
  for (const size_t to : {1, 0}) {
    run(10s);
    roam(walker, 1 - to);
    run(500ms);
    roam(walker, to);
    run(100ms);
    start(2);
    run(5s);
    const auto counters = posts[2].router->status().counters;
    EXPECT_TRUE(!counters.contains("locations_held") || counters.at("locations_held") == 0) << to;
  }
}

}  // namespace
}  // namespace tidemesh::roaming::test
