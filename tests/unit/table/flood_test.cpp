#include <gtest/gtest.h>

#include "support/claims.hpp"
#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

class Overload : public testing::TestWithParam<uint64_t> {};

// The links are too slow for the roams, so logs fall many seconds behind and skip what has been
// superseded. Links fail meanwhile, so next hops change.
TEST_P(Overload, TablesAgreeOnceTheLoadEnds) {
  constexpr size_t kHeight = 3;
  constexpr uint32_t kPhones = 1500;
  Settings settings = default_settings();
  settings.link_kbps = 60;
  TableNetwork net(4 * kHeight, GetParam(), settings);
  Random random(GetParam());
  std::vector<std::pair<size_t, size_t>> links;
  for (size_t i = 0; i < net.size(); ++i) {
    if (i % kHeight != 0) links.emplace_back(i - 1, i);
    if (i >= kHeight) links.emplace_back(i - kHeight, i);
  }
  for (const auto& [a, b] : links) net.link(a, b, {.loss = random.chance(0.5) ? 0.3 : 0.02});
  net.run(3s);

  auto broken = links[0];
  for (int tenth = 0; tenth < 400; ++tenth) {
    for (int i = 0; i < 100; ++i) net.roam(random.below(kPhones), random.below(net.size()));
    if (tenth % 20 == 0) {
      net.mend(broken.first, broken.second);
      broken = links[random.below(links.size())];
      net.cut(broken.first, broken.second);
    }
    net.run(100ms);
  }
  for (int seconds = 0; seconds < 12 && !net.settled(kPhones); ++seconds) net.run(1s);
  EXPECT_TRUE(net.settled(kPhones));
}

INSTANTIATE_TEST_SUITE_P(Flood, Overload, testing::Range<uint64_t>(1, 11));

TEST(Flood, ALocationCrossesALinkThatClaimsFill) {
  Settings settings = default_settings();
  settings.link_kbps = 64;
  TableNetwork net(2, 1, settings);
  net.link(0, 1);
  net.run(3s);
  uint32_t claims = 0;
  for (int tenth = 0; tenth < 50; ++tenth) {
    for (int i = 0; i < 100; ++i, ++claims)
      net[0].table.publish(grant(net[0].table, net.context(0).now, Mac::of(claims + 2), net.address(claims)));
    if (tenth == 30) net.roam(0, 0);
    net.run(100ms);
  }
  ASSERT_LT(net[1].table.claims().size(), claims * 3 / 4);
  EXPECT_TRUE(net.settled(1));
}

// Router 0 sees a roam every millisecond.
void crowd(TableNetwork& net, uint32_t roams) {
  for (uint32_t phone = 0; phone < roams; ++phone) {
    net.roam(phone, 0);
    net.run(1ms);
  }
}

// A thousand roams a second need about 30 kbit/s.
TEST_P(Overload, LocationsGoRoundALinkThatIsTooSlow) {
  TableNetwork net(3, GetParam());
  net.link(0, 1);
  net.link(1, 2);
  net.link(0, 2);
  net.run(5s);
  net.wire(0, 2).kbps = 25;
  crowd(net, 10'000);
  net.run(300ms);
  EXPECT_TRUE(net.settled(10'000));
  EXPECT_EQ(net.next(2, net.address(0)), 1U);
  net.wire(0, 2).kbps = 2000;
  net.run(2min - 20s);
  EXPECT_EQ(net.next(2, net.address(0)), 0U);
}

TEST_P(Overload, LocationsSettleBesideALinkThatIsBarelyFastEnough) {
  TableNetwork net(3, GetParam());
  net.link(0, 1);
  net.link(1, 2);
  net.link(0, 2);
  net.run(5s);
  net.wire(0, 2).kbps = 40;
  crowd(net, 10'000);
  net.run(300ms);
  EXPECT_TRUE(net.settled(10'000));
}

// Fourteen copies of a full batch take a fifth of a second of the radio's budget.
TEST(Flood, UrgentBatchesDoNotHoldUpARooftop) {
  constexpr uint32_t kRoams = 3000;
  TableNetwork net(15);
  for (size_t i = 1; i < net.size(); ++i) net.link(0, i);
  net.run(10s);
  for (uint32_t phone = 0; phone < kRoams; ++phone) {
    net.roam(phone, 0);
    if (phone % 300 != 299) continue;
    net[0].flood.hurry();
    net.run(20ms);
  }
  net.run(100ms);
  EXPECT_TRUE(net.settled(kRoams));
}

TEST(Flood, KeepsUpThroughALinkThatLosesMostFrames) {
  TableNetwork net(2);
  net.link(0, 1);
  net.run(5s);
  net.wire(0, 1).loss = net.wire(1, 0).loss = 0.65;
  crowd(net, 30'000);
  net.run(2s);
  EXPECT_TRUE(net.settled(30'000));
  EXPECT_EQ(net.counted("mesh.sessions_broken"), 0U);
}

TEST(Flood, ALeaseThatWaitsOutAnOutageGetsNoLonger) {
  TableNetwork net(3);
  net.link(0, 1);
  net.link(0, 2);
  net.run(5s);
  net.cut(0, 1);
  const table::Claim claim = grant(net[0].table, net.context(0).now, {{2}}, net.address(0));
  net[0].table.publish(claim);
  net.run(30s);
  net.mend(0, 1);
  net.run(1s);
  EXPECT_EQ(net.counted("mesh.sessions_resumed"), 2U);
  const Time until = net.peek(1).table.claims().at(net.address(0)).at(0).until;
  EXPECT_GE(until, claim.until);
  EXPECT_LT(until, claim.until + 1s);
}

// The runs after the bad one are lost, and later ones say only that they follow those.
TEST(Flood, ABatchThatCannotBeReadEndsTheSession) {
  TableNetwork net(2);
  net.link(0, 1);
  net.run(5s);
  const Ipv4 gateway = net.context(0).settings.pool.gateway();
  net[0].table.publish(grant(net[0].table, net.context(0).now, {{2}}, gateway));
  net.roam(0, 0);
  net.run(1s);
  EXPECT_EQ(net.counted("mesh.sessions_broken"), 1U);
}

TEST(CatchUp, SpreadsLargeLogsOverAllItsLinks) {
  constexpr size_t kLate = 4;
  constexpr uint32_t kClaims = 20'000;
  TableNetwork net(kLate + 1);
  for (size_t i = 1; i < kLate; ++i) net.link(i - 1, i);
  for (uint32_t i = 0; i < kClaims; ++i) {
    table::Table& table = net[i % kLate].table;
    table.publish(
        grant(table, net.context(0).now, {{2, 0, 0, 0, uint8_t(i >> 8), uint8_t(i)}}, net.address(i)));
  }
  net.run(20s);
  for (size_t i = 0; i < kLate; ++i) net.link(i, kLate);
  net.start(kLate);
  ASSERT_TRUE(net.run_until([&] { return net.peek(kLate).table.claims().size() == kClaims; }, 20s));
  for (size_t i = 0; i < kLate; ++i) EXPECT_LT(net.wire(i, kLate).bytes, 10 * kClaims / 2);
}

// Routers 1 and 2 must pull the backlog, and router 2 has ten more neighbours.
TEST(CatchUp, GrantsAreFloodedOnceTheyArePastTheHealedLink) {
  constexpr uint32_t kClaims = 3000;
  TableNetwork net(13);
  net.link(1, 2);
  for (size_t i = 3; i < net.size(); ++i) net.link(2, i);
  for (uint32_t i = 0; i < kClaims; ++i) {
    net[0].table.publish(
        grant(net[0].table, net.context(0).now, {{2, 0, 0, 0, uint8_t(i >> 8), uint8_t(i)}}, net.address(i)));
  }
  net.run(20s);
  net.link(0, 1);
  ASSERT_TRUE(net.run_until([&] { return net.peek(12).table.claims().size() == kClaims; }, 5s));
  EXPECT_EQ(net.counted("records_pulled"), 2 * kClaims);
  EXPECT_LT(net.wire(1, 0).bytes, net.wire(0, 1).bytes / 2);
}

// Router 1 is the next hop of twelve others, so each must pull all the locations from it.
TEST(CatchUp, ARooftopPassesABacklogOnAsFastAsItComes) {
  constexpr uint32_t kPhones = 20'000;
  TableNetwork net(14);
  for (size_t i = 2; i < net.size(); ++i) net.link(1, i);
  for (uint32_t phone = 0; phone < kPhones; ++phone) net.roam(phone, 0);
  net.run(20s);
  net.link(0, 1);
  net.run(1500ms);
  EXPECT_TRUE(net.settled(kPhones));
}

TEST(CatchUp, TurnsFromANeighbourThatDoesNotAnswer) {
  for (const size_t mute : {0, 1}) {
    TableNetwork net(3);
    net.link(0, 1);
    net.run(2s);
    net[0].table.publish(grant(net[0].table, net.context(0).now, {{2}}, net.address(0)));
    net.run(1s);
    net[mute].serves_pulls = false;
    net.link(mute, 2);
    net.run(1s);
    net.link(1 - mute, 2);
    EXPECT_TRUE(net.run_until([&] { return net.peek(2).table.claims().size() == 1; }, 3s));
  }
}

// Router 0 has the firm phone, and no node here answers a warning.
TEST(Usurpers, AHoldThatNobodyAnswersEndsAfterThreeSeconds) {
  constexpr size_t kRival = 5;
  TableNetwork net(kRival + 1);
  for (size_t i = 0; i < kRival; ++i) net.link(i, i + 1);
  net.run(3s);
  net.cut(kRival - 1, kRival);
  net.run(5s);
  const Ipv4 address = net.address(0);
  net[0].table.publish(
      {table::until_for(net.context(0).now, 1h), address, 1, 1, 0, Mac::of(1), table::Claim::State::firm});
  net.roam(0, 0);
  net.run(2s);
  net[kRival].table.publish_location(address, 0, 0s, table::tag_of(Mac::of(2)));
  net.mend(kRival - 1, kRival);
  net.run(2500ms);
  EXPECT_GT(net.counted("locations_held"), 0U);
  EXPECT_EQ(net[kRival - 1].version(address), net[0].version(address));
  net.run(3s);
  EXPECT_EQ(net[kRival - 1].version(address), net[kRival].version(address));
}

}  // namespace
}  // namespace tidemesh::test
