#include "border/uplink_verdict.hpp"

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

TEST(UplinkVerdict, AtAStartARationIsSoonLearnt) {
  UplinkVerdict verdict;
  EXPECT_GT(run(verdict, 70, 7), 50);
}

TEST(UplinkVerdict, OnlyAGatewayThatUsedToAnswerCanFallSilent) {
  UplinkVerdict verdict;
  run(verdict, 10, 0, true);
  run(verdict, 100, 0);
  EXPECT_FALSE(verdict.silent());
  run(verdict, 20, 1);
  run(verdict, 12, 0);
  EXPECT_FALSE(verdict.silent());
  run(verdict, 1, 0);
  EXPECT_TRUE(verdict.silent());
}

TEST(UplinkVerdict, OneLateAnswerOrReplyEndsASilenceButNotTheDoubt) {
  for (const auto sign : {&UplinkVerdict::on_late_echo, &UplinkVerdict::on_proof}) {
    UplinkVerdict verdict;
    run(verdict, 20, 1);
    run(verdict, 100, 0);
    (verdict.*sign)();
    EXPECT_FALSE(verdict.silent());
    EXPECT_EQ(verdict.state(), Upstream::doubtful);
  }
}

TEST(UplinkVerdict, WithNothingToPingOnlyRecentRepliesAreProof) {
  UplinkVerdict verdict;
  const auto after_idle = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) verdict.on_round(true, false);
    return verdict.state();
  };
  EXPECT_EQ(after_idle(100), Upstream::doubtful);
  verdict.on_proof();
  EXPECT_EQ(after_idle(32), Upstream::working);
  EXPECT_EQ(after_idle(1), Upstream::doubtful);
}

}  // namespace
}  // namespace tidemesh::os
