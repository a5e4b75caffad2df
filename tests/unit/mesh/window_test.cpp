#include "linux/bpf/window.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/bytes.hpp"
#include "base/random.hpp"

namespace tidemesh::bpf {
namespace {

constexpr uint32_t kSegment = 1400;
constexpr int kShift = 7;
constexpr Greeting kUsual{kSegment, kShift + 1, true};
constexpr uint32_t kNearTheWrap = UINT32_MAX - 50'000;

Greeting greeting(Buffer options) {
  options.resize(kMostOptionBytes + 3);
  return read_greeting(options.data());
}

struct Connection {
  explicit Connection(Greeting phones = kUsual, Greeting peers = kUsual) : window(Window::opened(0, phones)) {
    window.on_accepted(now, peers, ack - 1);
  }

  // Gives the last window field.
  uint16_t acknowledge(int segments, bool flagged, uint16_t field = 1000) {
    uint16_t last = 0;
    while (segments-- > 0)
      last = window.on_acknowledgement(now += 6'000'000, ack += kSegment, field, flagged);
    return last;
  }

  Window window;
  uint64_t now = 30'000'000;
  uint32_t ack = kNearTheWrap;
};

TEST(Greeting, ReadsTheOptionsOfCommonStacks) {
  const Greeting android = greeting({2, 4, 5, 148, 4, 2, 8, 10, 3, 3, 3, 19, 0, 0, 0, 0, 1, 3, 3, 9});
  EXPECT_EQ(std::tie(android.segment, android.scale, android.plain), std::tuple(1428, 10, true));
  const Greeting apple =
      greeting({2, 4, 5, 148, 1, 3, 3, 6, 1, 1, 8, 10, 1, 2, 3, 4, 0, 0, 0, 0, 4, 2, 0, 0});
  EXPECT_EQ(std::tie(apple.segment, apple.scale, apple.plain), std::tuple(1428, 7, true));
  EXPECT_EQ(greeting({0, 3, 3, 7}).scale, 0);
}

TEST(Greeting, IsNotPlainIfSignedMultipathOrMalformed) {
  for (Buffer options : std::vector<Buffer>{
           {19, 18}, {29, 16}, {30, 4}, {8, 0}, {8, 41}, {3, 3, 15}, {3, 2}, {3, 3, 1, 3, 3, 2}}) {
    options.insert(options.begin(), {4, 2});
    EXPECT_FALSE(greeting(options).plain) << testing::PrintToString(options);
  }
}

TEST(Greeting, IsPlainOnlyIfItPermitsSack) {
  EXPECT_TRUE(greeting({2, 4, 5, 148, 4, 2}).plain);
  EXPECT_FALSE(greeting({2, 4, 4, 2, 1, 3, 3, 7}).plain);
}

TEST(Window, StaysThePhonesUntilItIsFlagged) {
  EXPECT_EQ(Connection().acknowledge(1000, false, 60'000), 60'000);
}

TEST(Window, FallsToThreeSegmentsAndOpensAgain) {
  Connection connection;
  EXPECT_EQ(connection.acknowledge(300, true), 3 * kSegment / (1 << kShift) + 1);
  EXPECT_EQ(connection.acknowledge(3000, false, 60'000), 60'000);
}

int retreats_of_a_slowed_window(uint8_t shift) {
  Connection connection({kSegment, static_cast<uint8_t>(shift + 1), true});
  uint32_t edge = connection.ack;
  int retreats = 0;
  for (int count = 0; count < 300; ++count) {
    const uint32_t room = connection.acknowledge(1, true) << shift;
    if (static_cast<int32_t>(connection.ack + room - edge) < 0) ++retreats;
    edge = connection.ack + room;
  }
  return retreats;
}

TEST(Window, TakesBackNotEvenPartOfAUnitOfItsScale) {
  for (uint8_t shift = 0; shift <= 14; ++shift) EXPECT_EQ(retreats_of_a_slowed_window(shift), 0) << +shift;
}

TEST(Window, IsNotScaledIfThePeerDeclines) {
  EXPECT_EQ(Connection(kUsual, {kSegment, 0, true}).acknowledge(300, true, 60'000), 3 * kSegment);
}

TEST(Window, IsLeftAloneWithoutAPlainHandshakeOfItsOwn) {
  EXPECT_EQ(Connection({}, kUsual).acknowledge(300, true), 1000);
  EXPECT_EQ(Connection(kUsual, {}).acknowledge(300, true), 1000);
  Connection unanswered;
  unanswered.window = Window::opened(0, kUsual);
  EXPECT_EQ(unanswered.acknowledge(300, true), 1000);
  Connection reused;
  reused.acknowledge(300, true);
  reused.ack += 1 << 30;
  EXPECT_EQ(reused.acknowledge(300, true), 1000);
}

TEST(Window, NeverExceedsThePhonesNorClosesNorTakesBackRoom) {
  Random random(1);
  Connection connection;
  int64_t room = 0;
  bool flagged = false;
  for (int step = 0; step < 100'000; ++step) {
    flagged = flagged != random.chance(0.01);
    const uint32_t advance = random.chance(0.2) ? 0 : random.below(3 * kSegment);
    const uint16_t field = connection.window.on_acknowledgement(connection.now += 6'000'000,
                                                                connection.ack += advance, 1000, flagged);
    ASSERT_LE(field, 1000);
    ASSERT_GE(field << kShift, 3 * kSegment);
    // A scaled window has no finer steps (RFC 7323 §2.4).
    ASSERT_GT((field + 1) << kShift, room - advance);
    room = std::max<int64_t>(field << kShift, room - advance);
  }
  EXPECT_EQ(connection.acknowledge(1, true, 0), 0);
}

}  // namespace
}  // namespace tidemesh::bpf
