#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

constexpr Ipv4 kAddress = address(7);

// Routers that have run for so many hours.
struct OldRouters : Street, testing::WithParamInterface<int> {
  OldRouters() { grow_older(GetParam() * 1h); }
};

// Just past 16 bits of seconds, 30, 31 and 32 bits of milliseconds, and then one year and twenty.
INSTANTIATE_TEST_SUITE_P(Wrap, OldRouters, testing::Values(19, 300, 600, 1200, 8766, 175'320));

TEST_P(OldRouters, KeepALeaseThroughARoamAndAPowerCut) {
  Phone& guest = join(1, kAddress, 0);
  run(1s);
  roam(guest, 2);
  run(1s);
  EXPECT_TRUE(hosts(2, guest) && !hosts(0, guest));
  EXPECT_LE(lease(0, guest).location.value().age, 2s);
  const Seconds left = lease(0, guest).remaining;
  cut_power();
  roam(guest, 1);
  run(5s);
  EXPECT_TRUE(hosts(1, guest));
  EXPECT_LT(std::chrono::abs(lease(0, guest).remaining - left), 15s);
  EXPECT_EQ(guest.thrown_off, 0);
}

TEST_P(OldRouters, LeaveASleepersRouteWithTheOneThatHeardItLast) {
  Phone& guest = join(1, kAddress, 0);
  run(1s);
  cut(1);
  run(3s);
  guest.awake = false;
  roam(guest, 2);
  run(3s);
  mend(1);
  run(5s);
  EXPECT_FALSE(run_until(5s, [&] { return hosts(0, guest) || !hosts(2, guest); }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
