#include <gtest/gtest.h>

#include "linux/bpf/flows.hpp"

namespace tidemesh::test {
namespace {

constexpr bpf::Outage kNoOutage{~0U, ~0U};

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
    return binding.bid(now * bpf::kBeatsPerSecond, kNoOutage);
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

// A border's record of one flow, to which the test sends a datagram a second.
class Exit {
 public:
  explicit Exit(uint32_t second, bpf::Outage outage = kNoOutage)
      : binding_{.born = beat(second), .used = beat(second)}, outage_(outage) {}

  Exit& carries(uint32_t from, uint32_t to, bool answered = true) {
    for (uint32_t second = from; second <= to; ++second) {
      binding_.on_datagram(beat(second), outage_);
      binding_.used = beat(second);
      if (answered) hears(second);
    }
    return *this;
  }
  void hears(uint32_t second) { binding_.on_answer(beat(second)); }
  void loses() { binding_.outbid = 1; }
  bool outbids(const Exit& other, uint32_t second) const {
    const bpf::Bid own = binding_.bid(beat(second), outage_);
    const bpf::Bid others = other.binding_.bid(beat(second), other.outage_);
    return own.beats(others) && !others.beats(own);
  }

 private:
  static uint32_t beat(uint32_t second) { return second * bpf::kBeatsPerSecond; }

  bpf::Binding binding_;
  bpf::Outage outage_;
};

constexpr bpf::Outage kFirstThreeSeconds{0, 3 * bpf::kBeatsPerSecond};

TEST(Bids, ABorderThatTheFirstDatagramsMetInVainIsOnlyVisitedInAnOutage) {
  for (const bool answered : {true, false}) {
    const Exit dead = Exit(0, kFirstThreeSeconds).carries(0, 1, false).carries(20, 25, answered);
    EXPECT_TRUE(Exit(2).carries(2, 19, answered).outbids(dead, 26)) << answered;
  }
}

TEST(Bids, AFlowWithNoAnswersGoesBackOnlyToABorderThatCarriedIt) {
  EXPECT_TRUE(Exit(2).carries(2, 4, false).outbids(Exit(0, kFirstThreeSeconds).carries(0, 1, false), 4));
  EXPECT_TRUE(Exit(0).carries(0, 0, false).outbids(Exit(11).carries(11, 20, false), 21));
}

TEST(Bids, ABorderThatAFlowHasLeftForGoodIsOnlyVisitedInAnOutage) {
  const Exit former =
      Exit(0, {10 * bpf::kBeatsPerSecond, 60 * bpf::kBeatsPerSecond}).carries(0, 10).carries(80, 85);
  EXPECT_TRUE(Exit(11).carries(11, 79).outbids(former, 86));
}

TEST(Bids, APeerThatGoesOnSendingToAFormerExitDrawsNoFlowBack) {
  Exit former = Exit(0).carries(0, 10);
  former.loses();
  former.hears(61);
  EXPECT_TRUE(Exit(11).carries(11, 61).carries(130, 130).outbids(former, 131));
}

TEST(Bids, APauseCostsAnExitNothingAgainstABorderThatWasAway) {
  EXPECT_TRUE(Exit(0).carries(0, 10).carries(21, 30).carries(90, 95).outbids(Exit(11).carries(11, 20), 96));
  EXPECT_TRUE(Exit(11).carries(11, 53).carries(92, 97).outbids(Exit(0).carries(0, 10), 98));
}

TEST(Bids, ABorderThatHasLostAFlowDoesNotWinItAfterAPause) {
  Exit visited = Exit(11).carries(11, 20);
  visited.loses();
  EXPECT_TRUE(Exit(0).carries(0, 10).carries(21, 30).carries(90, 90).outbids(visited, 91));
}

TEST(Bids, ASegmentFitsAConnectionOnlyWithinAFlightOfItsLastAcknowledgement) {
  bpf::Binding binding{.number = 5, .numbered = 1};
  for (const uint32_t near : {0U, 5U, 8'000'000U, 0U - 8'000'000U})
    EXPECT_FALSE(binding.misfits(near)) << near;
  EXPECT_TRUE(binding.misfits(1U << 28));
  EXPECT_TRUE(binding.misfits(0U - (1U << 28)));
  binding.numbered = 0;
  EXPECT_FALSE(binding.misfits(1U << 28));
}

}  // namespace
}  // namespace tidemesh::test
