#include "table/word.hpp"

namespace tidemesh::table {
namespace {

// Between these is room for what a starting router publishes and grants.
constexpr Mark kFirstBehind = 7 << 14;
constexpr Mark kFirstLevel = kFirstBehind + (1 << 12);
constexpr Mark kFirstWhole = 1 << 17;
// From there on, the last two marks of each period take the word back, for a router that wakes from a pause.
constexpr Mark kPeriod = 1 << 15;
// A router that is paused without end must not run out of marks.
constexpr Mark kLastTakenBack = 1U << 31;

}  // namespace

Word word_at(Mark mark) {
  if (mark < kFirstBehind) return Word::reading;
  if (mark < kFirstWhole) return mark < kFirstLevel ? Word::behind : Word::level;
  if (mark % kPeriod == kPeriod - 2) return Word::behind;
  return mark % kPeriod == kPeriod - 1 ? Word::level : Word::whole;
}

Mark mark_saying(Word word, Mark mark) {
  if (word != Word::whole && mark >= kLastTakenBack) return mark;
  const Mark end = mark - mark % kPeriod + kPeriod;
  for (const Mark each : {mark, kFirstBehind, kFirstLevel, kFirstWhole, end - 2, end - 1, end}) {
    if (each >= mark && word_at(each) == word) return each;
  }
  return end + kPeriod - 2;
}

std::optional<Mark> next_grant(Mark mark) {
  if (word_at(mark) == Word::whole) return mark_saying(Word::whole, mark + 1);
  return is_jump(mark + 1) ? std::nullopt : std::optional(mark + 1);
}

}  // namespace tidemesh::table
