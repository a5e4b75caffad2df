#include "table/copy_watch.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kTellEvery = 500ms;
// Power may come back street by street. A copy counts as newer than others only from this long after its
// router's start, so one that comes well after them is taken as in a merge, and holds nobody up.
constexpr Duration kCountsAfter = 2s;
// A side has published the largest copy by then.
constexpr Duration kLongestPublishing = 3min;

}  // namespace

std::optional<NeighbourId> CopyWatch::toward(RouterId holder) const {
  const auto anchor = mesh_.find(holder);
  return anchor ? mesh_.next_hop(*anchor) : std::nullopt;
}

std::optional<NeighbourId> CopyWatch::source() const {
  return fetching() ? toward(heard_.holder) : std::nullopt;
}

void CopyWatch::on_read(Found found) {
  if (std::exchange(read_, true) || found == Found::no_blackout) return;
  const auto first = toward(heard_.holder);
  if (first && heard_.newest > (found == Found::scant ? 0 : own())) on_source_heard(*first);
}

// A fade must not pass for the end. The source may also be gone.
void CopyWatch::on_source_heard(NeighbourId source) {
  patient_until_ = context_.now + Readiness::kLongestFade + kTellEvery + mesh_.direct_timeout(source, 0);
}

void CopyWatch::on_fetched() { unlogged_until_ = context_.now + kLongestPublishing; }

// What came by the logs meanwhile is still to be passed on.
void CopyWatch::end_fetch() {
  patient_until_ = Time::min();
  unlogged_until_ = std::max(unlogged_until_, context_.now + 2 * kTellEvery);
}

// The newest copy waits for no other, or two routers could wait for each other.
bool CopyWatch::has_all() const { return read_ && (!fetching() || own() >= heard_.newest); }

std::optional<CopyWord> CopyWatch::word() const {
  const bool counts = context_.now >= context_.started + kCountsAfter;
  CopyWord best{holds_more() ? (counts ? own() : std::min<Stamp>(own(), 1)) : 0, context_.id};
  if (!read_ || fetching()) {
    best = std::max(best, heard_);
  } else if (context_.now < unlogged_until_) {
    best.newest = std::max(own(), heard_.newest);
  }
  return best.newest != 0 ? std::optional(best) : std::nullopt;
}

void CopyWatch::on_message(NeighbourId neighbour, const CopyWord& word) {
  if (word.newest == 0 && neighbour == source()) patient_until_ = Time::min();
  if (word.newest == 0 || word.holder == context_.id || (read_ && !fetching())) return;
  const auto rank = [&](const CopyWord& each) { return std::pair(toward(each.holder).has_value(), each); };
  if (rank(word) <= rank(heard_)) return;
  if (word.newest > heard_.newest) next_word_ = context_.now;
  heard_ = word;
}

Time CopyWatch::poll() {
  const auto news = word();
  if (!std::exchange(has_told_, news.has_value()) && !news) return kNever;
  if (news && context_.now < next_word_) return next_word_;
  for (const NeighbourId neighbour : flood_.neighbours())
    mesh_.send_bulk(neighbour, encode(news.value_or(CopyWord{})));
  return next_word_ = context_.now + kTellEvery;
}

}  // namespace tidemesh::table
