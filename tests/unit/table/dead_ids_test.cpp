#include <gtest/gtest.h>

#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

// Three routers in a line, and the id of the first one's last run, whose only record has been superseded.
struct DeadId : testing::Test {
  DeadId() {
    net.link(0, 1);
    net.link(1, 2);
    net.run(2s);
    net.roam(0, 0);
    net.run(1s);
    net.roam(0, 1);
    net.start(0);
  }
  bool known_to(size_t router) const { return net.peek(router).mesh.find(dead).has_value(); }

  TableNetwork net{3};
  const RouterId dead = net.context(0).id;
};

TEST_F(DeadId, IsNotWaitedForOnceTheNeighbourHasRetiredIt) {
  net.run(8min);
  net[1].serves_pulls = false;
  net.start(2);
  net.run(5s);
  ASSERT_TRUE(known_to(2));
  net.run(4min);
  net[1].serves_pulls = true;
  EXPECT_TRUE(net.run_until([&] { return net.peek(2).catch_up.behind() == 0; }, 20s));
  EXPECT_FALSE(known_to(1));
}

TEST_F(DeadId, IsForgottenThoughNeighboursKeepRestarting) {
  for (size_t turn = 0; turn < 9; ++turn) {
    net.run(3min);
    net.start(turn % 2);
  }
  net.run(5s);
  for (size_t router = 0; router < net.size(); ++router) EXPECT_FALSE(known_to(router)) << router;
}

}  // namespace
}  // namespace tidemesh::test
