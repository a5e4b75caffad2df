#include "unit/roaming/street.hpp"

// A phone that may be here, lacks its route and ignores probes is made to associate again.
namespace tidemesh::roaming::test {
namespace {

struct Recall : Street {
  Recall() {
    obeys_deauthentications = true;
    run(12s);
  }

  // Router 1 starts, and its access point lists the phone, which is asleep by now.
  void start_listing(Duration ago) {
    guest.awake = false;
    start(1);
    list(1, guest, ago);
    run(3500ms);
  }
  bool stays_at(size_t router) {
    const auto misplaced = [&] {
      return std::ranges::any_of(std::array{0U, 1U, 2U}, [&](size_t index) {
        return posts[index].router && hosts(index, guest) != (index == router);
      });
    };
    return !run_until(5s, misplaced);
  }

  Phone& guest = join(1, address(7), 0);
};

TEST_F(Recall, APlainRoamClearsTheOldEntryAndThrowsNobodyOff) {
  for (const bool awake : {true, false}) {
    guest.awake = awake;
    guest.deauthentications = 0;
    roam(guest, awake ? 2 : 0);
    run(400ms);
    EXPECT_EQ(guest.deauthentications, 1);
    EXPECT_TRUE(stays_at(guest.at));
    EXPECT_EQ(guest.deauthentications, 1);
    EXPECT_EQ(guest.thrown_off, 0);
  }
}

TEST_F(Recall, ASleeperThatRoamsEverySecondIsNeverThrownOff) {
  guest.awake = false;
  for (size_t turn = 1; turn < 40; ++turn) {
    roam(guest, turn % 3);
    run(1s);
    ASSERT_TRUE(hosts(guest.at, guest)) << turn;
  }
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_F(Recall, APhoneThatAnswersItsOldRouterIsNotThrownOff) {
  guest.dozes = 250ms;
  tell(2, guest, StationEvent::connected);
  run(1s);
  EXPECT_TRUE(stays_at(0));
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_F(Recall, APhoneThatMayHaveComeBackSinceItsLocationHasLongerToAnswer) {
  guest.dozes = 500ms;
  greet(guest);
  tell(2, guest, StationEvent::connected);
  run(1s);
  EXPECT_TRUE(stays_at(0));
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_F(Recall, AfterAStallAPhonesFramesAreReadBeforeItIsThrownOff) {
  guest.awake = false;
  tell(1, guest, StationEvent::connected);
  run(100ms);
  posts[0].stalled = true;
  run(400ms);
  posts[0].stalled = false;
  run(10ms);
  greet(guest);
  run(1s);
  EXPECT_TRUE(stays_at(0));
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_F(Recall, TwoSleepingClonesAreThrownOffAtGrowingGaps) {
  tick = 20ms;
  guest.awake = false;
  roam(twin.emplace(guest), 2);
  run(1min);
  const int early = guest.thrown_off + twin->thrown_off;
  EXPECT_GE(early, 4);
  run(1min);
  EXPECT_LE(guest.thrown_off + twin->thrown_off - early, 2);
}

// hostapd's events are lost when a stall fills their socket. Its list then dates the return.
TEST_F(Recall, ASleeperWhoseReturnWentUnreportedIsFoundInTheList) {
  obeys_deauthentications = false;
  guest.awake = false;
  roam(guest, 1);
  run(4s);
  guest.at = 0;
  list(0, guest, 1s);
  EXPECT_TRUE(run_until(100ms, [&] { return hosts(0, guest); }));
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_F(Recall, ASleeperThatCameInARestartWellAfterItsLocationIsFollowedUndisturbed) {
  guest.at = 1;
  start_listing(2s);
  EXPECT_TRUE(stays_at(1));
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_F(Recall, ASleeperThatWasHeardElsewhereAfterItsListedTimeIsUndisturbed) {
  ask_for_lease(guest);
  run(500ms);
  start_listing(1700ms);
  EXPECT_TRUE(stays_at(0));
  EXPECT_EQ(guest.thrown_off, 0);
}

// A list gives the time of an association in whole seconds. The parameter is how long after it the daemon
// starts.
struct CoarseList : Recall, testing::WithParamInterface<int> {
  // The phone associates with router 1, whose daemon starts some time after `then`.
  void visit(const std::function<void()>& then) {
    posts[1].router.reset();
    const Time associated = now();
    guest.at = 1;
    then();
    guest.awake = false;
    run(GetParam() * 1ms);
    start_listing(std::chrono::floor<Seconds>(now() - associated) + 1s);
  }
  void come_back(Duration after) {
    run(after);
    guest.at = 0;
    greet(guest);
  }
  void expect_at(size_t router, int most_thrown_off) {
    run(2s);
    EXPECT_TRUE(stays_at(router));
    EXPECT_LE(guest.thrown_off, most_thrown_off);
  }
};

INSTANTIATE_TEST_SUITE_P(AtAnyPartOfASecond, CoarseList, testing::Values(10, 260, 510, 760, 990));

TEST_P(CoarseList, ASleeperThatCameInARestartJustAfterAnotherRoamIsFollowed) {
  roam(guest, 2);
  run(5s);
  roam(guest, 0);
  run(500ms);
  visit([] {});
  expect_at(1, 1);
}

TEST_P(CoarseList, ASleeperThatAskedForTheGatewayAfterARenewalAndLeftIsFollowed) {
  ask_for_lease(guest);
  run(500ms);
  greet(guest);
  run(300ms);
  visit([] {});
  expect_at(1, 1);
}

TEST_P(CoarseList, ASleeperThatCameStraightBackEndsWithItsRoute) {
  visit([&] { come_back(400ms); });
  expect_at(0, 1);
}

TEST_P(CoarseList, ASleeperThatCameBackWithin50MillisecondsEndsWithItsRoute) {
  visit([&] { come_back(50ms); });
  expect_at(0, 1);
}

TEST_P(CoarseList, ASleeperThatCameStraightBackAfterARenewalKeepsItsRoute) {
  ask_for_lease(guest);
  run(300ms);
  visit([&] { come_back(400ms); });
  expect_at(0, 0);
}

TEST_P(CoarseList, ASleeperThatLeftJustAfterARenewalIsFollowedThoughTheOldRouterDies) {
  ask_for_lease(guest);
  run(300ms);
  visit([&] { posts[0].router.reset(); });
  run(3s);
  expect_at(1, 1);
}

TEST_P(CoarseList, ASleeperThatOnlyPassedByIsLeftToItsRouterWhileThatIsAway) {
  roam(guest, 2);
  run(5s);
  visit([&] {
    run(400ms);
    roam(guest, 0);
  });
  posts[0].router.reset();
  EXPECT_FALSE(run_until(10s, [&] { return hosts(1, guest); }));
}

// A version is rounded down, so it depends on the part of a tick in which the phone came.
TEST_P(CoarseList, APhoneThatPassedByWithinATickIsLeftToItsRouterWhileThatIsAway) {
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
    list(2, guest, std::chrono::floor<Seconds>(now() - associated) + 1s);
    EXPECT_FALSE(run_until(10s, [&] { return hosts(2, guest); }));
  }
}

// It stepped over to router 1 while that had no daemon, and came back. Router 1 still listed it.
struct StaleList : Recall {
  StaleList() {
    greet(guest);
    run(500ms);
    start_listing(3500ms);
    EXPECT_TRUE(stays_at(0));
    EXPECT_EQ(guest.thrown_off, 0);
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

TEST_F(StaleList, IsClearedSoThatThePhonesReturnInASplitIsReported) {
  EXPECT_EQ(guest.deauthentications, 1);
  cut(0);
  run(10s);
  roam(guest, 1);
  EXPECT_TRUE(run_until(100ms, [&] { return hosts(1, guest); }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
