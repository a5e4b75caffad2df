#include <gtest/gtest.h>

#include "mesh/messages.hpp"
#include "mesh/stream.hpp"
#include "mesh/tempo.hpp"
#include "unit/mesh/node.hpp"

namespace tidemesh::test {
namespace {

// The share of 2 Mbit/s that crosses from router 0 to `to` while time runs.
double share_during(MeshNetwork& net, size_t to, Duration time) {
  const uint64_t before = net.wire(0, to).bytes;
  net.run(time);
  return (net.wire(0, to).bytes - before) / (250'000 * std::chrono::duration<double>(time).count());
}

double quantile(std::vector<double> values, double rank) {
  std::ranges::sort(values);
  return values[std::lround(rank * (values.size() - 1))];
}

uint32_t count_at(MeshNetwork& net, size_t router) { return net.peek(router).count_of(net.context(0).id); }

TEST(Stream, DeliversEverythingInOrderDespiteLossAndReordering) {
  MeshNetwork net(5);
  net.line({.loss = 0.3, .jitter = 40ms});
  net.run(5s);
  for (int i = 0; i < 2000; ++i) {
    net[i % 5].step(1 + i % 40);
    net.run(5ms);
  }
  net.run(3s);
  EXPECT_TRUE(net.counts_agree());
  EXPECT_EQ(net.breaches(), 0);
  EXPECT_GT(net.counted("mesh.repairs"), 100);
}

TEST(Stream, TheMiddleOfALongDistrictHurriesLikeItsEnds) {
  MeshNetwork net(120);
  net.line();
  net.run(9s);
  const auto batches_in_the_middle = [&](size_t middle, Duration time) {
    const uint64_t before = net.context(middle).counters["mesh.batches"];
    for (Duration t = 0s; t < time; t += 10ms) {
      net[middle].step();
      net.run(10ms);
    }
    return (net.context(middle).counters["mesh.batches"] - before) / (time / 1s);
  };
  batches_in_the_middle(60, 4s);
  EXPECT_GT(batches_in_the_middle(60, 2s), 33U);

  for (size_t i = 5; i < net.size(); ++i) net.kill(i);
  batches_in_the_middle(2, 60s);
  EXPECT_LT(batches_in_the_middle(2, 4s), 23U);
}

TEST(Stream, BulkDoublesTheHellosAndALongBatchDoesNot) {
  MeshNetwork net(2);
  net.line();
  net.run(20s);
  const auto frames_in_ten_seconds = [&](const auto& send) {
    const uint64_t before = net.frames_received;
    for (int second = 0; second < 10; ++second) {
      send();
      net.run(1s);
    }
    return net.frames_received - before;
  };
  // A rare batch goes by unicast, as a repair does.
  EXPECT_LT(frames_in_ten_seconds([&] { net[0].step(200); }), 145U);
  const auto bulk = [&] { net[0].mesh.send_bulk(*net[0].synced.begin(), Buffer(mesh::kMaxPayload)); };
  EXPECT_GT(frames_in_ten_seconds(bulk), 155U);
}

TEST(Stream, NumbersGoPastSixteenBits) {
  MeshNetwork net(2);
  net.line({.loss = 0.2});
  net.run(3s);
  while (net.context(0).counters["mesh.batches"] < 66'000) {
    net[0].step();
    net.run(50ms);
  }
  net.run(2s);
  EXPECT_TRUE(net.counts_agree());
  EXPECT_EQ(net.breaches() + net.counted("mesh.sessions_broken"), 0);
}

TEST(Stream, NumbersWrap) {
  MeshNetwork net(2);
  net.line();
  net.run(3s);
  const NeighbourId neighbour = *net.peek(0).synced.begin();
  mesh::Links links(net.context(0), net[0].speaker);
  links.add(neighbour);
  mesh::Inbox inbox(net.context(0), links, neighbour, UINT32_MAX - 1);
  for (const mesh::Sequence number : {1U, UINT32_MAX, 0U, UINT32_MAX - 1}) {
    ASSERT_TRUE(inbox.expect(number + 1));
    inbox.put({.number = number});
  }
  for (const mesh::Sequence number : {UINT32_MAX - 1, UINT32_MAX, 0U, 1U})
    EXPECT_EQ(inbox.take().value().at(net.context(0).now).number, number);
}

// The next Hello shows the loss, and a request and its repair follow at once.
TEST(Stream, RecoversALostLastBatch) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    MeshNetwork net(2, seed);
    net.line();
    net.run(10s);
    bool heard = false;
    net.tap = [&](const Packet& packet) { heard |= packet.sender == 0; };
    for (const uint32_t steps : {1, 100}) {
      net.cut(0, 1);
      net[0].step(steps);
      ASSERT_TRUE(net.run_until([&] { return net.peek(0).told_all(); }, 20ms));
      net.run(20ms);
      net.mend(0, 1);
      const Time mended = net.now();
      EXPECT_FALSE(net.counts_agree());
      heard = false;
      EXPECT_TRUE(net.run_until([&] { return heard; }, 100ms));
      EXPECT_TRUE(net.run_until([&] { return net.counts_agree(); }, 15ms));
      EXPECT_LE(net.now() - mended, seed == 1 ? 100ms : 115ms);
      net.run(1s);
    }
  }
}

TEST(Stream, BatchesBusyNewsButNotLoneOrUrgentNews) {
  MeshNetwork net(2);
  net.line({.delay = 1ms, .jitter = 0ms});
  net.run(10s);
  const auto arrives_soon = [&] {
    net[0].step();
    net.run(5ms);
    return net.counts_agree();
  };
  EXPECT_TRUE(arrives_soon());
  for (int i = 0; i < 1000; ++i) arrives_soon();
  const uint64_t before = net.context(0).counters["mesh.batches"];
  for (int i = 0; i < 1000; ++i) arrives_soon();
  EXPECT_NEAR(net.context(0).counters["mesh.batches"] - before, 5s / mesh::kBatchInterval, 5);
  net[0].urgent = true;
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(arrives_soon());
}

TEST(Stream, UrgentNewsGoesByUnicastThoughItsRouterRunsLate) {
  MeshNetwork net(2);
  net.line();
  net.run(20s);
  net[0].urgent = true;
  size_t multicast = 0;
  net.tap = [&](const Packet& packet) {
    multicast += packet.sender == 0 && packet.to == babel::kAllRouters && packet.bytes.size() > 300;
  };
  for (int i = 0; i < 100; ++i) {
    // Its neighbour's news waits to be read.
    net.pause(0);
    net[1].urgent = true;
    net[1].step();
    net.run(40ms);
    net.resume(0);
    net[0].step(60);
    net.run(20ms);
  }
  net.run(1s);
  EXPECT_TRUE(net.counts_agree());
  EXPECT_EQ(multicast, 0);
}

TEST(Stream, NewsCrossesAHundredLossyHopsWithinTwoSeconds) {
  MeshNetwork net(101);
  net.lazy = true;
  net.line({.loss = 0.15});
  Random random(1);
  const auto chatter = [&](Duration time) {
    for (; time > 0ms; time -= 5ms) {
      net[1 + random.below(100)].step();
      net.run(5ms);
    }
  };
  chatter(15s);
  for (uint32_t count = 1; count <= 5; ++count) {
    net[0].step();
    chatter(2s);
    EXPECT_EQ(count_at(net, 100), count);
  }
}

TEST(Stream, ARouterThatHearsOnlyHellosWakesLittleMoreThanForItsOwn) {
  MeshNetwork net(5);
  net.lazy = true;
  for (size_t a = 0; a < net.size(); ++a) {
    for (size_t b = 0; b < a; ++b) net.link(a, b);
  }
  net.run(30s);
  const uint64_t before = net.wake_ups;
  net.run(20s);
  EXPECT_LT((net.wake_ups - before) / 20.0 / net.size(), 7);
  // Hellos that waited for it do not make it take itself for late.
  EXPECT_EQ(net[0].speaker.grace(), 0s);
}

TEST(Stream, NewsNeverWaitsForASleepingRouterAsItTurnsFromRareToPlentiful) {
  for (const Duration gap : {30ms, 100ms, 250ms, 400ms}) {
    MeshNetwork net(2);
    net.lazy = true;
    net.line({});
    net.run(30s);
    for (uint32_t count = 1; count <= 100; ++count) {
      net[0].step();
      ASSERT_TRUE(net.run_until([&] { return net.peek(0).told_all(); }, 1s));
      ASSERT_TRUE(net.run_until([&] { return count_at(net, 1) == count; }, kRoutineWait + 10ms)) << count;
      net.run(gap);
    }
  }
}

// Retries are unseen, so the share rests on a sampled loss, and differs from seed to seed.
TEST(Stream, KeepsToItsShareOfALossyLink) {
  for (const auto& [bulk, low, high] : {std::tuple{true, 0.42, 0.5}, {false, 0.65, 0.8}}) {
    std::vector<double> shares;
    for (uint64_t seed = 1; seed <= 600; ++seed) {
      MeshNetwork net(2, seed);
      net.line({.loss = 0.3});
      net.run(20s);
      net[0].pouring = bulk;
      net[0].step(bulk ? 1 : 1'000'000);
      shares.push_back(share_during(net, 1, 5s));
      EXPECT_EQ(net.counted("mesh.sessions"), 2) << "seed " << seed;
    }
    EXPECT_GT(shares.front(), low);
    EXPECT_LT(shares.front(), high);
    const std::vector first(shares.begin(), shares.begin() + 200);
    EXPECT_GT(quantile(first, 0), low - 0.1);
    EXPECT_GT(quantile(first, 0.5), low);
    EXPECT_LT(quantile(first, 0.95), high);
    EXPECT_LT(quantile(first, 1), high + 0.05);
    EXPECT_GT(quantile(shares, 0), low - 0.2);
    EXPECT_LT(quantile(shares, 1), high + 0.1);
    EXPECT_GT(quantile(shares, 0.005), low - 0.1);
    EXPECT_GT(quantile(shares, 0.5), low);
    EXPECT_LT(quantile(shares, 0.95), high);
    EXPECT_LT(quantile(shares, 0.995), high + 0.05);
  }
}

TEST(Stream, ExpressMessagesLeaveRoomForBatches) {
  MeshNetwork net(2);
  net.line({.loss = 0.1});
  net.run(20s);
  const uint64_t before = net.wire(0, 1).bytes;
  for (int i = 0; i < 5000; ++i) {
    net[0].mesh.send_express(*net.peek(0).synced.begin(), Buffer(300));
    net[0].step(10);
    net.run(1ms);
  }
  EXPECT_LT(net.wire(0, 1).bytes - before, 0.6 * 250'000 * 5);
  EXPECT_GT(net.peek(1).direct.size(), 500);
  EXPECT_GT(count_at(net, 1), 45'000);
}

// The sender tries the full rate again every few seconds, and news that meets such a try is late.
TEST(Stream, SlowsDownForASlowLinkAndRecovers) {
  std::vector<double> late_s;
  std::vector<double> recovered;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    MeshNetwork net(3, seed);
    net.link(0, 1);
    net.link(0, 2, {.loss = 0.1, .kbps = 300});
    net.run(10s);
    net[0].pouring = true;
    for (int i = 0; i < 500; ++i) {
      net[0].step();
      net.run(20ms);
    }
    const Time stopped = net.now();
    EXPECT_TRUE(net.run_until([&] { return count_at(net, 2) == 500; }, 8s));
    late_s.push_back((net.now() - stopped) / 1.0s);
    EXPECT_GT(share_during(net, 1, 1s), 0.4);
    EXPECT_EQ(net.counted("mesh.sessions"), 4);
    net.wire(0, 2).kbps = 2000;
    net.run(10s);
    recovered.push_back(share_during(net, 2, 2s));
  }
  EXPECT_LE(late_s.front(), 1);
  EXPECT_GT(recovered.front(), 0.3);
  const std::vector first(recovered.begin(), recovered.begin() + 100);
  EXPECT_GT(quantile(first, 0), 0.25);
  EXPECT_GT(quantile(first, 0.05), 0.29);
  EXPECT_GT(quantile(recovered, 0), 0.15);
  EXPECT_LT(quantile(late_s, 0.5), 0.2);
  EXPECT_LT(quantile(late_s, 0.75), 1);
  EXPECT_LT(quantile(late_s, 0.95), 2.5);
  // Not quite all: Babel still thinks the link lossy.
  EXPECT_GT(quantile(recovered, 0.02), 0.25);
  EXPECT_GT(quantile(recovered, 0.08), 0.29);
  EXPECT_GT(quantile(recovered, 0.5), 0.34);
}

TEST(Stream, DoesNotTakeAVeryLossyLinkForAFullOne) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    MeshNetwork net(2, seed);
    net.line({.loss = 0.7});
    net.run(1min);
    const uint64_t before = net.counted("mesh.congestion");
    for (int i = 0; i < 600; ++i) {
      net[0].step(20);
      net.run(50ms);
    }
    EXPECT_GT(net.counted("mesh.repairs"), 100) << seed;
    EXPECT_EQ(net.counted("mesh.congestion"), before) << seed;
  }
}

TEST(Session, OutlivesAnOutageOfItsLink) {
  for (const Duration outage : {1s, 30s}) {
    MeshNetwork net(4);
    net.line({.loss = 0.2});
    net.run(5s);
    const uint64_t pages = net.counted("mesh.page_bytes");
    net.cut(1, 2);
    for (size_t i = 0; i < 8; ++i) {
      net[i % 4].step();
      net.run(outage / 8);
    }
    EXPECT_FALSE(net.peek(1).mesh.next_hop(net.peek(1).mesh.find(net.context(2).id).value_or(kSelf)));
    net.mend(1, 2);
    EXPECT_TRUE(net.run_until([&] { return net.connected() && net.counts_agree(); }, 1500ms));
    EXPECT_EQ(net.counted("mesh.page_bytes"), pages);
    EXPECT_EQ(net.breaches(), 0);
  }
}

TEST(Session, StartsAgainWhenItFallsOutOfTheRing) {
  std::vector<double> took_s;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    MeshNetwork net(3, seed);
    net.link(0, 1);
    net.link(0, 2, {.kbps = 300});
    net.run(10s);
    const Time began = net.now();
    net[0].step(300'000);
    EXPECT_TRUE(net.run_until([&] { return count_at(net, 1) == 300'000; }, seed == 1 ? 12s : 14s));
    took_s.push_back((net.now() - began) / 1.0s);
    net.run(20s);
    EXPECT_GT(net.counted("mesh.sessions"), 4);
    EXPECT_TRUE(net.counts_agree());
    EXPECT_EQ(net.breaches(), 0);
  }
  EXPECT_LT(quantile(took_s, 0.5), 11.75);
}

// Router 0 is made to know many routers, so that its rows take several pages.
void keep_strangers(MeshNetwork& net, uint64_t count) {
  for (uint64_t i = 1; i <= count; ++i) {
    net[0].kept.insert({i});
    net[0].mesh.intern({i});
  }
  net.run(6s);
}

TEST(Session, MissesNoChangeToARowThatRacesWithBatches) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    MeshNetwork net(81, seed);
    for (size_t i = 2; i < net.size(); ++i) net.link(i / 4 == 0 ? 0 : i / 4 + 1, i);
    net.run(3s);
    net.link(0, 1, {.loss = 0.3, .jitter = 60ms});
    for (int i = 0; i < 1500; ++i) {
      net[i % 81].step();
      net.run(2ms);
    }
    net.run(3s);
    EXPECT_EQ(net.peek(1).synced.size(), 1);
    EXPECT_TRUE(net.counts_agree());
    EXPECT_EQ(net.breaches(), 0);
  }
}

TEST(Session, FetchesSlowlyFromANeighbourThatIsReachableAnyway) {
  MeshNetwork net(3);
  net.line();
  keep_strangers(net, 1200);
  net.run(10s);
  net.link(0, 2);
  EXPECT_LT(share_during(net, 2, 5s), 0.015);
  EXPECT_EQ(net.follow(2, 0).hops, 1);
  net.run(40s);
  EXPECT_EQ(net.peek(2).synced.size(), 2);
}

TEST(Session, FetchesAtOnceFromANeighbourThatJoinsAFragment) {
  MeshNetwork net(2);
  keep_strangers(net, 1200);
  net.run(10s);
  net.link(0, 1);
  EXPECT_TRUE(net.run_until([&] { return net.peek(1).synced.size() == 1; }, 2s));
  EXPECT_EQ(net.peek(1).mesh.known().size(), 1202);
}

// A line 3, 0, 1, 2, in which the row of router 3 comes after those of 1,200 strangers.
MeshNetwork with_many_rows() {
  MeshNetwork net(4);
  net.link(0, 1);
  net.link(1, 2);
  keep_strangers(net, 1200);
  net.link(0, 3);
  net.run(15s);
  return net;
}

TEST(Session, FetchesAheadWhenTheOtherWayFails) {
  MeshNetwork net = with_many_rows();
  net.link(0, 2);
  net.run(2s);
  net.kill(1);
  net.run(1s);
  EXPECT_TRUE(net.connected());
}

// Router 2 fetches slowly from router 0, and has not come to the row of router 3, which is cut off from 0.
MeshNetwork with_a_late_row() {
  MeshNetwork net = with_many_rows();
  net.cut(0, 3);
  net.run(3s);
  net.link(0, 2);
  net.run(2s);
  return net;
}

TEST(Session, AsksAgainForARouterWhoseFetchWasLost) {
  MeshNetwork net = with_a_late_row();
  net.mend(0, 3);
  net.run(4s);
  Writer id;
  // As a fetch lists it. Lists of links name it too.
  const Bytes name = id.u8(1).u64(net.context(3).id.value).bytes();
  int fetches = 0;
  net.tap = [&](const Packet& packet) {
    const auto found = std::search(packet.bytes.begin(), packet.bytes.end(), name.begin(), name.end());
    const bool names_it = packet.sender == 2 && found != packet.bytes.end();
    net.wire(2, 0).up = !names_it || ++fetches > 1;
  };
  net.kill(1);
  net.run(1s);
  EXPECT_EQ(fetches, 2);
  EXPECT_TRUE(net.connected());
}

TEST(Session, FindsARouterThatComesBackBeyondANeighbourThatIsFetchedSlowly) {
  MeshNetwork net = with_a_late_row();
  net.kill(1);
  net.run(2s);
  net[3].step();
  net.mend(0, 3);
  EXPECT_TRUE(net.run_until([&] { return net.connected() && net.counts_agree(); }, 3500ms));
}

TEST(Session, AnswersASearchThatCameBeforeItsPage) {
  MeshNetwork net(80);
  keep_strangers(net, 1200);
  net.line();
  net.run(15s);
  net.link(0, 79);
  net.run(2s);
  net.cut(12, 13);
  net.run(500ms);
  EXPECT_TRUE(net.run_until([&] { return net.connected(); }, 1200ms));
}

TEST(Session, FetchesOnlyTheRowsThatASmallSearchNames) {
  MeshNetwork net(28);
  net.link(0, 1);
  net.link(1, 2);
  keep_strangers(net, 1200);
  for (size_t i = 3; i < 24; ++i) net.link(0, i);
  for (size_t i = 23; i + 1 < net.size(); ++i) net.link(i, i + 1);
  net.link(23, 22);
  net.run(15s);
  net.link(0, 2);
  net.run(2s);
  net.cut(23, 24);
  EXPECT_LT(share_during(net, 2, 5s), 0.02);
  EXPECT_GT(net.counted("mesh.wider_searches"), 0);
  EXPECT_EQ(net.peek(2).synced.size(), 1);
}

TEST(Session, DropsASearchThatFailedBeforeItsPageCame) {
  MeshNetwork net(52);
  net.link(0, 1);
  net.link(1, 2);
  net.link(0, 3);
  keep_strangers(net, 3200);
  for (size_t i = 3; i + 1 < net.size(); ++i) net.link(i, i + 1);
  for (size_t i = 4; i < 24; ++i) net.link(0, i);
  net.run(15s);
  net.link(0, 2);
  net.run(2s);
  net.cut(23, 24);
  net.run(3s);
  EXPECT_EQ(net.breaches(), 0);
}

TEST(Anchors, AreForgottenAfterTenIdleMinutesAndTheirNumbersReused) {
  MeshNetwork net(4);
  net.line();
  net.run(5s);
  const RouterId dead = net.context(3).id;
  const auto number = net.peek(0).mesh.find(dead);
  net.kill(3);
  net.run(9min);
  EXPECT_EQ(net.peek(0).mesh.find(dead), number);
  net.run(2min);
  for (size_t i = 0; i < 3; ++i) EXPECT_EQ(net.peek(i).mesh.known().size(), 3);
  net.start(3);
  net[3].step();
  net.run(3s);
  EXPECT_EQ(net.peek(0).mesh.find(net.context(3).id), number);
  EXPECT_TRUE(net.connected() && net.counts_agree());
}

TEST(Anchors, ComeBackAfterOnlySomeRoutersForgotThem) {
  MeshNetwork net(5);
  net.line();
  net.run(5s);
  net[2].kept.insert(net.context(4).id);
  net.cut(3, 4);
  net.run(12min);
  EXPECT_FALSE(net.peek(0).mesh.find(net.context(4).id));
  net.mend(3, 4);
  net.run(3s);
  EXPECT_TRUE(net.connected());
  EXPECT_EQ(net.breaches(), 0);
}

TEST(Anchors, AreBounded) {
  MeshNetwork net(1);
  for (uint64_t i = 1; i < kMaxAnchors; ++i) ASSERT_EQ(net[0].mesh.intern({i}), i);
  EXPECT_FALSE(net[0].mesh.intern({kMaxAnchors}));
  EXPECT_EQ(net[0].mesh.intern({7}), 7);
  EXPECT_EQ(net.host(0).problems.size(), 1);
}

TEST(Messages, ReachANeighbourOrAnyRouter) {
  MeshNetwork net(6);
  net.line();
  net.run(5s);
  const Buffer payload(mesh::kMaxPayload, 7);
  mesh::Mesh& mesh = net[0].mesh;
  const Anchor far = mesh.find(net.context(5).id).value_or(kSelf);
  mesh.send_routed(far, payload);
  mesh.send_bulk(mesh.next_hop(far).value_or(0), payload);
  net.run(100ms);
  EXPECT_EQ(net.peek(5).routed, (std::vector{std::pair{net.context(0).id, payload}}));
  EXPECT_EQ(net.peek(1).direct, std::vector<Buffer>{payload});
  EXPECT_TRUE(net.peek(1).routed.empty());
}

TEST(Messages, ShareFramesOnABusyLink) {
  MeshNetwork net(4);
  net.line();
  net.run(5s);
  const uint64_t before = net.wire(1, 2).bytes;
  for (int i = 0; i < 1000; ++i) {
    mesh::Mesh& mesh = net[i % 2].mesh;
    mesh.send_routed(mesh.find(net.context(2 + i / 2 % 2).id).value_or(kSelf),
                     Buffer{static_cast<uint8_t>(i % 4)});
    net.run(1ms);
  }
  net.run(60ms);
  EXPECT_LT(net.wire(1, 2).bytes - before, 25'000);
  for (const size_t to : {2, 3}) {
    EXPECT_EQ(net.peek(to).routed.size(), 500);
    for (const auto& [from, payload] : net.peek(to).routed) {
      EXPECT_EQ(from, net.context(payload.at(0) % 2).id);
      EXPECT_EQ(to, 2 + payload.at(0) / 2);
    }
  }
}

TEST(Messages, StopAtTheirHopLimit) {
  MeshNetwork net(4);
  net.line();
  net.run(5s);
  for (const uint8_t hops : {2, 3}) {
    const mesh::Letter letter{.to = net.context(3).id, .hops = static_cast<uint8_t>(255 - hops)};
    net[0].mesh.on_message(*net.peek(0).synced.begin(), encode(mesh::Letters{{letter}}), false);
    net.run(100ms);
    EXPECT_EQ(net.peek(3).routed.size(), hops - 2);
  }
  EXPECT_EQ(net.counted("mesh.routed_dropped"), 1);
}

TEST(Messages, OfALaterReleaseAreReadAsFarAsTheyAreKnown) {
  MeshNetwork net(2);
  net.line();
  net.run(5s);
  const NeighbourId neighbour = *net.peek(0).synced.begin();
  const Buffer payload{1, 2, 3};
  Buffer longer = encode(mesh::Letters{{{.payload = payload}}});
  longer.insert(longer.end(), 9, 0xff);
  net[0].mesh.on_message(neighbour, longer, false);
  net[0].mesh.on_message(neighbour, Buffer{31, 0xff}, false);
  EXPECT_EQ(net.peek(0).routed.at(0).second, payload);
  EXPECT_EQ(net.peek(0).direct.size(), 1);
  EXPECT_EQ(net.counted("mesh.malformed"), 0);
}

TEST(Messages, ThatAreMalformedAreCountedAndChangeNothing) {
  MeshNetwork net(2);
  net.line();
  net.run(5s);
  const NeighbourId neighbour = *net.peek(0).synced.begin();
  // Each but the first ends inside a field, or has a value out of range.
  const std::vector<Buffer> bad{{},         {16, 1, 0x80}, {17, 0x80},          {18, 0, 1}, {18, 2, 0},
                                {19, 0x80}, {20, 0, 0, 1}, {21, 0, 0, 0, 0, 9}, {22, 1, 2}};
  for (const Buffer& message : bad) net[0].mesh.on_message(neighbour, message, false);
  EXPECT_EQ(net.counted("mesh.malformed"), bad.size());
  net[1].step();
  net.run(100ms);
  EXPECT_TRUE(net.connected() && net.counts_agree());
  EXPECT_EQ(net.counted("mesh.sessions"), 2);
}

}  // namespace
}  // namespace tidemesh::test
