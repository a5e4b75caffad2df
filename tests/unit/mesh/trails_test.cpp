#include <gtest/gtest.h>

#include "unit/mesh/node.hpp"

namespace tidemesh::test {
namespace {

constexpr Prefix kDefault{};

std::optional<size_t> way_out(MeshNetwork& net, size_t from) {
  const std::optional<NextHop> via = net.host(from).prefixes[kDefault];
  return via ? std::optional(router_at(via->address)) : std::nullopt;
}

TEST(Trails, KeepOffAPoorIdleLinkToADaemonThatHasStopped) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    MeshNetwork net(3, seed);
    net.line();
    net.link(0, 2, {.loss = 0.7});
    net[2].speaker.announce(kDefault);
    net.run(150s);
    const RouterId stopped = net.context(2).id;
    ASSERT_EQ(net.next(0, stopped), 1) << seed;
    ASSERT_EQ(way_out(net, 0), 1) << seed;
    net.kill(2);
    net.run(5s);
    EXPECT_EQ(net.next(0, stopped), 1) << seed;
    EXPECT_EQ(net.next(1, stopped), 2) << seed;
    EXPECT_EQ(way_out(net, 0), 1) << seed;
    EXPECT_EQ(way_out(net, 1), 2) << seed;
  }
}

// Detours that the routers nearby have worked out still name the last daemon's numbers.
TEST(Restarts, ALinkKeepsItsNumberThroughARestart) {
  MeshNetwork net(3);
  net.line();
  const auto meet_first = [&](size_t other) {
    net.cut(1, 2 - other);
    net.run(2s);
    net.mend(1, 2 - other);
    net.run(2s);
  };
  meet_first(0);
  const auto numbers = net.host(1).links;
  ASSERT_EQ(numbers.size(), 2U);
  Preserved last;
  for (const auto& [number, hop] : numbers)
    last.links[number] = {net.context(router_at(hop.value().address)).id, hop.value()};
  net.start(1, default_settings(), {}, {}, net.context(1).id.after_restarts(1));
  net[1].speaker.restore(last);
  meet_first(2);
  EXPECT_TRUE(net.host(1).links == numbers);
}

TEST(Restarts, ARouteThatIsBackInheritsNoTrail) {
  MeshNetwork net(3);
  net.line();
  net.run(5s);
  Preserved last;
  for (const auto& [number, hop] : net.host(1).links)
    last.links[number] = {net.context(router_at(hop.value().address)).id, hop.value()};
  for (const RouteView& route : net[1].mesh.routes()) {
    last.routers.push_back({route.router, {route.seqno, route.metric}});
    last.ways.push_back(0);
    for (const auto& [number, link] : last.links) {
      if (route.via == link.at) last.ways.back() = number;
    }
  }
  const RouterId absent = net.context(2).id;
  net.kill(2);
  net.start(1, default_settings(), {}, {}, net.context(1).id.after_restarts(1));
  net.context(1).restarting = true;
  net[1].speaker.restore(last);
  net[1].mesh.restore(last);
  net.run(2s);
  net.context(1).restarting = false;
  EXPECT_EQ(net[1].mesh.on_restarted(), std::vector{net[1].mesh.find(absent).value()});
}

TEST(Restarts, ADistanceIsPassedFromDaemonToDaemonForTenMinutes) {
  MeshNetwork net(1);
  const RouterId lost{uint64_t{7} << 40};
  const babel::Distance distance{5, 64};
  Preserved last{.routers = {{lost, distance}}, .defaults = {distance, distance}};
  for (int minutes = 0; minutes <= 10; ++minutes) {
    ASSERT_EQ(last.routers.size(), 1U) << minutes;
    net.start(0, default_settings(), {}, {}, net.context(0).id.after_restarts(1));
    net[0].speaker.restore(last);
    net[0].mesh.restore(last);
    last = {.defaults = net.host(0).defaults};
    for (const auto& [anchor, source] : net.host(0).sources) {
      if (source.id == lost && source.distance == distance) last.routers.push_back(source);
    }
    EXPECT_TRUE(last.defaults == (std::array{distance, distance}));
    net.run(1min);
  }
  EXPECT_TRUE(last.routers.empty());
}

TEST(Trails, TheDefaultRoutesLastsWhileABorderTakesMinutesToCatchUp) {
  MeshNetwork net(3);
  net.line();
  net[2].speaker.announce(kDefault);
  net.run(10s);
  net[2].speaker.retract(kDefault);
  net.run(290s);
  EXPECT_EQ(way_out(net, 0), 1);
  EXPECT_EQ(way_out(net, 1), 2);
  net.run(20s);
  EXPECT_EQ(way_out(net, 0), std::nullopt);
}

}  // namespace
}  // namespace tidemesh::test
