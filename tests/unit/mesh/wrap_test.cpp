#include <gtest/gtest.h>

#include "node.hpp"

namespace tidemesh::test {
namespace {

// Of the route to router 0.
uint16_t seqno_at(MeshNetwork& net, size_t router) {
  for (const RouteView& route : net.peek(router).mesh.routes()) {
    if (route.router == net.context(0).id) return route.seqno;
  }
  throw std::runtime_error("no route to router 0");
}

TEST(Wrap, RoutesToARouterFollowItsSeqnoThroughZero) {
  MeshNetwork net(6);
  net.ring({.loss = 0.1});
  // The first seqno is random.
  while (seqno_at(net, 0) < 65'520 || seqno_at(net, 0) > 65'525) net.start(0);
  net.run(10s);
  ASSERT_GE(seqno_at(net, 3), 65'520);
  for (int round = 0; round < 100 && (seqno_at(net, 0) < 10 || seqno_at(net, 0) >= 65'520); ++round) {
    const size_t side = round % 2 == 0 ? 1 : 5;
    net.cut(0, side);
    net[0].step();
    net.run(2s);
    ASSERT_TRUE(net.connected() && net.counts_agree()) << "at seqno " << seqno_at(net, 0);
    net.mend(0, side);
    net.run(1min);
  }
  for (size_t router = 0; router < net.size(); ++router) {
    EXPECT_GE(seqno_at(net, router), 9);
    EXPECT_LT(seqno_at(net, router), 100);
  }
  EXPECT_EQ(net.breaches(), 0);
}

}  // namespace
}  // namespace tidemesh::test
