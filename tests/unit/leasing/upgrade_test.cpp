#include <gtest/gtest-spi.h>

#include "ownership/ring.hpp"
#include "unit/leasing/old_files.hpp"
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
    for (Post& post : posts) post.disk = without_deadlines(post.disk);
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
  posts[0].disk = without_deadlines(posts[0].disk);
  grow_older(2h);
  const Phone& next = next_holder();
  start(0);
  expect_holder(next);
}

TEST_F(Upgrade, ADeadLeaseFromABackupTakesNoAddressThoughTheClockHasBegunAgain) {
  const Buffer backup = without_deadlines(posts[0].disk);
  upgrade_with_no_lease();
  const Phone& next = next_holder();
  posts[0].disk = backup;
  start(0);
  expect_holder(next);
}

TEST_F(Upgrade, ARunningLeaseIsKeptAndRenewedAsFirm) {
  for (Post& post : posts) post.disk = without_deadlines(post.disk);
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

// After a blackout both leases are recalled, and the dead one has the higher generation.
struct UpgradeExpectedToFail : Upgrade {
  void expect_loss_in_a_blackout(const Phone& holder) {
    cut_power();
    run(15s);
    const bool kept = lease(5, holder).holder;
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(kept), "kept");
  }
  void expect_loss_to_a_lease_that_had_lost(const Buffer& disk) {
    const Phone& next = next_holder();
    posts[0].disk = disk;
    start(0);
    expect_holder(next);
    expect_loss_in_a_blackout(next);
  }
  // Its stamps are far ahead of the next lease's, as no lease carries the clock through the upgrade.
  Buffer backup_of_a_renewal() {
    grow_older(30min);
    ask_for_lease(*first);
    run(3s);
    return without_deadlines(posts[0].disk);
  }
};

TEST_F(UpgradeExpectedToFail, ADeadLeaseOfARouterThatMissedItStillLosesAfterABlackout) {
  posts[0].router.reset();
  const Buffer disk = without_deadlines(posts[0].disk);
  grow_older(2h);
  expect_loss_to_a_lease_that_had_lost(disk);
}

TEST_F(UpgradeExpectedToFail, ADeadLeaseFromABackupStillLosesAfterABlackout) {
  const Buffer backup = without_deadlines(posts[0].disk);
  upgrade_with_no_lease();
  expect_loss_to_a_lease_that_had_lost(backup);
}

TEST_F(UpgradeExpectedToFail, ADeadRenewalFromABackupStillLosesAfterABlackout) {
  const Buffer backup = backup_of_a_renewal();
  upgrade_with_no_lease();
  expect_loss_to_a_lease_that_had_lost(backup);
}

TEST_F(UpgradeExpectedToFail, ADeadLeaseThatIsRestoredInABlackoutTakesNoAddress) {
  const Buffer backup = backup_of_a_renewal();
  upgrade_with_no_lease();
  const Phone& next = next_holder();
  posts[0].disk = backup;
  expect_loss_in_a_blackout(next);
}

TEST_F(UpgradeExpectedToFail, ALeaseFromBeforeEveryDiskWasLostStillLosesAfterABlackout) {
  const Buffer backup = posts[0].disk;
  for (Post& post : posts) post.disk.clear();
  cut_power();
  run(15s);
  expect_loss_to_a_lease_that_had_lost(backup);
}

}  // namespace
}  // namespace tidemesh::roaming::test
