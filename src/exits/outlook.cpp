#include "exits/outlook.hpp"

#include <utility>

namespace tidemesh::exits {
namespace {

// A border that has been gone for longer is taken to have been removed, rather than cut off.
constexpr Duration kRemembered = 24h;
// By then a merge has brought every phone's location.
constexpr Duration kMergeTime = 10s;

}  // namespace

bool Outlook::update() {
  const Time now = context_.now;
  bool changed = false;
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
  const bool wraps = known_.size() > 1 || std::ranges::any_of(known_, lost);
  return std::exchange(wraps_, wraps) != wraps || changed;
}

bool Outlook::binds(bool v4) const {
  return v4 && std::ranges::any_of(known_, [](const auto& each) { return each.second.translates; });
}

bool Outlook::binds(bool v4, ExitId exit) const {
  const auto found = known_.find(exit);
  return found != known_.end() ? v4 && found->second.translates : binds(v4);
}

bool Outlook::keeps(ExitId exit, bool v4) const {
  const auto state = [&](ExitId border) { return borders_.find(border)->upstream.of(v4); };
  return borders_.serves(exit, v4) &&
         (binds(v4, exit) || state(exit) >= state(borders_.best(v4).value_or(exit)));
}

bool Outlook::divided() const {
  return binds(true) && (context_.now < merged_until_ || std::ranges::any_of(known_, [](const auto& each) {
                           return each.second.lost != kNever;
                         }));
}

}  // namespace tidemesh::exits
