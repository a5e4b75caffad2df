#include "ownership/ring.hpp"

#include <gmock/gmock.h>

#include "base/random.hpp"

namespace tidemesh::ownership {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Time kNow = Time{} + 48h;
constexpr Time kLater = kNow + Ring::kAbsentAfter;
constexpr Ipv4 kFirst{0x64400000};

RouterId router(uint32_t hardware, uint32_t run = 1) { return {RouterId::first_of(hardware).value + run}; }

std::vector<RouterId> routers(uint32_t count) {
  std::vector<RouterId> ids;
  for (uint32_t hardware = 1; hardware <= count; ++hardware) ids.push_back(router(hardware));
  return ids;
}

Ring ring_of(uint32_t size, RouterId self, const std::vector<RouterId>& ids) {
  Ring ring(kFirst, size, self);
  for (const RouterId id : ids) ring.on_route(id, true, kNow);
  return ring;
}

// Each address is in exactly one arc, and that is its steward's.
void expect_shared_out(const Ring& ring, const std::vector<RouterId>& ids, Time now) {
  std::vector<int> covered(ring.size());
  for (const RouterId id : ids) {
    for (const bool own : {true, false}) {
      const Ring::Arc arc = own ? ring.owned_by(id) : ring.stood_in_for_by(id, now);
      for (uint32_t offset = 0; offset < arc.size; ++offset) {
        const Ipv4 address = ring.at(arc, offset);
        ++covered.at(address.value - kFirst.value);
        ASSERT_EQ(ring.steward(address, now), id);
        ASSERT_EQ(ring.owner(address) == id, own);
        ASSERT_EQ(ring.owner_in_reach(address), own);
      }
    }
  }
  EXPECT_THAT(covered, Each(1));
}

TEST(Ring, ContainsThePoolAndNothingBesideIt) {
  const Ring ring(kFirst, 16, router(1));
  EXPECT_FALSE(ring.contains({kFirst.value - 1}));
  EXPECT_TRUE(ring.contains(kFirst));
  EXPECT_TRUE(ring.contains({kFirst.value + 15}));
  EXPECT_FALSE(ring.contains({kFirst.value + 16}));
}

TEST(Ring, ArcsCoverThePoolOnceWhoeverIsAbsent) {
  Random random(1);
  for (const uint32_t size : {16, 250, 4096}) {
    for (const uint32_t count : {1, 2, 3, 40}) {
      SCOPED_TRACE(testing::Message() << count << " routers, " << size << " addresses");
      std::vector<RouterId> ids = routers(count);
      Ring ring = ring_of(size, ids[0], ids);
      expect_shared_out(ring, ids, kNow);
      for (size_t gone = count - 1; gone > 0; --gone) {
        std::swap(ids[gone], ids[1 + random.below(gone)]);
        ring.on_route(ids[gone], false, kNow);
        expect_shared_out(ring, ids, kLater);
      }
    }
  }
}

TEST(Ring, ThePredecessorStandsInOnlyOnceTheOwnerIsAbsent) {
  Ring ring = ring_of(4096, router(1), routers(5));
  const Ring::Arc arc = ring.owned_by(router(2));
  const Ipv4 address = ring.at(arc, 0);
  const RouterId before = ring.predecessors(router(2), 1).at(0);
  ring.on_route(router(2), false, kNow);
  ring.on_route(router(2), false, kNow + 1s);  // old news

  EXPECT_FALSE(ring.settled(kLater - 1ms));
  EXPECT_EQ(ring.steward(address, kLater - 1ms), std::nullopt);
  EXPECT_EQ(ring.stood_in_for_by(before, kLater - 1ms).size, 0U);

  EXPECT_TRUE(ring.settled(kLater));
  EXPECT_EQ(ring.steward(address, kLater), before);
  EXPECT_EQ(ring.stood_in_for_by(before, kLater).size, arc.size);
  EXPECT_EQ(ring.successor(before), 2U);

  ring.on_route(router(2), true, kLater);
  EXPECT_EQ(ring.steward(address, kLater), router(2));
  EXPECT_EQ(ring.stood_in_for_by(before, kLater).size, 0U);
}

TEST(Ring, ARouterHasJustComeIfItWasAStrangerOrAbsent) {
  Ring ring = ring_of(4096, router(1), routers(2));
  ring.remember(3, kLater);
  for (const uint32_t stranger : {3, 4}) ring.on_route(router(stranger), true, kLater);
  // A route that is being repaired neither starts the time nor ends it.
  for (const uint32_t each : {2, 4}) {
    ring.on_route(router(each), false, kLater + 1s);
    ring.on_route(router(each), true, kLater + 1100ms);
  }
  const Time over = kLater + Ring::kAbsentAfter;
  for (const uint32_t each : {2, 3, 4}) {
    EXPECT_EQ(ring.just_came(router(each), over - 1ms), each != 2) << each;
    EXPECT_FALSE(ring.just_came(router(each), over)) << each;
  }

  ring.on_route(router(2), false, over);
  ring.on_route(router(2), true, over + Ring::kAbsentAfter);
  EXPECT_TRUE(ring.just_came(router(2), over + Ring::kAbsentAfter + 1s));
}

TEST(Ring, PredecessorsAreInReachAndNearestFirst) {
  Ring ring = ring_of(4096, router(1), routers(4));
  const RouterId second = router(ring.successor(router(1)));
  const RouterId third = router(ring.successor(second));
  const RouterId fourth = router(ring.successor(third));
  EXPECT_THAT(ring.predecessors(router(1), 9), ElementsAre(fourth, third, second));
  ring.on_route(fourth, false, kNow);
  EXPECT_THAT(ring.predecessors(router(1), 1), ElementsAre(third));
  EXPECT_THAT(ring.predecessors(fourth, 9), IsEmpty());
}

TEST(Ring, TwoRunsOfOneRouterShareOneArcWhichTheSurvivorKeeps) {
  for (const uint32_t survivor : {1, 2}) {
    std::vector<RouterId> ids = routers(5);
    Ring ring = ring_of(4096, ids[0], ids);
    const uint32_t size = ring.owned_by(router(2)).size;
    ids.push_back(router(2, 2));
    ring.on_route(ids.back(), true, kNow);
    expect_shared_out(ring, ids, kNow);
    EXPECT_EQ(ring.members().size(), 5U);

    ring.on_route(router(2, 3 - survivor), false, kNow);
    EXPECT_EQ(ring.owned_by(router(2, survivor)).size, size);
    EXPECT_TRUE(ring.settled(kNow));
    expect_shared_out(ring, ids, kNow);
  }
}

TEST(Ring, RoutersOnOnePointAreOrderedAlikeByEveryRouter) {
  const std::vector<RouterId> ids = routers(40);
  const Ring forwards = ring_of(16, ids.front(), ids);
  const Ring backwards = ring_of(16, ids.back(), {ids.rbegin(), ids.rend()});
  for (uint32_t offset = 0; offset < 16; ++offset)
    EXPECT_EQ(forwards.owner({kFirst.value + offset}), backwards.owner({kFirst.value + offset}));
  EXPECT_EQ(forwards.members(), backwards.members());
  EXPECT_EQ(forwards.members().size(), ids.size());
}

TEST(Ring, ARememberedRouterKeepsItsArcUntilItIsForgotten) {
  const Ring whole = ring_of(4096, router(1), routers(2));
  Ring ring(kFirst, 4096, router(1));
  EXPECT_TRUE(ring.remember(2, kNow));
  EXPECT_FALSE(ring.remember(2, kLater));
  EXPECT_FALSE(ring.remember(1, kNow));
  ring.forget_long_absent(kNow + Ring::kForgottenAfter - 1s);
  EXPECT_EQ(ring.owned_by(router(1)).size, whole.owned_by(router(1)).size);
  ring.forget_long_absent(kNow + Ring::kForgottenAfter);
  EXPECT_EQ(ring.owned_by(router(1)).size, 4096U);
}

}  // namespace
}  // namespace tidemesh::ownership
