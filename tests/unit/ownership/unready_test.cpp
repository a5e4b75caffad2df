// What a router answers while it lacks some of its fragment's table.
#include "counter.hpp"

namespace tidemesh::ownership {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Unready : Counter {
  Unready() { time += 1min; }
  bool ready() const override { return false; }
  bool serves() const override { return has_served; }
  bool renews() const override { return true; }

  Claim lease{table::until_for(time, 1h), address_of(kOther), 7, 7, 0, kPhone, Claim::State::firm};
  bool has_served = false;
};

TEST_F(Unready, ARouterRenewsALeaseThatItKnows) {
  claims = {lease};
  ask(Kind::init_reboot, lease.address);
  EXPECT_THAT(acks, ElementsAre(1h));
}

TEST_F(Unready, ARecalledLeaseStillLosesToARivalOnADiskThatIsYetToBeHeard) {
  lease.deadline = reading_at(lease.until);
  claims = {lease};
  ask(Kind::renewing, lease.address);
  ASSERT_THAT(acks, ElementsAre(1h));
  Claim rival = lease;
  rival.phone = {{6, 0, 0, 0, 0, 2}};
  rival.generation = rival.renewed = 8;
  claims.push_back(rival);
  EXPECT_TRUE(standing(kPhone, lease.address).barred());
}

TEST_F(Unready, ARouterThatHasNeverServedAnswersNoOtherPhone) {
  ask(Kind::commit);
  ask(Kind::init_reboot, lease.address, 2);
  pass(10s);
  EXPECT_THAT(sent, IsEmpty());
  EXPECT_THAT(acks, IsEmpty());
}

TEST_F(Unready, OneThatHasServedGivesANewPhoneAnotherRoutersAddress) {
  has_served = true;
  ask(Kind::commit);
  const Borrow borrow = take<Borrow>().at(0);
  rules.on_message(*this, kOther, Loan{borrow.ticket, Loan::Verdict::backed, lease.address, stamp()});
  pass(0s);
  EXPECT_THAT(acks, ElementsAre(2min));
  EXPECT_EQ(claims.at(0).address, lease.address);
}

TEST_F(Unready, ItRefusesNobody) {
  has_served = true;
  lease.phone = {{6, 0, 0, 0, 0, 2}};
  claims = {lease};
  ask(Kind::selecting, lease.address);
  EXPECT_EQ(naks, 0);
}

}  // namespace
}  // namespace tidemesh::ownership
