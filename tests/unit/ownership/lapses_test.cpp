// Leases that run out while a router that may have renewed them is unheard.
#include "counter.hpp"
#include "ownership/vacancy.hpp"

namespace tidemesh::ownership {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

struct LapsedLease : Counter {
  static constexpr Mac kHolder{{6, 0, 0, 0, 0, 2}};

  LapsedLease() { chosen.lease = 2min; }
  bool in_step() const override { return !behind; }
  void run_out() {
    claims.push_back(lease);
    time = lease.until;
    claims.clear();
    rules.lapses.on_spent(*this, lease);
  }
  bool free_for(Mac phone) const { return vacant(*this, lease.address, phone); }

  Claim lease{table::until_for(time, 1min), address_of(kSelf), 7, 7, 0, kHolder, Claim::State::firm};
  bool behind = false;
};

TEST_F(LapsedLease, FreesItsAddressAfterSecondsIfEveryRouterIsHeard) {
  run_out();
  EXPECT_TRUE(free_for(kPhone));
}

TEST_F(LapsedLease, KeepsItForMinutesInAnyCaseIfLeasesAreThatLong) {
  chosen.lease = 3min;
  run_out();
  EXPECT_FALSE(free_for(kPhone));
}

TEST_F(LapsedLease, KeepsItForItsOwnPhoneForMinutesWhileARouterIsAway) {
  seats.on_route(kOther, false, time);
  run_out();
  EXPECT_TRUE(free_for(kHolder));
  time = lease.lapses() + kLongestTransit - 1s;
  EXPECT_FALSE(free_for(kPhone));
  time += 1s;
  EXPECT_TRUE(free_for(kPhone));
}

TEST_F(LapsedLease, KeepsItBeforeTheTableHasFreedItsRecord) {
  seats.on_route(kOther, false, time);
  claims.push_back(lease);
  time = lease.until + 1s;
  EXPECT_FALSE(free_for(kPhone));
}

TEST_F(LapsedLease, KeepsItUntilThatRouterHasBeenBackForAWhileAndItsNewsIsIn) {
  seats.on_route(kOther, false, time);
  run_out();
  seats.on_route(kOther, true, time);
  time += 9s;
  EXPECT_FALSE(free_for(kPhone));
  time += 1s;
  behind = true;
  EXPECT_FALSE(free_for(kPhone));
  behind = false;
  EXPECT_TRUE(free_for(kPhone));
}

TEST_F(LapsedLease, IsReadFromTheDiskAtAStart) {
  seats.on_route(kOther, false, time);
  time = lease.until + 1min;
  rules.on_disk_read(*this, std::array{lease});
  EXPECT_FALSE(free_for(kPhone));
}

TEST_F(LapsedLease, IsToldToTheRouterThatTakesItsArcOver) {
  lease.address = address_of(kOther);
  behind = true;
  run_out();
  rules.on_message(*this, kOther, Introduce{});
  const Welcome welcome = take<Welcome>().at(0);
  rules = {};
  ASSERT_TRUE(free_for(kPhone));
  rules.on_message(*this, kOther, welcome);
  EXPECT_FALSE(free_for(kPhone));
}

// It may have had the address across a split, so it is served. The lease that ran out here would still win.
TEST_F(LapsedLease, LeavesAnotherPhoneThatNamesTheAddressWithNoGeneration) {
  routes_to_ten = behind = true;
  start();
  run_out();
  ask(Kind::init_reboot, lease.address);
  confirm_by(true);
  pass(0s);
  ASSERT_THAT(claims, SizeIs(1));
  EXPECT_EQ(claims[0].generation, 0U);
  EXPECT_FALSE(claims[0].firm());
}

TEST_F(LapsedLease, IsNamedAsTheReasonForWhichAPhoneWaits) {
  chosen.pool = {*parse_prefix("100.64.0.0/28")};
  seats = Ring(chosen.pool.first_leasable(), chosen.pool.leasable_count(), kSelf);
  lease.address = address_of(kSelf);
  behind = true;
  start();
  run_out();
  for (uint32_t offset = 1; offset < seats.size(); ++offset)
    claims.push_back({table::until_for(time, 1h), address_of(kSelf, offset), 7, 7, 0, kHolder});
  ask(Kind::commit);
  EXPECT_THAT(acks, IsEmpty());
  EXPECT_EQ(shortage, Shortage::resting);
  claims.push_back({table::until_for(time, 1h), lease.address, 7, 7, 0, kHolder});
  pass(1s);
  EXPECT_EQ(shortage, Shortage::full);
}

}  // namespace
}  // namespace tidemesh::ownership
