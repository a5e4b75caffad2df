#include "procs/lag.hpp"

#include <gmock/gmock.h>

namespace tidemesh::lab::procs {
namespace {

using testing::HasSubstr;

LagMeter with_late_frames(int of_a_thousand, Duration late) {
  LagMeter meter;
  for (int i = 0; i < 1000; ++i) meter.frame(i < of_a_thousand ? late : 120us);
  return meter;
}

TEST(Lag, AFewLateFramesAreReportedButDoNotVoid) {
  const Lag lag = with_late_frames(10, 20ms).verdict(1ms);
  EXPECT_EQ(lag.p99, 150us);
  EXPECT_EQ(lag.max, 20ms);
  EXPECT_EQ(lag.void_because, "");
}

TEST(Lag, EachLimitVoids) {
  EXPECT_THAT(with_late_frames(11, 6ms).verdict({}).void_because, HasSubstr("1% of the frames"));
  EXPECT_THAT(with_late_frames(0, {}).verdict(6ms).void_because, HasSubstr("too busy"));
  EXPECT_THAT(with_late_frames(0, {}).verdict(1ms, 501ms).void_because, HasSubstr("in one second"));
  LagMeter idle_shard;
  idle_shard.tick(101ms);
  LagMeter all = with_late_frames(0, {});
  all.add(idle_shard);
  EXPECT_THAT(all.verdict({}).void_because, HasSubstr("stalled"));
}

TEST(Lag, LatenessOrDoubtBetweenMachinesVoidsARun) {
  const auto judged = [](const Span& span) {
    Lag lag{.void_because = "its own"};
    judge(span, lag);
    return lag.void_because;
  };
  EXPECT_EQ(judged({.clock_error = 1ms, .resent = 9, .late_p99 = 2ms, .late_max = 40ms}), "its own");
  EXPECT_THAT(judged({.late_p99 = 6ms}), HasSubstr("1% of the frames from other machines"));
  EXPECT_THAT(judged({.late_max = 101ms}), HasSubstr("a frame from another machine"));
  EXPECT_THAT(judged({.clock_error = 6ms}), HasSubstr("clock"));
}

}  // namespace
}  // namespace tidemesh::lab::procs
