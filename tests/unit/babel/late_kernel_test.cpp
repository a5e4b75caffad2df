#include "district.hpp"

namespace tidemesh::test {
namespace {

TEST(LateKernel, MakesNoLoopAndRoutesRecoverOnceItCatchesUp) {
  for (const Prefix& prefix : {kDefault, phone(1)}) {
    for (uint64_t seed = 0; seed < 30; ++seed) {
      Random random(seed);
      Net net(5 + random.below(8), seed);
      const Edges edges = link_strip(net, random, 4, 0.4);
      net[0].speaker.announce(prefix);
      net.run(5s);
      for (int fault = 0; fault < 40; ++fault) {
        net.host(random.below(net.size())).set_busy(random.chance(0.5));
        const auto [a, b] = edges[random.below(edges.size())];
        random.chance(0.4) ? net.cut(a, b) : net.mend(a, b);
        ASSERT_FALSE(net.run_until([&] { return any_loop(net, prefix); }, random.between(0ms, 1500ms)))
            << seed;
      }
      for (const auto& [a, b] : edges) net.mend(a, b);
      for (size_t i = 0; i < net.size(); ++i) net.host(i).set_busy(false);
      EXPECT_TRUE(net.run_until([&] { return all_reach(net, prefix, {0}); }, 60s)) << seed;
    }
  }
}

TEST(LateKernel, KeepsALostPrefixUnreachableAtTheRouterThatItStillSendsTo) {
  Net net(3);
  net.link(0, 1);
  net.link(1, 2);
  net[0].speaker.announce(phone(1));
  ASSERT_TRUE(net.run_until([&] { return all_reach(net, phone(1), {0}); }, 10s));
  net.host(2).set_busy(true);
  net[0].speaker.retract(phone(1));
  const auto forgotten = [&] { return !net.host(1).prefixes.contains(phone(1)); };
  EXPECT_FALSE(net.run_until(forgotten, 5s));
  net.host(2).set_busy(false);
  EXPECT_TRUE(net.run_until(forgotten, 30s));
}

}  // namespace
}  // namespace tidemesh::test
