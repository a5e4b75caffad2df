#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

constexpr Ipv4 kAddress = address(7);

struct Locations : Street {
  Locations() : Street(13) {}

  std::optional<RouterId> located_by(size_t index) const {
    const std::vector<LeaseView> leases = posts[index].router->leases(kAddress, 1);
    if (leases.empty() || !leases[0].location) return std::nullopt;
    return leases[0].location->router;
  }
  // The phone goes out of range while its claim is being saved.
  void pass_by(Phone& walker, size_t at) {
    walker.at = at;
    walker.awake = false;
    tell(at, walker, StationEvent::connected);
    ask_for_lease(walker);
    ASSERT_TRUE(run_until(3s, [&] { return posts[at].saving; }));
    tell(at, walker, StationEvent::disconnected);
  }
};

TEST_F(Locations, NoAddressIsForwardedWithoutOne) {
  pass_by(stranger(1, kAddress), 2);
  EXPECT_FALSE(run_until(5s, [&] { return posts[0].forwarded.contains(kAddress) && !located_by(0); }));
  EXPECT_TRUE(located_by(0));
}

TEST_F(Locations, AGrantToAPhoneThatHasLeftReplacesTheLastHolders) {
  const Phone& first = join(1, kAddress, 0);
  send(first, naming(DhcpType::decline, first.mac, kAddress).frame());
  run(3min);
  Phone& second = stranger(2, kAddress);
  pass_by(second, 2);
  run(5s);
  ASSERT_TRUE(lease(0, second).holder);
  for (size_t index = 0; index < posts.size(); ++index) {
    EXPECT_EQ(located_by(index), posts[2].router->status().id) << index;
    EXPECT_FALSE(posts[index].delivered.contains(kAddress)) << index;
  }
  EXPECT_FALSE(posts[2].forwarded.contains(kAddress));
}

// Router 1 learns the stray location a minute later than the router at the cut does.
TEST_F(Locations, OneThatAPhoneLeftAcrossASplitGivesWayAtTheMerge) {
  cut(2);
  run(3s);
  Phone& guest = join(1, kAddress, 3);
  ASSERT_EQ(lease(3, guest).state, LeaseView::State::firm);
  run(2s);
  roam(guest, 0);
  run(2s);
  tell(0, guest, StationEvent::disconnected);
  roam(guest, 3);
  run(1min);
  start(1);
  run(110s);
  mend(2);
  run(10s);
  for (size_t index = 0; index < posts.size(); ++index)
    EXPECT_EQ(located_by(index), posts[3].router->status().id) << index;
}

// It would otherwise pass for one that is a lease length old, and may be freed.
TEST_F(Locations, OneIsRepeatedWhenItsRoutersClockJumps) {
  grow_older(3h);
  cut(0);
  posts[0].disk.clear();
  start(0);
  run(15s);
  const Phone& guest = join(1, kAddress, 0);
  mend(0);
  run(65s);
  EXPECT_GT(lease(1, guest).location.value().version, 3h / 250ms);
}

// Its old location looks abandoned there, and it has no claim to show otherwise.
TEST_F(Locations, ASleeperOnCreditIsReachedAtAMergeThoughItsSidesClockLagged) {
  grow_older(3h);
  cut(0);
  posts[0].disk.clear();
  start(0);
  run(15s);
  Phone& guest = stranger(1, kAddress);
  roam(guest, 0);
  ASSERT_TRUE(run_until(2s, [&] { return hosts(0, guest); }));
  guest.awake = false;
  run(11s);
  mend(0);
  EXPECT_TRUE(run_until(4s, [&] { return posts.back().forwarded.contains(kAddress); }));
}

TEST_F(Locations, ASleeperWhoseLeaseIsLongerThanTheyAreNowKeepsItsRoutes) {
  join(1, kAddress, 0).awake = false;
  tick = 20ms;
  set_lease(20s);
  run(4min);
  posts[1].disk.clear();
  start(1);
  set_lease(20s);
  run(10s);
  for (size_t index = 1; index < posts.size(); ++index)
    EXPECT_TRUE(posts[index].forwarded.contains(kAddress)) << index;
}

// No location outlives the restart, and the new one is dated by the association.
TEST_F(Locations, ASleeperThatHasStayedForOverALeaseIsReachedAfterEveryDaemonRestarts) {
  grow_older(3h);
  Phone& guest = join(1, kAddress, 0);
  guest.awake = false;
  run(2s);
  cut_power();
  list(0, guest, 2h);
  run(10s);
  ASSERT_TRUE(hosts(0, guest));
  for (size_t index = 1; index < posts.size(); ++index)
    EXPECT_TRUE(posts[index].forwarded.contains(kAddress)) << index;
}

TEST_F(Locations, ASleeperThatCameLongAgoHasALeaseLengthOfCreditAtALoneRouterThatLostItsDisk) {
  grow_older(3h);
  Phone& guest = join(1, kAddress, 0);
  guest.awake = false;
  cut(0);
  posts[0].disk.clear();
  posts[0].served = posts[0].delivered;
  start(0);
  list(0, guest, 2h);
  run(10s);
  EXPECT_TRUE(hosts(0, guest));
  grow_older(1h);
  EXPECT_FALSE(hosts(0, guest));
}

TEST_F(Locations, APhoneOnCreditKeepsItsRoutesWhileItIsHeard) {
  tick = 20ms;
  set_lease(20s);
  Phone& guest = stranger(1, kAddress);
  roam(guest, 0);
  run(2s);
  for (int round = 0; round < 20; ++round) {
    greet(guest);
    EXPECT_FALSE(run_until(25s, [&] { return !posts.back().forwarded.contains(kAddress); })) << round;
  }
}

}  // namespace
}  // namespace tidemesh::roaming::test
