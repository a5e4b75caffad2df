#include "table/log.hpp"

#include <cassert>
#include <utility>

namespace tidemesh::table {
namespace {

constexpr uint32_t kMaxDistance = 15;
constexpr size_t kLeastRoom = 4;

// A jump's amount is signed, and has this many bits. A larger one is split between two words.
constexpr int kJumpBits = 20;
static_assert(Pool::kMaxSize <= 1 << kJumpBits);
constexpr int kOfVersion = 1;
constexpr int kUpperPart = 2;
constexpr int kPhone = 4;

uint32_t sign_extended(uint32_t amount) {
  return static_cast<int32_t>(amount << (32 - kJumpBits)) >> (32 - kJumpBits);
}

}  // namespace

Log::Step Log::step_of(Word word) {
  if (word.distance != 0) return {word.distance, static_cast<Stamp>(word.rise)};
  if (word.rise == kPhone) return {0, 0};
  const uint32_t amount = sign_extended(word.index) << ((word.rise & kUpperPart) != 0 ? kJumpBits : 0);
  return (word.rise & kOfVersion) != 0 ? Step{0, amount} : Step{amount, 0};
}

void Log::jump(bool version, uint32_t amount) {
  const int kind = version ? kOfVersion : 0;
  words_.push_back({amount % (1 << kJumpBits), 0, kind});
  if (const uint32_t upper = amount - sign_extended(amount)) {
    words_.push_back({upper >> kJumpBits, 0, kind | kUpperPart});
  }
}

void Log::add(const Entry& entry) {
  if (empty()) last_ = {entry.seq - 1, entry.version};
  assert(entry.seq > last_.seq);
  Mark distance = entry.seq - last_.seq;
  auto rise = static_cast<int32_t>(entry.version - last_.version);
  if (distance > kMaxDistance) jump(false, std::exchange(distance, 1) - 1);
  if (rise != static_cast<int8_t>(rise)) jump(true, std::exchange(rise, 0));
  if (entry.phone != kFirmHolder) words_.push_back({entry.phone, 0, kPhone});
  words_.push_back({entry.index, distance, rise});
  last_ = {entry.seq, entry.version};
}

Log::Entries Log::after(Mark mark, size_t limit) const {
  Step at = last_;
  auto word = words_.end();
  // Stopping between two entries, and not within the jumps that lead to one.
  while (word != words_.begin() && (word[-1].distance == 0 || at.seq > mark)) {
    const Step step = step_of(*--word);
    at = {at.seq - step.seq, at.version - step.version};
  }
  Entries entries;
  for (PhoneTag phone = kFirmHolder; word != words_.end() && entries.size() < limit; ++word) {
    const Step step = step_of(*word);
    at = {at.seq + step.seq, at.version + step.version};
    if (word->distance != 0) {
      entries.push_back({at.seq, word->index, at.version, std::exchange(phone, kFirmHolder)});
    } else if (word->rise == kPhone) {
      phone = word->index;
    }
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
