#include <gtest/gtest-spi.h>

#include <set>

#include "leasing/store.hpp"
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

struct Eras : Street {
  Eras() : Street(10) {}

  std::set<table::Era> on_the_disks() {
    std::set<table::Era> eras;
    for (Post& post : posts) {
      Context context(settings(false), post, {1}, 1, Time{});
      const table::Clock clock(context);
      for (const table::Claim& record : leasing::Store(context, clock, post.disk).recall()) {
        if (!record.ended()) eras.insert(record.deadline.era);
      }
    }
    return eras;
  }
};

TEST_F(Eras, RoutersThatStartWithinATickSaveTheirFirstLeasesByOneClock) {
  for (int trial = 0; trial < 20; ++trial) {
    for (Post& post : posts) post.router.reset();
    for (size_t index = 0; index < posts.size(); ++index) {
      posts[index].disk.clear();
      start(index);
      run(2ms * (1 + trial));
    }
    run(8s);
    join(1, address(100), 0);
    join(2, address(200), 9);
    EXPECT_EQ(on_the_disks().size(), 1U);
  }
}

TEST_F(Eras, ADiskIsDatedAgainWhenItsRouterJoinsAnOlderClock) {
  run(10s);
  cut(0);
  posts[0].disk.clear();
  start(0);
  run(8s);
  join(1, address(100), 0);
  join(2, address(200), 9);
  ASSERT_EQ(on_the_disks().size(), 2U);
  mend(0);
  run(10s);
  EXPECT_EQ(on_the_disks().size(), 1U);
}

// Router 0 goes off with a lease on its disk, which runs out. Router 9 has had power for longer than the
// rest.
struct FormerEra : Eras {
  FormerEra() {
    cut(8);
    run(10s);
    for (size_t index = 0; index < 9; ++index) start(index);
    run(10s);
    join(1, address(100), 0).awake = false;
    posts[0].router.reset();
    mend(8);
    run(5s);
    grow_older(2h);
  }
};

TEST_F(FormerEra, IsPassedOnThoughEveryRouterThatKnewItRestartsInTurn) {
  for (size_t index = 1; index < posts.size(); ++index) {
    start(index);
    run(5s);
  }
  start(0);
  run(10s);
  for (Post& post : posts) EXPECT_TRUE(post.router->leases(phone(1)).empty());
}

TEST_F(FormerEra, DatesADiskWhoseRouterStartsAlone) {
  cut(0);
  start(0);
  run(10s);
  ASSERT_FALSE(posts[0].router->leases(phone(1)).empty());
  mend(0);
  run(15s);
  for (Post& post : posts) EXPECT_TRUE(post.router->leases(phone(1)).empty());
}

struct ErasExpectedToFail : Street {
  ErasExpectedToFail() : Street(3, true) {}
};

TEST_F(ErasExpectedToFail, APrefixThatWasAdvertisedFromAnOldDiskStaysLeased) {
  Phone& guest = join(1, address(100), 0);
  posts[0].router.reset();
  grow_older(2h);
  cut(0);
  start(0);
  run(10s);
  guest.prefixes = 0;
  roam(guest, 0);
  run(2s);
  ASSERT_EQ(guest.prefixes, 1U);
  guest.awake = false;
  mend(0);
  start(0);
  run(15s);
  const bool leased = !posts[1].router->leases(guest.mac).empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(leased), "leased");
}

}  // namespace
}  // namespace tidemesh::roaming::test
