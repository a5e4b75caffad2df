#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <set>

#include "tcp/receiver.hpp"
#include "tcp/sender.hpp"

namespace tidemesh::lab::tcp {
namespace {

using testing::ElementsAre;

constexpr Duration kSegmentTime = 6ms;
constexpr Duration kQueue = 100ms;
constexpr Duration kOneWay = 15ms;

// A download over one bottleneck, in steps of a millisecond.
struct Transfer {
  void run_until(Duration t) {
    for (; now < Time{t}; now += 1ms) {
      while (!acks.empty() && acks.begin()->first <= now)
        sender.on_ack(now, acks.extract(acks.begin()).mapped());
      for (const Segment& segment : sender.poll(now)) send(segment);
      acknowledge();
      while (!data.empty() && data.begin()->first <= now) {
        const Segment segment = data.extract(data.begin()).mapped();
        receiver.on_data(now, segment, marked.contains(segment.seq));
        acknowledge();
      }
    }
  }

  void send(const Segment& segment) {
    sent.emplace(segment.seq, now - Time{});
    if (free_at - now > kQueue) return;
    free_at = std::max(free_at, now) + kSegmentTime;
    if (const auto extra = fate(segment.seq)) data.emplace(free_at + kOneWay + *extra, segment);
  }

  void acknowledge() {
    if (receiver.ack_due <= now)
      acks.emplace(now + kOneWay, decode(encode(receiver.acknowledge(now), 0)).value_or(Segment{}));
  }

  std::vector<Duration> times_of(uint32_t seq) const {
    std::vector<Duration> times;
    for (auto [one, end] = sent.equal_range(seq); one != end; ++one) times.push_back(one->second);
    return times;
  }

  // A further delay, or nothing for a loss.
  std::function<std::optional<Duration>(uint32_t)> fate = [](uint32_t) { return 0us; };
  std::set<uint32_t> marked;
  Sender sender;
  Receiver receiver;
  Time now{1ms};
  Time free_at;
  std::multimap<Time, Segment> data;
  std::multimap<Time, Segment> acks;
  std::multimap<uint32_t, Duration> sent;
};

TEST(Tcp, FillsABottleneckAndLosesLittleToItsQueue) {
  Transfer transfer;
  transfer.run_until(30s);
  EXPECT_GT(transfer.receiver.next, 0.99 * (30s / kSegmentTime));
  EXPECT_GT(transfer.sent.size(), transfer.sent.rbegin()->first + 5);
  EXPECT_LT(transfer.sent.size(), 1.02 * transfer.sent.rbegin()->first);
}

TEST(Tcp, RepeatsOnlyWhatWasLostAndWithoutATimeout) {
  Transfer transfer;
  std::set<uint32_t> doomed{3, 5};
  transfer.fate = [&](uint32_t seq) { return doomed.erase(seq) != 0 ? std::nullopt : std::optional(0us); };
  transfer.run_until(200ms);
  EXPECT_EQ(transfer.times_of(3).size(), 2);
  EXPECT_EQ(transfer.times_of(4).size(), 1);
  EXPECT_EQ(transfer.times_of(5).size(), 2);
  EXPECT_GT(transfer.receiver.next, 10);
}

TEST(Tcp, InABlackoutProbesOnceAndThenBacksOff) {
  Transfer transfer;
  transfer.run_until(5s);
  transfer.fate = [](uint32_t) { return std::nullopt; };
  transfer.run_until(9s);
  const std::vector<Duration> times = transfer.times_of(transfer.receiver.next);
  ASSERT_GE(times.size(), 4);
  const Duration doubled = times[2] - times[1];
  EXPECT_GT(doubled, 2 * (200ms + 2 * kOneWay));
  EXPECT_NEAR((times[3] - times[2]) / 1.0ms, 2 * doubled / 1.0ms, 2);
  EXPECT_EQ(std::ranges::count_if(
                transfer.sent, [&](const auto& one) { return one.second > 5200ms && one.second < times[1]; }),
            1);
  transfer.fate = [](uint32_t) { return 0us; };
  const uint32_t before = transfer.receiver.next;
  transfer.run_until(20s);
  EXPECT_GT(transfer.receiver.next, before + 1000);
}

// On a long path, where the window sets the rate.
uint32_t delivered_if_segment_3_is(std::optional<Duration> late) {
  Transfer transfer;
  transfer.fate = [&](uint32_t seq) -> std::optional<Duration> {
    if (seq != 3 || transfer.sent.count(seq) > 1) return 400ms;
    return late ? std::optional(400ms + *late) : std::nullopt;
  };
  transfer.run_until(2500ms);
  return transfer.receiver.next;
}

TEST(Tcp, SlowsDownForALossButNotForASegmentThatWasOnlyLate) {
  EXPECT_GT(delivered_if_segment_3_is(150ms), 1.5 * delivered_if_segment_3_is(std::nullopt));
}

TEST(Tcp, KeepsAQueueShortForMarksAndRepeatsNothing) {
  Transfer transfer;
  transfer.fate = [&](uint32_t seq) {
    if (transfer.free_at - transfer.now > kQueue / 2) transfer.marked.insert(seq);
    return 0us;
  };
  transfer.run_until(30s);
  EXPECT_GT(transfer.receiver.next, 0.95 * (30s / kSegmentTime));
  EXPECT_EQ(transfer.sent.size(), transfer.sent.rbegin()->first + 1);
}

TEST(Tcp, TheReceiverReportsTheLatestBlockFirstAndDuplicatesBeforeThat) {
  Receiver receiver;
  for (const uint32_t seq : {0, 6, 2, 3}) receiver.on_data(Time{}, {.seq = seq});
  EXPECT_THAT(receiver.acknowledge(Time{}).sack, ElementsAre(Block{2, 4}, Block{6, 7}));
  receiver.on_data(Time{}, {.seq = 0});
  EXPECT_THAT(receiver.acknowledge(Time{}).sack, ElementsAre(Block{0, 1}, Block{6, 7}, Block{2, 4}));
  EXPECT_EQ(receiver.on_data(Time{}, {.seq = 1}), 3);
}

TEST(Tcp, TheReceiverDelaysItsAcknowledgementOfALoneSegment) {
  Receiver receiver{.quick_acks = 0};
  receiver.on_data(Time{}, {.seq = 0});
  EXPECT_EQ(receiver.ack_due, Time{40ms});
  receiver.on_data(Time{6ms}, {.seq = 1});
  EXPECT_EQ(receiver.ack_due, Time{6ms});
}

}  // namespace
}  // namespace tidemesh::lab::tcp
