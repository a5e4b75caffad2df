#include <gtest/gtest.h>

#include "linux/bpf/flows.hpp"

namespace tidemesh::test {
namespace {

// The seconds at which a flow first and last used a border.
struct Use {
  uint32_t first;
  uint32_t last;
  bool answered = true;
};

// Whichever of them a tour visits first.
bool keeps(Use winner, Use loser, uint32_t now) {
  const auto bid = [&](Use use) {
    const bpf::Binding binding{.born = use.first * bpf::kBeatsPerSecond,
                               .used = use.last * bpf::kBeatsPerSecond,
                               .answered = use.answered};
    return binding.bid(now * bpf::kBeatsPerSecond);
  };
  return bid(winner).beats({}) && bid(winner).beats(bid(loser)) && !bid(loser).beats(bid(winner));
}

TEST(Bids, AFlowGoesBackAfterAnOutageOfThirtySecondsHoweverSeldomItSends) {
  for (const uint32_t pause : {1, 15, 20, 25, 30, 60, 85}) {
    const uint32_t moved = 100 + pause;
    const uint32_t last_away = moved + 30 / pause * pause;
    EXPECT_TRUE(keeps({0, 100}, {moved, last_away}, last_away + pause)) << pause;
  }
}

TEST(Bids, AFlowThatHasSettledElsewhereStaysThere) {
  for (const uint32_t now : {141, 160, 250}) EXPECT_TRUE(keeps({100, 141}, {0, 100}, now)) << now;
}

TEST(Bids, AFlowGoesBackAfterEachOutageOfAFlappingLink) {
  EXPECT_TRUE(keeps({0, 200}, {100, 220}, 220));
  EXPECT_TRUE(keeps({0, 90'000}, {10, 90'020}, 90'020));
}

TEST(Bids, ABorderWhereThePeerHasAnsweredBeatsAnOlderOne) {
  EXPECT_TRUE(keeps({10, 11}, {0, 11, false}, 12));
}

}  // namespace
}  // namespace tidemesh::test
