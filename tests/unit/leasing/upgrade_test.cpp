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
struct UpgradeAndBlackout : Upgrade {
  void expect_holder_after_blackouts(const Phone& holder) {
    cut_power();
    expect_holder(holder);
    cut_power();
    expect_holder(holder);
  }
  void expect_it_to_lose_for_good(const Buffer& disk) {
    const Phone& next = next_holder();
    posts[0].disk = disk;
    start(0);
    expect_holder(next);
    expect_holder_after_blackouts(next);
  }
  Buffer back_up_and_lose_every_disk() {
    Buffer backup = posts[0].disk;
    for (Post& post : posts) post.disk.clear();
    cut_power();
    run(15s);
    return backup;
  }
  // Its stamps are far ahead of the next lease's, as no lease carries the clock through the upgrade.
  Buffer backup_of_a_renewal() {
    grow_older(30min);
    ask_for_lease(*first);
    run(3s);
    return without_deadlines(posts[0].disk);
  }
};

TEST_F(UpgradeAndBlackout, ADeadLeaseOfARouterThatMissedItStillLosesAfterABlackout) {
  posts[0].router.reset();
  const Buffer disk = without_deadlines(posts[0].disk);
  grow_older(2h);
  expect_it_to_lose_for_good(disk);
}

TEST_F(UpgradeAndBlackout, ADeadLeaseFromABackupStillLosesAfterABlackout) {
  const Buffer backup = without_deadlines(posts[0].disk);
  upgrade_with_no_lease();
  expect_it_to_lose_for_good(backup);
}

TEST_F(UpgradeAndBlackout, ADeadRenewalFromABackupStillLosesAfterABlackout) {
  const Buffer backup = backup_of_a_renewal();
  upgrade_with_no_lease();
  expect_it_to_lose_for_good(backup);
}

TEST_F(UpgradeAndBlackout, ADeadLeaseThatIsRestoredInABlackoutTakesNoAddress) {
  const Buffer backup = backup_of_a_renewal();
  upgrade_with_no_lease();
  const Phone& next = next_holder();
  posts[0].disk = backup;
  expect_holder_after_blackouts(next);
}

TEST_F(UpgradeAndBlackout, ALeaseFromBeforeEveryDiskWasLostStillLosesAfterABlackout) {
  expect_it_to_lose_for_good(back_up_and_lose_every_disk());
}

// Routers 0 and 1 have the owner's lease, and router 2 its rival. Only router 0 keeps the running record.
TEST_F(Street, ALeaseThatLostOnlyUntilItsRunningRecordCameWinsAfterABlackout) {
  cut(1);
  run(5s);
  Phone& owner = stranger(1, {});
  send(owner, Dhcp{.type = DhcpType::discover, .from = owner.mac, .options = {{80, {}}}}.frame());
  run(2s);
  owner.address = posts[0].router->leases(owner.mac).at(0).address;
  const Phone& rival = join(2, owner.address, 2);
  cut(0);
  start(1);
  mend(1);
  run(10s);
  ASSERT_TRUE(lease(2, rival).holder);
  ASSERT_FALSE(lease(2, owner).holder);
  mend(0);
  run(10s);
  ASSERT_TRUE(lease(2, owner).holder);
  cut_power();
  run(10s);
  EXPECT_TRUE(lease(2, owner).holder);
}

// A limit: the disks would be the same if the other routers' were the backups.
using BackupExpectedToFail = UpgradeAndBlackout;

TEST_F(BackupExpectedToFail, ALeaseFromBeforeEveryDiskWasLostLosesThoughRestoredInABlackout) {
  const Buffer backup = back_up_and_lose_every_disk();
  const Phone& next = next_holder();
  posts[0].disk = backup;
  cut_power();
  run(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(lease(5, next).holder), "holder");
}

}  // namespace
}  // namespace tidemesh::roaming::test
