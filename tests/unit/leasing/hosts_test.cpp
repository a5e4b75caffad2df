#include "leasing/store.hpp"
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

TEST_F(SideOfASplit, RemembersThePhonesThatCameJustBeforeItsPowerCut) {
  walk_across();
  run(500ms);
  const auto known = [&](const Phone* walker) { return !posts[11].router->leases(walker->mac).empty(); };
  ASSERT_TRUE(std::ranges::all_of(walkers, known));
  cut(9);
  cut_power();
  run(5s);
  EXPECT_TRUE(std::ranges::all_of(walkers, known));
}

// The phones stay on the side that has no power.
struct LitSide : SideOfASplit {
  LitSide() {
    for (uint16_t number = 1; number <= 150; ++number)
      walkers.push_back(&join(number, address(number * 400), 0));
    run(6s);
  }
  void light_only_the_last(size_t routers) {
    for (Post& post : posts) post.router.reset();
    for (size_t index = posts.size() - routers; index < posts.size(); ++index) start(index);
    run(6s);
  }
  size_t held_at(size_t index) const {
    return std::ranges::count_if(walkers, [&](const Phone* walker) {
      return std::ranges::any_of(posts[index].router->leases(walker->mac), &LeaseView::holder);
    });
  }
};

TEST_F(LitSide, RemembersEveryLeaseThatItKnewThroughTwoPowerCuts) {
  for (const size_t routers : {3, 1}) {
    light_only_the_last(routers);
    EXPECT_EQ(held_at(11), walkers.size());
  }
}

TEST_F(SideOfASplit, RemembersALeaseThatOnlyItsCopiesHaveThroughTwentyPowerCuts) {
  const Phone& guest = join(1, address(100), 0);
  run(5s);
  cut(9);
  for (uint16_t cuts = 0; cuts < 20; ++cuts) {
    for (const size_t index : {10, 11}) start(index);
    run(6s);
    join(200 + cuts, address(1001 + cuts), 11);
    run(2s);
  }
  EXPECT_FALSE(posts[11].router->leases(guest.mac).empty());
}

TEST_F(LitSide, RemembersRenewalsAndEndings) {
  grow_older(40min);
  ask_for_lease(*walkers[0]);
  send(*walkers[1], naming(DhcpType::decline, walkers[1]->mac, walkers[1]->address).frame());
  run(15s);
  light_only_the_last(1);
  EXPECT_GT(lease(11, *walkers[0]).remaining, 59min);
  EXPECT_EQ(lease(11, *walkers[1]).state, LeaseView::State::declined);
  EXPECT_LT(lease(11, *walkers[2]).remaining, 21min);
}

struct TenRouters : Street {
  TenRouters() : Street(10) { run(10s); }
  void black_out_the_last_alone() {
    cut(8);
    cut_power();
    run(10s);
  }
};

TEST_F(TenRouters, RememberALeaseThatTheyHeardOfJustBeforeAPowerCut) {
  join(1, address(100), 0);
  run(1s);
  const Phone& guest = join(2, address(101), 0);
  run(1s);
  ASSERT_TRUE(lease(9, guest).holder);
  black_out_the_last_alone();
  EXPECT_FALSE(posts[9].router->leases(guest.mac).empty());
}

TEST_F(TenRouters, RememberEveryRenewalOfACrowdThroughAPowerCut) {
  std::vector<const Phone*> crowd;
  for (uint16_t number = 1; number <= 800; ++number) crowd.push_back(&join(number, address(number * 80), 0));
  grow_older(40min);
  for (const Phone* guest : crowd) ask_for_lease(*guest);
  const auto renewed = [&] {
    return std::ranges::count_if(crowd,
                                 [&](const Phone* guest) { return lease(9, *guest).remaining > 59min; });
  };
  run(5s);
  ASSERT_EQ(renewed(), 800);
  black_out_the_last_alone();
  EXPECT_EQ(renewed(), 800);
}

TEST_F(TenRouters, RememberALeaseThatHasJustComeAfterAQuietSpell) {
  join(1, address(100), 0);
  run(10s);
  const Phone& guest = join(2, address(101), 0);
  const auto known = [&] { return !posts[9].router->leases(guest.mac).empty(); };
  ASSERT_TRUE(run_until(1s, known));
  black_out_the_last_alone();
  EXPECT_TRUE(known());
}

TEST_F(TenRouters, WriteTheirCopiesAtOnceWhenOneOfThemIsLost) {
  for (uint16_t number = 1; number <= 30; ++number) {
    join(number, address(100 + number), 0);
    run(300ms);
  }
  const Buffer before = posts[9].copy;
  ASSERT_TRUE(run_until(5s, [&] { return posts[9].copy != before; }));
  const Phone& guest = join(99, address(100), 0);
  const auto known = [&] { return !posts[9].router->leases(guest.mac).empty(); };
  ASSERT_TRUE(run_until(1s, known));
  cut(8);
  ASSERT_TRUE(run_until(5s, [&] { return posts[9].router->status().routers < 10; }));
  run(10ms);
  black_out_the_last_alone();
  EXPECT_TRUE(known());
}

TEST_F(TenRouters, GetBackAtTheMergeALeaseThatTheyHadNoTimeToWrite) {
  const Phone& guest = join(2, address(101), 0);
  const auto known = [&] { return !posts[9].router->leases(guest.mac).empty(); };
  ASSERT_TRUE(run_until(1s, known));
  black_out_the_last_alone();
  mend(8);
  EXPECT_TRUE(run_until(10s, known));
}

TEST_F(TenRouters, RememberTheirLeasesThoughThePoolGrows) {
  const Phone& guest = join(2, address(101), 0);
  run(1s);
  const auto known = [&] { return !posts[9].router->leases(guest.mac).empty(); };
  ASSERT_TRUE(known());
  configure = [](Settings& grown) { grown.pool.ipv4.length = 15; };
  black_out_the_last_alone();
  EXPECT_TRUE(known());
}

TEST_F(LitSide, PassesThemOnToARouterWithAnEmptyDisk) {
  light_only_the_last(2);
  posts[9].disk.clear();
  start(9);
  ASSERT_TRUE(run_until(20s, [&] { return posts[9].router->status().ready; }));
  EXPECT_EQ(held_at(9), walkers.size());
}

struct LitSideWithOneSoundCopy : LitSide {
  void add_phones_up_to(uint16_t last) {
    for (uint16_t number = 151; number <= last; ++number)
      walkers.push_back(&join(number, address(number * 20 + 1), 0));
    run(6s);
    for (Post& post : posts) post.router.reset();
  }
  void expect_every_lease_when_ready(std::vector<size_t> routers) {
    const auto judged = [&](size_t index) {
      if (!posts[index].router->status().ready) return false;
      EXPECT_EQ(held_at(index), walkers.size()) << index;
      return true;
    };
    EXPECT_TRUE(run_until(20s, [&] {
      std::erase_if(routers, judged);
      return routers.empty();
    }));
  }
};

TEST_F(LitSideWithOneSoundCopy, IsNotReadyWhereTheCopyIsMissing) {
  add_phones_up_to(3000);
  for (const size_t index : {7, 8, 9, 10}) posts[index].copy.clear();
  for (const size_t index : {7, 8, 9, 10}) start(index);
  run(1s);
  start(11);
  expect_every_lease_when_ready({7, 8, 9, 10});
}

TEST_F(LitSideWithOneSoundCopy, IsNotReadyWhereTheCopyIsALittleStale) {
  for (const size_t index : {9, 10, 11}) posts[index].router.reset();
  add_phones_up_to(155);
  for (const size_t index : {8, 9, 10, 11}) start(index);
  expect_every_lease_when_ready({9, 10, 11});
}

TEST_F(LitSideWithOneSoundCopy, TakesNoFadeForTheEndOfAFetch) {
  add_phones_up_to(3000);
  posts[10].copy.clear();
  for (const size_t index : {10, 11}) start(index);
  ASSERT_TRUE(run_until(20s, [&] { return posts[11].router->status().ready; }));
  cut(10);
  EXPECT_FALSE(run_until(3300ms, [&] { return posts[10].router->status().ready; }));
  mend(10);
  expect_every_lease_when_ready({10});
}

TEST_F(LitSideWithOneSoundCopy, ServesThoughThatCopyIsLostInTheFetch) {
  add_phones_up_to(3000);
  for (const size_t index : {9, 10}) posts[index].copy.clear();
  for (const size_t index : {9, 10, 11}) start(index);
  ASSERT_TRUE(run_until(20s, [&] { return posts[11].router->status().ready; }));
  posts[11].router.reset();
  EXPECT_TRUE(
      run_until(7s, [&] { return posts[9].router->status().ready && posts[10].router->status().ready; }));
}

TEST_F(Street, ADeadRoutersSeatIsForgottenThoughTheOthersRestartTwiceADay) {
  const auto seats = [&] {
    Context context(settings(false), posts[0], {1}, 1, Time{});
    return leasing::Store(context, table::Clock(context), posts[0].disk).routers().size();
  };
  posts[2].router.reset();
  for (int hour = 1; hour <= 30; ++hour) {
    grow_older(1h);
    if (hour % 12 < 2) start(hour % 12);
    run(5s);
    if (hour == 23) {
      EXPECT_EQ(seats(), 3U);
    }
  }
  EXPECT_EQ(seats(), 2U);
}

TEST_F(Street, ARouterThatHasJustComeBackKeepsItsSeatThroughAPowerCutInASplit) {
  posts[2].router.reset();
  run(10s);
  for (int hour = 1; hour <= 23; ++hour) grow_older(1h);
  start(2);
  run(10s);
  cut(1);
  cut_power();
  run(10s);
  for (int hour = 1; hour <= 2; ++hour) grow_older(1h);
  Context context(settings(false), posts[0], {1}, 1, Time{});
  EXPECT_EQ(leasing::Store(context, table::Clock(context), posts[0].disk).routers().size(), 3U);
}

}  // namespace
}  // namespace tidemesh::roaming::test
