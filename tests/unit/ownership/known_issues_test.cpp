#include "counter.hpp"

namespace tidemesh::ownership {
namespace {

using testing::IsEmpty;
using testing::Not;

struct NearlyFull : Counter {
  table::ClaimList claims_at(Ipv4 address) const override {
    ++lookups;
    table::ClaimList found = Counter::claims_at(address);
    if (address.value % one_free_in != 0)
      found.push_back({time + 1h, address, 7, 7, 0, Mac{{6, 0, 0, 0, 9, 9}}, Claim::State::firm});
    return found;
  }
  size_t records() const override { return chosen.pool.size() - chosen.pool.size() / one_free_in; }

  uint32_t one_free_in = 1;
  mutable size_t lookups = 0;
};

// A crowd's searches all run in one turn of the event loop, so each must be short.
TEST_F(NearlyFull, ADiscoverReadsLittleOfANearlyFullPool) {
  start();
  one_free_in = 1300;
  ask(Kind::discover);
  ASSERT_THAT(offers, Not(IsEmpty()));
  EXPECT_LT(lookups, 2000U);
}

TEST_F(NearlyFull, ACrowdSharesOneSearchOfThePool) {
  start();
  one_free_in = 20'000;
  for (uint8_t number = 0; number < 200; ++number)
    rules.granter.on_request(*this, {Mac{{6, 0, 0, 0, 1, number}}, Kind::discover, std::nullopt, 1});
  pass(0s);
  EXPECT_THAT(offers, Not(IsEmpty()));
  EXPECT_LT(lookups, 3 * chosen.pool.size());
}

struct SilentSteward : Counter {
  void reconnect_for(uint32_t seconds) {
    for (uint32_t second = 1; second <= seconds; ++second) {
      ask(Kind::init_reboot, address_of(kOther), second);
      pass(990ms);
    }
    ASSERT_THAT(take<Borrow>(), Not(IsEmpty()));
  }
};

TEST_F(SilentSteward, AnUnknownLeaseIsKeptTentativelyAfterThreeSeconds) {
  routes_to_ten = true;
  start();
  reconnect_for(3);
  confirm_by(true);
  EXPECT_THAT(acks, IsEmpty());
  pass(200ms);
  EXPECT_THAT(acks, testing::ElementsAre(2min));
  EXPECT_EQ(claims.at(0).generation, 0U);
  EXPECT_EQ(naks, 0);
}

TEST_F(SilentSteward, AnAddressThatRestsForAnotherPhoneIsNotGiven) {
  start();
  rules.lapses.add(*this, {address_of(kOther), Mac{{6, 0, 0, 0, 9, 9}}, 1min});
  reconnect_for(30);
  EXPECT_THAT(acks, IsEmpty());
}

}  // namespace
}  // namespace tidemesh::ownership
