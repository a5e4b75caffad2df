#include <gtest/gtest.h>

#include "router/router.hpp"
#include "support/idle_host.hpp"
#include "support/network.hpp"

namespace tidemesh::test {
namespace {

TEST(Uplink, AnnouncesTheDefaultRouteOnlyOnceItHasCaughtUp) {
  IdleHost host;
  Time now = Time{} + 1h;
  Router router(default_settings(), host, {}, now);
  router.on_interface(now, 0, address_of(0));
  const auto announces_after = [&](Duration time) {
    for (const Time end = now + time; now < end; now += 10ms) router.poll(now);
    return std::ranges::any_of(router.routes(), [](const RouteView& route) {
      return route.prefix == Prefix{} && route.metric == 0;
    });
  };
  router.on_uplink(now, Upstream::working);
  EXPECT_FALSE(announces_after(1s));
  EXPECT_TRUE(announces_after(1s));
  router.on_uplink(now, Upstream::down);
  EXPECT_FALSE(announces_after(10ms));
  router.on_uplink(now, Upstream::working);
  EXPECT_TRUE(announces_after(10ms));
}

}  // namespace
}  // namespace tidemesh::test
