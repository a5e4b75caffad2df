#include <gtest/gtest-spi.h>

#include "ownership/ring.hpp"
#include "unit/leasing/last_release.hpp"
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// Phone 1 has a firm lease from router 0, in its own arc.
struct Upgrade : Street {
  Upgrade() : Street(11) {
    grow_older(1h);
    const Pool pool = settings(false).pool;
    const RouterId owner = posts[0].router->status().id;
    ownership::Ring ring(pool.first_leasable(), pool.leasable_count(), owner);
    for (Post& post : posts) ring.on_route(post.router->status().id, true, Time{});
    first = &join(1, ring.at(ring.owned_by(owner), 0), 0);
    run(3s);
    EXPECT_EQ(lease(0, *first).state, LeaseView::State::firm);
  }

  Phone& next_holder() {
    Phone& next = join(2, first->address, 5);
    run(3s);
    ask_for_lease(next);
    run(3s);
    EXPECT_EQ(lease(5, next).state, LeaseView::State::firm);
    return next;
  }
  void upgrade_with_no_lease() {
    grow_older(2h);
    run(2min);
    for (Post& post : posts) post.disk = as_the_last_release_wrote(post.disk);
    cut_power();
    run(15s);
  }
  void expect_holder(const Phone& holder) {
    run(15s);
    for (size_t index = 0; index < posts.size(); ++index) EXPECT_TRUE(lease(index, holder).holder) << index;
    EXPECT_EQ(holder.deauthentications, 0);
  }

  Phone* first = nullptr;
};

TEST_F(Upgrade, ADeadLeaseOfARouterThatMissedItTakesNoAddressFromAFirmOne) {
  posts[0].router.reset();
  posts[0].disk = as_the_last_release_wrote(posts[0].disk);
  grow_older(2h);
  const Phone& next = next_holder();
  start(0);
  expect_holder(next);
  cut_power();
  expect_holder(next);
}

TEST_F(Upgrade, NorDoesOneFromABackupThoughTheClockHasBegunAgain) {
  const Buffer backup = as_the_last_release_wrote(posts[0].disk);
  upgrade_with_no_lease();
  const Phone& next = next_holder();
  posts[0].disk = backup;
  start(0);
  expect_holder(next);
  cut_power();
  expect_holder(next);
}

TEST_F(Upgrade, ARunningLeaseIsKeptAndRenewedAsFirm) {
  for (Post& post : posts) post.disk = as_the_last_release_wrote(post.disk);
  cut_power();
  expect_holder(*first);
  EXPECT_GT(lease(10, *first).remaining, 58min);
  cut(0);
  run(10min);
  ask_for_lease(*first);
  run(3s);
  mend(0);
  expect_holder(*first);
  EXPECT_EQ(lease(10, *first).state, LeaseView::State::firm);
  EXPECT_GT(lease(10, *first).remaining, 58min);
}

using UpgradeExpectedToFail = Upgrade;

// The last release forgets the eras, so nothing can date router 0's disk.
TEST_F(UpgradeExpectedToFail, ADeadLeaseOfARouterThatMissedTheWayBackAndTheNextUpgradeTakesNoAddress) {
  posts[0].router.reset();
  grow_older(2h);
  const Phone& next = next_holder();
  for (size_t index = 1; index < posts.size(); ++index)
    posts[index].disk = as_the_last_release_wrote(posts[index].disk);
  cut_power();  // which starts router 0 too
  run(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(lease(5, next).holder), "holder");
}

TEST_F(UpgradeExpectedToFail, ADeadLeaseThatALoneRouterRenewedTakesNoAddress) {
  posts[0].router.reset();
  grow_older(2h);
  const Phone& next = next_holder();
  for (Post& post : posts) post.disk = as_the_last_release_wrote(post.disk);
  cut(0);
  cut_power();
  run(15s);
  const int acks = first->acks;
  ask_for_lease(*first);
  ASSERT_TRUE(run_until(4s, [&] { return first->acks > acks; }));
  mend(0);
  run(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(lease(5, next).holder), "holder");
}

// Its stamps are far ahead of the running lease's, as no lease carried the clock through the upgrade.
struct ClockBegunAgain : Upgrade {
  ClockBegunAgain() {
    grow_older(30min);
    ask_for_lease(*first);
    run(3s);
    backup = as_the_last_release_wrote(posts[0].disk);
    upgrade_with_no_lease();
  }

  Buffer backup;
};

TEST_F(ClockBegunAgain, ADeadLeaseThatHasBeenHeardOfTakesNoAddressAfterABlackout) {
  const Phone& next = next_holder();
  posts[0].disk = backup;
  start(0);
  expect_holder(next);
  cut_power();
  expect_holder(next);
}

TEST_F(ClockBegunAgain, NorDoesOneThatIsRestoredInTheBlackout) {
  const Phone& next = next_holder();
  posts[0].disk = backup;
  cut_power();
  expect_holder(next);
}

}  // namespace
}  // namespace tidemesh::roaming::test
