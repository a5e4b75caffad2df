#include <gtest/gtest-spi.h>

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

using ExpectedToFail = Counter;

TEST_F(ExpectedToFail, AnUnknownLeaseIsAnsweredThoughItsStewardIsSilent) {
  start();
  for (uint32_t second = 1; second <= 30; ++second) {
    ask(Kind::init_reboot, address_of(kOther), second);
    pass(1s);
  }
  ASSERT_THAT(take<Borrow>(), Not(IsEmpty()));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(!acks.empty() || naks > 0), "acks");
}

}  // namespace
}  // namespace tidemesh::ownership
