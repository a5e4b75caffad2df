#include <gtest/gtest-spi.h>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/shaper.hpp"
#include "unit/mesh/node.hpp"

namespace tidemesh::test {
namespace {

// Phones' packets that router 0 sends to router 1, whatever becomes of them.
struct Flow {
  Duration interval;
  uint32_t bytes;
  std::optional<uint32_t> phone;  // or one of its own
  bool markable = false;
  Time next;
  size_t sent = 0;
  size_t carried = 0;
  size_t marked = 0;
  Duration waited{};
};

constexpr Flow flood(uint32_t kbps) { return {Duration(1500 * 8000 / kbps), 1500}; }

class Pacer : public testing::Test {
 protected:
  void connect(const Wire& wire) {
    net.link(0, 1, wire);
    ASSERT_TRUE(net.run_until(
        [&] { return net.peek(0).mesh.reachable() == 2 && net.peek(1).mesh.reachable() == 2; }, 10s));
    net.run(20s);
  }

  void offer(Duration length) {
    for (Flow& flow : flows)
      flow = {flow.interval, flow.bytes, flow.phone, flow.markable,
              net.now() + random.between(0us, flow.interval)};
    Duration total_queue = 0us;
    Wire& wire = net.wire(0, 1);
    const uint64_t before = wire.bytes;
    for (Duration t = 0us; t < length; t += kStep) {
      for (uint32_t index = 0; index < flows.size(); ++index) {
        for (; flows[index].next <= net.now(); flows[index].next += flows[index].interval) send(index, wire);
      }
      dequeue(wire);
      if (news_steps > 0 && t % 10ms == 0us) net[0].step(news_steps);
      total_queue += std::max(0us, wire.free_at - net.now());
      net.run(kStep);
      if (stall > 0s) net[0].mesh.on_sent(net.now() + stall);
    }
    mean_queue = total_queue / (length / kStep);
    used = (wire.bytes - before) / (wire.kbps * 125.0) / (length / 1.0s);
  }

  void send(uint32_t index, Wire& wire) {
    Flow& flow = flows[index];
    ++flow.sent;
    const uint64_t now = net.now().time_since_epoch() / 1ns;
    bpf::Outlet& outlet = net.host(0).outlets[1];
    Buffer frame = Writer().u32(index).u64(now).zeros(flow.bytes - 12).take();
    shaper.ns_per_byte = outlet.ns_per_byte;
    const bpf::Fate fate =
        outlet.admit(now, {flow.bytes, 1, flow.phone.value_or(index), index, flow.markable}, usage);
    flow.marked += fate.marked;
    shaper.push(fate, std::move(frame));
    dequeue(wire);
  }

  void dequeue(Wire& wire) {
    while (const auto frame = shaper.pop(net.now())) {
      Reader in(*frame);
      Flow& flow = flows.at(in.u32());
      flow.waited += std::max(net.now(), wire.free_at).time_since_epoch() - 1us * (in.u64() / 1000);
      if (wire.free_at - net.now() > phones_queue) continue;
      const auto arrives = wire.carry(net.now(), frame->size(), 1 + wire.retries, random);
      flow.carried += arrives.has_value();
      if (arrives) in_flight.emplace(*arrives, frame->size());
    }
    while (!in_flight.empty() && in_flight.begin()->first <= net.now())
      net.host(1).received[0] += in_flight.extract(in_flight.begin()).mapped();
  }

  mesh::LinkLoad measured() {
    const mesh::Mesh& mesh = net.peek(0).mesh;
    return mesh.meter(mesh.next_hop(mesh.find(net.context(1).id).value()).value()).lately();
  }

  static constexpr Duration kStep = 250us;

  // The route goes to router 1, or round by router 2.
  template <typename NextHopOf>
  void expect_detour_while_overloaded(NextHopOf next_hop) {
    EXPECT_EQ(next_hop(), 1U);
    flows = {flood(4000)};
    offer(5s);
    EXPECT_EQ(next_hop(), 2U);
    net.run(5min);
    EXPECT_EQ(next_hop(), 1U);
  }

  MeshNetwork net{3};
  Random random{1};
  bpf::Usage usage{};
  lab::Shaper shaper;
  std::vector<Flow> flows;
  std::multimap<Time, uint32_t> in_flight;
  Duration phones_queue = 1h;  // a queue that counts bytes still has room for echoes when it is full
  uint32_t news_steps = 0;     // of router 0's counter, every 10 ms
  Duration stall{};            // by which router 0 says that its polls end late
  Duration mean_queue{};
  double used = 0;
};

constexpr Flow kCall{20ms, 200};
constexpr Wire kLosesAnswers{.loss = 0.2, .retries = 0};

TEST_F(Pacer, ACallAndTheLinkOutlastAFlood) {
  connect({.loss = 0.25});
  flows = {kCall, flood(8000)};
  offer(30s);
  EXPECT_GT(flows[0].carried, flows[0].sent * 0.98);
  EXPECT_LT(mean_queue, 30ms);
  EXPECT_GT(used, 0.85 * 0.95);  // the least pace short of a full queue
  EXPECT_EQ(net.counted("mesh.sessions"), 2U);
}

TEST_F(Pacer, ADaemonThatSendsLateDoesNotCutThePaceOfASoundLink) {
  connect({});
  flows = {flood(3000)};
  offer(5s);
  stall = 80ms;
  net.wire(0, 1).delay += stall;
  offer(3s);
  EXPECT_EQ(net.counted("mesh.pace_cuts"), 0U);
  EXPECT_GT(used, 0.85);
}

TEST_F(Pacer, ANeighbourThatAnswersLateFromTheFirstEchoDoesNotCutThePace) {
  connect({});
  net.wire(1, 0) = kLosesAnswers;
  flows = {flood(1200)};
  for (int round = 0; round < 30; ++round) {
    net.pause(1);
    offer(100ms);
    // So that every echo has waited.
    net.pause(0);
    net.run(80ms);
    net.resume(1);
    net.run(1ms);
    net.resume(0);
  }
  EXPECT_EQ(net.counted("mesh.pace_cuts"), 0U);
  EXPECT_EQ(net.host(0).outlets[1].dropped, 0U);
}

TEST_F(Pacer, AFullQueueOnTheWayBackDoesNotCutThePace) {
  connect({});
  flows = {flood(1200)};
  offer(1s);
  net.wire(1, 0) = kLosesAnswers;
  net.wire(1, 0).delay = 100ms;
  offer(5s);
  EXPECT_EQ(net.counted("mesh.pace_cuts"), 0U);
  EXPECT_EQ(net.host(0).outlets[1].dropped, 0U);
}

TEST_F(Pacer, TheMeterAgreesWithWhatAFloodMetAndForgetsItInTenSeconds) {
  connect({});
  flows = {flood(3200)};
  offer(15s);
  offer(7s);
  const mesh::LinkLoad load = measured();
  const Flow& flow = flows[0];
  EXPECT_EQ(load.state(), mesh::LinkLoad::State::overloaded);
  EXPECT_GE(load.percent, 98);
  EXPECT_NEAR(load.kbps, flow.carried * 1500 * 8 / 7e3, 40);
  EXPECT_NEAR(load.dropped_permille, 1000 - 1000.0 * flow.carried / flow.sent, 15);
  EXPECT_NEAR(load.wait_ms, flow.waited / 1.0ms / flow.carried, 10);
  net.run(11s);
  EXPECT_TRUE(measured().idle());
  EXPECT_EQ(measured().state(), mesh::LinkLoad::State::clear);
}

TEST_F(Pacer, TheMeterCallsAHalfUsedLinkClearAndOneAtItsPaceFull) {
  connect({});
  flows = {flood(950)};
  offer(12s);
  EXPECT_NEAR(measured().percent, 50, 5);
  EXPECT_EQ(measured().state(), mesh::LinkLoad::State::clear);
  flows = {flood(1800)};
  offer(12s);
  EXPECT_EQ(measured().state(), mesh::LinkLoad::State::full);
}

TEST_F(Pacer, TheWorstFloodLeavesRoomForOthers) {
  connect({});
  flows = {flood(1500), flood(3000), flood(12000)};
  offer(20s);
  for (const Flow& flow : flows) EXPECT_GT(flow.carried * 1500 * 8 / 20e3, 400);
}

TEST_F(Pacer, AFloodThatIgnoresItsMarksShutsNobodyOut) {
  connect({});
  flows = {flood(500), flood(8000)};
  flows[1].markable = true;
  offer(20s);
  EXPECT_GT(flows[1].marked, 0U);
  EXPECT_EQ(flows[0].marked, 0U);
  EXPECT_GT(flows[0].carried, flows[0].sent / 2);
}

TEST_F(Pacer, APhonesDownloadLeavesRoomForItsCall) {
  connect({});
  flows = {kCall, flood(8000)};
  flows[0].phone = flows[1].phone = 7;
  offer(20s);
  EXPECT_GT(flows[0].carried, flows[0].sent * 0.98);
}

TEST(FairDrop, APhonesTrafficOnOneLinkCostsItNothingOnAnother) {
  bpf::Usage usage{};
  bpf::Outlet full{.ns_per_byte = 4000};
  bpf::Outlet idle{};
  size_t passed = 0;
  for (uint64_t ms = 1; ms <= 2000; ++ms) {
    const uint64_t now = ms * 1'000'000;
    idle.admit(now, {1500, 1, 7, 0}, usage);
    for (uint32_t other = 0; other < 10; ++other)
      full.admit(now, {60, 0, static_cast<uint32_t>(100 + ms % 10 * 10 + other), 0}, usage);
    passed += ms % 200 == 0 && full.admit(now, {60, 0, 7, 1}, usage).lane != bpf::Lane::dropped;
  }
  EXPECT_GT(full.dropped, full.passed);
  EXPECT_EQ(passed, 10U);
}

TEST(FairDrop, APhoneThatFinishesItsBurstIsSparedAfterALongPause) {
  bpf::Usage usage{};
  bpf::Outlet outlet{.ns_per_byte = 4000};
  int losses = 0;
  for (uint64_t ms = 1000; ms < 100'000; ++ms) {
    const auto lost = [&](uint32_t phone) {
      return outlet.admit(ms * 1'000'000, {1500, 1, phone, 0}, usage).lane == bpf::Lane::dropped;
    };
    lost(100 + ms % 30);
    if (ms % 800 != 0) continue;
    ASSERT_FALSE(lost(7) && ms > 5000) << ms;
    for (int more = 0; more < 5; ++more) losses += lost(7);
  }
  EXPECT_GT(losses, 100);
}

TEST(FairDrop, APhoneThatPausesAfterALossIsSparedTheNext) {
  bpf::Usage usage{};
  bpf::Outlet outlet{.ns_per_byte = 4000};
  int losses = 0;
  uint64_t sent_ms = 0;
  for (uint64_t ms = 1000; ms < 100'000; ++ms) {
    const auto lost = [&](uint32_t phone) {
      return outlet.admit(ms * 1'000'000, {1500, 1, phone, 0}, usage).lane == bpf::Lane::dropped;
    };
    lost(100 + ms % 30);
    const uint64_t wait_ms = outlet.empty_at / 1'000'000 - ms;
    if (ms - sent_ms <= 200 + wait_ms) continue;
    sent_ms = ms;
    ASSERT_FALSE(lost(7)) << ms;
    bool pauses = false;
    for (int more = 0; more < 5 && !pauses; ++more) pauses = lost(7);
    losses += pauses;
  }
  EXPECT_GT(losses, 100);
}

TEST(FairDrop, AFlowThatHasPausedGetsPastItsPhonesBusyOnes) {
  bpf::Usage usage{};
  bpf::Outlet outlet{.ns_per_byte = 4000};
  for (uint64_t ms = 10'000; ms < 100'000; ++ms) {
    const auto lost = [&](uint32_t phone, uint32_t ports) {
      return outlet.admit(ms * 1'000'000, {1500, 1, phone, ports}, usage).lane == bpf::Lane::dropped;
    };
    lost(ms % 5, 0);
    if (ms % 2000 != 0) continue;
    ASSERT_FALSE(lost(0, 1)) << ms;
  }
  EXPECT_GT(outlet.dropped, outlet.passed);
}

// Against the phone that gets least.
double gain_by_using_each_port_once(uint32_t phones) {
  bpf::Usage usage{};
  bpf::Outlet outlet{.ns_per_byte = 4000};
  std::vector<double> passed(phones);
  for (uint32_t ms = 10'000; ms < 200'000; ++ms) {
    const uint32_t phone = ms % phones;
    const bpf::Offer offer{1500, 1, phone, phone == 0 ? ms : 0};
    passed[phone] += outlet.admit(uint64_t{ms} * 1'000'000, offer, usage).lane != bpf::Lane::dropped;
  }
  return passed[0] / std::ranges::min(passed);
}

TEST(FairDrop, APhoneGainsNoShareByUsingEachPortOnce) {
  for (const uint32_t phones : {4, 15, 100}) EXPECT_LT(gain_by_using_each_port_once(phones), 1.1) << phones;
}

TEST(FairDropExpectedToFail, APhoneAmongFortyGainsNoShareByUsingEachPortOnce) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(gain_by_using_each_port_once(40), 1.1), "gain_by");
}

TEST_F(Pacer, ManyFlowsGetAPhoneOneShare) {
  connect({});
  flows.assign(32, {10ms, 1500, 1000});
  flows.push_back(flood(1200));
  offer(10s);
  EXPECT_GT(flows.back().carried * 1500 * 8 / 10e3, 1750 / 2);
}

TEST_F(Pacer, ManySparseFlowsGetAPhoneABoundedPartMore) {
  connect({});
  flows.assign(200, {10ms, 100, 1000});
  flows.push_back({1ms, 100});
  offer(10s);
  EXPECT_GT(flows.back().carried * 100 * 8 / 10e3, (1750 - 600) / 2);
}

TEST_F(Pacer, NoneOfManyFlowsIsShutOut) {
  connect({});
  flows.assign(160, {10ms, 60});
  offer(1s);
  for (int round = 0; round < 25; ++round) {
    offer(200ms);
    EXPECT_GT(std::ranges::min(flows, {}, &Flow::carried).carried, 0U);
  }
}

TEST_F(Pacer, RoutesLeaveAnOverloadedLinkAndComeBack) {
  net.link(0, 2);
  net.link(2, 1);
  connect({});
  const auto next_hop = [&] { return net.next(0, net.context(1).id); };
  flows = {flood(1500)};
  offer(10s);
  expect_detour_while_overloaded(next_hop);
}

TEST_F(Pacer, TheDefaultRouteLeavesAnOverloadedLinkAndComesBack) {
  net.link(0, 2);
  net.link(2, 1);
  const Prefix everything = Prefix::of(Ipv4{}, 0);
  net[1].speaker.announce(everything);
  connect({});
  const auto next_hop = [&] { return router_at(net.host(0).prefixes.at(everything).value().address); };
  expect_detour_while_overloaded(next_hop);
}

TEST_F(Pacer, RoutesLeaveALinkWithLongWaitsThoughItDropsNothing) {
  net.link(0, 2);
  net.link(2, 1);
  connect({});
  const auto next_hop_after_waits_of = [&](Duration wait) {
    bpf::Outlet& outlet = net.host(0).outlets[1];
    for (const Time end = net.now() + 5s; net.now() < end; net.run(10ms)) {
      outlet.passed += 2000;
      outlet.waited += 2000 * (wait / 10ms);
    }
    return net.next(0, net.context(1).id);
  };
  EXPECT_EQ(next_hop_after_waits_of(100ms), 1U);
  EXPECT_EQ(next_hop_after_waits_of(400ms), 2U);
}

TEST_F(Pacer, ACatchUpHoldsBackTheTollButLiveNewsDoesNot) {
  net.link(0, 2);
  net.link(2, 1);
  connect({});
  flows = {flood(1700)};
  net[0].pouring = true;
  offer(5s);
  EXPECT_GT(net.host(0).outlets[1].dropped, 100'000U);
  EXPECT_EQ(net.next(0, net.context(1).id), 1U);
  net[0].pouring = false;
  news_steps = 150;  // over 30% of the link
  offer(8s);
  EXPECT_EQ(net.next(0, net.context(1).id), 2U);
}

TEST_F(Pacer, DropsNothingThatFits) {
  connect({.loss = 0.05});
  flows = {kCall, flood(1400)};
  offer(20s);
  EXPECT_EQ(net.host(0).outlets[1].dropped, 0U);
}

TEST_F(Pacer, LetsABurstThrough) {
  connect({});
  flows = {flood(100'000)};
  offer(1250us);
  EXPECT_GE(flows[0].sent, 8U);
  // The link takes 6 ms for each.
  for (int ms = 0; ms < 60; ++ms) {
    net.run(1ms);
    dequeue(net.wire(0, 1));
  }
  EXPECT_EQ(flows[0].carried, flows[0].sent);
}

TEST_F(Pacer, FindsALinkFasterThanConfigured) {
  connect({.kbps = 100'000});
  flows = {flood(50'000)};
  offer(2s);
  offer(3s);
  EXPECT_EQ(flows[0].carried, flows[0].sent);
}

TEST_F(Pacer, FindsAFasterLinkAsSoonWhenTheConfiguredRateIsVeryLow) {
  Settings settings = default_settings();
  settings.link_kbps = 128;
  for (const size_t router : {0, 1}) net.start(router, settings);
  connect({.kbps = 100'000});
  flows = {flood(1000)};
  offer(2s);
  offer(3s);
  EXPECT_EQ(flows[0].carried, flows[0].sent);
}

TEST_F(Pacer, FindsALinkSlowerThanConfiguredAndItsRecovery) {
  connect({});
  flows = {kCall};
  offer(2s);
  net.wire(0, 1).kbps = 400;
  flows.push_back(flood(1500));
  offer(3s);
  offer(20s);
  EXPECT_GT(flows[0].carried, flows[0].sent * 0.6);
  EXPECT_GT(used, 0.6);
  EXPECT_EQ(net.counted("mesh.sessions"), 2U);

  net.wire(0, 1).kbps = 2000;
  offer(6s);
  offer(2s);
  EXPECT_EQ(flows[1].carried, flows[1].sent);
}

TEST_F(Pacer, FindsALinkSlowerThanConfiguredThatIsFullFromItsFirstPacket) {
  connect({.kbps = 1000});
  flows = {kCall, flood(8000)};
  // The queue is most of the way up before the first echo.
  net.wire(0, 1).free_at = net.now() + 70ms;
  offer(1500ms);
  offer(5s);
  EXPECT_GT(flows[0].carried, flows[0].sent * 0.95);
}

struct SlowLink {
  uint32_t kbps;
  uint32_t queue_ms;
};

class SlowedPacer : public Pacer, public testing::WithParamInterface<SlowLink> {};

TEST_P(SlowedPacer, FollowsTheLinkDownAndUpAgain) {
  const auto [kbps, queue_ms] = GetParam();
  connect({.queue = 1ms * queue_ms});
  flows = {{200ms, 100}, flood(1500)};
  offer(5s);
  net.wire(0, 1).kbps = kbps;
  offer(12s);
  offer(60s);
  const Duration one_frame = flood(kbps).interval;
  EXPECT_LT(mean_queue, 50ms + 2 * one_frame);
  EXPECT_GT(flows[0].carried, flows[0].sent * 0.9);
  EXPECT_GT(used, 0.6);

  net.wire(0, 1).kbps = 2000;
  offer(10s);
  offer(2s);
  EXPECT_EQ(flows[1].carried, flows[1].sent);
}

INSTANTIATE_TEST_SUITE_P(, SlowedPacer,
                         testing::Values(SlowLink{500, 1000}, SlowLink{500, 3000}, SlowLink{200, 100},
                                         SlowLink{200, 1000}, SlowLink{100, 300}, SlowLink{100, 1000},
                                         SlowLink{50, 1000}),
                         [](const auto& each) {
                           return fmt::format("{}kbps{}ms", each.param.kbps, each.param.queue_ms);
                         });

TEST_F(Pacer, DoesNotKeepOvershootingATokenBucketThatHasSlowed) {
  connect({.queue = 1s});
  flows = {{20ms, 150}, flood(3000)};
  offer(5s);
  net.wire(0, 1).kbps = 500;
  net.wire(0, 1).burst = 50ms;
  offer(12s);
  offer(60s);
  EXPECT_LT(mean_queue, 50ms);
  EXPECT_GT(flows[0].carried, flows[0].sent * 0.99);
  EXPECT_GT(used, 0.8);
}

TEST_F(Pacer, ALinkThatFadedOneWaySoonHasItsPaceAgain) {
  connect({.kbps = 20'000});
  flows = {flood(6000)};
  offer(5s);
  net.wire(0, 1).loss = 1;
  // Packets that go the other way keep the neighbour speaking.
  for (int step = 0; step < 200 && net.counted("neighbour_downs") < 2; ++step) {
    net.host(1).outlets[0].passed += 10'000;
    offer(50ms);
  }
  net.wire(0, 1).loss = 0;
  ASSERT_TRUE(net.run_until([&] { return net.counted("neighbour_ups") == 4; }, 10s));
  offer(1s);
  offer(1s);
  EXPECT_GT(flows[0].carried, flows[0].sent * 0.95);
}

TEST_F(Pacer, TakesADelayThatGrowsStepByStepForTheLinksOwn) {
  connect({});
  flows = {flood(1200)};
  offer(5s);
  for (const Duration delay : {40ms, 80ms, 200ms}) {
    net.wire(0, 1).delay = delay;
    offer(15s);
    offer(5s);
    EXPECT_EQ(flows[0].carried, flows[0].sent) << delay / 1ms;
  }
}

struct Jump {
  uint32_t kbps;
  bool both_ways;
};

class DelayedPacer : public Pacer, public testing::WithParamInterface<Jump> {};

TEST_P(DelayedPacer, AVideoLosesNoMoreThanTheJump) {
  connect({.kbps = GetParam().kbps});
  flows = {flood(GetParam().kbps * 6 / 10)};
  offer(8s);
  net.wire(0, 1).delay += 300ms;
  if (GetParam().both_ways) net.wire(1, 0).delay += 300ms;
  offer(10s);
  EXPECT_GT(flows[0].carried, flows[0].sent * 0.97);
}

INSTANTIATE_TEST_SUITE_P(, DelayedPacer,
                         testing::Values(Jump{2000, false}, Jump{2000, true}, Jump{10'000, false},
                                         Jump{10'000, true}),
                         [](const auto& each) {
                           return fmt::format("{}kbps{}", each.param.kbps,
                                              each.param.both_ways ? "BothWays" : "");
                         });

TEST_F(Pacer, DoesNotTakeAFullQueueThatDropsNoEchoForTheLinksOwnDelay) {
  connect({.kbps = 100'000, .queue = 1s});
  flows = {flood(30'000)};
  offer(5s);
  phones_queue = 300ms;
  net.wire(0, 1).kbps = 3000;
  offer(10s);
  offer(10s);
  EXPECT_LT(mean_queue, 50ms);
}

TEST_F(Pacer, DoesNotTakeATokenBucketForAFastLink) {
  connect({.burst = 64ms});
  flows = {kCall, flood(8000)};
  offer(30s);
  EXPECT_GT(flows[0].carried, flows[0].sent * 0.99);
  EXPECT_GT(used, 0.85);
}

TEST_F(Pacer, IsNotFooledByJitterOrALongerDelay) {
  connect({.jitter = 30ms});
  flows = {flood(1200)};
  offer(20s);
  EXPECT_EQ(net.host(0).outlets[1].dropped, 0U);

  net.wire(0, 1).delay = net.wire(1, 0).delay = 50ms;
  offer(10s);
  offer(5s);
  EXPECT_EQ(flows[0].carried, flows[0].sent);
}

}  // namespace
}  // namespace tidemesh::test
