#include "roaming/replay_buffer.hpp"

#include <gtest/gtest.h>

namespace tidemesh::roaming {
namespace {

constexpr Mac kPhone{{2, 0, 0, 0, 0, 1}};
constexpr Mac kOther{{2, 0, 0, 0, 0, 2}};
constexpr Ipv4 kAddress{0x64400005};
constexpr Time kArrival = Time{} + 10s;
constexpr Departure kDeparture{kPhone, kAddress, kArrival};

// A frame every 20 ms until the arrival. Each holds its age at that time, in steps of 20 ms.
ReplayBuffer stream() {
  ReplayBuffer copies;
  for (int step = 20; step >= 0; --step)
    copies.add(kArrival - 20ms * step, kPhone, kAddress, Buffer(1, step));
  return copies;
}

TEST(ReplayBuffer, AQuietPhoneGetsTheUsualTailInOrderAndOnce) {
  ReplayBuffer copies = stream();
  EXPECT_EQ(copies.take(kDeparture, std::nullopt), (std::vector<Buffer>{{2}, {1}, {0}}));
  EXPECT_TRUE(copies.take(kDeparture, kArrival - 200ms).empty());
}

TEST(ReplayBuffer, APhoneThatWasSendingGetsAllSinceItFellSilent) {
  EXPECT_EQ(stream().take(kDeparture, kArrival - 195ms).front(), Buffer{10});
  EXPECT_EQ(stream().take(kDeparture, kArrival - 15ms).front(), Buffer{1});
  EXPECT_EQ(stream().take(kDeparture, kArrival - 1s).front(), Buffer{2});
}

TEST(ReplayBuffer, NoPhoneGetsAnothersFrames) {
  ReplayBuffer copies = stream();
  EXPECT_TRUE(copies.take({kOther, kAddress, kArrival}, std::nullopt).empty());
  EXPECT_TRUE(copies.take({kPhone, {kAddress.value + 1}, kArrival}, std::nullopt).empty());
  EXPECT_EQ(copies.take(kDeparture, std::nullopt).size(), 3U);
}

TEST(ReplayBuffer, KeepsTheNewestWithinItsBounds) {
  ReplayBuffer copies;
  const size_t size = 1024 - ReplayBuffer::kOverhead;
  for (int round = 0; round < 2; ++round) {
    for (int frame = 0; frame < 1000; ++frame)
      copies.add(kArrival, kPhone, kAddress, Buffer(size, frame / 4));
    const std::vector<Buffer> kept = copies.take(kDeparture, std::nullopt);
    EXPECT_EQ(kept.size(), ReplayBuffer::kMaxBytes / 1024);
    EXPECT_EQ(kept.back().front(), 249);
  }
  copies = stream();
  copies.expire(kArrival + ReplayBuffer::kLifetime + 1ms);
  EXPECT_TRUE(copies.take(kDeparture, std::nullopt).empty());
}

}  // namespace
}  // namespace tidemesh::roaming
