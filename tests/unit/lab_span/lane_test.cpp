#include "span/lane.hpp"

#include <gtest/gtest.h>

#include "span/offset.hpp"
#include "span/packing.hpp"

namespace tidemesh::lab::span {
namespace {

TEST(Lane, DeliversEverythingOnceAndInOrderThroughLossAndDisorder) {
  Lane here;
  Lane there;
  Random random(1);
  Buffer written;
  Buffer read;
  std::vector<Lane::Parcel> under_way;
  for (Time now; now < Time{4s}; now += 1ms) {
    if (now < Time{2s}) {
      const Buffer letter(1 + random.below(1600), random.next());
      ASSERT_TRUE(here.write(letter));
      written.insert(written.end(), letter.begin(), letter.end());
    }
    for (const Lane::Parcel& parcel : here.due(now))
      under_way.insert(under_way.end(), random.below(3), parcel);
    std::erase_if(under_way, [&](const Lane::Parcel& parcel) {
      if (random.chance(0.7)) return false;
      for (const Buffer& bytes : there.on_parcel(parcel)) read.insert(read.end(), bytes.begin(), bytes.end());
      return true;
    });
    if (random.chance(0.2)) here.on_receipt(there.receipt(), now - 1ms);
  }
  EXPECT_EQ(read, written);
  EXPECT_GT(here.resent(), 500U);
  EXPECT_TRUE(here.due(Time{1h}).empty());
}

// Ten parcels are written each millisecond, for 2 s. The other end reads `reads` datagrams in each, from a
// socket that holds `room`. Gives the repeats that it took to deliver them all.
uint64_t repeats_to_a_slow_reader(size_t reads, size_t room, uint64_t& dropped) {
  constexpr uint64_t kParcels = 20'000;
  Lane here;
  Lane there;
  std::deque<std::pair<Time, std::optional<Lane::Parcel>>> socket;
  Time heard;
  for (Time now; now < Time{30s} && there.received() < kParcels; now += 1ms) {
    for (int count = 0; count < 10 && now < Time{2s}; ++count) here.write(Buffer(Lane::kParcelBytes));
    if (now.time_since_epoch() % 8ms == 0ms && socket.size() < room) socket.emplace_back(now, std::nullopt);
    for (const Lane::Parcel& parcel : here.due(now))
      socket.size() < room ? void(socket.emplace_back(now, parcel)) : void(++dropped);
    for (size_t count = 0; count < reads && !socket.empty(); ++count, socket.pop_front()) {
      const auto& [sent, parcel] = socket.front();
      heard = sent;
      if (parcel) there.on_parcel(*parcel);
    }
    here.on_receipt(there.receipt(), heard);
  }
  EXPECT_EQ(there.received(), kParcels);
  return here.resent();
}

TEST(Lane, RepeatsNothingThatIsOnlyLate) {
  uint64_t dropped = 0;
  EXPECT_EQ(repeats_to_a_slow_reader(5, 10'000, dropped), 0);
}

TEST(Lane, RepeatsOnlyWhatAFullSocketHasDropped) {
  uint64_t dropped = 0;
  const uint64_t repeats = repeats_to_a_slow_reader(5, 200, dropped);
  EXPECT_GT(dropped, 0);
  EXPECT_EQ(repeats, dropped);
}

TEST(Lane, LettersThatCanWaitShareAParcelAndHoldUpNoOther) {
  Lane lane;
  const Buffer letter(20);
  lane.write(letter, Time{100ms});
  lane.write(letter, Time{150ms});
  EXPECT_TRUE(lane.due(Time{99ms}).empty());
  EXPECT_EQ(lane.due(Time{100ms}).at(0).bytes.size(), 40);
  lane.write(letter, Time{200ms});
  lane.write(letter);
  EXPECT_EQ(lane.due(Time{101ms}).size(), 1);
  lane.write(letter, Time{200ms});
  lane.write(Buffer(Lane::kParcelBytes));
  EXPECT_EQ(lane.due(Time{102ms}).size(), 2);
}

TEST(Lane, RefusesNumbersThatNoPeerCouldHaveSent) {
  Lane lane;
  EXPECT_THROW(lane.on_receipt({.received = 1}, {}), Malformed);
  EXPECT_THROW(lane.on_parcel({.number = Lane::kWindow}), Malformed);
}

TEST(Offset, FollowsADriftingClockThroughLopsidedDelays) {
  Offset offset;
  Random random(1);
  const auto theirs = [](Time ours) { return ours + 1h + ours.time_since_epoch() / 20'000; };
  for (Time now; now < Time{300s}; now += 20ms) {
    const Duration out = 400us + random.between(0us, 1ms);
    const Duration back = 400us + random.between(0us, 20ms);
    offset.sample(now, theirs(now - back), out + back);
    offset.slew(now < Time{1s} ? Duration::max() : 10us);
    ASSERT_LE(std::chrono::abs(now + offset.value() - theirs(now)), offset.error(now) + 2us);
    ASSERT_TRUE(now < Time{10s} || offset.error(now) < 2ms);
  }
}

}  // namespace
}  // namespace tidemesh::lab::span
