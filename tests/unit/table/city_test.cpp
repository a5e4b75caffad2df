#include <gtest/gtest-spi.h>

#include "support/claims.hpp"
#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

using table::Claim;

constexpr uint32_t kResidents = 250'000;
constexpr uint32_t kNewLeases = 60'000;
// The rows of 5,000 routers, and news on its way across them, take the rest of a merge's 10 s.
constexpr Duration kLeftForTheLink = 5s;

Settings city_settings() {
  Settings settings = default_settings();
  settings.pool = {*parse_prefix("100.64.0.0/13")};
  return settings;
}

// Four routers in a line stand for a city. Its halves are joined by a link that loses a quarter of its
// frames.
class CitysLeases : public testing::Test {
 protected:
  CitysLeases() {
    net.link(0, 1);
    net.link(1, 2, {.loss = 0.25});
    net.link(2, 3, {.delay = 22ms});
    for (size_t router = 0; router < net.size(); ++router) net[router].table.say(table::Word::whole);
    net.run(3s);
  }

  // Scattered over the pool, as the routers' arcs are.
  Ipv4 address(uint32_t number) { return net.address(uint64_t{number} * number % kPrime * number % kPrime); }
  void lease(size_t router, uint32_t number, uint32_t phone) {
    Claim claim = grant(net[router].table, net.now(), Mac::of(phone), address(number));
    claim.length = 1h;
    net[router].table.publish(claim);
  }
  // Router 0 grants `west` of the new leases and router 3 the rest, some of them on the same addresses.
  void split(uint32_t west, uint32_t conflicts) {
    net.cut(1, 2);
    net.run(3s);
    for (uint32_t number = 0; number < kNewLeases; ++number) {
      const bool western = number % 100 < 100 * west / kNewLeases;
      lease(western ? 0 : 3, number, number);
      if (number % (kNewLeases / conflicts) == 0) {
        lease(western ? 3 : 0, number, kNewLeases + number);
        disputed.push_back(address(number));
      }
      if (number % 50 == 0) net.run(1s);
    }
    net.mend(1, 2);
  }
  size_t conflicts_known_to(size_t router) const {
    return std::ranges::count_if(
        disputed, [&](Ipv4 each) { return net.peek(router).table.claims().at(each).size() == 2; });
  }
  size_t claims_at(size_t router) const { return net.peek(router).table.claims().size(); }
  bool all_know(size_t claims) const { return claims_at(0) == claims && claims_at(3) == claims; }

  static constexpr uint32_t kPrime = 524'261;  // of which every remainder has another cube
  TableNetwork net{4, 1, city_settings()};
  std::vector<Ipv4> disputed;
};

using CitysLeasesExpectedToFail = CitysLeases;

TEST_F(CitysLeasesExpectedToFail, AllThatALongSplitLeftCrossesOneLossyLinkInTime) {
  split(48'000, 100);
  net.run(kLeftForTheLink);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(all_know(kNewLeases + 100)), "all_know");
  net.run(kLeftForTheLink);
  EXPECT_TRUE(all_know(kNewLeases + 100));
}

TEST_F(CitysLeases, ConflictsOvertakeTheOtherLeasesOfALopsidedSplit) {
  split(48'000, 3000);
  net.run(kLeftForTheLink);
  ASSERT_LT(claims_at(3), kNewLeases);
  for (size_t router = 0; router < net.size(); ++router)
    EXPECT_EQ(conflicts_known_to(router), 3000U) << router;
}

TEST_F(CitysLeases, AClaimThatCameEarlyIsStillPassedOnByItsLog) {
  split(30'000, 100);
  ASSERT_TRUE(net.run_until([&] { return all_know(kNewLeases + 100); }, 7s));
  ASSERT_GT(net.counted("claims_taken_early"), 300U);
  net.run(1s);
  net.start(0, city_settings());
  EXPECT_TRUE(net.run_until([&] { return all_know(kNewLeases + 100); }, 15s));
  EXPECT_EQ(net.counted("large_merges"), 2U);
}

TEST_F(CitysLeases, AClaimThatCameEarlyIsPassedOnThoughItsLogNeverComes) {
  split(30'000, 100);
  ASSERT_TRUE(net.run_until([&] { return conflicts_known_to(0) == 100; }, kLeftForTheLink));
  net.cut(1, 2);
  net.start(0, city_settings());
  EXPECT_TRUE(net.run_until([&] { return conflicts_known_to(0) == 100; }, 15s));
  EXPECT_LT(claims_at(1), kNewLeases);
}

TEST_F(CitysLeases, AConflictWithARenewalIsFoundThoughRenewalsComeLast) {
  net[3].table.publish(grant(net[3].table, net.now(), Mac::of(kResidents), address(kResidents), 40min));
  net.run(30min);
  net.cut(1, 2);
  net.run(3s);
  Claim renewal = net[3].table.claims().at(address(kResidents)).at(0);
  renewal.renewed = net[3].table.clock().now();
  renewal.until += 1h;
  net[3].table.publish(renewal);
  ASSERT_EQ(net[3].table.mark({kSelf, table::kRenewals}), 1U);
  split(30'000, 1);
  ASSERT_TRUE(net[0].table.claims().at(renewal.address).empty());
  lease(0, kResidents, kResidents + 1);
  disputed = {renewal.address};
  net.run(3s);
  for (size_t router = 0; router < net.size(); ++router) EXPECT_EQ(conflicts_known_to(router), 1U) << router;
}

TEST_F(CitysLeases, ARouterWithAnEmptyDiskCatchesUpWithinItsAllowanceOverOneLossyLink) {
  net.cut(0, 1);
  for (const size_t router : {2, 3}) net.kill(router);
  for (uint32_t number = 0; number < kResidents; ++number) {
    lease(1, number, number);
    net[1].table.publish_location(address(number), 0);
    if (number % 1000 == 0) net.run(1s);
  }
  net.start(2, city_settings());
  EXPECT_TRUE(net.run_until([&] { return claims_at(2) == kResidents && net.peek(2).catch_up.behind() == 0; },
                            5s + 1s * kResidents / 4000));
  EXPECT_TRUE(net[2].table.location(address(kResidents - 1)).known());
}

}  // namespace
}  // namespace tidemesh::test
