#include "sim/kernel.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "sim/table_watch.hpp"
#include "unit/lab_world/bench.hpp"

namespace tidemesh::lab {
namespace {

constexpr Ipv4 kAddress{0x0a000005};

NextHop via(RouterIndex router) { return {0, link_local(radio_mac(router))}; }

class Kernels : public testing::Test {
 protected:
  Kernels() {
    for (RouterIndex router = 0; router < 3; ++router) {
      kernels.emplace_back(router, Pool{bench.scenario.pool}, false, watch, bench.world.tracer(router), now);
      views.push_back(&kernels.back());
    }
  }

  void check(Duration t) {
    truth.advance(t);
    watch.check(Time{t}, views, truth);
  }

  Bench bench{R"({"scenario": "test", "seconds": 10, "pool": "10.0.0.0/24"}
{"router": 0}
{"router": 1}
{"router": 2}
{"link": [0, 1]}
{"link": [1, 2]}
{"t": 5, "do": "cut", "links": [[0, 1]]})"};
  Truth truth{bench.scenario};
  TableWatch watch{1};
  Time now;
  std::deque<Kernel> kernels;
  std::vector<const Kernel*> views;
};

TEST_F(Kernels, ThePoolNeverFallsToAShorterRoute) {
  Kernel& kernel = kernels[1];
  kernel.route_prefix(Prefix::of(Ipv4{}, 0), via(0));
  EXPECT_EQ(kernel.look_up({.destination = kInternetIpv4}).value_or(Kernel::Exit{}).to, radio_mac(0));
  EXPECT_FALSE(kernel.look_up({.destination = kAddress}));
  kernel.route_prefix(Prefix::of(kAddress, 32), via(2));
  EXPECT_EQ(kernel.look_up({.destination = kAddress}).value_or(Kernel::Exit{}).to, radio_mac(2));
  kernel.anchor_host(kAddress, 7);
  EXPECT_FALSE(kernel.look_up({.destination = kAddress}));
}

TEST_F(Kernels, APhoneMaySendOnlyFromTheAddressDeliveredToIt) {
  const Mac owner = numbered_mac(3, 1);
  kernels[0].deliver_host(kAddress, owner);
  EXPECT_TRUE(kernels[0].admits({.from = owner, .source = kAddress}));
  EXPECT_FALSE(kernels[0].admits({.from = numbered_mac(3, 2), .source = kAddress}));
  kernels[0].anchor_host(kAddress, 1);
  EXPECT_FALSE(kernels[0].admits({.from = owner, .source = kAddress}));
}

TEST_F(Kernels, ALoopIsTimedFromTheChangeThatMakesItToTheOneThatEndsIt) {
  for (Kernel& kernel : kernels) kernel.anchor_host(kAddress, 1);
  kernels[0].route_anchor(1, via(1));
  kernels[1].route_anchor(1, via(2));
  check(1s);
  EXPECT_TRUE(watch.idle());
  kernels[1].route_anchor(1, via(0));
  check(2s);
  kernels[0].drop_host(kAddress);
  check(3s);
  ASSERT_EQ(watch.loops().size(), 1);
  EXPECT_EQ(watch.loops()[0].first, 2s);
  EXPECT_EQ(watch.loops()[0].last, 3s);
  EXPECT_TRUE(watch.idle());
}

TEST_F(Kernels, ALoopEndsWhenOneOfItsLinksIsCut) {
  kernels[0].route_prefix(Prefix::of(Ipv4{}, 0), via(1));
  kernels[1].route_prefix(Prefix::of(Ipv4{}, 0), via(0));
  for (const Duration t : {4s, 5s, 6s, 7s}) check(t);
  ASSERT_FALSE(watch.loops().empty());
  EXPECT_EQ(watch.loops().back().last, 5s);
}

}  // namespace
}  // namespace tidemesh::lab
