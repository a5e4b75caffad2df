#include <deque>

#include "counter.hpp"

namespace tidemesh::ownership {
namespace {

struct SlowDisk : Counter {
  void save(const Claim& record, Ticket ticket) override { saves.emplace_back(record, ticket); }
  void witness(const Claim& record, Ticket ticket) override {
    if (has_witness) Counter::witness(record, ticket);
  }
  Time witnessed_until(const Claim& claim) const override { return has_witness ? claim.lapses() : time; }
  void finish_the_first_save() {
    rules.granter.on_saved(*this, saves.at(0).first, saves.at(0).second, true);
    pass(0s);
  }

  std::deque<std::pair<Claim, Ticket>> saves;
  bool has_witness = true;
};

TEST_F(SlowDisk, ALeaseIsSavedOnceAndAcknowledgedForTheTimeThatIsLeft) {
  start();
  ask(Kind::commit);
  pass(4500ms);
  finish_the_first_save();
  EXPECT_THAT(acks, testing::ElementsAre(117s));
}

TEST_F(SlowDisk, ANewTransactionTakesOverTheSaveThatIsUnderWay) {
  start();
  ask(Kind::commit);
  pass(1s);
  ask(Kind::commit, std::nullopt, 2);
  finish_the_first_save();
  EXPECT_THAT(acks, testing::ElementsAre(2min));
}

TEST_F(SlowDisk, APhoneThatReconnectsIsToldTheTimeThatItsLeaseHasLeft) {
  start();
  claims = {{table::until_for(time, 40min), address_of(kSelf), 7, 7, 0, kPhone, Claim::State::firm}};
  ask(Kind::init_reboot, address_of(kSelf));
  pass(2400ms);
  EXPECT_THAT(acks, testing::IsEmpty());
  pass(200ms);
  EXPECT_THAT(acks, testing::ElementsAre(40min - 3s));
  finish_the_first_save();
  EXPECT_EQ(acks.size(), 1U);
  EXPECT_GT(standing(kPhone, address_of(kSelf)).lapses, time + 59min);
}

// No router would have the lease if that claim proved to be over, and this router died.
TEST_F(SlowDisk, ALeaseThatOnlyADiskVouchesForIsToldOnceOneDiskHasItsRenewal) {
  start();
  claims = {{table::until_for(time, 40min), address_of(kSelf), 7, 7, 0, kPhone, Claim::State::firm}};
  claims[0].deadline = reading_at(claims[0].until);
  has_witness = false;
  ask(Kind::init_reboot, address_of(kSelf));
  pass(3400ms);
  EXPECT_THAT(acks, testing::IsEmpty());
  finish_the_first_save();
  EXPECT_THAT(acks, testing::ElementsAre(2min));
  EXPECT_TRUE(standing(kPhone, address_of(kSelf)).own.value().running());
}

// Its phone would give it up. If the claim proves to be over, its address rests for as long.
TEST_F(SlowDisk, ALeaseThatOnlyADiskVouchesForIsToldBrieflyAtTheLastMoment) {
  start();
  claims = {{table::until_for(time, 40min), address_of(kSelf), 7, 7, 0, kPhone, Claim::State::firm}};
  claims[0].deadline = reading_at(claims[0].until);
  has_witness = false;
  ask(Kind::init_reboot, address_of(kSelf));
  pass(3600ms);
  EXPECT_THAT(acks, testing::ElementsAre(2min));
}

TEST_F(SlowDisk, NoTimeIsToldOfALeaseThatWasReleased) {
  start();
  const Claim lease{table::until_for(time, 40min), address_of(kSelf), 7, 7, 0, kPhone, Claim::State::firm};
  claims = {table::released(lease, reading_at(lease.until))};
  ask(Kind::init_reboot, address_of(kSelf));
  pass(5s);
  EXPECT_THAT(acks, testing::IsEmpty());
}

// Its phone counts from the ACK, which may come all but a margin after the claim was made.
TEST_F(SlowDisk, AFirmLeaseStaysFirmAtADiscoverInItsLastMoment) {
  chosen.lease = 30s;
  routes_to_ten = true;
  start();
  ask(Kind::commit);
  confirm_by(true);
  pass(table::kMargin - 100ms);
  finish_the_first_save();
  ASSERT_THAT(acks, testing::ElementsAre(30s));

  routes_to_ten = false;
  saves.clear();
  pass(30s - 100ms);
  ask(Kind::commit, std::nullopt, 2);
  finish_the_first_save();
  EXPECT_THAT(acks, testing::ElementsAre(30s, 30s));
}

}  // namespace
}  // namespace tidemesh::ownership
