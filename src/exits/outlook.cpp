#include "exits/outlook.hpp"

#include <utility>

#include "base/private_ranges.hpp"
#include "exits/waits.hpp"

namespace tidemesh::exits {
namespace {

// By then a merge has brought every phone's location.
constexpr Duration kMergeTime = 10s;
constexpr Duration kRestartTime = 3s;
// The routes of one merge come this close together. Phones must have a way out within two seconds.
constexpr Duration kSettleTime = 1s;
// A phone repeats its SYN after a second, and idle times are known only to a second.
constexpr Duration kSynRepeated = 2s;
// By then every connection that a border has lost has been prodded, and refused.
constexpr Duration kTimeToRefuse = 40s;

std::optional<Prefix> peer_of(const Flow& flow) {
  return flow.ends ? std::optional(Prefix::of(flow.ends->peer, 32)) : std::nullopt;
}

}  // namespace

void Outlook::note_ways_out() {
  const std::optional<ExitId> best = borders_.best(true);
  if (best) last_best_ = best;
  best_since_ = best ? std::min(best_since_, context_.now) : kNever;
  routed_since_ = borders_.has_default_route() ? std::min(routed_since_, context_.now) : kNever;
  stranded_ = !best && routed_since_ == kNever && !context_.restarting && binds(true);
}

bool Outlook::update() {
  const Time now = context_.now;
  // The kernel does not say when it adds a flow, and with no way out each must begin its wait.
  bool changed = stranded_;
  note_ways_out();
  network_exits_ = mesh::network_exits(borders_);
  for (const mesh::Borders::Entry& entry : borders_.all()) {
    if (!entry.anchor) continue;
    if (!known_.contains(entry.exit)) reaches_.clear();
    Known& known = known_[entry.exit];
    if (std::exchange(known.lost, kNever) != kNever) {
      merged_until_ = now + kMergeTime;
      reaches_.clear();
    }
    changed = std::exchange(known.networks, entry.networks) != entry.networks || changed;
    const std::optional<RouterId> last = std::exchange(known.run, entry.run);
    const uint16_t epoch = last == entry.run ? known.epoch : 0;
    known.epoch = std::max(epoch, entry.upstream.epoch);
    if (last && (known.epoch > epoch || !entry.run.continues(*last))) {
      known.forgot = now;
      changed = true;
    }
  }
  reaches_.insert(reach());
  for (auto& [exit, known] : known_) {
    const bool word = translates(exit);
    changed = std::exchange(known.translates, word) != word || changed;
  }
  for (auto& [exit, known] : known_) {
    const mesh::Borders::Entry* entry = borders_.find(exit);
    if (entry == nullptr || !entry->anchor) known.lost = std::min(known.lost, now);
    const std::array serves{keeps(exit, false), keeps(exit, true)};
    changed = std::exchange(known.serves, serves) != serves || changed;
    const std::array trusted{trusts(exit, false), trusts(exit, true)};
    changed = std::exchange(known.trusted, trusted) != trusted || changed;
    const std::array welcome{welcomes(exit, false), welcomes(exit, true)};
    changed = std::exchange(known.welcome, welcome) != welcome || changed;
  }
  const Time oldest = known_.size() > 2 * mesh::kMaxBorders ? now : now - mesh::Standings::kKeptOutOfReach;
  std::erase_if(known_, [&](const auto& each) { return each.second.lost <= oldest; });
  const auto lost = [](const auto& each) { return each.second.translates && !each.second.serves[1]; };
  const size_t hearsay =
      std::ranges::count_if(borders_.absent(), [&](ExitId exit) { return !known_.contains(exit); });
  const bool wraps =
      known_.size() + hearsay > 1 || now <= unnamed_until_ || std::ranges::any_of(known_, lost);
  return std::exchange(wraps_, wraps) != wraps || changed || stranded_;
}

ExitChoice Outlook::choice() const {
  // In a split nearly every guess is wrong, and they would fill the few links that are left.
  ExitChoice choice{{borders_.best(false), borders_.best(true)}, wraps_, divided()};
  choice.translates = context_.settings.translates;
  const auto last = last_best_ ? known_.find(*last_best_) : known_.end();
  const bool last_is_lost = last != known_.end() && last->second.lost != kNever;
  if (choice.best[1] || (last_best_ ? known_.size() : borders_.absent().size()) < 2) return choice;
  if (last_is_lost && context_.now < last->second.lost + kRestartTime) {
    // A restart can hide every border while kernels still forward.
    choice.best[1] = last_best_;
  } else if (routed_since_ > context_.now - kSettleTime) {
    // At a merge the default route swings from border to border. One that lasts with none in reach leads
    // through a stock Babel router.
    choice.last = last_best_ ? last_best_ : borders_.absent().front();
  }
  return choice;
}

std::optional<ExitId> Outlook::best_for(const Flow& flow) const {
  const std::optional<Prefix> peer = peer_of(flow);
  const std::optional<ExitId> exit = peer ? mesh::exit_toward(network_exits_, *peer) : std::nullopt;
  return exit ? exit : borders_.best(flow.v4());
}

bool Outlook::ends_behind_its_exit(const Flow& flow) const {
  const mesh::Borders::Entry* exit = flow.exit ? borders_.find(*flow.exit) : nullptr;
  const std::optional<Prefix> peer = peer_of(flow);
  return exit != nullptr && exit->anchor && peer &&
         std::ranges::any_of(exit->networks, [&](const Prefix& each) { return each.contains(*peer); });
}

bool Outlook::ends_behind_others(const Flow& flow) const {
  const std::optional<Prefix> peer = peer_of(flow);
  return peer && mesh::exit_toward(network_exits_, *peer) && is_private(*peer) && !ends_behind_its_exit(flow);
}

bool Outlook::hear_of(std::optional<ExitId> exit) {
  if (!exit) {
    unnamed_until_ = context_.now + Waits::kPatience;
    return !wraps_;
  }
  return known_.try_emplace(*exit, Known{.translates = translates(*exit), .lost = context_.now}).second;
}

// With no word of the border's own, its flows wait, since a move could not be undone.
bool Outlook::translates(ExitId exit) const {
  const auto told = borders_.remembered().find(exit);
  if (told != borders_.remembered().end()) return told->second.translates;
  const auto known = known_.find(exit);
  return known == known_.end() || known->second.translates;
}

bool Outlook::binds(bool v4) const {
  if (known_.empty() && borders_.remembered().empty()) return v4 && context_.settings.translates;
  const auto translates = [](const auto& each) { return each.second.translates; };
  return v4 &&
         (std::ranges::any_of(known_, translates) || std::ranges::any_of(borders_.remembered(), translates));
}

bool Outlook::binds(bool v4, ExitId exit) const {
  // Its address would change as well if the exit that it moved to translated it.
  return v4 && (translates(exit) || translates(borders_.best(v4).value_or(exit)));
}

bool Outlook::works(std::optional<ExitId> exit, bool v4) const {
  return exit && borders_.serves(*exit, v4) && borders_.find(*exit)->upstream.of(v4) == Upstream::working;
}

bool Outlook::keeps(ExitId exit, bool v4) const {
  return binds(v4, exit) ? borders_.serves(exit, v4) : trusts(exit, v4);
}

bool Outlook::trusts(ExitId exit, bool v4) const {
  const auto state = [&](ExitId border) { return borders_.find(border)->upstream.of(v4); };
  return borders_.serves(exit, v4) && state(exit) >= state(borders_.best(v4).value_or(exit));
}

bool Outlook::welcomes(ExitId exit, bool v4) const {
  const auto rank = [&](ExitId border) { return borders_.find(border)->rank(v4); };
  return borders_.serves(exit, v4) && rank(exit) >= rank(borders_.best(v4).value_or(exit));
}

Time Outlook::forgot_at(ExitId exit) const {
  const auto found = known_.find(exit);
  return found != known_.end() ? found->second.forgot : Time::min();
}

bool Outlook::has_lately_forgotten(ExitId exit) const {
  return translates(exit) && forgot_at(exit) > context_.now - kTimeToRefuse;
}

bool Outlook::divided() const { return binds(true) && (context_.now < merged_until_ || lacks_border()); }

bool Outlook::long_divided() const {
  return context_.now >= merged_until_ && std::ranges::none_of(borders_.all(), [&](const auto& border) {
           return !border.anchor && border.lost > context_.now - Waits::kPatience;
         });
}

bool Outlook::lacks_border() const {
  const auto known_only_by_its_flows = [&](const auto& each) {
    return each.second.lost != kNever && context_.may_be_border(each.first) &&
           !borders_.remembered().contains(each.first);
  };
  return !borders_.absent().empty() || std::ranges::any_of(known_, known_only_by_its_flows);
}

uint16_t Outlook::reach() const {
  uint32_t digest = 0;
  for (const mesh::Borders::Entry& entry : borders_.all()) {
    if (entry.anchor) digest = (digest + entry.exit + 1) * 0x9e3779b1;
  }
  return digest % UINT16_MAX + 1;
}

bool Outlook::reaches_beyond(uint16_t earlier) const {
  return earlier != reach() && !(reaches_.contains(earlier) && reaches_.contains(reach()));
}

Time Outlook::settles_at() const {
  return best_since_ != kNever && lacks_border() ? best_since_ + kSettleTime : Time::min();
}

bool Outlook::doubts(const Flow& flow, Time arrived) const {
  if (!flow.opening || !flow.tcp() || flow.overflow() || !flow.exit || !binds(flow.v4())) return false;
  return !trusts(*flow.exit, flow.v4()) ||
         (flow.idle > context_.now - arrived + kSynRepeated && lacks_border());
}

}  // namespace tidemesh::exits
