#include "table/recent_moves.hpp"

namespace tidemesh::table {
namespace {

constexpr size_t kLeastRoom = 64;

}  // namespace

void RecentMoves::advance(Anchor origin, Mark mark) {
  Head& log = grown_to(logs_, origin);
  log.mark = std::max(log.mark, mark);
}

void RecentMoves::add(const Move& move) {
  if (ring_.full() && ring_.size() < kMost) ring_.set_capacity(std::max(2 * ring_.size(), kLeastRoom));
  Head& log = grown_to(logs_, move.anchor);
  const Link link{move.seq, next()};
  if (ring_.full()) ++first_;
  ring_.push_back({move, log.last});
  log = {move.seq, link};
}

void RecentMoves::on_filled_in(Anchor origin) {
  Head& log = grown_to(logs_, origin);
  log.last = {log.mark, first_ - 1};
}

void RecentMoves::grow_older() {
  const size_t kept = std::min<size_t>(next() - ends_.front(), ring_.size());
  const size_t used = ring_.size();
  first_ += used - kept;
  ring_.erase_begin(used - kept);
  if (ring_.capacity() > std::max(4 * used, kLeastRoom)) ring_.set_capacity(ring_.capacity() / 2);
  std::shift_left(ends_.begin(), ends_.end(), 1);
  ends_.back() = next();
}

}  // namespace tidemesh::table
