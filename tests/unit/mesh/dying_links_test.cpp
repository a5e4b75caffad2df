#include <gtest/gtest.h>

#include "unit/mesh/going_round.hpp"

namespace tidemesh::test {
namespace {

TEST(DyingLinks, ANearlyDeadLinkLosesToFortyCleanHops) {
  const uint64_t round = seeds_going_round(41, [](MeshNetwork& net) {
    net.wire(0, 40).loss = net.wire(40, 0).loss = 0.8;
    net.run(30s);
  });
  EXPECT_EQ(round, kSeeds);
}

TEST(DyingLinks, AFlappingLinkLosesToTwelveCleanHops) {
  const auto flap = [](MeshNetwork& net) {
    for (int turn = 0; turn < 5; ++turn) {
      net.cut(0, net.size() - 1);
      net.run(2s);
      net.mend(0, net.size() - 1);
      net.run(3s);
    }
  };
  ASSERT_EQ(seeds_going_round(4, flap), kSeeds);
  const uint64_t round = seeds_going_round(13, flap);
  EXPECT_EQ(round, kSeeds);
}

}  // namespace
}  // namespace tidemesh::test
