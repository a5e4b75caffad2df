// Overload hides the routers that an exchange waits for, though they stay in reach.
#include "counter.hpp"

namespace tidemesh::ownership {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct Overload : Counter {
  Overload() {
    routes_to_ten = true;
    start();
  }
  void witness(const Claim& record, Ticket ticket) override {
    if (witnesses_answer) Counter::witness(record, ticket);
  }
  void hold(Duration left, Claim::State state) {
    claims = {{table::until_for(time, left), theirs, 7, 7, 0, kPhone, state}};
  }
  void run_out() {
    hold(0s, Claim::State::firm);
    time = claims[0].until;
    rules.lapses.on_spent(*this, std::exchange(claims, {}).at(0));
  }

  const Ipv4 theirs = address_of(kOther);
  bool witnesses_answer = true;
};

TEST_F(Overload, AShortLeaseIsRenewedInTimeWithNoWordFromTenRouters) {
  chosen.lease = 30s;
  hold(7500ms, Claim::State::tentative);
  ask(Kind::renewing, theirs);
  pass(6s);
  ASSERT_THAT(acks, SizeIs(1));
  EXPECT_GE(acks[0], 13s);
}

TEST_F(Overload, ARenewalWaitsForItsWitness) {
  witnesses_answer = false;
  hold(1min, Claim::State::firm);
  ask(Kind::renewing, theirs);
  lend_as_asked();
  pass(15s);
  EXPECT_GT(standing(kPhone, theirs).lapses, time + 59min);
  EXPECT_THAT(acks, IsEmpty());
}

TEST_F(Overload, AReconnectionWithNoWitnessIsToldOnlyTheTimeThatItHad) {
  witnesses_answer = false;
  hold(1min, Claim::State::firm);
  ask(Kind::init_reboot, theirs);
  lend_as_asked();
  pass(2600ms);
  EXPECT_THAT(acks, ElementsAre(57s));
}

TEST_F(Overload, ANewPhoneWaitsForItsWitness) {
  routes_to_ten = witnesses_answer = false;
  ask(Kind::commit);
  pass(15s);
  EXPECT_THAT(claims, SizeIs(1));
  EXPECT_THAT(acks, IsEmpty());
}

TEST_F(Overload, ATentativePhoneThatReconnectsDoesNotWaitForTenRouters) {
  hold(100s, Claim::State::tentative);
  ask(Kind::init_reboot, theirs);
  pass(3100ms);
  EXPECT_THAT(acks, ElementsAre(2min));
}

TEST_F(Overload, ABallotThatComesTooLatePromotesTheNextRenewal) {
  chosen.lease = 20s;
  hold(5s, Claim::State::tentative);
  ask(Kind::renewing, theirs);
  pass(5s);
  confirm_by(true);
  ask(Kind::renewing, theirs, 2);
  pass(4s);
  EXPECT_THAT(acks, ElementsAre(10s, 20s));
}

TEST_F(Overload, ALeaseThatRunsOutWhileItsStewardIsSilentIsRenewed) {
  hold(0s, Claim::State::firm);
  pass(1500ms);
  ask(Kind::init_reboot, theirs);
  pass(3100ms);
  EXPECT_THAT(acks, ElementsAre(2min));
}

TEST_F(Overload, APhoneWhoseRenewalsHaveYetToComeGetsItsOwnAddressByDiscover) {
  routes_to_ten = false;
  run_out();
  ask(Kind::discover);
  pass(3200ms);
  EXPECT_THAT(offers, ElementsAre(theirs));
}

TEST_F(Overload, ALeaseThatRanOutOverAMinuteAgoWaitsForItsSteward) {
  run_out();
  pass(1min);
  ask(Kind::init_reboot, theirs);
  pass(5s);
  EXPECT_THAT(claims, IsEmpty());
}

TEST_F(Overload, SoDoesOneThatThisRouterHasCalledOver) {
  run_out();
  rules.on_message(*this, kOther, AskQuiet{1, theirs, {{6, 0, 0, 0, 0, 2}}});
  ask(Kind::init_reboot, theirs);
  pass(5s);
  EXPECT_THAT(claims, IsEmpty());
}

TEST_F(Overload, AndOneWhoseRecordCameOnlyAfterThat) {
  hold(0s, Claim::State::firm);
  const Claim late = std::exchange(claims, {}).at(0);
  time = late.until - 1s;
  rules.on_message(*this, kOther, AskQuiet{1, theirs, {{6, 0, 0, 0, 0, 2}}});
  time = late.until;
  rules.lapses.on_spent(*this, late);
  ask(Kind::init_reboot, theirs);
  pass(5s);
  EXPECT_THAT(claims, IsEmpty());
}

}  // namespace
}  // namespace tidemesh::ownership
