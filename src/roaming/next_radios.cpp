#include "roaming/next_radios.hpp"

namespace tidemesh::roaming {
namespace {

// The weight of the latest roam. A router that no other phone follows one to is forgotten 44 roams later.
constexpr double kLatest = 1.0 / 64;
constexpr double kLeastShare = kLatest / 2;
// More than are listed, since some have no radio.
constexpr size_t kNearest = NextRadios::kListedRouters + 2;
constexpr Duration kSoon = 500ms;
constexpr Duration kFirstRetry = 2s;
constexpr unsigned kMostDoublings = 9;
// A router tells those that it knows when its radios change, but it may have forgotten this one.
constexpr Duration kRefresh = 10min;

}  // namespace

void NextRadios::set_own(std::vector<Radio> radios) {
  radios.resize(std::min(radios.size(), kRadiosEach));
  if (radios == own_) return;
  own_ = std::move(radios);
  refreshed_ = context_.now;
  for (auto& [hardware, known] : known_) known.ask_at = {};
  review();
}

void NextRadios::on_phone_left_for(RouterId router) {
  if (own_.empty() || router.hardware() == context_.id.hardware()) return;
  const bool stale = context_.now > refreshed_ + kRefresh;
  if (stale) refreshed_ = context_.now;
  for (auto& [hardware, known] : known_) {
    known.share = known.share < kLeastShare ? 0 : known.share * (1 - kLatest);
    if (stale) known.ask_at = {};
  }
  note(router).share += kLatest;
  review_within(kSettling);
}

void NextRadios::on_message(RouterId from, const Told& told) {
  const auto unfit = [](const Radio& radio) { return radio.ssid.size() > Radio::kLongestSsid; };
  if (told.radios.size() > kRadiosEach || std::ranges::any_of(told.radios, unfit))
    return context_.count("malformed_messages");
  Known& known = note(from);
  known.radios = told.radios;
  if (told.wants_answer) {
    mesh_.send_routed(from, encode(Told{own_}));
  } else {
    known.ask_at = kNever;
    known.attempts = 0;
  }
  review_within(kSoon);
}

NextRadios::Known& NextRadios::note(RouterId id) {
  const auto worth = [](const auto& each) { return std::pair(each.second.share, each.second.wanted_at); };
  if (known_.size() == kKnownRouters && !known_.contains(id.hardware()))
    known_.erase(std::ranges::min_element(known_, {}, worth));
  Known& known = known_[id.hardware()];
  if (known.id != id) known = {id, std::move(known.radios), known.share};
  known.wanted_at = context_.now;
  return known;
}

std::vector<RouterId> NextRadios::candidates() const {
  const auto share_of = [&](RouterId id) {
    const auto known = known_.find(id.hardware());
    return known == known_.end() ? 0 : known->second.share;
  };
  std::vector<RouterId> ids;
  // A router that is restarting has two runs, of which one will do.
  const auto add = [&](RouterId id) {
    if (id.hardware() != context_.id.hardware() &&
        std::ranges::count(ids, id.hardware(), &RouterId::hardware) == 0)
      ids.push_back(id);
  };
  for (const RouterId id : mesh_.known()) {
    if (share_of(id) > 0 && mesh_.next_hop(mesh_.find(id).value())) add(id);
  }
  std::ranges::stable_sort(ids, std::greater(), share_of);
  for (const Anchor anchor : mesh_.nearest(kNearest)) add(mesh_.id_of(anchor));
  return ids;
}

void NextRadios::review_within(Duration delay) {
  if (!own_.empty() && context_.now + delay < review_.due())
    context_.after(review_, delay, [this] { review(); });
}

void NextRadios::review() {
  list_.clear();
  size_t listed = 0;
  for (const RouterId id : candidates()) {
    const std::vector<Radio>& radios = note(id).radios;
    if (!radios.empty() && listed++ < kListedRouters) list_.insert(list_.end(), radios.begin(), radios.end());
  }
  for (auto& [hardware, known] : known_) {
    const std::optional<Anchor> anchor = mesh_.find(known.id);
    if (known.ask_at == kNever || !anchor || !mesh_.next_hop(*anchor)) continue;
    if (known.ask_at <= context_.now) {
      context_.count("radio_questions");
      mesh_.send_routed(*anchor, encode(Told{own_, true}));
      known.ask_at = context_.now + kFirstRetry * (1 << std::min(known.attempts++, kMostDoublings));
    }
    review_within(known.ask_at - context_.now);
  }
}

}  // namespace tidemesh::roaming
