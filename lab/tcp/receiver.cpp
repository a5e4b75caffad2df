#include "tcp/receiver.hpp"

#include <algorithm>

namespace tidemesh::lab::tcp {
namespace {

constexpr Duration kDelayedAck = 40ms;

}  // namespace

uint32_t Receiver::on_data(Time now, const Segment& segment, bool marked) {
  if (segment.seq >= next + kWindow) return 0;
  const uint32_t before = next;
  const bool plain = segment.seq == next && ahead.empty() && !marked && !segment.window_reduced;
  congested = marked || (congested && !segment.window_reduced);
  if (segment.seq <= acknowledged) echo = std::max(echo, segment.stamp);
  latest = segment.seq;
  const auto place = std::ranges::lower_bound(ahead, latest);
  latest_was_duplicate = latest < next || (place != ahead.end() && *place == latest);
  if (latest_was_duplicate) {
    quick_acks = kQuickAcks;
  } else {
    ahead.insert(place, latest);
  }
  while (next - before < ahead.size() && ahead[next - before] == next) ++next;
  ahead.erase(ahead.begin(), ahead.begin() + (next - before));
  const bool may_wait = plain && quick_acks == 0 && next - acknowledged < 2;
  ack_due = std::min(ack_due, may_wait ? now + kDelayedAck : now);
  return next - before;
}

Segment Receiver::acknowledge(Time now) {
  std::vector<Block> blocks;
  for (const uint32_t seq : ahead) {
    if (blocks.empty() || blocks.back().end != seq) blocks.push_back({seq, seq});
    ++blocks.back().end;
  }
  std::ranges::sort(blocks, std::greater(), [&](const Block& block) {
    return std::pair(block.first <= latest && latest < block.end, block.first);
  });
  if (latest_was_duplicate) blocks.insert(blocks.begin(), {latest, latest + 1});
  blocks.resize(std::min(blocks.size(), kMostBlocks));
  latest_was_duplicate = false;
  ack_due = kNever;
  acknowledged = next;
  quick_acks -= quick_acks > 0;
  return {.ack = next,
          .congestion_echo = congested,
          .stamp = stamp_of(now),
          .echo = echo,
          .sack = std::move(blocks),
          .window = std::min(kFirstWindow + 2 * next, kWindow)};
}

}  // namespace tidemesh::lab::tcp
