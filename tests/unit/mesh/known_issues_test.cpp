#include <gtest/gtest-spi.h>

#include "unit/mesh/going_round.hpp"

namespace tidemesh::test {
namespace {

// A restarting router advertises nothing until it has caught up, so its neighbours have only their trails.
TEST(ExpectedToFail, ATrailOutlastsACatchUpOfSixMinutes) {
  MeshNetwork net(3);
  net.line();
  net.run(10s);
  const RouterId beyond = net.context(2).id;
  net.start(1, default_settings(), {}, {}, net.context(1).id.after_restarts(1));
  net.context(1).restarting = true;
  net.run(4min);
  ASSERT_EQ(net.next(0, beyond), 1);
  net.run(2min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(net.next(0, beyond), 1), "beyond");
}

// Router 0 reaches router 3 through router 1, and has a poor idle link to router 2, which is beside it too.
TEST(ExpectedToFail, ATrailKeepsOffAPoorLinkThatIsNotItsLastHop) {
  int poor = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    MeshNetwork net(4, seed);
    net.link(0, 1);
    net.link(1, 3);
    net.link(2, 3);
    net.link(0, 2, {.loss = 0.7});
    net.run(150s);
    const RouterId stopped = net.context(3).id;
    ASSERT_EQ(net.next(0, stopped), 1) << seed;
    // Traffic makes router 1 the first to notice.
    net.kill(3);
    for (const Time end = net.now() + 5s; net.now() < end; net.run(10ms))
      net.host(1).outlets[3].passed += 200;
    poor += net.next(0, stopped) == 2 ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(poor, 0), "poor");
}

}  // namespace
}  // namespace tidemesh::test
