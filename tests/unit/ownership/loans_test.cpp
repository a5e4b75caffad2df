#include "counter.hpp"
#include "ownership/vacancy.hpp"

namespace tidemesh::ownership {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

struct Loans : Counter {
  // As many as a steward keeps, all to the other router.
  std::vector<Claim> full_disk(uint32_t addresses) const {
    std::vector<Claim> disk;
    for (uint32_t number = 0; number < Steward::kMaxLoans; ++number) {
      disk.push_back({time + 1h, address_of(kSelf, number % addresses), number + 1, number + 1,
                      kOther.hardware(), Mac{{6, 0, 0, 0, 9, 9}}, Claim::State::lent,
                      static_cast<uint16_t>(number)});
    }
    return disk;
  }
  Loan::Verdict borrow(Ticket ticket) {
    rules.on_message(*this, kOther, Borrow{.ticket = ticket, .phone = kPhone});
    pass(0s);
    return take<Loan>().at(0).verdict;
  }
  void hold_for(Duration left) {
    claims.push_back({table::until_for(time, left), address_of(kOther), 7, 7, 0, kPhone, Claim::State::firm});
  }
};

TEST_F(Loans, OneWhoseClaimCannotBeSavedIsGivenBack) {
  start();
  disk_works = false;
  ask(Kind::init_reboot, address_of(kOther));
  lend_as_asked();
  pass(0s);
  EXPECT_THAT(take<GiveBack>(), SizeIs(1));
}

TEST_F(Loans, OneWhoseClaimIsBeingSavedIsKeptThoughThePhoneStartsAgain) {
  start();
  ask(Kind::init_reboot, address_of(kOther));
  lend_as_asked();
  ask(Kind::init_reboot, address_of(kOther), 2);
  EXPECT_THAT(take<GiveBack>(), IsEmpty());
}

TEST_F(Loans, ADiscoverWhileALeaseIsBeingSavedIsOfferedThatLease) {
  start();
  ask(Kind::commit, address_of(kOther), 0);
  lend_as_asked();
  rules.granter.on_request(*this, {kPhone, Kind::discover, address_of(kOther, 1), 2});
  EXPECT_THAT(take<Borrow>(), IsEmpty());
  pass(0s);
  EXPECT_THAT(offers, ElementsAre(address_of(kOther)));
}

TEST_F(Loans, OneThatIsNeitherUsedNorGivenBackIsRecalled) {
  start();
  borrow(1);
  pass(1min);
  borrow(2);
  EXPECT_THAT(take<Recall>(), SizeIs(1));
}

TEST_F(Loans, AStewardThatStartsFullSaysSoAndRecallsThem) {
  start(full_disk(Steward::kMaxLoans));
  EXPECT_EQ(borrow(1), Loan::Verdict::later);
  EXPECT_TRUE(loans_full);
  for (const Recall& recall : take<Recall>()) rules.on_message(*this, kOther, Unused{recall.loan});
  EXPECT_EQ(borrow(2), Loan::Verdict::backed);
}

TEST_F(Loans, RepeatsForOnePhoneMakeRoomWithNoWordFromTheirBorrower) {
  start(full_disk(50));
  EXPECT_EQ(borrow(1), Loan::Verdict::backed);
  rules.on_message(*this, kOther, Borrow{.ticket = 2, .phone = kPhone, .address = address_of(kSelf, 49)});
  EXPECT_EQ(take<Loan>().at(0).verdict, Loan::Verdict::refused);
}

TEST_F(Loans, AWinnerIsRenewedThoughItsStewardIsNeverReady) {
  start();
  hold_for(1min);
  for (uint32_t second = 1; second <= 3 && acks.empty(); ++second) {
    ask(Kind::renewing, address_of(kOther), second);
    for (const Borrow& borrow : take<Borrow>()) rules.on_message(*this, kOther, Loan{borrow.ticket});
    pass(1s);
  }
  EXPECT_THAT(acks, ElementsAre(1h));
}

TEST_F(Loans, AWinnerThatAsksOnceIsRenewedThoughItsStewardIsSilent) {
  start();
  hold_for(1min);
  ask(Kind::renewing, address_of(kOther));
  pass(1s);
  EXPECT_THAT(acks, IsEmpty());
  pass(2s);
  EXPECT_THAT(acks, ElementsAre(1h));
}

TEST_F(Loans, AWinnerIsNotRenewedWhileItsStewardRefuses) {
  start();
  hold_for(1min);
  ask(Kind::renewing, address_of(kOther));
  for (int turn = 0; turn < 100; ++turn) {
    for (const Borrow& borrow : take<Borrow>())
      rules.on_message(*this, kOther, Loan{borrow.ticket, Loan::Verdict::refused});
    pass(100ms);
  }
  EXPECT_THAT(acks, IsEmpty());
}

TEST_F(Loans, AWishIsDroppedIfItsStewardIsSilent) {
  start();
  ask(Kind::discover, address_of(kOther));
  pass(6s);
  ASSERT_FALSE(offers.empty());
  EXPECT_EQ(seats.owner(offers[0]), kSelf);
}

// The table shows one address free, which its steward has lent to kPhone in an answer that was lost.
struct LastAddress : Counter {
  LastAddress() {
    chosen.pool = {*parse_prefix("100.64.0.0/26")};
    seats = Ring(chosen.pool.first_leasable(), chosen.pool.leasable_count(), kSelf);
    seats.on_route(kOther, true, time - Ring::kAbsentAfter);
    for (uint32_t offset = 0; offset < seats.size(); ++offset) {
      const Ipv4 address = seats.at({0, seats.size()}, offset);
      if (address != address_of(kOther))
        claims.push_back({time + 1h, address, 7, 7, 0, Mac{{6, 0, 0, 0, 9, 9}}, Claim::State::firm});
    }
  }
};

TEST_F(LastAddress, IsAskedForAgainThoughOtherPhonesFindThePoolFull) {
  start();
  ask(Kind::discover);
  sent.clear();
  size_t repeats = 0;
  for (uint8_t step = 0; step < 250; ++step) {
    if (step < 20)
      rules.granter.on_request(*this, {Mac{{2, 0, 0, 0, 0, step}}, Kind::discover, std::nullopt, 1});
    for (const Borrow& borrow : take<Borrow>()) {
      if (borrow.phone != kPhone)
        rules.on_message(*this, kOther, Loan{borrow.ticket, Loan::Verdict::refused});
      repeats += borrow.phone == kPhone ? 1 : 0;
    }
    pass(10ms);
  }
  ASSERT_EQ(shortage, Shortage::on_loan);
  EXPECT_GE(repeats, 3U);
}

// Another router of this fragment may not have heard of the stranger yet, and take its arc for its own.
TEST_F(Loans, NoneIsAskedOfARouterThatHasJustComeHoweverLargeThePool) {
  rules.steward.on_caught_up(*this, true);  // after a restart, it lends none of its own unused addresses
  start();
  ask(Kind::discover);
  pass(Ring::kAbsentAfter - 10ms);
  EXPECT_THAT(take<Borrow>(), IsEmpty());
  pass(500ms);
  EXPECT_FALSE(take<Borrow>().empty());
}

TEST_F(Loans, TheBroadcastAddressOfASmallerPoolIsKeptByItsPhoneButGivenToNoOther) {
  for (const uint32_t size : {16, 1024, 131'072}) {
    EXPECT_FALSE(vacant(*this, chosen.pool.at(size - 1), kPhone));
    EXPECT_TRUE(may_keep(*this, chosen.pool.at(size - 1), kPhone));
    EXPECT_TRUE(vacant(*this, chosen.pool.at(size), kPhone));
  }
}

TEST_F(Loans, ARecallTakesBackAnOfferOnlyOnceThePhoneHasHadTimeToAcceptIt) {
  start();
  ask(Kind::discover, address_of(kOther));
  const Recall recall{
      {address_of(kOther), kPhone, std::get<Borrow>(sent.at(0)).nonce, stamp(), kSelf.hardware()}};
  pass(3s);
  lend_as_asked();
  ASSERT_THAT(offers, SizeIs(1));
  pass(1500ms);
  rules.on_message(*this, kOther, recall);
  EXPECT_THAT(take<Unused>(), IsEmpty());
  pass(500ms);
  rules.on_message(*this, kOther, recall);
  EXPECT_THAT(take<Unused>(), SizeIs(1));
  ask(Kind::selecting, address_of(kOther));
  EXPECT_THAT(acks, IsEmpty());
  lend_as_asked();
  pass(0s);
  EXPECT_THAT(acks, SizeIs(1));
}

TEST_F(Loans, AnEnquiryIsToldWhatIsLeftAndLentNothing) {
  start();
  rules.on_message(*this, kOther, Borrow{.ticket = 1, .phone = kPhone, .enquiry = true});
  pass(0s);
  const Loan answer = take<Loan>().at(0);
  EXPECT_EQ(answer.verdict, Loan::Verdict::refused);
  EXPECT_EQ(answer.left, Grade::unused);
}

TEST_F(Loans, TheBroadcastAddressOfASmallerPoolIsNotDrawnAsAnUnusedOne) {
  EXPECT_FALSE(vacant(*this, chosen.pool.at(1023), kPhone, Grade::unused));
  EXPECT_TRUE(vacant(*this, chosen.pool.at(1022), kPhone, Grade::unused));
}

}  // namespace
}  // namespace tidemesh::ownership
