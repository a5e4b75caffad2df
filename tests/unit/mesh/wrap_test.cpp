#include <gtest/gtest.h>

#include "mesh/messages.hpp"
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

TEST(Wrap, ARouterThatStoodStillDoesNotTakeNewBatchesForOldOnes) {
  for (const uint64_t batches : {40'000, 65'530}) {
    MeshNetwork net(3);
    net.line();
    net.run(5s);
    net.cut(1, 2);
    net.pause(2);
    const uint64_t end = net.context(1).counters["mesh.batches"] + batches;
    while (net.context(1).counters["mesh.batches"] < end) {
      net[1].step();
      net.run(50ms);
    }
    net.mend(1, 2);
    net.resume(2);
    net.run(2s);
    net[0].step();
    net.run(1s);
    EXPECT_TRUE(net.connected() && net.counts_agree()) << batches;
    EXPECT_EQ(net.breaches(), 0);
  }
}

// As when this router's clock stood still with it.
TEST(Wrap, ASessionStartsAgainIfItsNumbersHaveGoneFarOn) {
  for (const mesh::Sequence missed : {40'000, 65'530, 65'536}) {
    MeshNetwork net(2);
    net.line();
    net.run(5s);
    const mesh::Sequence next = net.context(1).counters["mesh.batches"];
    net[0].mesh.on_message(*net.peek(0).synced.begin(), encode(mesh::StreamEnd{next + missed}), true);
    EXPECT_EQ(net.counted("mesh.sessions_broken"), 1) << missed;
  }
}

}  // namespace
}  // namespace tidemesh::test
