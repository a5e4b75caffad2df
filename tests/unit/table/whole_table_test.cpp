#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/claims.hpp"
#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

// Routers in a line, which judge their readiness and audit their tables.
class WholeTable : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kRouters = 6;
  static constexpr uint32_t kMany = 12'000;

  WholeTable() {
    for (size_t i = 1; i < kRouters; ++i) net.link(i - 1, i);
    for (size_t i = 0; i < kRouters; ++i) start(i);
    net.run(6s);
  }

  void start(size_t i) {
    net.start(i);
    net[i].upkeep = std::make_unique<TableNode::Upkeep>(net.context(i), net[i]);
    net[i].upkeep->readiness.expect(kRouters);
  }
  // Or renews.
  void grant_at(size_t i, uint32_t first, uint32_t count) {
    for (uint32_t number = first; number < first + count; ++number) {
      table::Claim claim = grant(net[i].table, net.now(), Mac::of(number + 1), net.address(number));
      claim.generation = 1;
      net[i].table.publish(claim);
    }
  }
  // Routers 3 and up hang off a slow link.
  void fill_behind_a_slow_link() {
    grant_at(0, 0, kMany);
    for (uint32_t number = 0; number < kMany; ++number) net.roam(number, 0);
    net.run(15s);
    net.link(2, 3, {.kbps = 96});
  }
  bool ready(size_t i) const { return net.peek(i).upkeep->readiness.ready(); }
  size_t leases(size_t i) const { return net.peek(i).table.claims().size(); }
  // Runs until routers 3 and up are ready, and gives the fewest leases that one had while it was.
  size_t fewest_when_ready() {
    size_t fewest = SIZE_MAX;
    const auto all_ready = [&] {
      for (size_t i = 3; i < kRouters; ++i) fewest = std::min(fewest, ready(i) ? leases(i) : SIZE_MAX);
      return ready(3) && ready(4) && ready(5);
    };
    EXPECT_TRUE(net.run_until(all_ready, 2min));
    return fewest;
  }
  // Routers 4 and 5 end with marks that cover so many leases which they never had, and routers 1 to 3 do.
  void break_off_a_merge(uint32_t shared, uint32_t hidden) {
    grant_at(1, hidden, shared);
    net.run(15s);
    net.cut(3, 4);
    grant_at(0, 0, hidden);
    net.run(70s);
    net.cut(0, 1);
    grant_at(0, shared + hidden, 3000);
    grant_at(0, 0, hidden);
    net.run(5s);
    net.link(0, 5);
    ASSERT_TRUE(net.run_until([&] { return leases(5) > shared; }, 10s));
    net.cut(0, 5);
    net.run(5s);
    ASSERT_EQ(lacking(5, hidden), hidden);
  }
  uint32_t lacking(size_t i, uint32_t of_first) {
    uint32_t count = 0;
    for (uint32_t number = 0; number < of_first; ++number)
      count += net.peek(i).table.claims().at(net.address(number)).empty() ? 1 : 0;
    return count;
  }

  TableNetwork net{kRouters, GetParam()};
};

TEST_P(WholeTable, NoRouterIsReadyBehindANeighbourThatIsBehind) {
  fill_behind_a_slow_link();
  for (size_t i = 3; i < kRouters; ++i) start(i);
  EXPECT_EQ(fewest_when_ready(), kMany);
}

TEST_P(WholeTable, AFadeDoesNotEndACatchUp) {
  fill_behind_a_slow_link();
  for (size_t i = 3; i < kRouters; ++i) start(i);
  net.run(3s);
  net.cut(2, 3);
  EXPECT_FALSE(net.run_until([&] { return ready(3) || ready(4) || ready(5); }, 3s));
  net.mend(2, 3);
  EXPECT_EQ(fewest_when_ready(), kMany);
}

// Router 5 has been cut off, and still calls itself whole.
struct StaleWord : WholeTable {
  StaleWord() {
    net.kill(3);
    net.kill(4);
    fill_behind_a_slow_link();
    // Renewals cross last, long after every router's word.
    grant_at(0, 0, kMany);
    net.run(15s);
    start(3);
    start(4);
    net.run(3s);
    // As a router does soon after, though it is behind.
    net[3].table.end_disk();
  }
};

TEST_P(StaleWord, MakesNoRouterReady) {
  ASSERT_TRUE(net.run_until([&] { return net.peek(4).upkeep->readiness.serves(); }, 2min));
  EXPECT_EQ(leases(4), kMany);
}

TEST_P(StaleWord, IsNotTakenInAFade) {
  net.cut(2, 3);
  EXPECT_FALSE(net.run_until([&] { return ready(3) || ready(4); }, 3s));
}

TEST_P(StaleWord, HoldsNoRouterUpOnceTheOthersAreGone) {
  net.cut(2, 3);
  EXPECT_TRUE(net.run_until([&] { return ready(3) && ready(4); }, 7s));
}

TEST_P(WholeTable, NoRouterHasArrivedBeforeItsLeases) {
  net.cut(2, 3);
  fill_behind_a_slow_link();
  const table::Arrivals& arrivals = net.peek(5).flood.arrivals();
  ASSERT_EQ(arrivals.merged(), 3U);
  net.mend(2, 3);
  ASSERT_TRUE(net.run_until([&] { return arrivals.merged() > 3; }, 2min));
  EXPECT_EQ(leases(5), kMany);
  EXPECT_EQ(arrivals.merged(), kRouters);
}

TEST_P(WholeTable, ARouterWhoseLeasesNeverComeIsAwaitedForThreeMinutes) {
  net.cut(0, 1);
  net[0].serves_pulls = false;
  grant_at(0, 0, 1);
  net.run(70s);
  net.mend(0, 1);
  net.run(175s);
  EXPECT_TRUE(net.peek(5).flood.arrivals().awaited());
  net.run(10s);
  EXPECT_FALSE(net.peek(5).flood.arrivals().awaited());
  EXPECT_EQ(net.peek(5).flood.arrivals().merged(), kRouters - 1);
}

// Router 5 has been cut off with many leases, and its link is slow. Router 0 starts at the other end.
struct FarMerge : WholeTable {
  FarMerge() {
    net.cut(4, 5);
    grant_at(5, 0, kMany);
    net.run(70s);
    net.link(4, 5, {.kbps = 96});
    net.mend(4, 5);
    start(0);
  }
};

TEST_P(FarMerge, LetsAStartingRouterServeMeanwhile) {
  net.run(8s);
  ASSERT_FALSE(ready(0));
  EXPECT_TRUE(net.peek(0).upkeep->readiness.serves());
}

TEST_P(FarMerge, HoldsNoStartUpOnceItHasBrokenOff) {
  net.run(4s);
  ASSERT_FALSE(ready(0));
  net.cut(4, 5);
  EXPECT_TRUE(net.run_until([&] { return ready(0); }, 3s));
}

// Router 3 has had no link on which to say that it lost the others.
TEST_P(WholeTable, NorDoesAWordOutliveASplitThatBothEndsOfARouterHealFrom) {
  net.cut(2, 3);
  net.cut(3, 4);
  fill_behind_a_slow_link();
  net.mend(2, 3);
  net.mend(3, 4);
  ASSERT_TRUE(net.run_until([&] { return net.peek(5).mesh.reachable() == kRouters; }, 10s));
  net.run(1s);
  ASSERT_LT(leases(5), kMany);
  EXPECT_TRUE(net.peek(5).flood.arrivals().awaited());
  EXPECT_LT(net.peek(5).flood.arrivals().merged(), 4U);
}

TEST_P(WholeTable, RoutersThatStartedApartWaitAgainOnceTheTableIsInReach) {
  fill_behind_a_slow_link();
  net.cut(2, 3);
  for (size_t i = 3; i < kRouters; ++i) start(i);
  net.run(4s);
  ASSERT_TRUE(ready(3) && ready(4) && ready(5));
  net.mend(2, 3);
  ASSERT_TRUE(net.run_until([&] { return net.peek(5).mesh.reachable() == kRouters; }, 10s));
  net.run(500ms);
  EXPECT_EQ(fewest_when_ready(), kMany);
}

TEST_P(WholeTable, RoutersThatWakeTogetherDoNotVouchForEachOther) {
  for (size_t i = 3; i < kRouters; ++i) net.pause(i);
  net.cut(2, 3);
  fill_behind_a_slow_link();
  for (size_t i = 3; i < kRouters; ++i) {
    net.resume(i);
    net[i].upkeep->readiness.on_paused();
  }
  EXPECT_EQ(fewest_when_ready(), kMany);
}

TEST_P(WholeTable, NorDoesOneThatRanAloneMeanwhile) {
  for (const size_t i : {3, 4}) net.pause(i);
  fill_behind_a_slow_link();
  for (const size_t i : {3, 4}) {
    net.resume(i);
    net[i].upkeep->readiness.on_paused();
  }
  ASSERT_TRUE(net.run_until([&] { return ready(4); }, 2min));
  EXPECT_EQ(leases(4), kMany);
}

TEST_P(WholeTable, ADistrictThatWakesTogetherServesAgain) {
  for (size_t i = 0; i < kRouters; ++i) net[i].upkeep->readiness.on_paused();
  net.run(4s);
  for (size_t i = 0; i < kRouters; ++i) EXPECT_TRUE(ready(i));
}

TEST_P(WholeTable, ALateDiskInReachIsWaitedFor) {
  net.kill(0);
  for (size_t i = 1; i < kRouters; ++i) start(i);
  net.run(2500ms);
  start(0);
  net[0].upkeep->has_read_disk = false;
  EXPECT_FALSE(net.run_until([&] { return ready(5); }, 3s));
  grant_at(0, 0, 1);
  net[0].upkeep->has_read_disk = true;
  EXPECT_EQ(fewest_when_ready(), 1U);
}

TEST_P(WholeTable, OneSlowLeafDoesNotHoldUpADistrictsStart) {
  net.link(4, 5, {.kbps = 64});
  for (size_t i = 0; i < kRouters; ++i) start(i);
  grant_at(0, 0, kMany);
  net.run(3500ms);
  // As a router does by then, though it is behind.
  net[5].table.end_disk();
  net.run(1500ms);
  ASSERT_LT(leases(5), kMany);
  for (size_t i = 0; i < 5; ++i) EXPECT_TRUE(ready(i)) << i;
}

TEST_P(WholeTable, AMergeThatBreaksOffHidesNothingFromTheNext) {
  break_off_a_merge(0, 1500);
  net.mend(3, 4);
  net.run(10s);
  EXPECT_EQ(lacking(5, 1500), 0U);
}

TEST_P(WholeTable, NorDoesItHideAFewLeasesAmongMany) {
  break_off_a_merge(kMany, 3);
  net.mend(3, 4);
  net.run(10s);
  EXPECT_EQ(lacking(5, 3), 0U);
}

TEST_P(WholeTable, TheAuditMendsADifferenceOfAnySize) {
  break_off_a_merge(0, kMany);
  net.mend(3, 4);
  net.run(30s);
  EXPECT_EQ(lacking(5, kMany), 0U);
}

struct BrokenMergeExpectedToFail : WholeTable {};

// Router 5 is told to skip a location of router 1's, and is cut off before the one that replaced it comes.
TEST_P(BrokenMergeExpectedToFail, HidesNoLocationOfARouterInReach) {
  net.cut(3, 4);
  for (const uint32_t phone : {0, 1}) net.roam(phone, 1);
  net.run(15s);
  net.cut(0, 1);
  for (uint32_t phone = 2; phone < kMany; ++phone) net.roam(phone, 0);
  net.roam(0, 0);
  net.run(15s);
  net.link(0, 5, {.kbps = 96});
  ASSERT_TRUE(net.run_until([&] { return net.peek(5).table.location(net.address(1)).known(); }, 1min));
  net.cut(0, 5);
  net.run(5s);
  net.mend(3, 4);
  net.run(1min);
  const bool same = net.peek(5).version(net.address(0)) == net.peek(1).version(net.address(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(same), "same");
}

INSTANTIATE_TEST_SUITE_P(Table, BrokenMergeExpectedToFail, testing::Range<uint64_t>(1, 3));
INSTANTIATE_TEST_SUITE_P(Table, WholeTable, testing::Range<uint64_t>(1, 3));
INSTANTIATE_TEST_SUITE_P(Table, FarMerge, testing::Range<uint64_t>(1, 3));
INSTANTIATE_TEST_SUITE_P(Table, StaleWord, testing::Range<uint64_t>(1, 3));

}  // namespace
}  // namespace tidemesh::test
