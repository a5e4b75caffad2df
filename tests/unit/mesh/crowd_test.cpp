#include <gtest/gtest.h>

#include "unit/mesh/crowd.hpp"

namespace tidemesh::test {
namespace {

struct Overload {
  size_t routers;
  uint32_t kbps;
  Crowd::Jam jam;
  Duration lasting;
};

class CrowdTest : public testing::TestWithParam<Overload> {};

TEST_P(CrowdTest, IsBackToNormalTenSecondsAfterInterference) {
  const auto [routers, kbps, jam, lasting] = GetParam();
  Settings settings = default_settings();
  settings.link_kbps = kbps;
  Crowd net(routers, settings, 0.05);
  net.offered_during(routers * 1s);
  ASSERT_TRUE(net.connected());
  const double usual = net.offered_during(5s);
  const uint64_t sessions = net.counted("neighbour_sessions");

  net.jam = jam;
  net.offered_during(lasting);
  net.jam = Crowd::Jam::none;
  EXPECT_LT(net.offered_during(10s), 1);
  EXPECT_TRUE(net.connected());
  EXPECT_EQ(net.counted("neighbour_ups") - net.counted("neighbour_downs"), routers * (routers - 1));
  EXPECT_EQ(net.counted("neighbour_sessions"), sessions);
  EXPECT_LT(net.offered_during(5s), std::min(2 * usual, 0.8));
  net.run(5s);
  EXPECT_TRUE(net.counts_agree());
  EXPECT_EQ(net.breaches(), 0);
}

INSTANTIATE_TEST_SUITE_P(, CrowdTest,
                         testing::Values(Overload{14, 2000, Crowd::Jam::all, 5s},
                                         Overload{36, 2000, Crowd::Jam::multicast, 1s},
                                         Overload{36, 2000, Crowd::Jam::multicast, 5s},
                                         Overload{36, 2000, Crowd::Jam::all, 20s}));

}  // namespace
}  // namespace tidemesh::test
