#include <gtest/gtest-spi.h>

#include "table/readiness.hpp"
#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

// Runs until the router, which has just started, takes itself to have caught up.
bool catches_up(TableNetwork& net, size_t router, Duration limit) {
  TableNode& node = net[router];
  const table::Formation formation(net.context(router), node.flood, node.mesh);
  table::Readiness readiness(net.context(router), node.flood, node.catch_up, formation);
  return net.run_until([&] { return readiness.advance() == table::Readiness::Step::caught_up; }, limit);
}

TEST(Start, IsNotHeldUpByManyFaintNeighbours) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    TableNetwork net(18, seed);
    for (size_t i = 1; i < net.size(); ++i) net.link(i - 1, i);
    net.run(3s);
    net.roam(0, 17);
    net.run(1s);
    for (size_t i = 2; i < net.size(); ++i) net.link(0, i, {.loss = 0.92});
    net.start(0);
    EXPECT_TRUE(catches_up(net, 0, 5s)) << seed;
    EXPECT_EQ(net.peek(0).version(net.address(0)), net.peek(17).version(net.address(0))) << seed;
  }
}

// Routers 0, 1 and 2 in a line. The last has records that the others lack, and its link to router 1 loses
// long frames.
TableNetwork with_a_narrow_link(uint64_t seed, uint32_t records, size_t longest) {
  TableNetwork net(3, seed);
  net.link(0, 1);
  for (uint32_t number = 0; number < records; ++number) net.roam(number, 2);
  net.run(10s);
  net.link(1, 2);
  net.admits = [=](const Packet& packet) { return packet.sender != 2 || packet.bytes.size() <= longest; };
  return net;
}

TEST(Start, IsNotHeldUpByALinkThatLosesLongFrames) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    const uint32_t records = 600 + 100 * seed;
    TableNetwork net = with_a_narrow_link(seed, records, 500 + 20 * seed);
    net.start(1);
    ASSERT_TRUE(catches_up(net, 1, 5s));
    // It is not behind any router that is still its neighbour.
    EXPECT_EQ(net.peek(1).flood.neighbours().size(), 1);
    net.run(2s);
    EXPECT_FALSE(
        net.run_until([&] { return net.peek(1).mesh.reachable() + net.peek(2).mesh.reachable() != 3; }, 20s));
    EXPECT_EQ(net.peek(1).speaker.neighbours().back().note, "loses long frames");
    net.admits = nullptr;
    net.run(3s);
    EXPECT_TRUE(net.settled(records));
  }
}

TEST(CatchUp, DoesNotTakeALossyLinkForANarrowOne) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    TableNetwork net = with_a_narrow_link(seed, 5000, babel::kMaxPacket);
    net.link(1, 2, {.loss = 0.6, .kbps = 500});
    net.run(30s);
    EXPECT_TRUE(net.settled(5000)) << seed;
    EXPECT_EQ(net.counted("babel_narrow_links"), 0) << seed;
  }
}

TEST(ExpectedToFail, AStartIsNotHeldUpByAVerySlowLink) {
  TableNetwork net = with_a_narrow_link(1, 20000, babel::kMaxPacket);
  net.link(1, 2, {.kbps = 64});
  net.start(1);
  // The time that a start with so many records is allowed.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(catches_up(net, 1, 10s)), "catches_up");
}

}  // namespace
}  // namespace tidemesh::test
