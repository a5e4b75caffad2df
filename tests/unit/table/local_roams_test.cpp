#include <gtest/gtest.h>

#include "support/claims.hpp"
#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

// A line of routers, with a phone that has a lease and has just come to the first.
class LocalRoams : public testing::Test {
 protected:
  static constexpr size_t kFar = 13;

  LocalRoams() {
    for (size_t i = 1; i < net.size(); ++i) net.link(i - 1, i);
    net.run(3s);
    // Clocks meet only with news.
    for (size_t i = 0; i < net.size(); ++i) net[i].table.say(table::Word::whole);
    net.run(20s);
    for (const uint32_t phone : {0, 1})
      net[0].table.publish(grant(net[0].table, net.now(), Mac::of(phone + 1), net.address(phone)));
    roam(0, 2s);
  }
  void roam(size_t to, Duration stay) {
    net.roam(0, to);
    net.run(stay);
  }
  bool names(size_t router, size_t host) const {
    return net.peek(router).version(address) == net.peek(host).version(address);
  }

  TableNetwork net{kFar + 1};
  const Ipv4 address = net.address(0);
};

TEST_F(LocalRoams, ReachNearRoutersAtOnceAndFarOnesWhenThePhoneStandsStill) {
  for (const size_t to : {1, 2, 1}) roam(to, 2s);
  for (size_t near = 0; near < 6; ++near) EXPECT_TRUE(names(near, 1)) << near;
  EXPECT_EQ(net.peek(kFar).version(address).second, net.context(0).id);
  EXPECT_TRUE(net.run_until([&] { return net.settled(1); }, 7s));
  EXPECT_EQ(net.counted("records_pulled"), 0U);
}

TEST_F(LocalRoams, AreLeftOutOfALogThatGoesFar) {
  roam(1, 0s);
  net.roam(1, 1);
  net.run(2s);
  EXPECT_TRUE(net.peek(kFar).table.location(net.address(1)).known());
  EXPECT_FALSE(names(kFar, 1));
}

TEST_F(LocalRoams, OfOneHopReachFarRoutersOneTimeInSixteen) {
  std::set<table::Stamp> versions;
  for (int roams = 1; roams <= 64; ++roams) {
    roam(roams % 2, 3s);
    versions.insert(net.peek(kFar).version(address).first);
  }
  EXPECT_EQ(versions.size(), 1U + 4);
}

TEST_F(LocalRoams, AreNotThoseOfAPhoneThatWalksOrGoesFar) {
  roam(7, 2s);
  EXPECT_TRUE(net.settled(1));
  net.run(10s);
  roam(8, 2s);
  EXPECT_TRUE(net.settled(1));
  EXPECT_EQ(net.counted("roams_kept_local"), 0U);
}

TEST_F(LocalRoams, SpreadWhenTheRouterThatFarTablesNameIsLost) {
  roam(1, 100ms);
  net.kill(0);
  EXPECT_TRUE(net.run_until([&] { return names(kFar, 1); }, 4s));
}

TEST_F(LocalRoams, SpreadWhenFarTablesNameARouterThatWasNotTold) {
  net.roam(0, kFar);
  const table::Move local = net[1].table.publish_location(address, net.peek(kFar).version(address).first);
  ASSERT_NE(local.walked, table::kFlooded);
  net.run(3s);
  EXPECT_TRUE(net.settled(1));
}

TEST_F(LocalRoams, ReachARouterWhoseOwnLocalRoamWasUnknownToTheNext) {
  net.run(10s);
  roam(4, 1s);
  roam(7, 1s);
  ASSERT_FALSE(names(1, 7));
  roam(1, 1s);
  ASSERT_EQ(net.counted("roams_kept_local"), 2U);
  EXPECT_TRUE(names(7, 1));
}

TEST_F(LocalRoams, OfARouterThatDiesReachEveryTable) {
  roam(1, 2s);
  roam(0, 1s);
  net.kill(0);
  EXPECT_TRUE(net.run_until([&] { return names(kFar, 1); }, 4s));
}

TEST_F(LocalRoams, OfARouterThatDiesReachTablesThatHadSkippedThem) {
  roam(1, 2s);
  roam(0, 0s);
  net.roam(1, 0);
  net.run(2s);
  ASSERT_FALSE(names(kFar, 0));
  net.kill(0);
  EXPECT_TRUE(net.run_until([&] { return names(kFar, 1); }, 4s));
  for (size_t i = 1; i < net.size(); ++i) EXPECT_EQ(net.context(i).counters["logs_filled_in"], 0U) << i;
}

TEST_F(LocalRoams, AreNotRoutesThatAreTakenBack) {
  net[1].table.publish_location(address, 0, {}, table::kFirmHolder, {}, false);
  EXPECT_TRUE(net.run_until([&] { return net.settled(1); }, 2s));
}

TEST_F(LocalRoams, ALocationWhoseLogNeverComesReachesEveryTable) {
  const Anchor origin = net.peek(1).mesh.find(net.context(0).id).value();
  const table::Move move{address, net.peek(1).table.clock().now(), origin, 5};
  ASSERT_TRUE(net[1].flood.take_early(net.peek(1).mesh.next_hop(origin).value(), move));
  net.kill(0);
  EXPECT_TRUE(net.run_until([&] { return names(kFar, 1); }, 4s));
}

}  // namespace
}  // namespace tidemesh::test
