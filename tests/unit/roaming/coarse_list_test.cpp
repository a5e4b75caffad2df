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

// One reading of the list cannot tell these from the opposite order, so the daemon makes ten.
struct RereadList : CoarseList, testing::WithParamInterface<int> {
  RereadList() { run(12s); }

  // The phone associates with router 1, whose daemon starts some time after `then`.
  void visit(const std::function<void()>& then) {
    posts[1].router.reset();
    const Time associated = now();
    guest.at = 1;
    then();
    guest.awake = false;
    run(GetParam() * 1ms);
    start(1);
    for (const Time end = now() + 1s; now() < end; run(kListingStep))
      list(1, guest, std::chrono::floor<Seconds>(now() - associated) + 1s);
    run(5s);
  }
  void come_back() {
    run(400ms);
    guest.at = 0;
    greet(guest);
  }
};

INSTANTIATE_TEST_SUITE_P(AtAnyPartOfASecond, RereadList, testing::Values(10, 260, 510, 760, 990));

TEST_P(RereadList, ASleeperThatCameInARestartJustAfterAnotherRoamIsFollowed) {
  roam(guest, 2);
  run(5s);
  roam(guest, 0);
  run(500ms);
  visit([] {});
  EXPECT_TRUE(stays_at(1));
}

TEST_P(RereadList, ASleeperThatAskedForTheGatewayAfterARenewalAndLeftIsFollowed) {
  ask_for_lease(guest);
  run(500ms);
  greet(guest);
  run(300ms);
  visit([] {});
  EXPECT_TRUE(stays_at(1));
}

TEST_P(RereadList, ASleeperThatCameStraightBackKeepsItsRoute) {
  visit([&] { come_back(); });
  EXPECT_TRUE(stays_at(0));
}

TEST_P(RereadList, ASleeperThatCameStraightBackAfterARenewalKeepsItsRoute) {
  ask_for_lease(guest);
  run(300ms);
  visit([&] { come_back(); });
  EXPECT_TRUE(stays_at(0));
}

TEST_P(RereadList, ASleeperThatLeftJustAfterARenewalIsFollowedThoughTheOldRouterDies) {
  ask_for_lease(guest);
  run(300ms);
  visit([&] { posts[0].router.reset(); });
  EXPECT_TRUE(run_until(2s, [&] { return hosts(1, guest); }));
}

TEST_P(RereadList, ASleeperThatOnlyPassedByIsLeftToItsRouterWhileThatIsAway) {
  roam(guest, 2);
  run(5s);
  visit([&] {
    run(400ms);
    roam(guest, 0);
  });
  posts[0].router.reset();
  EXPECT_FALSE(run_until(10s, [&] { return hosts(1, guest); }));
}

using RereadListExpectedToFail = RereadList;

INSTANTIATE_TEST_SUITE_P(EarlyInAStep, RereadListExpectedToFail, testing::Values(10));

TEST_P(RereadListExpectedToFail, ASleeperThatCameBackWithinOneReadingKeepsItsRoute) {
  visit([&] {
    run(50ms);
    guest.at = 0;
    greet(guest);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stays_at(0)), "stays_at");
}

// A version is rounded down, so it depends on the part of a tick in which the phone came.
TEST_P(RereadListExpectedToFail, APhoneThatPassedByWithinATickIsLeftToItsRouterWhileThatIsAway) {
  bool taken = false;
  for (Duration phase = 0s; phase < 250ms; phase += 50ms) {
    posts[0].stalled = false;
    roam(guest, 1);
    run(15s + phase);
    posts[2].router.reset();
    const Time associated = now();
    run(20ms);
    roam(guest, 0);
    run(2s);
    posts[0].stalled = true;
    run(2s + GetParam() * 1ms);
    start(2);
    for (const Time end = now() + 1s; now() < end; run(kListingStep))
      list(2, guest, std::chrono::floor<Seconds>(now() - associated) + 1s);
    taken = run_until(10s, [&] { return hosts(2, guest); }) || taken;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(taken), "taken");
}

TEST_F(CoarseList, AnEarlierEntryOfAnotherRadioDoesNotNarrowTheTime) {
  run(12s);
  ask_for_lease(guest);
  run(500ms);
  guest.at = 1;
  guest.awake = false;
  start(1);
  for (const Duration ago : {Duration(20s), Duration(900ms), Duration(20s)}) list(1, guest, ago);
  run(6s);
  EXPECT_TRUE(stays_at(1));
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
