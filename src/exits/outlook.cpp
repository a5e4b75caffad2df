#include "exits/outlook.hpp"

#include <utility>

namespace tidemesh::exits {
namespace {

// A border that has been gone for longer is taken to have been removed, rather than cut off.
constexpr Duration kRemembered = 24h;
// By then a merge has brought every phone's location.
constexpr Duration kMergeTime = 10s;
constexpr Duration kRestartTime = 3s;

}  // namespace

void Outlook::meet_routers() {
  if (unmet_.empty()) return;
  std::set<uint32_t> reached{context_.id.hardware()};
  for (const RouterId id : mesh_.known()) {
    if (mesh_.next_hop(mesh_.find(id).value())) reached.insert(id.hardware());
  }
  std::erase_if(unmet_, [&](uint32_t router) { return reached.contains(router); });
  unmet_.shrink_to_fit();
}

bool Outlook::update() {
  meet_routers();
  const Time now = context_.now;
  bool changed = false;
  if (borders_.best(true)) last_best_ = borders_.best(true);
  for (const mesh::Borders::Entry& entry : borders_.all()) {
    if (!entry.anchor) continue;
    Known& known = known_[entry.exit];
    if (std::exchange(known.lost, kNever) != kNever) merged_until_ = now + kMergeTime;
    known.translates = entry.translates;
  }
  for (auto& [exit, known] : known_) {
    const mesh::Borders::Entry* entry = borders_.find(exit);
    if (entry == nullptr || !entry->anchor) known.lost = std::min(known.lost, now);
    const std::array serves{keeps(exit, false), keeps(exit, true)};
    changed = std::exchange(known.serves, serves) != serves || changed;
  }
  const Time oldest = known_.size() > 2 * mesh::kMaxBorders ? now : now - kRemembered;
  std::erase_if(known_, [&](const auto& each) { return each.second.lost <= oldest; });
  const auto lost = [](const auto& each) { return each.second.translates && !each.second.serves[1]; };
  // A few are nearly always missing, and a district with one border should not wrap for them.
  const bool cut_off = !unmet_.empty() && 4 * unmet_.size() >= seats_;
  const bool wraps = known_.size() > 1 || cut_off || std::ranges::any_of(known_, lost);
  return std::exchange(wraps_, wraps) != wraps || changed;
}

ExitChoice Outlook::choice() const {
  std::optional<ExitId> best = borders_.best(true);
  // A restart can hide every border while kernels still forward. A flow that left by the default route then
  // would not know its exit.
  const auto last = last_best_ ? known_.find(*last_best_) : known_.end();
  if (!best && known_.size() > 1 && last != known_.end() && last->second.lost != kNever &&
      context_.now < last->second.lost + kRestartTime)
    best = last_best_;
  // In a split nearly every guess is wrong, and they would fill the few links that are left.
  return {{borders_.best(false), best}, wraps_, divided()};
}

bool Outlook::hear_of(ExitId exit) {
  return known_.try_emplace(exit, Known{.translates = context_.settings.translates, .lost = context_.now})
      .second;
}

bool Outlook::binds(bool v4) const {
  if (known_.empty()) return v4 && context_.settings.translates;
  return v4 && std::ranges::any_of(known_, [](const auto& each) { return each.second.translates; });
}

bool Outlook::binds(bool v4, ExitId exit) const {
  const auto translates = [&](ExitId border) {
    const auto found = known_.find(border);
    return found != known_.end() ? v4 && found->second.translates : binds(v4);
  };
  // Its address would change as well if the exit that it moved to translated it.
  return translates(exit) || translates(borders_.best(v4).value_or(exit));
}

bool Outlook::keeps(ExitId exit, bool v4) const {
  const auto state = [&](ExitId border) { return borders_.find(border)->upstream.of(v4); };
  return borders_.serves(exit, v4) &&
         (binds(v4, exit) || state(exit) >= state(borders_.best(v4).value_or(exit)));
}

bool Outlook::divided() const {
  return binds(true) &&
         (context_.now < merged_until_ || !unmet_.empty() ||
          std::ranges::any_of(known_, [](const auto& each) { return each.second.lost != kNever; }));
}

}  // namespace tidemesh::exits
