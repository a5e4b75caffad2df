#include "world/channel.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr LinkSpec kClean{.jitter = 0ms};

TEST(Channel, FramesQueueBehindEachOtherAtTheLinkRate) {
  Random random(1);
  Channel channel(0);
  EXPECT_EQ(channel.send(Time{}, kClean, 1000, true, random).arrival, Time{4ms + 2ms});
  EXPECT_EQ(channel.send(Time{}, kClean, 500, true, random).arrival, Time{6ms + 2ms});
  EXPECT_EQ(channel.send(Time{1s}, kClean, 500, true, random).arrival, Time{1s + 2ms + 2ms});
}

TEST(Channel, DropsAtTheTailOnceATenthOfASecondIsQueued) {
  Random random(1);
  Channel channel(0);
  int taken = 0;
  for (int i = 0; i < 100; ++i) taken += channel.send(Time{}, kClean, 1000, true, random).attempts;
  EXPECT_EQ(taken, 26);  // one on the air, and 100 ms behind it
  EXPECT_EQ(channel.send(Time{4ms}, kClean, 1000, true, random).attempts, 1);
}

TEST(Channel, OnlyUnicastIsRetriedAndEachTryTakesItsShare) {
  Random random(1);
  Channel channel(0);
  const LinkSpec cut{.up = false};
  EXPECT_EQ(channel.send(Time{}, cut, 1000, false, random).attempts, 1);
  const auto fate = channel.send(Time{}, cut, 1000, true, random);
  EXPECT_EQ(fate.attempts, 4);
  EXPECT_EQ(fate.arrival, kNever);
  EXPECT_EQ(channel.send(Time{}, kClean, 1000, true, random).arrival, Time{6 * 4ms + 2ms});
}

double share_lost(size_t end, bool unicast) {
  constexpr int kFrames = 100'000;
  Random random(1);
  Channel channel(end);
  int lost = 0;
  for (int i = 0; i < kFrames; ++i) {
    lost += channel.send(Time{i * 1s}, {.loss = {0.5, 0.1}}, 100, unicast, random).arrival == kNever;
  }
  return static_cast<double>(lost) / kFrames;
}

TEST(Channel, LossIsOfOneAttemptInOneDirection) {
  EXPECT_NEAR(share_lost(0, false), 0.5, 0.01);
  EXPECT_NEAR(share_lost(1, false), 0.1, 0.01);
  EXPECT_NEAR(share_lost(0, true), 0.0625, 0.005);
}

TEST(Channel, AFrameFadesOnlyOnALinkThatDeliversMost) {
  const auto faded = [](const LinkSpec& link) {
    Random random(1);
    Channel channel(0);
    int count = 0;
    for (int i = 0; i < 1000; ++i) count += channel.send(Time{}, link, 10, true, random).faded;
    return count;
  };
  EXPECT_NEAR(faded({.loss = {0.3, 0}, .retries = 0}), 300, 60);
  EXPECT_EQ(faded({.loss = {0.6, 0}, .retries = 0}), 0);
  EXPECT_EQ(faded({.loss = {0.3, 0}, .up = false}), 0);
  EXPECT_EQ(faded({.kbps = 1}), 0);
}

TEST(Channel, JitterStaysInItsRangeAndReorders) {
  Random random(1);
  Channel channel(0);
  std::vector<Time> arrivals;
  for (int i = 0; i < 1000; ++i) {
    const Time sent{i * 1ms};
    arrivals.push_back(channel.send(sent, {.jitter = 5ms}, 250, true, random).arrival);
    ASSERT_GE(arrivals.back(), sent + 3ms);
    ASSERT_LE(arrivals.back(), sent + 8ms);
  }
  EXPECT_FALSE(std::ranges::is_sorted(arrivals));
}

}  // namespace
}  // namespace tidemesh::lab
