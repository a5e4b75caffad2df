#include <gtest/gtest-spi.h>

#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// A list gives the time of an association in whole seconds.
struct CoarseList : Street {
  // Router 1 starts, and its access point lists the phone, which is asleep by now.
  void start_listing(Duration ago) {
    guest.awake = false;
    start(1);
    list(1, guest, ago);
    run(6s);
  }

  bool stays_at(size_t router) {
    return !run_until(5s, [&] { return !hosts(router, guest) || hosts(1 - router, guest); });
  }

  Phone& guest = join(1, address(7), 0);
};

// The renewal repeats the old router's location, which the list's whole seconds cannot beat.
TEST_F(CoarseList, ASleeperThatCameInARestartJustAfterALocationIsFollowed) {
  run(12s);
  ask_for_lease(guest);
  run(500ms);
  guest.at = 1;
  start_listing(900ms);
  EXPECT_TRUE(stays_at(1));
}

TEST_F(CoarseList, ASleeperThatHasAssociatedElsewhereSinceKeepsItsRoute) {
  run(12s);
  ask_for_lease(guest);
  run(400ms);
  tell(0, guest, StationEvent::connected);
  run(100ms);
  start_listing(400ms);
  EXPECT_TRUE(stays_at(0));
}

TEST_F(CoarseList, ASleeperThatWasHeardElsewhereOverASecondLaterKeepsItsRoute) {
  run(12s);
  ask_for_lease(guest);
  run(500ms);
  start_listing(1700ms);
  EXPECT_TRUE(stays_at(0));
}

// An access point that still lists it reports no return, so only its request for the gateway shows one.
TEST_F(CoarseList, ASleeperThatCameBackUnreportedJustAfterALocationKeepsItsRoute) {
  run(12s);
  ask_for_lease(guest);
  run(800ms);
  greet(guest);
  run(100ms);
  start_listing(700ms);
  EXPECT_TRUE(stays_at(0));
}

TEST_F(CoarseList, AGreetingThatFollowsAnAckIsNoReturn) {
  run(12s);
  ask_for_lease(guest);
  run(50ms);
  greet(guest);
  run(500ms);
  guest.at = 1;
  start_listing(900ms);
  EXPECT_TRUE(stays_at(1));
}

using CoarseListExpectedToFail = CoarseList;

// The list's time is before the phone came to router 0, so it might as well have gone the other way.
TEST_F(CoarseListExpectedToFail, ASleeperThatCameInARestartJustAfterAnotherRoamIsFollowed) {
  run(12s);
  roam(guest, 2);
  run(5s);
  roam(guest, 0);
  run(500ms);
  guest.at = 1;
  start_listing(900ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stays_at(1)), "stays_at");
}

// It stepped over to router 1 while that had no daemon, and came back. Router 1 goes on listing it.
struct StaleList : CoarseList {
  StaleList() {
    run(15s);
    greet(guest);
    run(500ms);
    start_listing(3500ms);
    EXPECT_TRUE(stays_at(0));
  }
};

TEST_F(StaleList, TakesNoRouteWhileTheSleepersRouterIsAway) {
  posts[0].router.reset();
  EXPECT_FALSE(run_until(10s, [&] { return hosts(1, guest); }));
}

TEST_F(StaleList, TakesNoRouteInASplit) {
  cut(0);
  EXPECT_FALSE(run_until(10s, [&] { return hosts(1, guest); }));
  mend(0);
  EXPECT_TRUE(stays_at(0));
}

TEST_F(StaleList, TakesTheRouteInASplitOnceThePhoneAnswersThere) {
  cut(0);
  run(10s);
  guest.at = 1;
  guest.awake = true;
  EXPECT_TRUE(run_until(2s, [&] { return hosts(1, guest); }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
