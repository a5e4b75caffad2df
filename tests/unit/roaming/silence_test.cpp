#include "unit/roaming/street.hpp"

// A phone loses nothing by a silence that is the router's own doing.
namespace tidemesh::roaming::test {
namespace {

struct Silence : Street {
  Silence() { run(12s); }
  Phone& guest = join(1, address(7), 0);
};

// Router 0's sockets can have frames waiting.
struct Unread : Silence {
  struct Shell : Post {
    using Post::Post;
    Time phones_heard_until() const override { return heard_until(); }
    std::function<Time()> heard_until = [] { return kNever; };
  };

  Unread() {
    posts[0].router.emplace(settings(false), shell, Boot{.hardware = phone(1000)}, now());
    Ipv6 link_local = kLinkLocal;
    link_local.bytes[8] = 1;
    posts[0].router->on_interface(now(), 1, link_local);
    roam(guest, 0);
    run(12s);
    guest.awake = false;
    roam(guest, 1);
    run(100ms);
  }

  Shell shell{*this, 0};
};

TEST_F(Unread, APhoneThatIsBackIsNotThrownOffWhileItsGreetingWaits) {
  guest.at = 0;
  shell.heard_until = [back = now()] { return back; };
  run(3s);
  greet(guest);
  shell.heard_until = [] { return kNever; };
  run(3s);
  EXPECT_TRUE(shell.delivered.contains(guest.address));
  EXPECT_EQ(guest.thrown_off, 0);
}

// Another router reports it in the same moment, takes the route, and dies.
struct UnreadTie : Unread {
  UnreadTie() {
    run(5s);
    roam(guest, 0);
    run(2ms);
    tell(1, guest, StationEvent::connected);
    EXPECT_TRUE(run_until(100ms, [&] { return !shell.delivered.contains(guest.address); }));
    posts[1].router.reset();
  }
};

TEST_F(UnreadTie, NoPhoneIsRecalledWhileFramesWait) {
  shell.heard_until = [stuck = now()] { return stuck; };
  run(10s);
  EXPECT_EQ(guest.deauthentications, 0);
}

TEST_F(UnreadTie, SocketsThatNeverEmptyOnlyDelayARecall) {
  shell.heard_until = [this] { return now() - 100ms; };
  EXPECT_TRUE(run_until(2s, [&] { return guest.deauthentications == 1; }));
}

// The access point has had no room for the command.
TEST_F(UnreadTie, ARecallIsWithdrawnWhenThePhoneIsHeard) {
  ASSERT_TRUE(run_until(2s, [&] { return guest.deauthentications == 1; }));
  ASSERT_TRUE(shell.spared.empty());
  greet(guest);
  greet(guest);
  EXPECT_EQ(shell.spared, std::vector{guest.mac});
}

TEST_F(Silence, APhoneIsProbedForAsLongAsItHasToAnswer) {
  guest.awake = false;
  run(5s);
  send(guest, arp(2, guest.mac, guest.address, kGateway, kGatewayMac));
  tell(2, guest, StationEvent::connected);
  run(1s);
  guest.awake = true;
  run(3s);
  EXPECT_TRUE(hosts(0, guest));
  EXPECT_EQ(guest.thrown_off, 0);
}

// It has come back unreported, and sends nothing by itself.
TEST_F(Silence, APhoneHasTimeToAnswerTheLastProbeBeforeItsRecall) {
  guest.awake = false;
  run(12s);
  send(guest, arp(2, guest.mac, guest.address, kGateway, kGatewayMac));
  run(2ms);
  tell(1, guest, StationEvent::connected);
  ASSERT_TRUE(run_until(100ms, [&] { return !hosts(0, guest); }));
  posts[1].router.reset();
  run(1800ms);
  guest.awake = true;
  guest.dozes = 60ms;
  run(3s);
  EXPECT_TRUE(hosts(0, guest));
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_F(Silence, APhoneIsProbedAfreshAfterAStallOfAnyLength) {
  guest.dozes = 60ms;
  for (const Duration stall : {220ms, 900ms}) {
    run(12s);
    guest.awake = false;
    tell(1, guest, StationEvent::connected);
    run(100ms);
    posts[0].stalled = true;
    run(stall);
    posts[0].stalled = false;
    guest.awake = true;
    run(3s);
    EXPECT_TRUE(hosts(0, guest));
    EXPECT_EQ(guest.thrown_off, 0);
  }
}

TEST_F(Silence, APhoneThatNoAccessPointListsKeepsItsRouteThroughARestart) {
  guest.awake = false;
  for (int restarts = 0; restarts < 2; ++restarts) {
    posts[0].served = posts[0].delivered;
    start(0);
    run(30s);
    EXPECT_TRUE(hosts(0, guest));
  }
}

TEST_F(Silence, ARestartTakesNoRouteFromAPhoneThatHasLeftMeanwhile) {
  guest.awake = false;
  posts[0].served = posts[0].delivered;
  posts[0].router.reset();
  run(2s);
  roam(guest, 2);
  run(1s);
  start(0);
  EXPECT_FALSE(run_until(15s, [&] { return hosts(0, guest) || !hosts(2, guest); }));
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_F(Silence, APhoneUnseenSinceARestartIsInNoConflictUntilItSpeaks) {
  Phone& former = stranger(2, address(9));
  former.awake = false;
  posts[0].served = {{former.address, former.mac}};
  start(0);
  run(15s);
  join(3, former.address, 2);
  run(5s);
  EXPECT_TRUE(posts[0].router->conflicts().empty());
  former.awake = true;
  greet(former);
  run(2s);
  EXPECT_FALSE(posts[0].router->conflicts().empty());
}

struct Probed : Street {
  Probed() : Street(3, true) { run(12s); }
};

// Its kernel learns the gateway's MAC address from the probe, and so can send its renewal.
TEST_F(Probed, ALoserThatAsksForTheGatewayIsAskedInReturn) {
  Phone& loser = stranger(2, join(1, address(7), 0).address);
  loser.at = 2;
  greet(loser);
  run(5s);
  int probes = 0;
  loser.on_ipv6_probe = [&] { ++probes; };
  greet(loser);
  run(1s);
  EXPECT_EQ(probes, 1);
}

TEST_F(Probed, ARouterThatIsAlwaysLateSoonStopsAskingAPhoneThatHasLeft) {
  Phone& guest = join(1, address(7), 0);
  run(5s);
  int probes = 0;
  guest.on_ipv6_probe = [&] { ++probes; };
  guest.awake = false;
  tell(1, guest, StationEvent::connected);
  run(20ms);
  for (int turn = 0; turn < 20; ++turn) {
    posts[0].stalled = true;
    run(260ms);
    posts[0].stalled = false;
    run(tick);
  }
  EXPECT_EQ(guest.deauthentications, 0);
  EXPECT_LE(probes, 3);
}

TEST_F(Probed, AnAnswerThatIsReadLateDrawsNoFurtherProbe) {
  Phone& guest = join(1, address(7), 0);
  run(5s);
  int probes = 0;
  guest.on_ipv6_probe = [&] { ++probes; };
  guest.awake = false;
  for (int turn = 0; turn < 5; ++turn) {
    send(guest, arp(2, guest.mac, guest.address, kGateway, kGatewayMac), 300ms);
    run(300ms);
  }
  EXPECT_EQ(probes, 0);
  EXPECT_TRUE(posts[0].delivered.contains(guest.address));
}

TEST_F(Probed, APhoneThatARestartKeptIsCountedOnceItAnswers) {
  const Phone& stays = join(1, address(7), 0);
  Phone& fades = join(2, address(8), 0);
  fades.awake = false;
  posts[0].served = posts[0].delivered;
  start(0);
  run(10s);
  EXPECT_TRUE(hosts(0, stays) && hosts(0, fades));
  EXPECT_EQ(posts[0].router->status().phones, 1U);
  fades.awake = true;
  EXPECT_TRUE(run_until(31s, [&] { return posts[0].router->status().phones == 2; }));
}

TEST_F(Probed, ACrowdIsNotAskedAllAtOnceAfterAStart) {
  std::map<Time, int> probes;
  for (uint16_t number = 10; number < 110; ++number) {
    Phone& each = join(number, address(number), 0);
    each.awake = false;
    each.on_ipv6_probe = [&] { ++probes[now()]; };
  }
  run(1s);
  probes.clear();
  start(0);
  run(5s);
  ASSERT_FALSE(probes.empty());
  for (const auto& [time, count] : probes) EXPECT_LT(count, 50);
}

}  // namespace
}  // namespace tidemesh::roaming::test
