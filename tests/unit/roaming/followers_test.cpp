#include "roaming/followers.hpp"

#include <gtest/gtest.h>

#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

TEST(Followers, AFullTableRenewsItsBranchesAndCountsThoseThatItRefuses) {
  constexpr size_t kRouters = 8;
  constexpr NeighbourId kFollowersThatFit = 2048 / (kRouters * kRouters);
  TableNetwork net(kRouters);
  for (size_t router = 1; router < kRouters; ++router) net.link(router - 1, router);
  ASSERT_TRUE(net.run_until([&] { return net.peek(0).mesh.reachable() == kRouters; }, 20s));
  roaming::Followers followers(net.context(0), net[0].table, net[0].flood, net[0].mesh);
  std::vector<RouterId> all(kRouters);
  for (size_t router = 0; router < kRouters; ++router) all[router] = net.context(router).id;
  const auto refusals_of = [&](NeighbourId first, NeighbourId end) {
    const uint64_t before = net.counted("follows_refused");
    for (NeighbourId follower = first; follower < end; ++follower) {
      for (const RouterId lost : all) followers.on_message(follower, {lost, all});
    }
    return net.counted("follows_refused") - before;
  };

  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(refusals_of(0, kFollowersThatFit), 0U);
    net.run(40s);
    EXPECT_EQ(refusals_of(kFollowersThatFit, kFollowersThatFit + 1), kRouters * kRouters);
  }
  net.run(40s);
  EXPECT_EQ(refusals_of(kFollowersThatFit, kFollowersThatFit + 1), 0U);
}

}  // namespace
}  // namespace tidemesh::test
