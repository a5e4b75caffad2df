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
  bool awaits_leases() const override { return awaited; }
  void run_out() {
    claims.push_back(lease);
    time = lease.until;
    claims.clear();
    rules.lapses.on_spent(*this, lease);
  }
  bool free_for(Mac phone) const { return vacant(*this, lease.address, phone); }
  // It is the only address that no lease has.
  void fill_the_pool() {
    chosen.pool = {*parse_prefix("100.64.0.0/28")};
    seats = Ring(chosen.pool.first_leasable(), chosen.pool.leasable_count(), kSelf);
    seats.on_route(kOther, true, time);
    lease.address = address_of(kSelf);
    start();
    run_out();
    for (uint32_t offset = 1; offset < seats.size(); ++offset)
      claims.push_back({table::until_for(time, 1h), address_of(kSelf, offset), 7, 7, 0, kHolder});
  }
  void answer(Duration quiet) {
    rules.on_message(*this, kOther, Quiet{take<AskQuiet>().at(0).number, quiet});
    pass(0s);
  }

  Claim lease{table::until_for(time, 1min), address_of(kSelf), 7, 7, 0, kHolder, Claim::State::firm};
  bool behind = false;
  bool awaited = false;
};

TEST_F(LapsedLease, FreesItsAddressAfterSecondsOnceEveryRouterHasSaidThatItIsOver) {
  fill_the_pool();
  ask(Kind::commit);
  EXPECT_THAT(acks, IsEmpty());
  answer(table::kRest);
  EXPECT_THAT(acks, SizeIs(1));
}

TEST_F(LapsedLease, FreesItLikewiseForAPhoneThatWishesForIt) {
  start();
  run_out();
  ask(Kind::discover, lease.address);
  answer(table::kRest);
  EXPECT_THAT(offers, testing::ElementsAre(lease.address));
}

TEST_F(LapsedLease, KeepsItWhileARouterInReachIsSilent) {
  fill_the_pool();
  ask(Kind::discover);
  pass(15s);
  EXPECT_THAT(offers, IsEmpty());
}

TEST_F(LapsedLease, KeepsItIfAnAnswerDoesNotReachBackToTheQuestion) {
  fill_the_pool();
  ask(Kind::discover);
  pass(2s);
  answer(1s);
  EXPECT_THAT(offers, IsEmpty());
  EXPECT_EQ(shortage, Shortage::resting);
}

TEST_F(LapsedLease, IsNotCalledOverByARouterThatHasARenewalOrIsBehind) {
  claims.push_back(lease);
  rules.on_message(*this, kOther, AskQuiet{1, lease.address, kPhone});
  EXPECT_EQ(take<Quiet>().at(0).lasted, 0s);
  time = lease.lapses() + 3s;
  rules.on_message(*this, kOther, AskQuiet{2, lease.address, kPhone});
  EXPECT_EQ(take<Quiet>().at(0).lasted, 3s);
  behind = true;
  rules.on_message(*this, kOther, AskQuiet{3, lease.address, kPhone});
  EXPECT_THAT(sent, IsEmpty());
}

TEST_F(LapsedLease, KeepsItForMinutesInAnyCaseIfLeasesAreThatLong) {
  chosen.lease = 3min;
  run_out();
  EXPECT_FALSE(vacant(*this, lease.address, kPhone, Grade::resting));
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

TEST_F(LapsedLease, KeepsItUntilThatRoutersLeasesHaveCome) {
  seats.on_route(kOther, false, time);
  run_out();
  seats.on_route(kOther, true, time);
  EXPECT_FALSE(vacant(*this, lease.address, kPhone, Grade::resting));
  awaited = true;
  time += 1min;
  EXPECT_FALSE(vacant(*this, lease.address, kPhone, Grade::resting));
  awaited = false;
  EXPECT_TRUE(vacant(*this, lease.address, kPhone, Grade::resting));
}

TEST_F(LapsedLease, IsReadFromTheDiskAtAStart) {
  seats.on_route(kOther, false, time);
  time = lease.until + 1min;
  rules.on_disk_read(*this, std::array{lease});
  EXPECT_FALSE(free_for(kPhone));
}

// Its disk may have hung an hour ago, while another that is now lost went on renewing it.
TEST_F(LapsedLease, KeepsItFromWhenARecalledOneIsFoundToBeOver) {
  chosen.lease = 1h;
  seats.on_route(kOther, false, time);
  lease.deadline = reading_at(lease.until);
  time = lease.until + 1h;
  rules.on_disk_read(*this, std::array{lease});
  time += 119s;
  EXPECT_FALSE(free_for(kPhone));
  time += 1s;
  EXPECT_TRUE(free_for(kPhone));
}

TEST_F(LapsedLease, FreesARecalledOneAtOnceIfEveryRouterSaysThatItIsOver) {
  chosen.lease = 1h;
  lease.deadline = reading_at(lease.until);
  fill_the_pool();
  ask(Kind::commit);
  answer(table::kRest);
  EXPECT_THAT(acks, SizeIs(1));
}

TEST_F(LapsedLease, IsNotCalledOverByARouterThatHasJustStarted) {
  rules.steward.on_started(*this);
  const auto quiet = [&](bool resting) {
    rules.on_message(*this, kOther, AskQuiet{1, lease.address, kPhone, resting});
    return take<Quiet>().at(0).lasted;
  };
  time += 59s;
  EXPECT_EQ(quiet(true), 0s);
  EXPECT_GT(quiet(false), 0s);
  time += 1s;
  EXPECT_GT(quiet(true), 0s);
}

TEST_F(LapsedLease, IsToldToTheRouterThatTakesItsArcOver) {
  lease.address = address_of(kOther);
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
  chosen.lease = 3min;
  routes_to_ten = true;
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
  chosen.lease = 3min;
  fill_the_pool();
  ask(Kind::commit);
  EXPECT_THAT(acks, IsEmpty());
  EXPECT_EQ(shortage, Shortage::resting);
  claims.push_back({table::until_for(time, 1h), lease.address, 7, 7, 0, kHolder});
  pass(1s);
  EXPECT_EQ(shortage, Shortage::full);
}

}  // namespace
}  // namespace tidemesh::ownership
