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
  EXPECT_TRUE(pool_full);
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
    confirm_by(true);
    pass(1s);
  }
  EXPECT_THAT(acks, ElementsAre(2min, 2min, 1h));
}

}  // namespace
}  // namespace tidemesh::ownership
