#include "table/heard.hpp"

namespace tidemesh::table {

Heard::Positions Heard::load(Anchor origin) const {
  if (!plain(origin)) return unusual_.at(origin);
  Marks marks;
  for (const Lane lane : kLanes) marks[lane] = plain_mark({origin, lane});
  return {marks, marks};
}

void Heard::store(Anchor origin, const Positions& positions) {
  const auto& [marks, streamed] = positions;
  uint64_t& word = grown_to(words_, origin);
  if (streamed != marks || std::ranges::max(marks) > kLargestPlain) {
    word = kUnusual;
    unusual_[origin] = positions;
    return;
  }
  // A merge makes thousands unusual for a while, and their room is then given back.
  if (word == kUnusual && unusual_.erase(origin) != 0 && 8 * (unusual_.size() + 8) < unusual_.bucket_count())
    unusual_.rehash(0);
  word = 0;
  for (const Lane lane : kLanes) word |= uint64_t{marks[lane]} << kMarkBits * lane;
}

void Heard::note(LogId log, Mark mark) {
  Positions positions = load(log.origin);
  positions.marks[log.lane] = std::max(positions.marks[log.lane], mark);
  store(log.origin, positions);
}

void Heard::note_unusual(LogId log, Mark mark) {
  Positions positions = load(log.origin);
  positions.streamed[log.lane] = mark;
  positions.marks[log.lane] = std::max(positions.marks[log.lane], mark);
  store(log.origin, positions);
}

void Heard::forget(Anchor origin) {
  if (origin < end()) store(origin, {});
}

}  // namespace tidemesh::table
