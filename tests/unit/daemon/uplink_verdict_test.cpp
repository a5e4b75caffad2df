#include "linux/uplink_verdict.hpp"

#include <gtest/gtest.h>

namespace tidemesh::os {
namespace {

// Returns how many of the rounds ended with the upstream held to work.
int run(UplinkVerdict& verdict, int rounds, int echo_every, bool replies = false) {
  int working = 0;
  for (int round = 0; round < rounds; ++round) {
    verdict.on_round(true);
    if (echo_every != 0 && round % echo_every == 0) verdict.on_echo();
    if (replies) verdict.on_proof();
    working += verdict.state() == Upstream::working ? 1 : 0;
  }
  return working;
}

TEST(UplinkVerdict, FourMissesMakeADoubtAndEightAnswersEndIt) {
  UplinkVerdict verdict;
  EXPECT_EQ(run(verdict, 20, 1), 20);
  for (int outage = 0; outage < 3; ++outage) {
    EXPECT_EQ(run(verdict, 1000, 0), 4);
    EXPECT_EQ(verdict.state(), Upstream::doubtful);
    EXPECT_EQ(run(verdict, 20, 1), 13);
  }
}

TEST(UplinkVerdict, OnlyALostRouteIsAFailure) {
  UplinkVerdict verdict;
  EXPECT_EQ(run(verdict, 100, 0), 0);
  EXPECT_EQ(verdict.state(), Upstream::doubtful);
  verdict.on_round(false);
  verdict.on_proof();
  EXPECT_EQ(verdict.state(), Upstream::down);
}

TEST(UplinkVerdict, RepliesToPhonesAreProof) {
  UplinkVerdict verdict;
  EXPECT_EQ(run(verdict, 100, 0, true), 100);
  EXPECT_EQ(run(verdict, 100, 0), 4);
}

TEST(UplinkVerdict, LearnsThatAGatewayRationsItsAnswers) {
  UplinkVerdict verdict;
  run(verdict, 98, 7);
  EXPECT_EQ(run(verdict, 700, 7), 700);
  EXPECT_LT(run(verdict, 100, 0), 15);
}

TEST(UplinkVerdict, ARouteThatReturnsIsUsedAtOnceAndSoonTrustedThoughAnswersAreRationed) {
  UplinkVerdict verdict;
  run(verdict, 98, 7);
  verdict.on_round(false);
  verdict.on_round(true);
  EXPECT_EQ(verdict.state(), Upstream::doubtful);
  run(verdict, 21, 7);
  EXPECT_EQ(run(verdict, 70, 7), 70);
}

// A standby takes over after 33 rounds of doubt.
TEST(UplinkVerdict, AtAStartARationIsLearntBeforeAStandbyWouldTakeOver) {
  UplinkVerdict verdict;
  EXPECT_GT(run(verdict, 70, 7), 50);
}

TEST(Conversation, OnlyPacketsThatKeepGoingUnansweredAreAFailure) {
  Conversation link;
  uint64_t sent = 0;
  for (int round = 0; round < 1000; ++round) EXPECT_TRUE(link.on_round(round % 50 == 0 ? ++sent : sent, 0));
  for (int round = 0; round < 30; ++round) link.on_round(round % 7 == 0 ? ++sent : sent, 0);
  EXPECT_FALSE(link.on_round(sent, 0));
  EXPECT_TRUE(link.on_round(++sent, 1));
}

TEST(MarkedRoute, IsFoundWantingByARefusalUntilRepliesMakeUpForIt) {
  os::MarkedRoute route;
  const auto rounds = [&](int count, bool replied) {
    for (int i = 0; i < count; ++i) route.on_round(true, replied, false);
    return route.takes_packets();
  };
  EXPECT_TRUE(rounds(100, false));
  route.on_round(true, false, true);
  EXPECT_TRUE(rounds(2, true));
  EXPECT_FALSE(rounds(100, false));
  EXPECT_TRUE(rounds(8, true));
  EXPECT_TRUE(rounds(100, false));
  route.on_round(true, false, true);
  route.on_round(false, false, false);
  EXPECT_TRUE(rounds(100, false));
}

}  // namespace
}  // namespace tidemesh::os
