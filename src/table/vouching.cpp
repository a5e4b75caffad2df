#include "table/vouching.hpp"

#include <utility>

namespace tidemesh::table {
namespace {

// A log that is seconds behind keeps skipping, so after this long with no skip in any, none is.
constexpr Duration kDoubt = 15s;

}  // namespace

void Vouching::on_skip(Anchor origin, Mark mark) {
  Mark& limit = limits_.try_emplace(origin, mark).first->second;
  limit = std::min(limit, mark);
  context_.after(heal_, kDoubt, [this] {
    for (const auto& [healed, unused] : std::exchange(limits_, {})) on_healed_(healed);
  });
}

std::optional<Mark> Vouching::own_limit(Anchor origin) const {
  const auto found = limits_.find(origin);
  return found == limits_.end() ? std::nullopt : std::optional(found->second);
}

void Vouching::note(NeighbourId neighbour, Anchor origin, Mark mark) {
  Mark& known = grown_to(by_[neighbour], origin);
  known = std::max(known, mark);
}

void Vouching::note(NeighbourId neighbour, Anchor origin, const Run& run) {
  if (run.lane != kLocations) return;
  if (run.vouched || (run.from <= by(neighbour, origin) && !run.skips_after(run.from))) {
    note(neighbour, origin, run.to);
  }
}

void Vouching::forget(Anchor origin) {
  limits_.erase(origin);
  for (std::vector<Mark>& marks : by_) {
    if (origin < marks.size()) marks[origin] = 0;
  }
}

}  // namespace tidemesh::table
