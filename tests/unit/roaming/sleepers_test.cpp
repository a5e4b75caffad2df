
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

constexpr Ipv4 kAddress = address(7);
constexpr Ipv4 kOther = address(8);

// Phone 1 has a lease, and stands at the first of three routers.
struct OnePhone : Street {
  explicit OnePhone(bool ipv6 = false) : Street(3, ipv6), guest(join(1, kAddress, 0)) { run(1s); }

  void split() {
    cut(1);
    run(2s);
  }
  // The first router's access point still lists the phone.
  void expect_no_route_from_a_list() {
    tell(0, guest, StationEvent::listed);
    EXPECT_FALSE(run_until(10s, [&] { return hosts(0, guest); }));
  }
  void sleep_through_a_power_cut() {
    guest.awake = false;
    cut_power();
    roam(guest, 0);
    run(5s);
  }

  Phone& guest;
};

TEST_F(OnePhone, AListingJustAfterADisconnectionKeepsASleepersRoute) {
  guest.awake = false;
  tell(0, guest, StationEvent::disconnected);
  run(1s);
  tell(0, guest, StationEvent::listed);
  EXPECT_FALSE(run_until(30s, [&] { return !hosts(0, guest); }));
}

TEST_F(OnePhone, ARouterThatItLeftTakesNoRouteInASplit) {
  run(12s);
  roam(guest, 2);
  run(30s);
  split();
  expect_no_route_from_a_list();
}

TEST_F(OnePhone, ARouterThatWasToldOfALaterSightingTakesNoRouteInASplit) {
  run(1s);
  roam(guest, 2);
  run(1s);
  split();
  expect_no_route_from_a_list();
}

TEST_F(OnePhone, ThatAnswerStandsEvenForAQuickRoamFromAnAddressThatAnotherOnceHad) {
  send(guest, Dhcp{.type = DhcpType::release, .ciaddr = kAddress}.frame());
  run(3min);
  Phone& walker = join(2, kAddress, 0);
  run(100ms);
  roam(walker, 2);
  run(1s);
  split();
  tell(0, walker, StationEvent::listed);
  EXPECT_FALSE(run_until(10s, [&] { return hosts(0, walker); }));
}

TEST_F(OnePhone, ARenewalElsewhereRulesOutAListEvenIfTheAddressHadARival) {
  roam(guest, 2);
  run(30s);
  ask_for_lease(guest);
  run(1s);
  Phone& rival = stranger(2, kAddress);
  roam(rival, 1);
  ASSERT_TRUE(run_until(5s, [&] { return rival.deauthentications > 0; }));
  split();
  expect_no_route_from_a_list();
}

TEST_F(OnePhone, ARouterThatHadItsDisconnectionTakesNoRouteInASplit) {
  tell(0, guest, StationEvent::disconnected);
  roam(guest, 2);
  ASSERT_TRUE(run_until(1s, [&] { return !hosts(0, guest); }));
  cut(1);
  EXPECT_FALSE(run_until(10s, [&] { return hosts(0, guest); }));
}

TEST_F(OnePhone, ARouterThatIsStartingDoesNotHostItAfterItsDisconnection) {
  run(3s);
  start(2);
  roam(guest, 2);
  run(100ms);
  guest.at = 1;
  tell(2, guest, StationEvent::disconnected);
  EXPECT_FALSE(run_until(5s, [&] { return hosts(2, guest); }));
}

TEST_F(OnePhone, ARestartedRouterThatListsItTakesTheRouteFromOneThatItLeft) {
  obeys_deauthentications = true;
  roam(guest, 2);
  run(1s);
  guest.awake = false;
  guest.at = 0;
  tell(2, guest, StationEvent::disconnected);
  run(3s);
  start(0);
  tell(0, guest, StationEvent::listed);
  EXPECT_TRUE(run_until(5s, [&] { return hosts(0, guest); }));
}

TEST_F(OnePhone, ARouterThatItCameToInARestartTakesTheRouteThoughItSleeps) {
  guest.awake = false;
  run(10s);
  guest.at = 1;
  start(1);
  list(1, guest, 2s);
  EXPECT_TRUE(run_until(2s, [&] { return hosts(1, guest); }));
  run(2s);
  EXPECT_FALSE(run_until(5s, [&] { return hosts(0, guest) || !hosts(1, guest); }));
}

TEST_F(OnePhone, AsleepItKeepsItsRouteAtAMergeThoughItsRouterHasRestarted) {
  cut(0);
  run(3s);
  roam(guest, 2);
  run(1s);
  guest.awake = false;
  for (int restart = 0; restart < 2; ++restart) {
    start(2);
    tell(2, guest, StationEvent::listed);
    run(10s);
  }
  mend(0);
  run(5s);
  EXPECT_FALSE(run_until(5s, [&] { return hosts(0, guest) || !hosts(2, guest); }));
}

TEST_F(OnePhone, OneThatCameInARestartIsFollowedThoughItsListedTimeIsALittleEarly) {
  run(10s);
  greet(guest);
  run(300ms);
  guest.awake = false;
  guest.at = 1;
  start(1);
  list(1, guest, 900ms);
  EXPECT_TRUE(run_until(6s, [&] { return hosts(1, guest); }));
  run(2s);
  EXPECT_FALSE(run_until(5s, [&] { return hosts(0, guest) || !hosts(1, guest); }));
}

TEST_F(OnePhone, ClonesThatAnswerLateAndKeepAskingSettle) {
  guest.dozes = 250ms;
  Phone& clone = twin.emplace(guest);
  roam(clone, 2);
  int settled = 0;
  for (int turn = 0; turn < 80; ++turn) {
    if (turn == 40) settled = posts[0].deliveries + posts[2].deliveries;
    const Duration ahead = turn / 2 % 3 == 0 ? 100ms : 0ms;
    run(250ms + (turn % 2 == 0 ? -ahead : ahead));
    greet(turn % 2 == 0 ? guest : clone);
  }
  EXPECT_EQ(posts[0].deliveries + posts[2].deliveries, settled);
}

// Both access points still list it, so neither reports a return.
TEST_F(OnePhone, OneThatHoversIsNoClone) {
  Random random(1);
  for (size_t turn = 1; turn < 200; ++turn) {
    guest.at = turn % 2;
    greet(guest);
    run(random.between(150ms, 350ms));
    ASSERT_TRUE(hosts(guest.at, guest)) << turn;
  }
  for (const size_t index : {0, 1}) EXPECT_TRUE(posts[index].router->conflicts().empty());
}

// It is back before the news that it left, and so answers as soon as it has lost its route.
TEST_F(OnePhone, OneThatFlitsToAFarRouterIsNoClone) {
  delay = 30ms;
  run(12s);
  Random random(1);
  for (int turn = 0; turn < 40; ++turn) {
    guest.at = 2;
    greet(guest);
    run(random.between(10ms, 80ms));
    guest.at = 0;
    greet(guest);
    run(300ms);
    ASSERT_TRUE(hosts(0, guest)) << turn;
    run(random.between(700ms, 1700ms));
  }
  for (const size_t index : {0, 2}) EXPECT_TRUE(posts[index].router->conflicts().empty());
}

TEST_F(OnePhone, AnAssociationFromBeforeItsLocationTakesNoRouteInASplit) {
  run(12s);
  roam(guest, 2);
  run(30s);
  split();
  start(0);
  list(0, guest, 45s);
  EXPECT_FALSE(run_until(10s, [&] { return hosts(0, guest); }));
}

TEST_F(OnePhone, ARouterThatDiedJustAfterItsAckTakesTheRouteFromADeadRouter) {
  obeys_deauthentications = true;
  run(10s);
  posts[0].router.reset();
  guest.at = 2;
  cut(1);
  ask_for_lease(guest);
  ASSERT_TRUE(run_until(3s, [&] { return guest.acks == 2; }));
  guest.awake = false;
  start(2);
  mend(1);
  tell(2, guest, StationEvent::listed);
  EXPECT_TRUE(run_until(5s, [&] { return hosts(2, guest); }));
}

TEST_F(OnePhone, ARouterThatListsItTakesTheRouteThoughTheOneThatItLeftIsDead) {
  obeys_deauthentications = true;
  run(12s);
  roam(guest, 2);
  run(1s);
  guest.awake = false;
  posts[2].router.reset();
  start(0);
  guest.at = 0;
  tell(0, guest, StationEvent::listed);
  EXPECT_TRUE(run_until(5s, [&] { return hosts(0, guest); }));
  start(2);
  EXPECT_FALSE(run_until(5s, [&] { return !hosts(0, guest); }));
  EXPECT_EQ(guest.thrown_off, 1);
}

TEST_F(OnePhone, AsleepItKeepsItsRouteWhenAMergeBringsTheLocationOfItsRoutersLastRun) {
  const Buffer old_disk = posts[0].disk;
  run(60s);
  ask_for_lease(guest);
  run(1s);
  guest.awake = false;
  cut(0);
  posts[0].disk = old_disk;
  start(0);
  tell(0, guest, StationEvent::listed);
  ASSERT_TRUE(run_until(10s, [&] { return hosts(0, guest); }));
  mend(0);
  EXPECT_FALSE(run_until(5s, [&] { return !hosts(0, guest); }));
  EXPECT_EQ(lease(2, guest).location.value().router, posts[0].router->status().id);
}

TEST_F(OnePhone, AListYieldsForGoodToASightingAcrossASplit) {
  split();
  roam(guest, 2);
  run(1s);
  guest.awake = false;
  run(2s);
  start(0);
  tell(0, guest, StationEvent::listed);
  ASSERT_TRUE(run_until(5s, [&] { return hosts(0, guest); }));
  mend(1);
  run(10s);
  EXPECT_TRUE(hosts(2, guest));
  EXPECT_EQ(posts[0].deliveries, 1);
}

TEST_F(OnePhone, ItGetsTheRouteWhenAMergeBringsItsLeaseLongAfterItArrivedAsleep) {
  cut(1);
  Phone& sleeper = join(2, kOther, 0);
  run(2s);
  sleeper.awake = false;
  roam(sleeper, 2);
  run(40s);
  mend(1);
  EXPECT_TRUE(run_until(2s, [&] { return hosts(2, sleeper); }));
}

TEST_F(OnePhone, AsleepItTakesItsRouteStraightBackFromAStranger) {
  cut(1);
  Phone& sleeper = join(2, kOther, 0);
  sleeper.awake = false;
  run(2s);
  roam(stranger(3, kOther), 2);
  run(500ms);
  const int deliveries = posts[0].deliveries;
  mend(1);
  EXPECT_FALSE(run_until(5s, [&] { return !hosts(0, sleeper); }));
  EXPECT_GT(posts[0].deliveries, deliveries);
  EXPECT_EQ(sleeper.deauthentications, 0);
}

TEST_F(OnePhone, AsleepItKeepsTheRouteAgainstAStrangerWhoseRouterHasDied) {
  cut(0);
  Phone& sleeper = join(2, kOther, 0);
  sleeper.awake = false;
  run(2s);
  roam(stranger(3, kOther), 2);
  run(500ms);
  posts[2].router.reset();
  run(2s);
  mend(0);
  run(3s);
  EXPECT_TRUE(hosts(0, sleeper));
  EXPECT_TRUE(lease(1, sleeper).location.value().via);
}

// The lease may have been promoted across a split.
TEST_F(OnePhone, AsleepItKeepsItsRouteLongAfterItsTentativeClaimHasGone) {
  guest.awake = false;
  EXPECT_FALSE(run_until(8min, [&] { return !hosts(0, guest); }));
  EXPECT_TRUE(posts[0].router->leases(guest.mac).empty());
  tell(0, guest, StationEvent::disconnected);
  EXPECT_TRUE(run_until(3s, [&] { return !hosts(0, guest); }));
}

TEST_F(OnePhone, ASleepingStrangerHasTheRouteAtTheRouterThatHeardItLast) {
  obeys_deauthentications = true;
  cut_power();
  Phone& walker = stranger(2, kOther);
  run(1s);
  roam(walker, 0);
  run(100ms);
  roam(walker, 2);
  walker.awake = false;
  run(1500ms);
  EXPECT_TRUE(hosts(2, walker));
  EXPECT_FALSE(hosts(0, walker));
}

TEST_F(OnePhone, AfterAPowerCutItKeepsItsAddressFromAnImpostorWithoutWaking) {
  sleep_through_a_power_cut();
  Phone& impostor = stranger(2, kAddress);
  roam(impostor, 2);
  ask_for_lease(impostor);
  run(15s);
  EXPECT_EQ(posts[2].deliveries, 0);
  EXPECT_TRUE(hosts(0, guest));
  EXPECT_EQ(guest.deauthentications, 0);
  EXPECT_EQ(impostor.acks, 0);
  EXPECT_GT(impostor.deauthentications, 0);
}

// Phones 2 and 3 are given one address across a split, and the power is cut before the merge.
struct UnseenRivals : OnePhone {
  UnseenRivals() {
    cut(1);
    join(2, kOther, 0);
    join(3, kOther, 2);
    first.awake = second.awake = false;
    mend(1);
    cut_power();
  }

  Phone& first = stranger(2, kOther);
  Phone& second = stranger(3, kOther);
};

TEST_F(UnseenRivals, OneHasTheRouteAndTheOtherIsWokenOnce) {
  roam(first, 0);
  roam(second, 2);
  run(20s);
  ASSERT_NE(hosts(0, first), hosts(2, second));
  EXPECT_EQ(first.deauthentications, hosts(0, first) ? 0 : 1);
  EXPECT_EQ(second.deauthentications, hosts(2, second) ? 0 : 1);
}

TEST_F(OnePhone, AsleepItHasTheRoutesOfBothItsLeases) {
  split();
  join(1, kOther, 2);
  mend(1);
  run(3s);
  guest.awake = false;
  roam(guest, 1);
  run(5s);
  EXPECT_TRUE(hosts(1, guest, kAddress) && hosts(1, guest, kOther));
}

TEST_F(OnePhone, ClonesThatUseOneLeaseEachKeepTheirOwnRoutes) {
  split();
  join(1, kOther, 2);
  mend(1);
  run(3s);
  Phone& clone = twin.emplace(guest);
  clone.address = kAddress;
  roam(clone, 0);
  run(500ms);
  EXPECT_FALSE(run_until(10s, [&] { return !hosts(0, clone) || !hosts(2, guest, kOther); }));
}

// Across a split, a phone is given the two addresses in turn, and one of them loses. It then roams asleep.
TEST_F(OnePhone, ALoserThatArrivesInSilenceHasTimeToRepeatItsRequest) {
  split();
  join(3, kOther, 0);
  Phone& loser = join(2, kOther, 2);
  loser.awake = false;
  mend(1);
  run(10s);
  loser.thrown_off = 0;
  roam(loser, 1);
  EXPECT_FALSE(run_until(4900ms, [&] { return loser.thrown_off > 0; }));
  EXPECT_FALSE(hosts(1, loser));
  EXPECT_TRUE(run_until(2s, [&] { return loser.thrown_off > 0; }));
}

struct TwoLeases : OnePhone {
  Phone& roam_asleep(Ipv4 first, Ipv4 second) {
    split();
    join(3, kOther, 0);
    join(2, first, 2);
    Phone& sleeper = join(2, second, 2);
    sleeper.awake = false;
    mend(1);
    run(10s);
    EXPECT_FALSE(lease(1, sleeper, kOther).holder);
    sleeper.thrown_off = 0;
    roam(sleeper, 1);
    return sleeper;
  }
};

TEST_F(TwoLeases, ASleeperIsThrownOffIfItHasLostTheLater) {
  const Phone& loser = roam_asleep(address(9), kOther);
  EXPECT_TRUE(run_until(2s, [&] { return loser.thrown_off > 0; }));
}

TEST_F(TwoLeases, ASleeperIsThrownOffIfItHasLostTheEarlier) {
  const Phone& loser = roam_asleep(kOther, address(9));
  EXPECT_TRUE(run_until(1s, [&] { return loser.thrown_off > 0; }));
  EXPECT_TRUE(hosts(1, loser, address(9)));
}

TEST_F(TwoLeases, OneThatAnswersFromTheLeaseThatItWinsIsThrownOffOnlyOnceItUsesTheOther) {
  Phone& loser = roam_asleep(kOther, address(9));
  loser.awake = true;
  EXPECT_FALSE(run_until(10s, [&] { return loser.thrown_off > 0; }));
  EXPECT_TRUE(hosts(1, loser, address(9)));
  loser.address = kOther;
  greet(loser);
  EXPECT_TRUE(run_until(1s, [&] { return loser.thrown_off > 0; }));
}

Street::Phone& sleeper_that_gave_up_a_lost_lease(OnePhone& street) {
  street.split();
  street.join(3, kOther, 0);
  street.join(2, kOther, 2);
  Street::Phone& walker = street.join(2, address(9), 2);
  street.mend(1);
  street.run(10s);
  walker.awake = false;
  return walker;
}

TEST_F(TwoLeases, OneIsNotThrownOffIfItsLastRoutersFirstWordIsLost) {
  Phone& walker = sleeper_that_gave_up_a_lost_lease(*this);
  carries = [mended = now() + 100ms, this](size_t from, size_t, bool) { return from != 2 || now() > mended; };
  roam(walker, 1);
  run(4s);
  EXPECT_TRUE(hosts(1, walker));
  EXPECT_EQ(walker.thrown_off, 0);
}

TEST_F(TwoLeases, OneWithALostLeaseIsNotThrownOffAfterItsRouterDies) {
  Phone& walker = sleeper_that_gave_up_a_lost_lease(*this);
  posts[2].router.reset();
  roam(walker, 1);
  run(4s);
  EXPECT_EQ(walker.thrown_off, 0);
}

// Its return is still on its way to the daemon when that gives it up.
TEST_F(OnePhone, APhoneThatHasOnlyJustReturnedIsNotThrownOff) {
  run(5s);
  roam(guest, 1);
  guest.awake = false;
  run(290ms);
  guest.at = 0;
  run(40ms);
  roam(guest, 0);
  EXPECT_EQ(guest.thrown_off, 0);
}

// It answers no probe until it has its ACK, and the two routers date its visits alike.
TEST_F(OnePhone, APhoneThatRoamsWhileItAsksIsNotThrownOff) {
  run(5s);
  guest.awake = false;
  roam(guest, 2);
  ask_for_lease(guest);
  roam(guest, 1);
  run(2s);
  EXPECT_EQ(guest.thrown_off, 0);
}

// The phone's side has been off, so its clock dates the roam before the other side's last sighting.
TEST_F(TwoLeases, AMergeAfterAPowerCutTakesNoRouteFromAPhoneThatCrossed) {
  split();
  posts[2].router.reset();
  run(40s);
  roam(guest, 1);
  run(5s);
  start(2);
  run(5s);
  roam(guest, 2);
  run(5s);
  ASSERT_TRUE(hosts(2, guest));
  const int deliveries = posts[2].deliveries;
  mend(1);
  run(10s);
  EXPECT_TRUE(hosts(2, guest));
  EXPECT_EQ(posts[2].deliveries, deliveries);
}

TEST_F(TwoLeases, OneThatAnsweredAfterTheMergeIsNotThrownOffAfterSilentRoams) {
  Phone& walker = sleeper_that_gave_up_a_lost_lease(*this);
  for (const size_t router : {1, 0, 1}) {
    roam(walker, router);
    run(4s);
    EXPECT_TRUE(hosts(router, walker));
  }
  EXPECT_EQ(walker.thrown_off, 0);
}

TEST_F(TwoLeases, OneThatComesBackInSilenceIsThrownOffAtGrowingGaps) {
  const Phone& loser = roam_asleep(kOther, address(9));
  obeys_deauthentications = true;
  run(20s);
  EXPECT_EQ(loser.thrown_off, 3);
}

TEST_F(OnePhone, ARouterThatItLeftWaitsForTheRouteThatFollowsALocation) {
  cut(0);
  run(3s);
  roam(guest, 2);
  run(1s);
  guest.awake = false;
  split();
  mend(0);
  ASSERT_TRUE(run_until(5s, [&] { return !hosts(0, guest); }));
  EXPECT_FALSE(run_until(600ms, [&] { return hosts(0, guest); }));
  mend(1);
  EXPECT_FALSE(run_until(10s, [&] { return hosts(0, guest) || !hosts(2, guest); }));
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_F(OnePhone, AsleepAfterTwoQuickAssociationsItHasItsRouteAtTheSecond) {
  obeys_deauthentications = true;
  guest.awake = false;
  for (const Duration gap : {10ms, 100ms, 240ms}) {
    for (const auto& [first, second] : {std::pair<size_t, size_t>(1, 2), {0, 1}, {2, 0}, {2, 1}, {1, 0}}) {
      roam(guest, first);
      run(gap);
      roam(guest, second);
      run(2s);
      ASSERT_FALSE(run_until(4s, [&] { return !hosts(guest.at, guest); })) << first << " to " << second;
    }
  }
}

struct DualStack : OnePhone {
  DualStack() : OnePhone(true) {}
};

TEST_F(DualStack, ASleepersOnlyPrefixIsAdvertised) {
  guest.awake = false;
  roam(guest, 1);
  guest.advertisements = 0;
  EXPECT_TRUE(run_until(1s, [&] { return guest.advertisements > 0; }));
}

TEST_F(DualStack, ASleeperKeepsThePrefixItWasToldWhenAMergeBringsALaterLease) {
  split();
  join(1, kOther, 2);
  guest.awake = false;
  roam(guest, 1);
  run(2s);
  mend(1);
  run(5s);
  guest.awake = true;
  guest.address = address(99);  // so that it answers for neither
  guest.advertisements = 0;
  send(guest, solicit_router(guest.mac));
  run(2s);
  EXPECT_GT(guest.advertisements, 0);
  EXPECT_EQ(guest.prefixes, 1);  // none is withdrawn
}

TEST_F(DualStack, AGuessedPrefixIsAdvertisedOnlyOnceThePhoneIsAwake) {
  split();
  join(1, kOther, 2);
  mend(1);
  run(5s);
  guest.awake = false;
  roam(guest, 1);
  guest.advertisements = 0;
  run(5s);
  EXPECT_EQ(guest.advertisements, 0);
  guest.awake = true;
  EXPECT_TRUE(run_until(20s, [&] { return guest.advertisements > 0; }));
}

TEST_F(DualStack, AnIpv6OnlyPhoneIsNotThrownOffForAPrefixThatItGaveUp) {
  split();
  join(3, kOther, 0);
  join(2, kOther, 2);
  Phone& walker = join(2, address(9), 2);
  walker.awake = false;
  run(1s);
  roam(walker, 2);
  send(walker, solicit_neighbour(walker.mac, address6(9), kGatewayLinkLocal));
  mend(1);
  run(10s);
  roam(walker, 1);
  EXPECT_FALSE(run_until(10s, [&] { return walker.thrown_off > 0; }));
  EXPECT_TRUE(hosts(1, walker));
}

// Phone 2 has lost kOther in a merge, and has an older lease that it wins.
struct LoserWithTwoLeases : DualStack {
  LoserWithTwoLeases() {
    split();
    join(3, kOther, 0);
    join(2, address(9), 2);
    join(2, kOther, 2).awake = false;
    mend(1);
    run(10s);
  }

  void arrive_by_ipv6(bool has_ipv4) {
    loser.at = 1;
    loser.awake = has_ipv4;
    loser.thrown_off = 0;
    tell(1, loser, StationEvent::connected);
    send(loser, solicit_neighbour(loser.mac, address6(8), kGatewayLinkLocal));
    run(3s);
  }

  Phone& loser = stranger(2, kOther);
};

TEST_F(LoserWithTwoLeases, WithNoIpv4ItIsMovedByAnAdvertisementAlone) {
  arrive_by_ipv6(false);
  EXPECT_EQ(loser.thrown_off, 0);
  EXPECT_TRUE(hosts(1, loser, address(9)));
  EXPECT_EQ(loser.prefixes, 2);
}

TEST_F(LoserWithTwoLeases, WithIpv4ItIsThrownOff) {
  arrive_by_ipv6(true);
  EXPECT_EQ(loser.thrown_off, 1);
}

TEST_F(OnePhone, OneThatComesBackAskingIsNotThrownOffForTheAddressOfItsLastVisit) {
  Phone& visitor = stranger(2, kAddress);
  roam(visitor, 1);
  ASSERT_TRUE(run_until(2s, [&] { return visitor.deauthentications == 1; }));
  visitor.awake = false;
  run(4s);
  visitor.address = kOther;
  ask_for_lease(visitor);
  run(1s);
  EXPECT_EQ(visitor.deauthentications, 1);
  EXPECT_TRUE(hosts(1, visitor));
}

TEST_F(OnePhone, AStrayPacketDoesNotHideAnAddressThatIsStillInDoubt) {
  join(2, kOther, 1);
  Phone& walker = stranger(2, address(9));
  roam(walker, 2);
  run(200ms);
  send(walker, arp(1, walker.mac, kAddress, kGateway));
  run(3s);
  EXPECT_EQ(walker.thrown_off, 0);
  EXPECT_TRUE(hosts(2, walker));
}

TEST_F(OnePhone, OneThatComesBackAskingIsNotThrownOffForAnAddressTakenAfterItLeft) {
  Phone& visitor = stranger(2, kOther);
  roam(visitor, 1);
  run(1s);
  roam(visitor, 2);
  run(2s);
  visitor.awake = false;
  join(3, kOther, 0);
  run(2s);
  visitor.at = 1;
  visitor.address = address(9);
  visitor.thrown_off = 0;
  ask_for_lease(visitor);
  run(1s);
  EXPECT_EQ(visitor.thrown_off, 0);
}

TEST_F(OnePhone, OneOnCreditIsNotThrownOffForAnotherThatHasLongBeenSilent) {
  Phone& gone = stranger(2, kOther);
  roam(gone, 0);
  gone.awake = false;
  run(5s);
  Phone& walker = stranger(3, kOther);
  roam(walker, 2);
  run(5s);
  EXPECT_EQ(walker.deauthentications, 0);
  EXPECT_TRUE(hosts(2, walker));
}

TEST_F(OnePhone, OneOnCreditIsNotThrownOffWhileARivalsClaimMayBeOnItsWay) {
  Phone& walker = stranger(2, kOther);
  Phone& rival = stranger(3, kOther);
  roam(walker, 0);
  run(1s);
  roam(rival, 1);
  run(150ms);
  EXPECT_EQ(walker.thrown_off + rival.thrown_off, 0);
  run(2s);
  EXPECT_GT(walker.thrown_off + rival.thrown_off, 0);
}

TEST_F(OnePhone, OneOnCreditIsNotThrownOffForASilentOneAtTheSameRouter) {
  Phone& gone = stranger(2, kOther);
  roam(gone, 0);
  gone.awake = false;
  run(5s);
  Phone& walker = stranger(3, kOther);
  roam(walker, 0);
  run(30s);
  EXPECT_EQ(walker.deauthentications, 0);
  EXPECT_EQ(gone.deauthentications, 1);
  EXPECT_TRUE(hosts(0, walker));
}

TEST_F(DualStack, AnAckForAnotherAddressEndsTheCreditOfTheLastVisit) {
  Phone& visitor = stranger(2, kOther);
  roam(visitor, 1);
  run(1s);
  visitor.address = address(9);
  visitor.awake = false;
  ask_for_lease(visitor);
  ASSERT_TRUE(run_until(1s, [&] { return visitor.acks > 0; }));
  visitor.prefixes = 0;
  send(visitor, solicit_router(visitor.mac));
  run(1s);
  EXPECT_EQ(visitor.prefixes, 1);
  EXPECT_FALSE(hosts(1, visitor, kOther));
}

TEST_F(DualStack, OneWithNoIpv4IsNotThrownOffOnAGuess) {
  split();
  join(3, kOther, 0);
  Phone& loser = join(2, kOther, 2);
  loser.awake = false;
  mend(1);
  run(10s);
  ASSERT_FALSE(lease(1, loser).holder);
  loser.at = 1;
  loser.thrown_off = 0;
  tell(1, loser, StationEvent::connected);
  send(loser, solicit_router(loser.mac));
  run(900ms);
  EXPECT_EQ(loser.thrown_off, 0);
}

TEST_F(DualStack, OneWithNoIpv4KeepsThePrefixItWasToldWhenAMergeBringsALaterLease) {
  split();
  join(1, kOther, 2).awake = false;
  run(1s);
  guest.at = 1;
  tell(1, guest, StationEvent::connected);
  run(2ms);
  send(guest, solicit_router(guest.mac));
  run(1s);
  mend(1);
  run(5s);
  send(guest, solicit_router(guest.mac));
  run(1s);
  EXPECT_EQ(guest.prefixes, 1);  // none is withdrawn
}

struct TenRouters : Street {
  TenRouters() : Street(10) {}
};

struct TenDualStackRouters : Street {
  TenDualStackRouters() : Street(10, true) {}
};

TEST_F(TenDualStackRouters, ARefusedPrefixIsWithdrawnEvenIfItsWinnerHasGone) {
  const Phone& winner = join(1, kAddress, 0);
  run(1s);
  Phone& loser = stranger(2, kAddress);
  roam(loser, 2);
  ask_for_lease(loser);
  run(1s);
  send(winner, Dhcp{.type = DhcpType::release, .ciaddr = kAddress}.frame());
  run(1s);
  join(2, kOther, 2);
  run(1s);
  EXPECT_EQ(loser.prefixes, 2);
}

TEST_F(TenRouters, AFirmLeaseKnownOnlyFromItsWitnessStaysFirmAmongNine) {
  Phone& guest = join(1, kAddress, 0);
  cut(0);
  ASSERT_EQ(lease(0, guest).state, LeaseView::State::firm);
  run(2s);
  ASSERT_TRUE(lease(1, guest).holder);
  roam(guest, 1);
  send(guest, Dhcp{.type = DhcpType::discover, .options = {{80, {}}}}.frame());
  ASSERT_TRUE(run_until(5s, [&] { return guest.acks == 2; }));
  EXPECT_EQ(lease(1, guest).state, LeaseView::State::firm);
}

TEST_F(OnePhone, AfterAPowerCutItHasNoRouteIfItStartsAgain) {
  cut_power();
  send(guest, Dhcp{.type = DhcpType::discover}.frame());
  guest.awake = false;
  EXPECT_FALSE(run_until(5s, [&] { return hosts(0, guest); }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
