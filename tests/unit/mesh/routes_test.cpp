#include <gtest/gtest.h>

#include "mesh/wire.hpp"
#include "unit/mesh/node.hpp"

namespace tidemesh::test {
namespace {

using End = MeshNetwork::Path::End;

bool connects(MeshNetwork& net, Duration limit) {
  for (const Time end = net.now() + limit; net.now() < end && !net.connected();) net.run(10ms);
  return net.connected();
}

void settle(MeshNetwork& net) {
  net.run(15s);
  ASSERT_TRUE(net.connected());
}

TEST(Routes, TakeShortestPaths) {
  MeshNetwork net(30);
  net.grid(3);
  settle(net);
  const auto apart = [](int a, int b) -> size_t { return std::abs(a / 3 - b / 3) + std::abs(a % 3 - b % 3); };
  EXPECT_TRUE(net.every_pair([&](size_t a, size_t b) { return net.follow(a, b).hops == apart(a, b); }));
  EXPECT_EQ(net.peek(0).mesh.reachable(), 30);
  EXPECT_EQ(net.peek(0).mesh.routes().size(), 30);
}

TEST(Routes, TimeoutsOutlastTheRoundTrip) {
  for (const Duration delay : {2ms, 150ms}) {
    MeshNetwork net(6);
    net.line({.delay = delay});
    settle(net);
    mesh::Mesh& mesh = net[0].mesh;
    const Anchor far = mesh.nearest(5).back();
    EXPECT_GT(mesh.timeout(far, 0), 10 * delay);
    EXPECT_LT(mesh.timeout(far, 0), 25 * delay + 100ms);
    mesh.on_round_trip(far, 2s);
    EXPECT_GT(mesh.timeout(far, 0), 2s);
    EXPECT_GT(mesh.timeout(mesh.nearest(5).front(), 0), 400ms);
  }
}

TEST(Routes, NameTheNearestFirst) {
  MeshNetwork net(6);
  net.line();
  settle(net);
  const mesh::Mesh& mesh = net.peek(0).mesh;
  const auto nearest = mesh.nearest(3);
  ASSERT_EQ(nearest.size(), 3);
  for (size_t i = 0; i < 3; ++i) EXPECT_EQ(mesh.id_of(nearest[i]), net.context(i + 1).id);
  EXPECT_EQ(mesh.nearest(100).size(), 5);
}

TEST(Routes, DoNotNameARouterBeyondACutAmongTheNearest) {
  MeshNetwork net(30);
  net.ring();
  net.run(5s);
  net.cut(0, 29);
  net.run(3s);
  ASSERT_TRUE(net.connected());
  const std::vector<Anchor> nearest = net[0].mesh.nearest(9);
  for (size_t i = 0; i < 9; ++i) EXPECT_EQ(net[0].mesh.id_of(nearest.at(i)), net.context(i + 1).id);
}

TEST(Routes, SpanOneHundredAndFortyPoorHops) {
  MeshNetwork net(141);
  net.line({.loss = 0.3});
  settle(net);
  EXPECT_EQ(net.follow(0, 140).hops, 140);
}

TEST(Routes, RepairWithNoSeqnoRequestOrRetraction) {
  MeshNetwork net(40);
  net.grid(2);
  settle(net);
  net.cut(20, 22);
  EXPECT_TRUE(connects(net, 1s));
  EXPECT_GT(net.counted("mesh.searches"), 0);
  EXPECT_EQ(net.counted("mesh.retractions"), 0);
  EXPECT_EQ(net.counted("mesh.seqno_requests"), 0);
}

TEST(Routes, FallBackOnSeqnosWhenTheDetourIsTooLong) {
  MeshNetwork net(2 * mesh::Entry::kMaxScope + 16);
  net.ring();
  net.run(6s);
  net.cut(0, 1);
  net.run(1s);
  EXPECT_TRUE(net.run_until([&] { return net.reaches(0, 1) && net.reaches(1, 0); }, 4s));
  EXPECT_GT(net.counted("mesh.seqno_requests"), 0);
}

TEST(Routes, FindTheLongWayRoundALossyRingInTime) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    MeshNetwork net(70, seed);
    net.lazy = true;
    net.ring({.loss = 0.3});
    settle(net);
    net.cut(0, 1);
    EXPECT_TRUE(connects(net, 1800ms)) << seed;
  }
}

// Some lengths leave only one or two routers for a round of the search, as a death does.
TEST(Routes, FindTheWayRoundARingOfAnyLengthWithinASecond) {
  for (size_t length = 4; length <= 24; ++length) {
    MeshNetwork net(length);
    // With news to wait for, only urgent batches are quick.
    const auto run_with_news = [&](Duration time) {
      for (Duration t = 0ms; t < time; t += 20ms) {
        for (size_t i = 0; i < length; i += 3) net[i].step();
        net.run(20ms);
      }
    };
    net.lazy = true;
    net.ring({.loss = 0.1});
    settle(net);
    run_with_news(2s);
    net.cut(0, 1);
    run_with_news(1s);
    EXPECT_TRUE(net.connected()) << length;
  }
}

// Router 2's way to router 0 fails, and then so does that of router 6, which it has asked for help.
TEST(Routes, AnswerASearchThatASecondFailureHeldUp) {
  MeshNetwork net(60);  // in a district this large, the last round waits its longest
  const auto chain = [&](const std::vector<size_t>& routers) {
    for (size_t i = 1; i < routers.size(); ++i) net.link(routers[i - 1], routers[i]);
  };
  chain({0, 1, 2, 3, 4, 5, 6});
  chain({0, 7, 8, 9, 10, 6});
  chain({0, 11, 12, 13, 14, 10});
  for (size_t i = 15; i < net.size(); ++i) net.link(0, i);
  settle(net);
  net.link(6, 14);  // later, so that it is not router 6's first choice
  settle(net);
  net.kill(1);
  net.run(400ms);
  net.kill(9);
  EXPECT_TRUE(net.run_until([&] { return net.reaches(2, 0); }, 700ms));
}

// Routers 0 and 3 both reach router 2 through router 1, and only router 0 has sent it anything.
TEST(Routes, ARouterThatIsAskedForADetourChecksItsOwnNextHop) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    MeshNetwork net(4, seed);
    for (const size_t router : {0, 2, 3}) net.link(1, router);
    net.link(0, 3);
    settle(net);
    net.kill(1);
    net.run(50ms);
    net[0].speaker.on_unanswered({0, address_of(1)}, true);
    EXPECT_TRUE(net.run_until([&] { return net.context(3).counters["neighbour_suspicions"] > 0; }, 80ms));
  }
}

TEST(Routes, FallQuietSoonEvenWhenAllTagsClash) {
  MeshNetwork net(40);
  for (size_t i = 0; i < net.size(); ++i) {
    while (mesh::tag_of(net.context(i).id) != 0) net.start(i);
  }
  net.grid(2);
  settle(net);
  net.kill(0);
  net.cut(20, 22);
  net.run(1500ms);
  EXPECT_TRUE(net.connected());
  const auto steps = [&] {
    uint64_t all = 0;
    for (const char* name : {"mesh.searches", "mesh.wider_searches", "mesh.wishes", "mesh.hails",
                             "mesh.pleas", "mesh.seqno_requests", "mesh.retractions", "mesh.disclosures"})
      all += net.counted(name);
    return all;
  };
  ASSERT_GT(net.counted("mesh.wishes"), 0);
  const uint64_t before = steps();
  net.run(1s);
  EXPECT_EQ(steps(), before);
}

TEST(Routes, ReturnToTheShortestPathAfterARepair) {
  MeshNetwork net(12);
  net.ring();
  settle(net);
  net.cut(0, 1);
  net.run(5s);
  EXPECT_EQ(net.follow(0, 1).hops, 11);
  net.mend(0, 1);
  net.run(5s);
  EXPECT_EQ(net.follow(0, 1).hops, 1);
  net.run(130s);
  EXPECT_TRUE(net.every_pair([&](size_t a, size_t b) { return net.follow(a, b).hops <= 6; }));
}

TEST(Routes, RetractADeadRouterEverywhere) {
  MeshNetwork net(60);
  net.grid(3, {.loss = 0.1});
  settle(net);
  net.kill(4);
  net.run(1500ms);
  for (size_t i = 5; i < net.size(); ++i) EXPECT_EQ(net.peek(i).mesh.reachable(), 59) << i;
  EXPECT_TRUE(net.connected());
}

TEST(Routes, LeaveATrailTowardADeadRouterForFiveMinutes) {
  MeshNetwork net(6);
  net.line();
  settle(net);
  const RouterId dead = net.context(5).id;
  net.kill(5);
  net.run(4min);
  EXPECT_EQ(net.peek(0).mesh.reachable(), 5);
  for (size_t i = 0; i < 4; ++i) EXPECT_EQ(net.next(i, dead), i + 1);
  EXPECT_FALSE(net.next(4, dead));
  net.cut(2, 3);
  net.run(9s);
  EXPECT_EQ(net.next(2, dead), 3) << "the neighbour may be restarting";
  net.run(2s);
  EXPECT_FALSE(net.next(2, dead));
  net.run(60s);
  for (size_t i = 0; i < 5; ++i) EXPECT_FALSE(net.next(i, dead));
}

// Old trails are swept every 5 s, which may be while the search is still going on.
TEST(Routes, LeaveATrailHoweverOldTheRouteWas) {
  for (Duration age = 6min; age < 6min + 5s; age += 100ms) {
    MeshNetwork net(3);
    net.line();
    net.run(age);
    const RouterId dead = net.context(0).id;
    net.kill(0);
    net.run(3s);
    ASSERT_EQ(net.next(1, dead), 0) << age / 1ms;
  }
}

// Router 1's kernel still sends to router 2, which has started afresh and learns the way round to router 1.
TEST(Routes, LeaveNoTrailThatLoopsThroughAPausedRouter) {
  MeshNetwork net(5);
  for (size_t i = 0; i < 4; ++i) net.link(i, (i + 1) % 4);
  net.link(2, 4);
  net.cut(2, 3);
  settle(net);
  const RouterId dead = net.context(4).id;
  net.cut(1, 2);
  net.kill(4);
  net.start(2);
  net.mend(2, 3);
  net.run(200ms);
  net.pause(1);
  ASSERT_TRUE(net.run_until([&] { return net.next(2, dead) == 3; }, 600ms));
  net.run(2s);
  EXPECT_EQ(net.next(1, dead), 2);
  EXPECT_EQ(net.next(0, dead), 1);
  EXPECT_EQ(net.next(2, dead), std::nullopt);
}

// How many searches meet a dead router is chance, so the storm's bound is for the mean.
TEST(Routes, WakeRoutersSeldomEvenInAStorm) {
  constexpr uint64_t kSeeds = 6;
  constexpr size_t kRouters = 120;
  uint64_t storms = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    MeshNetwork net(kRouters, seed);
    net.lazy = true;
    net.grid(4, {.loss = 0.1});
    settle(net);
    const auto wake_ups_in = [&](Duration time) {
      const uint64_t before = net.wake_ups;
      net.run(time);
      return net.wake_ups - before;
    };
    EXPECT_LT(wake_ups_in(2s), 2 * 20 * kRouters) << seed;
    for (size_t i = 60; i < 64; ++i) net.cut(i, i + 4);
    uint64_t storm = 0;
    for (size_t i = 5; i < net.size(); i += 12) {
      net.kill(i);
      storm += wake_ups_in(200ms);
    }
    EXPECT_LT(storm, 2 * (seed == 1 ? 120 : 145) * kRouters) << seed;
    storms += storm;
  }
  EXPECT_LT(storms / kSeeds, 2 * 120 * kRouters);
}

TEST(Routes, AreRetractedWhenTheLastNeighbourGoesDuringASearch) {
  MeshNetwork net(3);
  net.line();
  settle(net);
  net.cut(0, 1);
  net.run(250ms);
  net.cut(1, 2);
  net.run(3s);
  EXPECT_EQ(net.peek(1).mesh.reachable(), 1);
}

TEST(Routes, MergeOverAnotherLinkWithoutMovingExistingRoutes) {
  MeshNetwork net(36);
  net.grid(3);
  settle(net);
  for (size_t i = 15; i < 18; ++i) net.cut(i, i + 3);
  net.run(10s);
  EXPECT_EQ(net.peek(0).mesh.reachable(), 18);
  EXPECT_EQ(net.peek(35).mesh.reachable(), 18);
  const uint64_t moved = net.counted("mesh.voluntary_changes");
  net.link(0, 35);
  EXPECT_TRUE(connects(net, 2s));
  net.run(10s);
  EXPECT_EQ(net.counted("mesh.voluntary_changes"), moved);
}

TEST(Routes, StayStillOnLossyLinks) {
  MeshNetwork net(20);
  net.grid(4, {.loss = 0.2});
  net.run(60s);
  const uint64_t before = net.sum([&](size_t i) { return net.peek(i).next_hop_changes; });
  net.run(300s);
  const uint64_t after = net.sum([&](size_t i) { return net.peek(i).next_hop_changes; });
  EXPECT_LT(after - before, 20 * 19 / 10);
}

TEST(Routes, GiveARouterThatStartsTimeToCatchUp) {
  MeshNetwork net(7);
  net.ring();
  net.kill(1);
  settle(net);
  net.start(1);
  net.run(8s);
  EXPECT_EQ(net.follow(0, 1).hops, 1);
  EXPECT_EQ(net.follow(0, 2).hops, 5);
  net.run(6s);
  EXPECT_EQ(net.follow(0, 2).hops, 2);
}

TEST(Routes, LeaveALinkThatTurnsBad) {
  MeshNetwork net(4);
  net.ring();
  settle(net);
  net.wire(0, 1).loss = net.wire(1, 0).loss = 0.6;
  EXPECT_TRUE(net.run_until([&] { return net.follow(0, 1).hops == 3; }, 30s));
}

TEST(Routes, GoRoundADrainingRouterWithNoGap) {
  MeshNetwork net(21);
  net.grid(3);
  settle(net);
  net[10].mesh.drain();
  EXPECT_FALSE(net.run_until([&] { return !net.connected(); }, 1s));
  net.kill(10);
  EXPECT_TRUE(net.connected());
}

TEST(Routes, GoRoundADrainingRouterByOneThatHasJustStarted) {
  MeshNetwork net(4);
  net.ring();
  net.kill(1);
  settle(net);
  net.start(1);
  net.run(4s);
  ASSERT_EQ(net.next(0, net.context(2).id), 3);
  net[3].mesh.drain();
  net.run(500ms);
  net.kill(3);
  EXPECT_TRUE(net.connected());
}

// Does one random thing to a grid that is three routers high.
void upset(MeshNetwork& net, Random& random) {
  const size_t a = random.below(net.size() - 3);
  const size_t b = a % 3 != 2 && random.chance(0.4) ? a + 1 : a + 3;
  const uint64_t what = random.below(10);
  if (what < 4) return net.cut(a, b);
  if (what < 7) return net.mend(a, b);
  if (!net.running(a)) return net.start(a);
  if (what == 7) return net.kill(a);
  if (what == 8) return net.pause(a);
  net.wire(a, b).loss = random.fraction() / 2;
}

class RandomFaults : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaults, NeverMakeALoopAndAlwaysHeal) {
  MeshNetwork net(15, GetParam());
  const Wire wire{.loss = 0.15, .jitter = 8ms};
  net.grid(3, wire);
  Random random(GetParam());
  const auto loops = [&] {
    return !net.every_pair([&](size_t a, size_t b) { return net.follow(a, b).end != End::loops; });
  };
  for (int fault = 0; fault < 60; ++fault) {
    upset(net, random);
    for (size_t i = 0; i < net.size(); ++i) {
      if (net.running(i) && random.chance(0.3)) net[i].step();
      if (net.running(i) && random.chance(0.2)) net.resume(i);
    }
    ASSERT_FALSE(net.run_until(loops, random.between(0ms, 600ms))) << "after fault " << fault;
    ASSERT_EQ(net.breaches(), 0);
  }
  net.grid(3, wire);
  for (size_t i = 0; i < net.size(); ++i) net.running(i) ? net.resume(i) : net.start(i);
  ASSERT_FALSE(net.run_until(loops, 6s));
  EXPECT_TRUE(net.connected());
  EXPECT_TRUE(net.counts_agree());
  for (size_t i = 0; i < net.size(); ++i) EXPECT_EQ(net.peek(i).mesh.reachable(), net.size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaults, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace tidemesh::test
