#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "babel/route_table.hpp"

namespace tidemesh::babel {
namespace {

// Seqnos are comparable only within half their range, which may span the wrap.
Distance near(uint16_t base) {
  return {static_cast<uint16_t>(base + *rc::gen::element(0, 1, 2, 0x3fff, 0x7fff)),
          *rc::gen::element<uint16_t>(0, 1, 64, 65, 0xfffe)};
}

uint16_t any_seqno() { return *rc::gen::resize(100, rc::gen::arbitrary<uint16_t>()); }

TEST(Feasibility, BetterIsAStrictTotalOrderAcrossTheWrap) {
  EXPECT_TRUE(rc::check([] {
    const uint16_t base = any_seqno();
    const Distance a = near(base);
    const Distance b = near(base);
    const Distance c = near(base);
    RC_ASSERT(strictly_better(a, b) + strictly_better(b, a) + (a == b) == 1);
    RC_ASSERT(!(strictly_better(a, b) && strictly_better(b, c)) || strictly_better(a, c));
  }));
}

TEST(Feasibility, MatchesTheRfcOnUnwrappedNumbers) {
  EXPECT_TRUE(rc::check([] {
    const uint16_t base = any_seqno();
    const Distance update = near(base);
    const Distance known = near(base);
    const auto rank = [&](Distance d) { return std::pair(-static_cast<uint16_t>(d.seqno - base), d.metric); };
    RC_ASSERT(feasible(update, known) == (rank(update) < rank(known)));
    RC_ASSERT(feasible(update, std::nullopt));
    RC_ASSERT(feasible({update.seqno, kInfinity}, known));
  }));
}

// This is what rules out loops: whatever a neighbour builds on our updates, we never take back.
TEST(Feasibility, NothingDerivedFromWhatWeAdvertisedIsFeasible) {
  EXPECT_TRUE(rc::check([](const std::vector<bool>& retractions) {
    const uint16_t base = any_seqno();
    Destination destination;
    std::vector<Route> echoes;
    for (const bool retraction : retractions) {
      const Route sent{RouterId{*rc::gen::inRange<uint64_t>(1, 4)}, retraction ? Distance{} : near(base)};
      destination.advertise(sent.origin, sent.distance, RouterId{1}, 0);
      if (!retraction) echoes.push_back(sent);
      for (const Route& echo : echoes) RC_ASSERT(!destination.is_feasible(echo));
    }
  }));
}

TEST(Feasibility, TheSourcesOfAPrefixAreBounded) {
  Destination destination;
  for (uint32_t i = 0; i < 2 * Destination::kMaxSources; ++i) {
    const Route offered{RouterId{i + 1}, {0, 0}};
    if (destination.is_feasible(offered))
      destination.advertise(offered.origin, offered.distance, RouterId{}, i);
  }
  EXPECT_EQ(destination.sources.size(), Destination::kMaxSources);
}

TEST(Feasibility, ADistanceStandsThoughItsPrefixHasManyOrigins) {
  Destination destination;
  for (uint32_t i = 0; i <= Destination::kMaxSources; ++i)
    destination.advertise(RouterId{i + 1}, {5, 100}, RouterId{}, i);
  const Route stale{RouterId{1}, {5, 200}};
  EXPECT_FALSE(destination.is_feasible(stale));
}

}  // namespace
}  // namespace tidemesh::babel
