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

// Phone 1 has a firm lease from router 0, and has gone.
struct DeadLease : Eras {
  DeadLease() {
    grow_older(1h);
    gone = &join(1, address(100), 0);
    run(3s);
    ask_for_lease(*gone);
    run(3s);
    gone->awake = false;
  }
  void black_out() {
    cut_power();
    run(15s);
  }
  void expect_that_nobody_has_it() {
    for (Post& post : posts) {
      for (const LeaseView& view : post.router->leases(gone->mac))
        EXPECT_LE(view.remaining, 0s) << "it runs again";
    }
  }

  Phone* gone = nullptr;
};

TEST_F(DeadLease, StaysDeadIfItsRouterWentOffAfterABlackout) {
  black_out();
  posts[0].router.reset();
  grow_older(2h);
  start(0);
  run(10s);
  expect_that_nobody_has_it();
}

TEST_F(DeadLease, StaysDeadIfItWasRenewedAfterTheBlackout) {
  black_out();
  grow_older(10min);
  ask_for_lease(*gone);
  run(3s);
  const Buffer backup = posts[0].disk;
  posts[0].router.reset();
  grow_older(2h);
  posts[0].disk = backup;
  start(0);
  run(10s);
  expect_that_nobody_has_it();
}

TEST_F(DeadLease, StaysDeadIfTwoFilesHaveItInTwoEras) {
  const Buffer backup = posts[0].disk;
  black_out();
  ask_for_lease(*gone);
  run(3s);
  const Buffer latest = std::exchange(posts[0].disk, backup);
  posts[0].router.reset();
  grow_older(2h);
  start(0);
  posts[0].router->on_disk_found(now(), latest);
  run(10s);
  expect_that_nobody_has_it();
}

TEST_F(DeadLease, StaysDeadIfABackupIsRestoredAfterEveryRouterHasRestartedTwice) {
  const Buffer backup = posts[0].disk;
  grow_older(2h);
  run(1min);
  black_out();
  black_out();
  posts[0].disk = backup;
  start(0);
  run(10s);
  expect_that_nobody_has_it();
}

// As in a switch. The lease ends long after the last write to any disk.
struct StopOfEveryRouter : DeadLease {
  void stop_and_start() {
    for (Post& post : posts) {
      if (!post.router) continue;
      EXPECT_TRUE(run_until(1s, [&] { return !post.router->save_all(now()); }));
    }
    black_out();
  }
};

TEST_F(StopOfEveryRouter, RevivesNoLeaseThatHasJustRunOut) {
  grow_older(59min);
  run(50s);
  stop_and_start();
  expect_that_nobody_has_it();
}

TEST_F(StopOfEveryRouter, RevivesNoLeaseFromTheDiskOfARouterThatWasOff) {
  posts[0].router.reset();
  grow_older(59min);
  run(50s);
  stop_and_start();
  expect_that_nobody_has_it();
}

TEST_F(StopOfEveryRouter, LeavesARunningLeaseItsTime) {
  grow_older(10min);
  const Duration left = lease(5, *gone).remaining;
  stop_and_start();
  EXPECT_GE(lease(5, *gone).remaining, left - 17s);
  EXPECT_LE(lease(5, *gone).remaining, left);
}

// Such a router has not yet taken up the clocks that its file names.
TEST_F(StopOfEveryRouter, WritesNothingJustAfterAStart) {
  start(0);
  EXPECT_FALSE(posts[0].router->save_all(now()));
}

TEST_F(DeadLease, NoDiskIsWrittenOnceItHasRunOut) {
  grow_older(1h);
  run(3min);
  const Buffer before = posts[5].disk;
  run(3min);
  EXPECT_EQ(posts[5].disk, before);
}

TEST_F(DeadLease, ADeclineKeepsItsQuarantineThoughTheLeaseFromTheDiskProvesToBeOver) {
  posts[0].router.reset();
  grow_older(2h);
  cut(0);
  start(0);
  run(10s);
  send(*gone, naming(DhcpType::decline, gone->mac, gone->address).frame());
  run(1s);
  mend(0);
  run(30s);
  for (Post& post : posts) {
    const std::vector<LeaseView> known = post.router->leases(gone->mac);
    ASSERT_EQ(known.size(), 1U);
    EXPECT_EQ(known[0].state, LeaseView::State::declined);
  }
}

struct DeadPrefix : Street {
  DeadPrefix() : Street(11, true) {}
};

// The address is router 0's, so the lease that is given while it is off has no generation.
TEST_F(DeadPrefix, TakesNoAddressFromARunningFirmLease) {
  run(10s);
  ownership::Ring ring(settings(true).pool.first_leasable(), settings(true).pool.leasable_count(),
                       posts[0].router->status().id);
  for (Post& post : posts) ring.on_route(post.router->status().id, true, Time{});
  const Ipv4 shared = ring.at(ring.owned_by(posts[0].router->status().id), 0);
  Phone& old = join(1, shared, 0);
  run(3s);
  ASSERT_EQ(lease(0, old).state, LeaseView::State::firm);
  posts[0].router.reset();
  grow_older(2h);
  Phone& next = join(2, shared, 5);
  run(3s);
  ask_for_lease(next);
  run(3s);
  ASSERT_EQ(lease(5, next).state, LeaseView::State::firm);
  cut(0);
  start(0);
  run(10s);
  roam(old, 0);
  run(2s);
  mend(0);
  run(15s);
  for (size_t index = 0; index < posts.size(); ++index) EXPECT_TRUE(lease(index, next).holder);
  EXPECT_EQ(next.deauthentications, 0);
}

TEST_F(DeadLease, FromABackupTakesNoAddressFromARunningOneThoughEveryDiskWasLost) {
  const Buffer backup = posts[0].disk;
  for (Post& post : posts) post.disk.clear();
  black_out();
  Phone& here = join(2, address(100), 5);
  run(3s);
  ask_for_lease(here);
  run(3s);
  posts[0].disk = backup;
  start(0);
  run(10s);
  EXPECT_TRUE(lease(5, here).holder);
}

// Only the last router has a clock, and the blackout outlasts the lease.
struct OneClock : DeadLease {
  OneClock() {
    posts[9].clock = [this] {
      return OutsideTime{now().time_since_epoch() + wall_error, synchronised, boot, now().time_since_epoch()};
    };
    run(61s);
  }
  void black_out_for(Duration length) {
    for (Post& post : posts) post.router.reset();
    grow_older(length);
    black_out();
  }

  Phone& meet_a_rival_after(Duration blackout) {
    ++boot;
    synchronised = false;
    cut(0);
    posts[0].router.reset();
    posts[0].disk.clear();
    black_out_for(blackout);
    black_out();
    Phone& rival = join(2, gone->address, 0);
    mend(0);
    run(10s);
    return rival;
  }

  Duration wall_error{};
  bool synchronised = true;
  uint32_t boot = 1;
};

TEST_F(OneClock, EndsNoLeaseOnceItIsSynchronisedAgain) {
  meet_a_rival_after(2h);
  synchronised = true;
  run(10s);
  roam(*gone, 9);
  run(3s);
  for (size_t index = 0; index < posts.size(); ++index) EXPECT_TRUE(lease(index, *gone).holder) << index;
}

TEST_F(OneClock, RenewsNoDeadLeaseAsFirmInASmallFragment) {
  ++boot;
  cut(7);
  black_out_for(2h);
  roam(*gone, 9);
  const int acks = gone->acks;
  ask_for_lease(*gone);
  ASSERT_TRUE(run_until(4s, [&] { return gone->acks > acks; }));
  EXPECT_LE(gone->leased, 2min);
}

TEST_F(OneClock, ThatIsWrongAfterABootLosesNoLease) {
  ++boot;
  wall_error = 2h;
  black_out();
  for (size_t index = 0; index < posts.size(); ++index) {
    ASSERT_EQ(posts[index].router->leases(gone->mac).size(), 1U) << index;
    EXPECT_EQ(lease(index, *gone).state, LeaseView::State::firm);
    EXPECT_GT(lease(index, *gone).remaining, 55min);
  }
}

TEST_F(OneClock, DatesEveryDiskIfOnlyItsDaemonWasDown) {
  synchronised = false;
  black_out_for(2h);
  expect_that_nobody_has_it();
}

TEST_F(OneClock, ShortensNoRunningLeaseThoughTheWallClockJumps) {
  for (Post& post : posts) post.router.reset();
  wall_error = 24h;
  black_out_for(10min);
  EXPECT_GT(lease(0, *gone).remaining, 48min);
  EXPECT_LT(lease(0, *gone).remaining, 49min);
}

// The firm lease's phone sleeps through the merge at router 9, and its rival is at router 0.
struct WrongClocks : OneClock, testing::WithParamInterface<std::set<size_t>> {};

TEST_P(WrongClocks, CostNoFirmLeaseItsAddress) {
  for (size_t index = 0; index < posts.size(); ++index) {
    posts[index].clock = [this, index] {
      const Duration error = GetParam().contains(index) ? wall_error : 0s;
      return OutsideTime{now().time_since_epoch() + error, synchronised, boot, now().time_since_epoch()};
    };
  }
  run(61s);
  const Phone& rival = meet_a_rival_after(2s);
  roam(*gone, 9);
  run(3s);
  ASSERT_TRUE(lease(9, *gone).holder);
  wall_error = 2h;
  synchronised = true;
  run(10s);
  greet(rival);
  run(10s);
  EXPECT_TRUE(lease(9, *gone).holder);
}

INSTANTIATE_TEST_SUITE_P(AtEitherPhonesRouterOrEverywhere, WrongClocks,
                         testing::ValuesIn(std::vector<std::set<size_t>>{
                             {0}, {9}, {0, 9}, {0, 7, 8, 9}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}));

// In a split, a firm lease runs out during a power cut, and its rival's does not. Clocks that are ahead would
// say the same of a running lease, so the rival is renumbered.
struct RightClocks : Street {
  RightClocks() : Street(12) {
    configure = [](Settings& chosen) { chosen.lease = 2min; };
    for (Post& post : posts) {
      post.clock = [this] {
        return OutsideTime{now().time_since_epoch(), true, boot, now().time_since_epoch()};
      };
    }
    cut_power();
    run(20s);
    cut(9);
    run(5s);
  }
  void black_out_the_first(size_t routers, Duration length) {
    for (size_t index = 0; index < routers; ++index) posts[index].router.reset();
    run(length);
    ++boot;
    for (size_t index = 0; index < routers; ++index) start(index);
  }
  void grant_twice() {
    Phone& gone = join(1, address(100), 0);
    ask_for_lease(gone);
    run(1s);
    EXPECT_EQ(gone.leased, 2min);
    gone.awake = false;
    run(100s);
    rival = &join(2, gone.address, 11);
    run(3s);
  }
  // No router hosts the address afterwards.
  void merge_in_the_dark() {
    grant_twice();
    black_out_the_first(posts.size(), 22s);
    mend(9);
  }
  void expect_that_the_rival_gets_another_address() {
    const Ipv4 shared = rival->address;
    rival->acks = 0;
    send(*rival, Dhcp{.type = DhcpType::discover, .from = rival->mac, .options = {{80, {}}}}.frame());
    ASSERT_TRUE(run_until(10s, [&] { return rival->acks == 1; }));
    run(5s);
    for (const Post& post : posts) {
      std::vector<LeaseView> held = post.router->leases(rival->mac);
      std::erase_if(held, [](const LeaseView& view) { return !view.holder; });
      ASSERT_EQ(held.size(), 1U);
      EXPECT_NE(held[0].address, shared);
    }
  }

  uint32_t boot = 1;
  Phone* rival = nullptr;
};

TEST_F(RightClocks, LeaveADeadLeaseItsAddressAndItsRivalIsTold) {
  merge_in_the_dark();
  run(3s);
  roam(*rival, 11);
  run(10s);
  EXPECT_GT(rival->deauthentications, 0);
  EXPECT_FALSE(hosts(11, *rival));
  expect_that_the_rival_gets_another_address();
}

TEST_F(RightClocks, LeaveADeadLeaseItsAddressThoughItsRivalAsksBeforeItsRouterIsReady) {
  merge_in_the_dark();
  run(3s);
  send(*rival, Dhcp{.type = DhcpType::discover, .from = rival->mac, .options = {{80, {}}}}.frame());
  ASSERT_FALSE(posts[11].router->status().ready);
  run(4s);
  expect_that_the_rival_gets_another_address();
}

// The first power cut begins an era of which the rival's router has no landmark.
TEST_F(RightClocks, LeaveADeadLeaseOfAnotherEraItsAddress) {
  black_out_the_first(10, 2s);
  run(20s);
  grant_twice();
  black_out_the_first(10, 22s);
  run(10s);
  mend(9);
  run(10s);
  EXPECT_FALSE(lease(11, *rival).holder);
  expect_that_the_rival_gets_another_address();
}

// A router that starts alone, with no clock, cannot tell how long it was off.
using DeadLeaseExpectedToFail = DeadLease;

// The ending names only the claim that was made after the first blackout, and the disks that knew both are
// lost.
TEST_F(DeadLeaseExpectedToFail, StaysDeclinedThoughItsRouterWasOffThroughTwoBlackouts) {
  const Buffer off = std::exchange(posts[0].disk, {});
  black_out();
  grow_older(1min);
  roam(*gone, 9);
  ask_for_lease(*gone);
  run(3s);
  send(*gone, naming(DhcpType::decline, gone->mac, gone->address).frame());
  run(10s);
  for (size_t index = 0; index < posts.size(); ++index) {
    posts[index].disk.clear();
    start(index);
    run(10s);
  }
  black_out();
  posts[0].disk = off;
  start(0);
  run(15s);
  const bool held = posts[9].router->holder(gone->address).value_or(Holder{}).phone == gone->mac;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(held), "held");
}

TEST_F(DeadLeaseExpectedToFail, IsNotRenewedAsFirmByARouterThatStartsAlone) {
  posts[0].router.reset();
  grow_older(2h);
  cut(0);
  start(0);
  run(10s);
  const int acks = gone->acks;
  ask_for_lease(*gone);
  ASSERT_TRUE(run_until(4s, [&] { return gone->acks > acks; }));
  const bool tentative = lease(0, *gone).state == LeaseView::State::tentative;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(tentative), "tentative");
}

TEST_F(DeadLeaseExpectedToFail, DoesNotBarARunningOneThatWalksToARouterThatStartsAlone) {
  posts[0].router.reset();
  grow_older(2h);
  Phone& walker = join(2, address(100), 5);
  cut(0);
  start(0);
  run(10s);
  roam(walker, 0);
  run(3s);
  const bool served = hosts(0, walker);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(served), "served");
}

TEST_F(DeadPrefix, IsAdvertisedForFiveMinutesAndNoMoreOftenThanThatNeeds) {
  Phone& guest = join(1, address(100), 0);
  run(3s);
  ask_for_lease(guest);
  run(3s);
  ASSERT_GT(guest.promised, 5min);
  cut(0);
  start(0);
  run(10s);
  guest.promised = {};
  roam(guest, 0);
  run(1min);
  EXPECT_EQ(guest.promised, 5min);
  const int before = guest.advertisements;
  run(5min);
  EXPECT_GE(guest.advertisements - before, 3);
  EXPECT_LE(guest.advertisements - before, 6);
}

}  // namespace
}  // namespace tidemesh::roaming::test
