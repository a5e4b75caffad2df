#include <gtest/gtest-spi.h>

#include "babel/link_cost.hpp"
#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

void limit_mtu(TableNetwork& net, size_t mtu) {
  net.admits = [=](const Packet& packet) { return packet.bytes.size() + 48 <= mtu; };
}

// As if phones' packets crossed every link, which is then tried with the longest ones.
void carry(TableNetwork& net, Duration time) {
  for (const Time end = net.now() + time; net.now() < end; net.run(1s)) {
    for (size_t i = 0; i < net.size(); ++i) {
      for (const NeighbourId neighbour : net.peek(i).flood.neighbours()) net[i].speaker.on_carried(neighbour);
    }
  }
}

void add_records(TableNetwork& net, uint32_t records) {
  for (uint32_t number = 0; number < records; ++number) net.roam(number, 0);
}

TEST(LongFrames, TablesOfAnySizeCrossAnyMtuThatIpv6Allows) {
  Settings settings = default_settings();
  settings.keys = {Key{1}, Key{2}};
  for (const size_t mtu : {1280, 1400}) {
    for (uint32_t records = 200; records < 12'000; records += records / 16) {
      SCOPED_TRACE(testing::Message() << records << " records, MTU " << mtu);
      TableNetwork net(2, records, settings);
      add_records(net, records);
      net.run(10s);
      net.tap = [&](const Packet& packet) { ASSERT_LE(packet.bytes.size() + 48, 1280); };
      limit_mtu(net, mtu);
      net.link(0, 1);
      net.run(8s);
      EXPECT_TRUE(net.settled(records));
      EXPECT_EQ(net.counted("neighbour_downs"), 0);
    }
  }
}

// Whether a link of the smallest MTU carries a table, and stays up when its long frames are tried.
bool smallest_mtu_works(uint8_t hmac_keys) {
  constexpr uint32_t kRecords = 5000;
  Settings settings = default_settings();
  settings.mac_algorithm = MacAlgorithm::hmac_sha256;
  settings.keys.clear();
  for (uint8_t key = 1; key <= hmac_keys; ++key) settings.keys.push_back(Key{key});
  // With so many routers, pages of their rows are full.
  TableNetwork net(150, 1, settings);
  for (size_t i = 2; i < net.size(); ++i) net.link(i / 2, i);
  size_t longest = 0;
  net.tap = [&](const Packet& packet) { longest = std::max(longest, packet.bytes.size() + 48); };
  add_records(net, kRecords);
  net.run(10s);
  limit_mtu(net, 1280);
  net.link(0, 1);
  net.run(8s);
  // As after a few requests that were lost by chance.
  net[0].speaker.doubt_long_frames(0);
  net.run(30s);
  return longest <= 1280 && net.settled(kRecords) && net.counted("babel_narrow_links") == 0;
}

TEST(LongFrames, TheSmallestMtuWorksDuringAChangeOfHmacKey) {
  EXPECT_TRUE(smallest_mtu_works(1));
  EXPECT_TRUE(smallest_mtu_works(2));
}

TEST(ExpectedToFail, TheSmallestMtuWorksWithThreeHmacKeys) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(smallest_mtu_works(3)), "smallest_mtu_works");
}

TEST(LongFrames, LosingOnlyTheLongestDoesNotSlowAMerge) {
  constexpr uint32_t kRecords = 30'000;
  const auto merge = [](uint64_t seed, size_t mtu) {
    TableNetwork net(2, seed);
    net.link(0, 1);
    limit_mtu(net, mtu);
    carry(net, 20s);
    EXPECT_EQ(net.peek(0).speaker.cost(0) > babel::kPoorCost, mtu < 1500);
    net.cut(0, 1);
    net.run(2s);
    add_records(net, kRecords);
    net.run(20s);
    net.mend(0, 1);
    const Time began = net.now();
    while (!net.settled(kRecords) && net.now() < began + 30s) net.run(100ms);
    return (net.now() - began) / 1.0s;
  };
  for (uint64_t seed = 1; seed <= 3; ++seed) EXPECT_LT(merge(seed, 1492), 1.5 * merge(seed, 1500)) << seed;
}

TEST(LongFrames, ALongPathThatLosesOnlyTheLongestKeepsItsRoutes) {
  TableNetwork net(80);
  for (size_t i = 1; i < net.size(); ++i) net.link(i - 1, i);
  net[0].speaker.announce(Prefix{});
  limit_mtu(net, 1492);
  carry(net, 25s);
  const TableNode& last = net.peek(net.size() - 1);
  EXPECT_GT(last.speaker.cost(0), babel::kPoorCost);
  EXPECT_EQ(last.mesh.reachable(), net.size());
  EXPECT_TRUE(std::ranges::any_of(last.speaker.routes(), [](const RouteView& route) {
    return route.prefix == Prefix{} && route.metric < babel::kLastResort / 2;
  }));
}

TEST(WrappedFrames, ALinkThatDropsThoseOfEitherFamilyIsALastResortUntilItIsMended) {
  Settings settings = default_settings();
  settings.pool.ipv6 = parse_prefix("2001:db8::/40");
  for (const bool v6 : {false, true}) {
    TableNetwork net(2, 1, settings);
    net.admits = [&](const Packet& packet) { return packet.sender != 0 || packet.wrapped_as_ipv6 != v6; };
    net.link(0, 1);
    net.run(5s);
    carry(net, 1s);
    for (const size_t end : {0, 1}) EXPECT_GT(net.peek(end).speaker.cost(0), babel::kPoorCost);
    EXPECT_EQ(net.peek(1).speaker.neighbours().at(0).note, NeighbourView::kDropsWrapped);
    net.admits = [](const Packet&) { return true; };
    net.run(5s);
    for (const size_t end : {0, 1}) EXPECT_LT(net.peek(end).speaker.cost(0), babel::kPoorCost);
    EXPECT_EQ(net.counted("neighbour_downs"), 0);
  }
}

TEST(WrappedFrames, PlainLossIsNotTakenForTheirs) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TableNetwork net(2, seed);
    Random random(seed);
    net.admits = [&](const Packet&) { return random.chance(0.7); };
    net.link(0, 1);
    for (int second = 0; second < 200; ++second) {
      carry(net, 1s);
      ASSERT_NE(net.peek(1).speaker.neighbours().at(0).note, NeighbourView::kDropsWrapped) << seed;
    }
  }
}

// How often a link that passes one long frame in eight is taken down while a table crosses it.
uint64_t downs_of_a_noisy_link(Duration age) {
  uint64_t downs = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TableNetwork net(2, seed);
    Random random(seed);
    net.admits = [&](const Packet& packet) { return packet.bytes.size() < 600 || random.chance(0.125); };
    net.link(0, 1);
    net.run(age);
    net.cut(0, 1);
    add_records(net, 1000);
    net.run(2s);
    net.mend(0, 1);
    net.run(30s);
    downs += net.counted("babel_narrow_links");
  }
  return downs;
}

TEST(LongFrames, ALinkInServiceIsKeptIfAFewCrossIt) { EXPECT_EQ(downs_of_a_noisy_link(15s), 0); }

TEST(LongFrames, ANewLinkIsKeptIfAFewCrossIt) { EXPECT_EQ(downs_of_a_noisy_link(0s), 0); }

}  // namespace
}  // namespace tidemesh::test
