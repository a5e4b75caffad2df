#include <gtest/gtest.h>

#include "unit/mesh/node.hpp"

namespace tidemesh::test {
namespace {

using End = MeshNetwork::Path::End;

// Follows a packet as the kernels would. With `any_link`, failures lose nothing, so that none can hide a
// loop.
End fate(MeshNetwork& net, size_t at, RouterId to, bool any_link = false) {
  const auto cross = [&](const std::optional<NextHop>& hop) {
    if (!hop) return false;
    const size_t from = std::exchange(at, router_at(hop->address));
    return net.running(at) && (any_link || net.wire(from, at).up);
  };
  for (size_t steps = 0; steps < net.size(); ++steps) {
    const auto anchor = net.peek(at).mesh.find(to);
    if (anchor == kSelf) return End::arrives;
    const Detour detour = net.host(at).detours.at(net.host(at).slots[anchor.value()]);
    if (detour.hops[0] == 0 && !cross(net.host(at).anchors[anchor.value()])) return End::dropped;
    for (const LinkNumber link : detour.hops) {
      if (link != 0 && !cross(net.host(at).links[link])) return End::dropped;
    }
    EXPECT_TRUE(detour.hops[0] == 0 || detour.end == net.context(at).id.hardware());
  }
  return End::loops;
}

// As the kernel does when phones' packets go unanswered.
void run_until_suspected(MeshNetwork& net, size_t by, size_t neighbour) {
  const uint64_t before = net.counted("mesh.detours");
  net[by].speaker.on_unanswered({0, address_of(neighbour)}, true);
  ASSERT_TRUE(net.run_until([&] { return net.counted("mesh.detours") > before; }, 50ms));
}

MeshNetwork settled_ring(size_t routers) {
  MeshNetwork net(routers);
  net.ring();
  net.run(30s);
  return net;
}

TEST(Detours, CarryPacketsThroughAFadeAndEndWithIt) {
  MeshNetwork net = settled_ring(12);
  const RouterId far = net.context(4).id;
  net.cut(0, 1);
  run_until_suspected(net, 0, 1);
  EXPECT_FALSE(net.run_until([&] { return fate(net, 0, far) != End::arrives; }, 60ms));
  net.mend(0, 1);
  EXPECT_FALSE(net.run_until([&] { return fate(net, 0, far) != End::arrives; }, 2s));
  for (const auto& [anchor, slot] : net.host(0).slots) EXPECT_EQ(slot, 0);
}

TEST(Detours, PassADeadRouterFromTheFirstSuspicionUntilRoutesAreMended) {
  MeshNetwork net = settled_ring(16);
  const RouterId far = net.context(2).id;
  net.kill(1);
  run_until_suspected(net, 0, 1);
  EXPECT_FALSE(net.run_until([&] { return fate(net, 0, far) != End::arrives; }, 2s));
  EXPECT_EQ(net.follow(0, 2).hops, 14);
  for (const Detour& detour : net.host(0).detours) EXPECT_EQ(detour.link, 0);
}

TEST(Detours, AreKnownToARouterThatStartedLate) {
  MeshNetwork net = settled_ring(10);
  net.start(0);
  net.run(20s);
  net.cut(0, 1);
  run_until_suspected(net, 0, 1);
  EXPECT_EQ(fate(net, 0, net.context(3).id), End::arrives);
}

TEST(Detours, MakeNoLoopWhenAnyTwoLinksFailAtOnce) {
  constexpr size_t kRouters = 9;
  std::vector<std::pair<size_t, size_t>> links;
  for (size_t i = 0; i < kRouters; ++i) {
    if (i % 3 != 0) links.emplace_back(i - 1, i);
    if (i >= 3) links.emplace_back(i - 3, i);
  }
  for (size_t first = 0; first < links.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      MeshNetwork net(kRouters, first * links.size() + second);
      net.grid(3, {.loss = 0.1});
      net.run(15s);
      for (const auto& [a, b] : {links[first], links[second]}) {
        net.cut(a, b);
        net[a].speaker.on_unanswered({0, address_of(b)}, true);
      }
      const auto no_loop = [&](size_t from, size_t to) {
        return fate(net, from, net.context(to).id, true) != End::loops;
      };
      EXPECT_FALSE(net.run_until([&] { return !net.every_pair(no_loop); }, 1500ms)) << first << ' ' << second;
      EXPECT_GT(net.counted("neighbour_suspicions"), 0);
    }
  }
}

}  // namespace
}  // namespace tidemesh::test
