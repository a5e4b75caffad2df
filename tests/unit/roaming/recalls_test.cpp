#include "unit/roaming/street.hpp"

// Routers work out where a silent phone is. It is made to associate again only if none of them can tell.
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

TEST_F(Recall, ARoamDeauthenticatesNobodyAfterAStayOfAnyLength) {
  for (const bool awake : {true, false}) {
    guest.awake = awake;
    for (const Duration stay : {20ms, 100ms, 700ms, 5000ms}) {
      ask_for_lease(guest);
      run(100ms);
      for (const size_t via : {1, 2, 0, 2}) {
        roam(guest, via);
        run(stay);
        roam(guest, (via + 1) % 3);
        run(300ms);
        ASSERT_TRUE(stays_at(guest.at)) << stay / 1ms << " ms at " << via;
      }
    }
  }
  EXPECT_EQ(guest.deauthentications, 0);
}

// Both routers that it passes take the route, and whichever wins, one of them has to ask the other.
struct Flit : Recall, testing::WithParamInterface<std::pair<size_t, size_t>> {
  void flit(Duration stay) {
    guest.awake = false;
    roam(guest, GetParam().first);
    run(stay);
    roam(guest, GetParam().second);
  }
};

INSTANTIATE_TEST_SUITE_P(EitherWay, Flit, testing::Values(std::pair(1, 2), std::pair(2, 1)));

TEST_P(Flit, ASleeperIsFollowedUndisturbedThoughItOutrunsTheFirstLocation) {
  delay = 10ms;
  flit(14ms);
  run(1s);
  EXPECT_TRUE(stays_at(guest.at));
  EXPECT_EQ(guest.deauthentications, 0);
}

TEST_P(Flit, ASleeperThatNoRouterCanPlaceAssociatesAgain) {
  flit(0ms);
  run(2s);
  EXPECT_TRUE(stays_at(guest.at));
  EXPECT_EQ(guest.deauthentications, 1);
}

TEST_P(Flit, APhoneThatIsAwakeSettlesATieHoweverSlowTheLinksAre) {
  delay = 300ms;
  run(20s);
  flit(20ms);
  guest.awake = true;
  run(5s);
  EXPECT_TRUE(stays_at(guest.at));
  EXPECT_EQ(guest.deauthentications, 0);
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

TEST_F(Recall, OfTwoSleepingClonesTheLaterKeepsTheRoute) {
  tick = 20ms;
  guest.awake = false;
  run(100ms);
  roam(twin.emplace(guest), 2);
  run(1s);
  EXPECT_FALSE(run_until(1min, [&] { return hosts(0, guest) || !hosts(2, guest); }));
  EXPECT_EQ(guest.deauthentications + twin->deauthentications, 0);
}

// Each reading of the list shows it for five minutes.
TEST_F(Recall, AnEntryThatAPhoneHasLeftBehindCostsNoFurtherMessage) {
  run(100ms);
  roam(guest, 1);
  roam(guest, 2);
  run(5s);
  const auto compared = [&] { return posts[1].router->status().counters["sightings_compared"]; };
  const uint64_t before = compared();
  for (Duration age = 35s; age < 2min; age += 30s) {
    run(30s);
    list(1, guest, age + 1s);
  }
  EXPECT_TRUE(stays_at(2));
  EXPECT_EQ(compared(), before);
  EXPECT_EQ(guest.deauthentications, 0);
}

// Only the two lists show it, and they give whole seconds.
TEST_F(Recall, AfterABlackoutASleeperIsAtTheAccessPointThatItJoinedTwoSecondsLater) {
  guest.awake = false;
  for (const auto& [first, second] : {std::pair<size_t, size_t>(0, 2), {2, 0}}) {
    guest.at = second;
    cut_power();
    list(first, guest, 13s);
    list(second, guest, 11s);
    run(6s);
    EXPECT_TRUE(stays_at(second));
  }
  EXPECT_EQ(guest.deauthentications, 0);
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

TEST_F(StaleList, DoesNotHideThePhonesReturnInASplit) {
  EXPECT_EQ(guest.deauthentications, 0);
  cut(0);
  run(10s);
  roam(guest, 1);
  EXPECT_TRUE(run_until(100ms, [&] { return hosts(1, guest); }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
