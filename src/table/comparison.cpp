#include "table/comparison.hpp"

namespace tidemesh::table {
namespace {

// In one turn, so that a slow router still answers its neighbours.
constexpr uint32_t kSumsAtOnce = 32;
constexpr Duration kAskAgain = 500ms;
constexpr Duration kBetweenRounds = 1s;
// A start is waiting, so a fetch asks more often.
constexpr Duration kFetchAgain = 150ms;
// After these, the audit's own digests go on, and begin this again if they find anything.
constexpr unsigned kMostUnanswered = 40;
// What still differs then is only the neighbour's to mend.
constexpr unsigned kMostRoundsInVain = 4;

uint32_t end_of_sums(Slice first) { return std::min(first.number + kSumsAtOnce, first.count); }

}  // namespace

void Comparison::begin(NeighbourId neighbour) {
  Progress& progress = under_way_.try_emplace(neighbour, Progress{.due = context_.now}).first->second;
  progress.rounds = progress.unanswered = 0;
}

void Comparison::put_off(NeighbourId neighbour, Duration wait) {
  const auto found = under_way_.find(neighbour);
  if (found != under_way_.end() && found->second.compared == 0 && !found->second.fetching)
    found->second.due = context_.now + wait;
}

bool Comparison::fetches(NeighbourId neighbour) const {
  const auto found = fetches_until_.find(neighbour);
  return found != fetches_until_.end() && context_.now < found->second;
}

bool Comparison::logs_are_in(NeighbourId neighbour) const {
  return !readiness_.catching_up() && flood_.claims_apart(neighbour) <= kSliceRecords;
}

void Comparison::on_message(NeighbourId neighbour, const AskSums& ask, bool owed) {
  if (!Slice{ask.first, ask.slices}.well_formed()) return context_.count("malformed_messages");
  Sums answer{ask.first, ask.slices};
  if (ask.starting) {
    if (copies_.all_in_logs()) return mesh_.send_bulk(neighbour, encode(CopyWord{}));
    fetches_until_[neighbour] = context_.now + 3 * kBetweenRounds;
    // So sums also say that all of the last round has been sent.
    if (!copies_.has_all() || (owed && ask.first == 0)) return mesh_.send_bulk(neighbour, encode(answer));
  } else if (!logs_are_in(neighbour)) {
    return;
  }
  for (uint32_t number = ask.first; number < end_of_sums({ask.first, ask.slices}); ++number)
    answer.sums.push_back(sum_of(table_.claims(), {number, ask.slices}, context_.now));
  mesh_.send_bulk(neighbour, encode(answer));
}

void Comparison::on_message(NeighbourId neighbour, const Sums& sums) {
  if (neighbour == copies_.source()) copies_.on_source_heard(neighbour);
  if (sums.sums.empty()) return;
  const Slice first{sums.first, sums.slices};
  if (!first.well_formed() || sums.sums.size() != end_of_sums(first) - first.number)
    return context_.count("malformed_messages");
  const auto found = under_way_.find(neighbour);
  if (found == under_way_.end()) return;
  Progress& progress = found->second;
  if (first.count != progress.unmatched.size() || first.number != progress.compared) return;
  for (const uint32_t sum : sums.sums) {
    const Slice slice{progress.compared++, first.count};
    if (progress.unmatched[slice.number] && sum == sum_of(table_.claims(), slice, context_.now))
      progress.unmatched.reset(slice.number);
  }
  progress.unanswered = 0;
  progress.due = context_.now;
}

void Comparison::step(NeighbourId neighbour, Progress& progress) {
  auto& unmatched = progress.unmatched;
  if (const uint32_t count = slice_count(table_.claims());
      progress.compared == 0 && unmatched.size() != count)
    unmatched = boost::dynamic_bitset<>(count).set();
  const auto count = static_cast<uint32_t>(unmatched.size());
  while (progress.digested < progress.compared && !unmatched[progress.digested]) ++progress.digested;
  if (progress.digested < progress.compared) {
    mesh_.send_bulk(neighbour,
                    encode(digest_of(table_.claims(), {progress.digested++, count}, context_.now)));
  } else if (progress.compared < count) {
    mesh_.send_bulk(neighbour, encode(AskSums{progress.compared, count, progress.fetching}));
    progress.due = context_.now +
                   std::max(progress.fetching ? kFetchAgain : kAskAgain, mesh_.direct_timeout(neighbour, 0));
    ++progress.unanswered;
  } else {
    progress.compared = progress.digested = 0;
    progress.rounds = unmatched.none() ? kMostRoundsInVain : progress.rounds + 1;
    progress.due =
        context_.now + (progress.fetching ? 0s : kBetweenRounds) + mesh_.direct_timeout(neighbour, 0);
  }
}

Time Comparison::poll() {
  if (const auto source = copies_.source()) {
    if (!under_way_.contains(*source)) begin(*source);
    if (under_way_.at(*source).rounds >= kMostRoundsInVain) copies_.end_fetch();
  }
  std::erase_if(under_way_, [&](const auto& entry) {
    return entry.second.rounds >= kMostRoundsInVain || entry.second.unanswered > kMostUnanswered ||
           std::ranges::count(flood_.neighbours(), entry.first) == 0;
  });
  Time next = kNever;
  for (auto& [neighbour, progress] : under_way_) {
    const bool fetching = neighbour == copies_.source();
    if (std::exchange(progress.fetching, fetching) != fetching || progress.due <= context_.now)
      progress.due =
          fetching || logs_are_in(neighbour) ? mesh_.bulk_ready_at(neighbour) : context_.now + kAskAgain;
    if (progress.due <= context_.now) step(neighbour, progress);
    next = std::min(next, std::max(progress.due, context_.now));
  }
  return next;
}

}  // namespace tidemesh::table
