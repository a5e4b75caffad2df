#include <gmock/gmock.h>

#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct ShorterLeases : Street {
  ShorterLeases() : Street(10) {
    run(10s);
    join(1, address(100), 9);
    run(200s);
    configure = [](Settings& lowered) { lowered.lease = 2min; };
  }
  bool reached() const { return posts[0].forwarded.contains(address(100)); }
};

TEST_F(ShorterLeases, CutOffNoPhoneThatStandsStill) {
  ASSERT_TRUE(reached());
  Settings lowered = settings(false);
  configure(lowered);
  posts[0].router->reconfigure(now(), lowered);
  EXPECT_FALSE(run_until(90s, [&] { return !reached(); }));
}

TEST_F(ShorterLeases, CutOffNoPhoneWhoseLocationComesBeforeItsLease) {
  posts[0].disk.clear();
  start(0);
  run(5s);
  EXPECT_TRUE(reached());
}

struct WiderPool : Street {
  WiderPool() : guest(join(1, address(100), 0)) {
    run(5s);
    configure = [](Settings& grown) { grown.pool.ipv4.length = 15; };
    cut_power();
    run(10s);
  }
  uint32_t mask_at(size_t router) {
    guest.mask = 0;
    roam(guest, router);
    ask_for_lease(guest);
    run_until(5s, [&] { return guest.mask != 0; });
    return guest.mask;
  }

  Phone& guest;
};

TEST_F(WiderPool, ChangesNoAddressesMask) {
  EXPECT_EQ(mask_at(1), 0xffff0000);
  EXPECT_EQ(join(2, address(70'000), 0).mask, 0xfffe0000);
  cut_power();
  run(10s);
  EXPECT_EQ(mask_at(2), 0xffff0000);
}

TEST_F(WiderPool, ChangesNoMaskAtARouterThatIsNewSince) {
  posts[2].disk.clear();
  start(2);
  run(10s);
  EXPECT_EQ(mask_at(2), 0xffff0000);
}

TEST_F(WiderPool, ChangesNoMaskAtTwoNewRoutersThatMetEachOtherFirst) {
  cut(0);
  for (const size_t index : {1, 2}) {
    posts[index].disk.clear();
    start(index);
  }
  run(20s);
  mend(0);
  run(10s);
  for (const size_t index : {0, 1, 2}) EXPECT_EQ(mask_at(index), 0xffff0000) << index;
}

// A district of three, and spares that it has never heard of.
struct Spares : Street, testing::WithParamInterface<size_t> {
  static constexpr size_t kFirst = 3;

  Spares() : Street(kFirst + GetParam()) {
    cut(kFirst - 1);
    for (Post& post : posts) {
      post.router.reset();
      post.disk.clear();
    }
  }
  void start_with(uint8_t pool_length, size_t first, size_t end) {
    configure = [=](Settings& chosen) { chosen.pool.ipv4.length = pool_length; };
    for (size_t index = first; index < end; ++index) start(index);
    run(20s);
  }
  void expect_the_same_mask_everywhere(Phone& resident) {
    const uint32_t told = resident.mask;
    for (size_t index = 0; index < posts.size(); ++index) {
      resident.mask = 0;
      roam(resident, index);
      ask_for_lease(resident);
      run_until(5s, [&] { return resident.mask != 0; });
      EXPECT_EQ(resident.mask, told) << index;
    }
  }
};

TEST_P(Spares, ThatOnceHadASmallerPoolChangeNoMask) {
  start_with(16, 0, kFirst);
  Phone& resident = join(1, address(100), 2);
  for (const uint8_t length : {24, 16}) start_with(length, kFirst, posts.size());
  mend(kFirst - 1);
  run(10s);
  expect_the_same_mask_everywhere(resident);
}

TEST_P(Spares, LearnThatThePoolHasGrown) {
  start_with(24, 0, kFirst);
  Phone& resident = join(1, address(100), 2);
  start_with(16, 0, posts.size());
  mend(kFirst - 1);
  run(10s);
  expect_the_same_mask_everywhere(resident);
}

TEST_P(Spares, ChangeNoMaskThoughTheyFirstMeetTheDistrictAfterABlackout) {
  start_with(16, 0, kFirst);
  Phone& resident = join(1, address(100), 0);
  for (const uint8_t length : {24, 16}) start_with(length, kFirst, posts.size());
  mend(kFirst - 1);
  cut_power();
  run(10s);
  expect_the_same_mask_everywhere(resident);
}

INSTANTIATE_TEST_SUITE_P(TwoOrEleven, Spares, testing::Values(2, 11));

struct NewResolver : Street {
  static constexpr Ipv4 kOld{0x0a000001};

  NewResolver() : Street(1) {
    tick = 50ms;
    chosen.dns = {kOld};
    configure = [this](Settings& given) { given = chosen; };
    start(0);
    run(20s);
    join(1, address(100), 0);
    chosen.dns = {Ipv4{0x0a000002}};
    chosen.lease = 2min;
  }
  void expect_it_kept_for_the_old_lease() {
    run(59min);
    EXPECT_THAT(posts[0].router->former_resolvers(), ElementsAre(Prefix::of(kOld, 32)));
    run(70s);
    EXPECT_THAT(posts[0].router->former_resolvers(), IsEmpty());
    start(0);
    EXPECT_THAT(posts[0].router->former_resolvers(), IsEmpty());
  }

  Settings chosen = settings(false);
};

TEST_F(NewResolver, ByAReloadLeavesTheOldOneOpen) {
  posts[0].router->reconfigure(now(), chosen);
  expect_it_kept_for_the_old_lease();
}

TEST_F(NewResolver, ByARestartLeavesTheOldOneOpen) {
  start(0);
  expect_it_kept_for_the_old_lease();
}

}  // namespace
}  // namespace tidemesh::roaming::test
