#include "unit/roaming/street.hpp"

// The daemons die and start in any order, while the access points keep their lists.
namespace tidemesh::roaming::test {
namespace {

constexpr size_t kRouters = 4;
constexpr Ipv4 kContested = address(8);

struct Blackout : Street, testing::WithParamInterface<int> {
  Blackout() : Street(kRouters) {
    tick = 10ms;
    run(12s);
  }

  void walk(Phone& walker, size_t to) {
    roam(walker, to);
    associated[to] = now();
  }
  // No sooner than lists of whole seconds can tell apart.
  void walk_about(Phone& walker) {
    for (uint64_t roams = random.below(4); roams > 0; --roams) {
      run(random.between(2100ms, 15'000ms));
      walk(walker, random.below(kRouters));
    }
  }
  void cut_all_power() {
    run(random.between(0ms, 5000ms));
    for (Post& post : posts) post.router.reset();
    run(random.between(2100ms, 3000ms));
  }
  void expect_undisturbed_by_the_start(Phone& guest) {
    guest.thrown_off = 0;
    std::vector<size_t> dark{0, 1, 2, 3};
    const Duration spread = random.chance(0.5) ? 600ms : 6000ms;
    while (!dark.empty()) {
      std::swap(dark[random.below(dark.size())], dark.back());
      const size_t index = dark.back();
      dark.pop_back();
      start(index);
      if (associated.contains(index))
        list(index, guest, std::chrono::floor<Seconds>(now() - associated[index]) + 1s);
      run(random.between(Duration{}, spread));
    }
    run(12s);
    EXPECT_EQ(guest.thrown_off, 0);
    EXPECT_TRUE(hosts(guest.at, guest));
  }

  Random random{static_cast<uint64_t>(GetParam())};
  std::map<size_t, Time> associated;  // last, by router
};

INSTANTIATE_TEST_SUITE_P(Seeds, Blackout, testing::Range(0, 10));

TEST_P(Blackout, ASleeperIsUndisturbedThoughOtherAccessPointsListIt) {
  Phone& walker = join(1, address(7), 0);
  walk(walker, 0);
  walk_about(walker);
  walker.awake = false;
  cut_all_power();
  expect_undisturbed_by_the_start(walker);
}

TEST_P(Blackout, ASleeperIsUndisturbedByALostLeaseThatItHasLeft) {
  cut(1);
  run(2s);
  join(3, kContested, 0);
  join(2, kContested, 2);
  Phone& walker = join(2, address(9), 2);
  walk(walker, 2);
  mend(1);
  run(3s);
  ASSERT_FALSE(lease(0, walker, kContested).holder);
  walk_about(walker);
  walker.awake = false;
  cut_all_power();
  expect_undisturbed_by_the_start(walker);
}

struct LateDisks : Street {
  LateDisks() : Street(kRouters) { run(12s); }
};

// It has walked on in the dark, to a router that has its lease only in the copy of the table.
TEST_F(LateDisks, APhoneIsUndisturbedByASquatterWhileItsLeaseIsStillToCome) {
  Phone& holder = join(1, kContested, 0);
  Phone& squatter = stranger(2, kContested);
  run(3s);
  for (Post& post : posts) post.router.reset();
  holder.at = 3;
  squatter.at = 2;
  start(2);
  start(3);
  for (int turn = 0; turn < 100; ++turn) {
    if (turn == 25) {
      start(0);
      start(1);
    }
    for (const Phone* each : {&holder, &squatter})
      send(*each, arp(2, each->mac, each->address, kGateway, kGatewayMac));
    run(100ms);
  }
  EXPECT_EQ(holder.thrown_off, 0);
  EXPECT_TRUE(hosts(3, holder));
  EXPECT_GT(squatter.thrown_off, 0);
}

}  // namespace
}  // namespace tidemesh::roaming::test
