#include "table/log.hpp"

#include <cassert>
#include <utility>

namespace tidemesh::table {
namespace {

constexpr uint32_t kMaxDistance = 4095;
constexpr uint32_t kMaxJump = (1 << 20) - 1;
static_assert(Pool::kMaxSize - 1 <= kMaxJump);
constexpr size_t kLeastRoom = 4;

}  // namespace

Mark Log::step_of(Word word) { return word.distance != 0 ? word.distance : word.index * kMaxDistance; }

void Log::add(const Entry& entry) {
  if (empty()) last_ = entry.seq - 1;
  assert(entry.seq > last_);
  Mark distance = entry.seq - std::exchange(last_, entry.seq);
  while (distance > kMaxDistance) {
    words_.push_back({std::min((distance - 1) / kMaxDistance, kMaxJump), 0});
    distance -= step_of(words_.back());
  }
  words_.push_back({entry.index, distance});
}

Log::Entries Log::after(Mark mark, size_t limit) const {
  Mark at = last_;
  auto word = words_.end();
  // Stopping between two entries, and not within the jumps that lead to one.
  while (word != words_.begin() && (word[-1].distance == 0 || at > mark)) at -= step_of(*--word);
  Entries entries;
  for (; word != words_.end() && entries.size() < limit; ++word) {
    at += step_of(*word);
    if (word->distance != 0) entries.push_back({at, word->index});
  }
  return entries;
}

void Log::replace(const Entries& kept, size_t to_come) {
  const size_t before = words_.size();
  words_.clear();
  for (const Entry& entry : kept) add(entry);
  const size_t size = words_.size();
  const size_t dropped = to_come == 0 ? 0 : before - std::min(before, size);
  const size_t spare = std::clamp(4 * dropped, size / 3, size);
  const size_t most = size + to_come == 0 ? 0 : size + spare + to_come + kLeastRoom;
  // A log that is growing gives room back only when it has twice too much, or it would move every time.
  if (to_come == 0 ? words_.capacity() <= most
                   : words_.capacity() <= 2 * most && has_room(spare / 2 + to_come))
    return;
  decltype(words_) resized;
  resized.reserve(most);
  resized.assign(words_.begin(), words_.end());
  words_ = std::move(resized);
}

}  // namespace tidemesh::table
