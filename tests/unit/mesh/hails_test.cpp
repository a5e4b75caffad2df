#include <gtest/gtest.h>

#include "unit/mesh/node.hpp"

namespace tidemesh::test {
namespace {

// Each router is linked to the one beside it and to both of the next column, so every hop is a fork.
void ladder(MeshNetwork& net, size_t first, size_t columns, bool closed) {
  for (size_t column = 0; column < columns; ++column) {
    const size_t here = first + 2 * column;
    const size_t next = first + 2 * ((column + 1) % columns);
    net.link(here, here + 1);
    for (size_t each = 0; each < 4 && (closed || column + 1 < columns); ++each)
      net.link(here + each / 2, next + each % 2);
  }
}

void cut_after(MeshNetwork& net, size_t column) {
  for (size_t each = 0; each < 4; ++each) net.cut(2 * column + each / 2, 2 * column + 2 + each % 2);
}

uint64_t next_hop_changes(MeshNetwork& net) {
  return net.sum([&](size_t i) { return net.peek(i).next_hop_changes; });
}

TEST(Hails, FindALongWayRoundForAllTheRoutesBehindACut) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    MeshNetwork net(80, seed);
    ladder(net, 0, 40, true);
    net.run(15s);
    cut_after(net, 0);
    net.run(1300ms);
    EXPECT_TRUE(net.connected()) << seed;
    EXPECT_EQ(net.counted("mesh.retractions"), 0) << seed;
  }
}

// Router 0 loses twelve routers for good, and a thirteenth, beyond them all, that has another way.
TEST(Hails, FindOneThatIsLeftThoughAllTheNearestAreLost) {
  constexpr size_t kLeft = 13;
  MeshNetwork net(54);
  for (size_t i = 1; i <= kLeft; ++i) net.link(i - 1, i);
  ladder(net, 14, 20, false);
  net.link(0, 14);
  net.link(0, 15);
  net.link(kLeft, 52);
  net.run(15s);
  const RouterId left = net.context(kLeft).id;
  ASSERT_EQ(net.next(0, left), 1);
  for (size_t i = 1; i < kLeft; ++i) net.kill(i);
  const auto retracted = [&] { return !net.peek(14).mesh.next_hop(net.peek(14).mesh.find(left).value()); };
  EXPECT_FALSE(net.run_until(retracted, 1300ms));
  EXPECT_TRUE(net.reaches(0, kLeft));
}

TEST(Hails, ACutTakesEachLostRouteAwayOnceAndMovesHardlyAny) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    MeshNetwork net(160, seed);
    net.lazy = true;
    net.grid(4, {.loss = 0.1});
    net.run(20s);
    const uint64_t before = next_hop_changes(net);
    for (size_t i = 76; i < 80; ++i) net.cut(i, i + 4);
    net.run(3s);
    for (size_t i = 0; i < net.size(); ++i) EXPECT_EQ(net.peek(i).mesh.reachable(), 80) << seed;
    net.run(3s);
    constexpr uint64_t kLost = 160 * 80;
    EXPECT_EQ(net.counted("mesh.retractions"), kLost) << seed;
    EXPECT_LT(next_hop_changes(net) - before, kLost * 11 / 10) << seed;
    EXPECT_EQ(net.counted("mesh.pleas"), 0) << seed;
  }
}

// Each router's copy of a hail comes back to it long after it has passed the hail on.
TEST(Hails, DieOutAmongSlowLinks) {
  MeshNetwork net(24);
  ladder(net, 0, 12, true);
  net.run(15s);
  net.link(8, 16, {.delay = 400ms});
  net.link(9, 17, {.delay = 400ms});
  net.run(30s);
  cut_after(net, 0);
  net.run(3s);
  ASSERT_TRUE(net.connected());
  const uint64_t hails = net.counted("mesh.hails");
  ASSERT_GT(hails, 0);
  net.run(3s);
  EXPECT_EQ(net.counted("mesh.hails"), hails);
}

TEST(Hails, ALossThatIsAwaitedCrossesTheFragmentAtOnce) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    MeshNetwork net(160, seed);
    net.lazy = true;
    net.grid(4, {.loss = 0.1});
    const RouterId border = net.context(1).id;
    for (size_t i = 0; i < net.size(); ++i) net[i].awaited = border;
    net.run(20s);
    const auto routes = [&] {
      return net.sum(
          [&](size_t i) { return net.peek(i).mesh.next_hop(net.peek(i).mesh.find(border).value()) ? 1 : 0; });
    };
    net.kill(1);
    const auto runs_out = [&](uint64_t left, Duration limit) {
      // With news to wait for, only urgent batches are quick.
      for (; limit > 0s && routes() > left; limit -= 20ms) {
        for (size_t i = 2; i < net.size(); i += 5) net[i].step();
        net.run(20ms);
      }
      return routes() <= left;
    };
    ASSERT_TRUE(runs_out(150, 2s));
    EXPECT_TRUE(runs_out(0, 400ms)) << seed;
  }
}

}  // namespace
}  // namespace tidemesh::test
