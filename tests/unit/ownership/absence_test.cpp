// Addresses that a router out of reach may be handing out too.
#include "counter.hpp"

namespace tidemesh::ownership {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Absence : Counter {
  void fill_own_arc() {
    for (uint32_t offset = 0; offset < seats.owned_by(kSelf).size; ++offset) {
      const Mac holder{{6, 0, 0, 0, 1, static_cast<uint8_t>(offset)}};
      claims.push_back(
          {table::until_for(time, 1h), address_of(kSelf, offset), 7, 7, 0, holder, Claim::State::firm});
    }
  }
  void use_pool(std::string_view pool) {
    chosen.pool = {*parse_prefix(pool)};
    seats = Ring(chosen.pool.first_leasable(), chosen.pool.leasable_count(), kSelf);
    seats.on_route(kOther, true, time);
  }
  void part(Duration length) {
    seats.on_route(kOther, false, time);
    pass(length);
  }
  void rejoin() {
    if (seats.on_route(kOther, true, time)) rules.steward.on_rejoined(*this, kOther);
  }
};

TEST_F(Absence, AnAbsentRoutersAddressGoesOutOnlyAfterMinutesAndWithNoGeneration) {
  use_pool("100.64.0.0/27");
  start();
  fill_own_arc();
  part(kLongestTransit - 10s);
  ask(Kind::commit);
  EXPECT_THAT(acks, IsEmpty());
  EXPECT_EQ(shortage, Shortage::owners_absent);
  pass(20s);
  ask(Kind::commit, std::nullopt, 2);
  ASSERT_THAT(acks, ElementsAre(2min));
  EXPECT_EQ(claims.back().generation, 0U);
}

TEST_F(Absence, AnOwnerThatIsBackLendsNoNamedAddressUntilItsStandInHasAnswered) {
  start();
  part(4s);
  rejoin();
  const Ipv4 named = address_of(kSelf);
  ask(Kind::init_reboot, named);
  pass(3s);
  EXPECT_THAT(acks, IsEmpty());
  ASSERT_FALSE(take<Introduce>().empty());
  const Reservation lent{named, Mac{{6, 0, 0, 0, 0, 2}}, 1, stamp(), kOther.hardware()};
  rules.on_message(*this, kOther, Welcome{.successor = kOther.hardware(), .reserved = {lent}});
  pass(3s);
  EXPECT_THAT(acks, IsEmpty());
  ask(Kind::init_reboot, address_of(kSelf, 1), 2);
  EXPECT_THAT(acks, ElementsAre(2min));
}

TEST_F(Absence, AStandInLendsNothingWhileTheRouteToTheOwnerMayBeOnItsWay) {
  start();
  const Ipv4 named = address_of(kOther);
  part(4s);
  ask(Kind::init_reboot, named);
  pass(500ms);
  rejoin();
  pass(500ms);
  EXPECT_THAT(acks, IsEmpty());
  EXPECT_FALSE(take<Borrow>().empty());
}

TEST_F(Absence, ALeaseThatNoOwnerBacksIsPromotedAtItsRenewal) {
  start();
  routes_to_ten = true;
  const Ipv4 named = address_of(kOther);
  part(4s);
  for (const Kind kind : {Kind::init_reboot, Kind::renewing}) {
    ask(kind, named);
    if (kind == Kind::init_reboot) pass(kRoutesSpread);
    confirm_by(true);
    pass(1min);
  }
  EXPECT_THAT(acks, ElementsAre(2min, 1h));
  EXPECT_EQ(claims.back().generation, 0U);
}

TEST_F(Absence, NoLeaseIsPromotedWhileAMergeMayYetBringItsRival) {
  start();
  ask(Kind::commit);
  routes_to_ten = true;
  for (const bool merge : {true, false}) {
    in_a_merge = merge;
    ask(Kind::renewing, claims.at(0).address);
    pass(500ms);
    confirm_by(true);
    pass(1s);
  }
  EXPECT_THAT(acks, ElementsAre(2min, 2min, 1h));
}

// Five routers. This one's arc is full.
struct StandIn : Absence {
  StandIn() {
    use_pool("100.64.0.0/22");
    start();
    for (uint32_t hardware = 3; hardware <= 5; ++hardware)
      seats.on_route(RouterId::first_of(hardware), true, time);
    after = seats.predecessors(kSelf, 4);
    std::ranges::reverse(after);
    pass(3s);
    fill_own_arc();
  }
  std::optional<Ipv4> draw() {
    ++ticket;
    rules.on_message(*this, after[3], Borrow{.ticket = ticket, .phone = kPhone, .grade = Grade::absent});
    pass(0s);
    const Loan loan = take<Loan>().at(0);
    rules.on_message(*this, after[3], GiveBack{ticket});
    return loan.verdict == Loan::Verdict::lent ? std::optional(loan.address) : std::nullopt;
  }
  void lose(RouterId router, Duration length) {
    seats.on_route(router, false, time);
    time += length;
  }
  uint32_t random(uint32_t bound) override { return dice.below(bound); }

  std::vector<RouterId> after;  // this one on the ring, in order
  Ticket ticket = 0;
  Random dice{1};
};

TEST_F(StandIn, DrawsNothingWhileTheLastStandInMayOnlyBeSlow) {
  lose(after[1], 10min);
  lose(after[0], 4s);
  EXPECT_EQ(draw(), std::nullopt);
  time += kLongestTransit;
  EXPECT_NE(draw(), std::nullopt);
}

TEST_F(StandIn, DrawsEvenly) {
  const uint32_t size = seats.owned_by(after[0]).size;
  lose(after[0], 10min);
  std::map<Ipv4, int> drawn;
  for (uint32_t count = 0; count < 10 * size; ++count, time += 250ms) ++drawn[draw().value()];
  for (const auto& [address, times] : drawn) EXPECT_LT(times, 40) << to_string(address);
}

TEST_F(StandIn, DrawsNothingAfterASplitUntilTheOtherSidesStandInHasAnswered) {
  lose(after[0], 0s);
  lose(after[3], 10min);
  chosen.pool = {*parse_prefix("100.64.0.0/14")};  // a small pool's steward closes altogether
  ASSERT_TRUE(seats.on_route(after[3], true, time));
  rules.steward.on_rejoined(*this, after[3]);
  time += 2s;
  EXPECT_EQ(draw(), std::nullopt);
  for (const RouterId router : after) rules.on_message(*this, router, Welcome{.successor = kSelf.hardware()});
  EXPECT_NE(draw(), std::nullopt);
}

TEST_F(StandIn, ThatHasJustLostMostOfItsRoutesLeavesTheFarSidesAddressesAlone) {
  lose(after[0], 10min);
  for (const size_t index : {1, 2, 3}) lose(after[index], 2s);
  ask(Kind::commit);
  EXPECT_THAT(acks, IsEmpty());
  time += kLongestTransit;
  ask(Kind::commit, std::nullopt, 2);
  EXPECT_THAT(acks, ElementsAre(2min));
}

}  // namespace
}  // namespace tidemesh::ownership
