#include "district.hpp"

namespace tidemesh::test {
namespace {

Net ring(size_t size, uint64_t seed = 1) {
  Net net(size, seed);
  for (size_t i = 0; i < size; ++i) net.link(i, (i + 1) % size, {.loss = 0.1});
  return net;
}

// Cuts, mends, degrades, restarts or pauses something.
void disturb(Net& net, Random& random, const Edges& edges, size_t spared) {
  const auto [a, b] = edges[random.below(edges.size())];
  switch (random.below(8)) {
    case 0:
    case 1:
      return net.cut(a, b);
    case 2:
      net.wire(a, b).up = false;
      return;
    case 3:
      net.wire(a, b).loss = random.fraction() / 3;
      net.wire(b, a).jitter = random.between(0ms, 30ms);
      return;
    case 4:
      return a == spared ? void() : net.start(a);
    case 5:
      return net.pause(a);
    default:
      net.resume(a);
      return net.mend(a, b);
  }
}

void heal(Net& net, const Edges& edges) {
  for (const auto& [a, b] : edges) net.mend(a, b);
  for (size_t i = 0; i < net.size(); ++i) net.resume(i);
}

TEST(Routes, OneOriginNeverLoopsAndAlwaysRecovers) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Random random(seed);
    Net net(4 + random.below(14), seed);
    const Edges edges = link_strip(net, random, 4, 0.4);
    const size_t origin = random.below(net.size());
    net[origin].speaker.announce(phone(1));
    for (int fault = 0; fault < 40; ++fault) {
      ASSERT_FALSE(net.run_until([&] { return any_loop(net, phone(1)); }, random.between(0ms, 700ms)))
          << seed;
      disturb(net, random, edges, origin);
    }
    heal(net, edges);
    ASSERT_FALSE(net.run_until([&] { return any_loop(net, phone(1)); }, 3s)) << seed;
    ASSERT_TRUE(all_reach(net, phone(1), {origin})) << seed;
  }
}

TEST(Routes, DefaultRouteLeavesADeadUplinkWithinASecondAndNeverLoops) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Random random(seed);
    Net net(40, seed);
    link_strip(net, random, 4, 0.8);
    for (const size_t uplink : {3, 20, 36}) net[uplink].speaker.announce(kDefault);
    net.run(5s);
    ASSERT_TRUE(all_reach(net, kDefault, {3, 20, 36}));
    net.kill(20);
    ASSERT_FALSE(net.run_until([&] { return any_loop(net, kDefault); }, 1s)) << seed;
    ASSERT_TRUE(all_reach(net, kDefault, {3, 36})) << seed;
  }
}

// Router 3 may hear of the failure from router 2 before router 4 has left it and has anything to offer.
TEST(Routes, DefaultRouteGoesRoundARingWithoutWaitingToAskAgain) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Net net(8, seed);
    for (size_t i = 0; i < net.size(); ++i) net.link(i, (i + 1) % net.size());
    net[0].speaker.announce(kDefault);
    net.run(20s);
    net.cut(1, 2);
    net[2].speaker.on_unanswered({0, address_of(1)}, true);
    EXPECT_TRUE(net.run_until([&] { return all_reach(net, kDefault, {0}); }, 130ms)) << seed;
  }
}

TEST(Routes, DefaultRouteNeverLoopsWhileUplinksFailAndRoutersRunLate) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    Net net(20, seed);
    link_strip(net, random, 4, 0.7);
    const std::vector<size_t> uplinks{1, 7, 12, 18};
    for (int round = 0; round < 40; ++round) {
      for (size_t i = 0; i < net.size(); ++i) random.chance(0.15) ? net.pause(i) : net.resume(i);
      for (const size_t uplink : uplinks) {
        net.resume(uplink);
        babel::Speaker& speaker = net[uplink].speaker;
        random.chance(0.5) ? speaker.announce(kDefault, seed >= 10 && random.chance(0.5))
                           : speaker.retract(kDefault);
      }
      ASSERT_FALSE(net.run_until([&] { return any_loop(net, kDefault); }, random.between(0ms, 600ms)))
          << seed;
    }
    for (size_t i = 0; i < net.size(); ++i) net.resume(i);
    for (const size_t uplink : uplinks) net[uplink].speaker.announce(kDefault);
    net.run(3s);
    EXPECT_TRUE(all_reach(net, kDefault, uplinks)) << seed;
  }
}

TEST(Routes, ALastResortIsUsedOnlyWhileThereIsNothingBetter) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Random random(seed);
    Net net(40, seed);
    link_strip(net, random, 4, 0.8);
    for (const size_t uplink : {3, 36}) net[uplink].speaker.announce(kDefault);
    net.run(5s);
    const auto loops = [&] { return any_loop(net, kDefault); };
    net[3].speaker.announce(kDefault, true);
    ASSERT_FALSE(net.run_until(loops, 1s)) << seed;
    ASSERT_TRUE(all_reach(net, kDefault, {36})) << seed;
    net[36].speaker.announce(kDefault, true);
    ASSERT_FALSE(net.run_until([&] { return !all_reach(net, kDefault, {3, 36}); }, 2s)) << seed;
    net[3].speaker.announce(kDefault);
    ASSERT_FALSE(net.run_until(loops, 1s)) << seed;
    ASSERT_TRUE(all_reach(net, kDefault, {3})) << seed;
    net.kill(3);
    ASSERT_FALSE(net.run_until(loops, 1500ms)) << seed;
    ASSERT_TRUE(all_reach(net, kDefault, {36})) << seed;
  }
}

TEST(Routes, UplinksKeepTheirSharedSeqnoInStepAndOneThatRestartsCatchesUp) {
  Net net(6);
  for (size_t i = 1; i < net.size(); ++i) net.link(i - 1, i);
  for (const size_t uplink : {0, 5}) net[uplink].speaker.announce(kDefault);
  net.run(3s);
  for (int i = 0; i < 3000; ++i) {
    net[0].speaker.retract(kDefault);
    net[0].speaker.announce(kDefault);
    net.run(1ms);
  }
  net.run(1s);
  EXPECT_GT(net[5].speaker.routes().at(0).seqno, 1900);
  net.kill(5);
  net.start(0);
  net[0].speaker.announce(kDefault);
  net.run(1500ms);
  EXPECT_TRUE(all_reach(net, kDefault, {0}));
}

TEST(Routes, ASeqnoRequestCrosses130Hops) {
  Net net = ring(132);
  net[0].speaker.announce(phone(1));
  net.run(5s);
  net.cut(0, 1);
  net.run(3s);
  EXPECT_TRUE(all_reach(net, phone(1), {0}));
  EXPECT_GT(net[1].speaker.routes().at(0).metric, 130 * 64);
}

TEST(Routes, APhoneThatKeepsReturningIsFollowedAtOnce) {
  Net net = ring(12);
  size_t at = 0;
  net[at].speaker.announce(phone(1));
  net.run(3s);
  for (int roam = 0; roam < 60; ++roam) {
    const size_t to = std::array{1, 6, 0}[roam % 3];
    net[to].speaker.announce(phone(1));
    net.run(10ms);
    net[std::exchange(at, to)].speaker.retract(phone(1));
    net.run(300ms);
    ASSERT_TRUE(all_reach(net, phone(1), {at})) << roam;
  }
  EXPECT_FALSE(net[0].rivals.empty());
}

TEST(Routes, ARetractedPrefixIsHeldUntilAcknowledgedThenForgotten) {
  Net net = pair();
  net[0].speaker.announce(phone(1));
  net.run(100ms);
  EXPECT_TRUE(net[1].speaker.reaches(phone(1)));
  net.wire(0, 1).up = false;
  net[0].speaker.retract(phone(1));
  net.run(100ms);
  EXPECT_EQ(net.host(0).prefixes.at(phone(1)), std::nullopt);
  net.mend(0, 1);
  net.run(300ms);
  EXPECT_EQ(net[0].downs, 0);
  EXPECT_TRUE(net.host(0).prefixes.empty());
  EXPECT_TRUE(net.host(1).prefixes.empty());
  EXPECT_FALSE(net[1].speaker.reaches(phone(1)));
}

TEST(Routes, ReorderedUpdatesLeaveNothingStale) {
  Net net = pair({.loss = 0.3, .jitter = 80ms});
  Random random(1);
  for (int step = 0; step < 3000; ++step) {
    const Prefix prefix = phone(random.below(40));
    random.chance(0.5) ? net[0].speaker.announce(prefix) : net[0].speaker.retract(prefix);
    net.run(3ms);
    if (step % 100 != 0) continue;
    net.run(3s);
    const auto there = net[1].speaker.routes();
    ASSERT_TRUE(
        std::ranges::equal(net[0].speaker.routes(), there, {}, &RouteView::prefix, &RouteView::prefix));
  }
  EXPECT_EQ(net[0].downs, 0);
}

TEST(Routes, ALargeTableIsPacedAndThenCostsNothing) {
  Net net = pair({.loss = 0.3});
  for (uint32_t i = 0; i < 30000; ++i) net[0].speaker.announce(phone(i));
  uint64_t& bytes = net.wire(0, 1).bytes;
  bytes = 0;
  net.run(5s);
  EXPECT_LT(bytes, 5 * 250000 * 0.4);
  net.run(10s);
  EXPECT_EQ(net.host(1).prefixes.size(), 30000);
  bytes = 0;
  net.run(10min);
  EXPECT_LT(bytes, 600 * 250000 * 0.01);
  EXPECT_EQ(net.host(1).prefixes.size(), 30000);
  EXPECT_EQ(net[0].downs, 0);
}

TEST(Routes, DrainingMovesTrafficAwayWithNoGap) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Net net = ring(10, seed);
    net[0].speaker.announce(kDefault);
    net.run(5s);
    net[1].speaker.drain();
    ASSERT_FALSE(net.run_until([&] { return !all_reach(net, kDefault, {0}); }, 1s)) << seed;
    net.kill(1);
    ASSERT_TRUE(all_reach(net, kDefault, {0})) << seed;
  }
}

TEST(Routes, SeqnosAndBatchNumbersWrap) {
  Net net = pair();
  int wraps = 0;
  uint16_t last = 0;
  for (int round = 0; round < 70000; ++round) {
    net[0].speaker.retract(phone(1));
    net[0].speaker.announce(phone(1));
    net.run(30ms);
    const RouteView there = net[1].speaker.routes().at(0);
    ASSERT_TRUE(there.via);
    ASSERT_EQ(there.seqno, net[0].speaker.routes().at(0).seqno);
    wraps += there.seqno < last;
    last = there.seqno;
  }
  EXPECT_GE(wraps, 1);
}

TEST(Routes, SteadyLossChangesNoRoute) {
  Random random(1);
  Net net(30);
  link_strip(net, random, 4, 0.6);
  for (const size_t origin : {0, 15, 29}) net[origin].speaker.announce(phone(origin));
  net.run(3min);
  const uint64_t changes = total(net, "babel_route_changes");
  net.run(3min);
  EXPECT_LE(total(net, "babel_route_changes") - changes, 3);
}

}  // namespace
}  // namespace tidemesh::test
