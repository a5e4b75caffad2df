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

TEST(Uplink, StartsFromTheSeqnoThatItsDiskHasKept) {
  struct Border : IdleHost {
    void keep_uplink_seqno(bool v4, uint16_t seqno) override { latest[v4] = seqno; }
    uint16_t kept_uplink_seqno(bool v4) const override { return v4 ? 640 : 0; }
    std::map<bool, uint16_t> latest;
  } host;
  Time now = Time{} + 1h;
  Router router(default_settings(), host, {}, now);
  router.on_interface(now, 0, address_of(0));
  router.on_uplink(now, Upstream::working);
  for (const Time end = now + 3s; now < end; now += 10ms) router.poll(now);
  EXPECT_EQ(router.routes().at(0).seqno, 640);
  EXPECT_EQ(host.latest[true], 640);
}

}  // namespace
}  // namespace tidemesh::test
