#include "mesh/borders.hpp"

namespace tidemesh::mesh {
namespace {

// A distance may change while its next hop stays, and nothing says so.
constexpr Duration kReviewEvery = 1s;
constexpr Duration kListedOutOfReach = 10min;

}  // namespace

const Borders::Entry* Borders::find(ExitId exit) const {
  const auto found = std::ranges::lower_bound(entries_, exit, {}, &Entry::exit);
  return found != entries_.end() && found->exit == exit ? &*found : nullptr;
}

bool Borders::serves(ExitId exit, bool v4) const {
  const Entry* entry = find(exit);
  if (entry == nullptr || !entry->anchor || entry->upstream.of(v4) == Upstream::down) return false;
  const std::optional<ExitId> other = best(v4);
  return !entry->upstream.silent(v4) || (other && find(*other)->upstream.of(v4) != Upstream::working);
}

// Of a border's runs, one in reach counts, and of those the last that was heard of.
std::vector<Borders::Entry> Borders::list(Duration lost_for_at_most) const {
  std::vector<Entry> entries;
  std::pair<Time, Time> latest;
  for (const auto& [id, known] : standings_.known()) {
    if (id != context_.id && !context_.may_be_border(id.hardware())) continue;
    if (known.lost && context_.now - *known.lost > lost_for_at_most) continue;
    const std::pair recency(known.lost.value_or(kNever), known.heard);
    if (!entries.empty() && entries.back().exit == id.hardware()) {
      if (recency < latest) continue;
      entries.pop_back();
    }
    latest = recency;
    entries.push_back(
        {id.hardware(), known.standing.upstream, known.standing.preference,
         known.lost ? std::nullopt : mesh_.find(id), known.standing.translates, known.standing.networks,
         std::chrono::floor<std::chrono::hours>(context_.now - known.lost.value_or(context_.now)), id,
         recency.first});
  }
  for (Entry& entry : entries) {
    if (entry.upstream.best() == Upstream::down) inherit_silence(entry);
  }
  return entries;
}

// One that is starting has yet to find out what its last run knew.
void Borders::inherit_silence(Entry& entry) const {
  const auto& known = standings_.known();
  const Standings::Known* last = nullptr;
  for (auto run = known.lower_bound(RouterId::first_of(entry.exit));
       run != known.end() && run->first.hardware() == entry.exit; ++run) {
    if (run->first != entry.run &&
        (last == nullptr || run->second.lost.value_or(kNever) > last->lost.value_or(kNever)))
      last = &run->second;
  }
  if (last == nullptr) return;
  entry.upstream.v4_silent |= last->standing.upstream.v4_silent;
  entry.upstream.v6_silent |= last->standing.upstream.v6_silent;
}

// A border that is starting has no standing yet, but its last is still listed.
bool Borders::runs_without_uplink(ExitId exit) const {
  return find(exit) == nullptr && std::ranges::any_of(mesh_.known(), [&](RouterId id) {
           return id.hardware() == exit && (id == context_.id || mesh_.next_hop(mesh_.find(id).value()));
         });
}

// The borders beyond a cut are lost one by one, and each that was chosen meanwhile would have to be probed.
std::optional<ExitId> Borders::choose(bool v4) const {
  const auto rank = [&](const Entry& entry) {
    return std::tuple(entry.rank(v4), entry.exit == best(v4) || !sought(entry),
                      -int64_t{mesh_.metric(entry.anchor.value())});
  };
  const Entry* chosen = nullptr;
  for (const Entry& entry : entries_) {
    if (!entry.anchor || entry.upstream.of(v4) == Upstream::down) continue;
    if (chosen == nullptr || rank(entry) > rank(*chosen)) chosen = &entry;
  }
  return chosen == nullptr ? std::nullopt : std::optional(chosen->exit);
}

// After a repair this router may advertise a border as much nearer than it is, which draws the connections of
// all behind it. That matters only where distance decides.
void Borders::correct_distances(bool v4) {
  const std::optional<ExitId> exit = choose(v4);
  if (!exit) return;
  const Entry& chosen = *find(*exit);
  const auto contends = [&](const Entry& entry) { return entry.anchor && entry.rank(v4) == chosen.rank(v4); };
  if (std::ranges::count_if(entries_, contends) < 2) return;
  for (const Entry& entry : entries_) {
    if (contends(entry)) mesh_.disclose(entry.anchor.value(), mesh_.metric(chosen.anchor.value()));
  }
}

void Borders::poll() {
  const bool due = context_.now >= review_at_;
  if (due) {
    review_at_ = context_.now + kReviewEvery;
    standings_.forget_the_long_lost();
  }
  if (!standings_.take_change() && !due) return;
  std::vector<ExitId> absent;
  std::map<ExitId, SavedBorder> remembered;
  for (const Entry& entry : list(Standings::kKeptOutOfReach)) {
    if (!entry.anchor && !runs_without_uplink(entry.exit)) absent.push_back(entry.exit);
    remembered[entry.exit] = {entry.lost_for, entry.translates};
  }
  std::vector<Entry> entries = list(kListedOutOfReach);
  const bool changed = entries != entries_ || absent != absent_ || remembered != remembered_;
  remembered_ = std::move(remembered);
  entries_ = std::move(entries);
  absent_ = std::move(absent);
  if (due) {
    for (const bool v4 : {false, true}) correct_distances(v4);
  }
  const std::array best{choose(false), choose(true)};
  if (std::exchange(best_, best) == best && !changed) return;
  for (const auto& on_change : watchers_) on_change();
  // A watcher may have changed this router's own standing.
  poll();
}

}  // namespace tidemesh::mesh
