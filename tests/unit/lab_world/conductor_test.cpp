#include <gtest/gtest.h>

#include "bench.hpp"

namespace tidemesh::lab {
namespace {

class WarmUp : public testing::Test {
 protected:
  WarmUp() { bench.unready = true; }

  bool admitted_by(Duration t) {
    for (; bench.now < Time{t}; bench.now += 10ms) bench.world.advance(0, bench.now);
    return !bench.world.stations(0).empty();
  }
  void say_ready(RouterIndex router) { bench.world.report(bench.now, router, {.kind = EventKind::ready}); }

  Bench bench{R"({"scenario": "test", "pool": "10.0.0.0/24", "seconds": 1}
{"router": 0, "uplink": true}
{"router": 1}
{"link": [0, 1]}
{"phone": 0, "at": 0})"};
};

TEST_F(WarmUp, AdmitsNoResidentWhileRoutersAreStillBecomingReady) {
  EXPECT_FALSE(admitted_by(80s));
  say_ready(0);
  EXPECT_FALSE(admitted_by(130s));
  say_ready(1);
  EXPECT_TRUE(admitted_by(135s));
}

TEST_F(WarmUp, GoesOnWithoutARouterThatIsNeverReady) {
  EXPECT_FALSE(admitted_by(1s));
  say_ready(0);
  EXPECT_FALSE(admitted_by(90s));
  EXPECT_TRUE(admitted_by(95s));
}

}  // namespace
}  // namespace tidemesh::lab
