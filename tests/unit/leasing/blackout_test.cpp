
#include "store/log.hpp"
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

Buffer disk_with_leases(uint32_t first, uint32_t count) {
  Writer file;
  store::write_header(file);
  for (uint32_t number = first; number < first + count; ++number) {
    const uint32_t stamp = 1 + number * 997 % 7200;
    Writer firm;
    firm.u32(settings(false).pool.at(10 + number).value).u32(stamp).u32(stamp);
    firm.u16(0x02dd).u32(number).u8(1).u32(0).u32(3600).u16(0);
    store::write_entry(file, firm.bytes());
  }
  return file.take();
}

// After a power cut, the leases are on the last router's disk alone, and take seconds to cross a link.
struct Blackout : Street {
  static constexpr uint32_t kLeases = 60'000;

  Blackout() : Street(4) {
    posts.back().disk = disk_with_leases(0, kLeases);
    cut_power();
  }
  size_t leases_when_ready(size_t index) {
    EXPECT_TRUE(run_until(1min, [&] { return posts[index].router->status().ready; })) << index;
    return posts[index].router->status().leases;
  }
};

TEST_F(Blackout, NoRouterIsReadyWhileLeasesFromADiskAreStillArriving) {
  for (size_t index = posts.size(); index-- > 0;) EXPECT_EQ(leases_when_ready(index), kLeases) << index;
}

TEST_F(Blackout, NoRouterIsReadyInAGapOfADisksFlood) {
  run(3s);
  cut(2);
  run(1s);
  mend(2);
  EXPECT_EQ(leases_when_ready(0), kLeases);
}

TEST_F(Blackout, ARouterThatDiesWhileItFloodsItsDiskHoldsTheOthersUpForSecondsOnly) {
  run(3s);
  posts[3].router.reset();
  run(5s);
  ASSERT_FALSE(posts[0].router->status().ready);
  EXPECT_TRUE(run_until(7s, [&] { return posts[0].router->status().ready; }));
}

TEST_F(Blackout, ASlowCatchUpDoesNotKeepARoutersOwnLeasesOutOfItsTable) {
  ASSERT_EQ(leases_when_ready(0), kLeases);
  delay = 150ms;
  run(10s);
  posts[0].disk = disk_with_leases(kLeases, 1);
  start(0);
  run(4s);
  ASSERT_LT(posts[0].router->status().leases, kLeases);
  EXPECT_EQ(posts[0].router->leases(Mac::of(0x02dd'0000'0000 + kLeases)).size(), 1U);
}

struct SlowReturnOfPower : Street {
  SlowReturnOfPower() : Street(30) {}
};

TEST_F(SlowReturnOfPower, TheFirstRouterDoesNotWaitForTheLast) {
  for (size_t index = 0; index < posts.size(); ++index) {
    posts[index].router.reset();
    const Buffer own = posts[index].disk;
    posts[index].disk = disk_with_leases(20 * index, 20);
    for (const Bytes entry : store::read(own).entries) {
      Writer more;
      store::write_entry(more, entry);
      posts[index].disk.insert(posts[index].disk.end(), more.bytes().begin(), more.bytes().end());
    }
  }
  const Time returned = now();
  for (size_t index = 0; now() < returned + 5s; ++index) {
    start(index);
    run(200ms);
  }
  EXPECT_TRUE(posts[0].router->status().ready);
}

struct LongMerge : Street, testing::WithParamInterface<RouteMode> {
  LongMerge() : Street(12) {
    configure = [](Settings& chosen) { chosen.routes = GetParam(); };
    cut_power();
    run(5s);
  }
  std::optional<RouterId> route_at(size_t index, const Phone& to) const {
    if (GetParam() == RouteMode::anchored) return lease(index, to).location.value().router;
    for (const RouteView& route : posts[index].router->routes()) {
      if (route.via && route.prefix == Prefix::of(to.address, 32)) return route.router;
    }
    return std::nullopt;
  }
};

// The firm lease is the last of many to cross, and the rival's location comes seconds after the merge.
TEST_P(LongMerge, ARivalGetsNoPacketsOfAFirmLeaseThatHasYetToCross) {
  cut(9);
  posts[0].disk = disk_with_leases(0, 60'000);
  start(0);
  run(1min);
  Phone& winner = join(1, address(7), 0);
  run(15s);
  ask_for_lease(winner);
  run(3s);
  ASSERT_EQ(lease(9, winner).state, LeaseView::State::firm);
  delay = 20ms;
  mend(9);
  run(4s);
  ASSERT_TRUE(posts[11].router->leases(winner.mac).empty());
  Phone& rival = stranger(2, winner.address);
  roam(rival, 11);
  ASSERT_TRUE(hosts(11, rival));
  EXPECT_FALSE(run_until(3s, [&] { return route_at(9, winner) != posts[0].router->status().id; }));
}

// Router 10 links a pier of three to the district, and has been off. Each side has given out the same
// addresses, and the district's leases are firm. They are the last of many to cross.
struct Pier : Street {
  static constexpr size_t kLink = 10;
  static constexpr size_t kPier = 12;
  static constexpr uint16_t kPairs = 40;

  Pier() : Street(14) {
    run(5s);
    posts[kLink].router.reset();
    posts[0].disk = disk_with_leases(0, 20'000);
    start(0);
    run(30s);
    for (uint16_t number = 0; number < kPairs; ++number) {
      const Ipv4 both = address(21'000 + 1000 * number);
      firm.push_back(&join(1 + number, both, 0));
      rivals.push_back(&join(101 + number, both, kPier));
    }
    run(15s);
    for (const Phone* each : firm) ask_for_lease(*each);
    run(3s);
    delay = 100ms;
    start(kLink);
  }
  bool merged() const { return !posts[kPier].router->leases(firm.back()->mac).empty(); }
  void expect_that_the_firm_leases_win() {
    ASSERT_TRUE(run_until(2min, [&] { return merged(); }));
    run(10s);
    for (const Phone* each : firm) EXPECT_EQ(posts[0].router->holder(each->address).value().phone, each->mac);
  }

  std::vector<Phone*> firm;
  std::vector<Phone*> rivals;
};

TEST_F(Pier, PromotesNoLeaseWhileTheDistrictsCrossAStartingRouter) {
  for (int second = 0; second < 60 && !merged(); ++second) {
    for (const Phone* each : rivals) ask_for_lease(*each);
    run(1s);
  }
  expect_that_the_firm_leases_win();
  for (const Phone* each : rivals) EXPECT_LE(each->leased, 2min);
}

TEST_F(Pier, RefusesNoPhoneWhoseLeaseIsStillToCross) {
  ASSERT_TRUE(run_until(20s, [&] { return posts[kPier].router->status().routers == posts.size(); }));
  ASSERT_FALSE(merged());
  for (Phone* each : firm) {
    roam(*each, kPier);
    ask_for_lease(*each);
  }
  expect_that_the_firm_leases_win();
  for (const Phone* each : firm) EXPECT_EQ(each->naks, 0);
}

TEST_F(Pier, ThrowsNoPhoneOffWhoseLeaseIsStillToCross) {
  ASSERT_TRUE(run_until(20s, [&] { return posts[kPier].router->status().routers == posts.size(); }));
  ASSERT_FALSE(merged());
  for (Phone* each : firm) roam(*each, kPier);
  expect_that_the_firm_leases_win();
  for (const Phone* each : firm) {
    EXPECT_EQ(each->thrown_off, 0);
    EXPECT_TRUE(hosts(kPier, *each));
  }
}

INSTANTIATE_TEST_SUITE_P(Routes, LongMerge, testing::Values(RouteMode::anchored, RouteMode::plain));

}  // namespace
}  // namespace tidemesh::roaming::test
