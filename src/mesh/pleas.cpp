#include "mesh/routes.hpp"

// When no router nearby can help, a hail finds the way round, and the routes are then mended along that one
// way: a plea is a wish that follows the hail's lead. So a cut, which has no way round, costs no wishes and
// no discounts.
namespace tidemesh::mesh {
namespace {

// If any way round serves the routes behind a link, it nearly always leads to one of the nearest so many.
constexpr size_t kFirstHailed = 8;
// A long way round would serve every router along it, so if only so few are missing they have died.
constexpr size_t kFew = 4;
// Routers this many hops from a failure may have lost a link to it too.
constexpr int kMayShareFailure = 4;
constexpr Duration kLeastPleading = 60ms;
// A router that answers may have lost the same routes, so its lead is only worth a try.
constexpr uint8_t kMostGuesses = 2;

}  // namespace

Time Routes::hail(Anchor anchor, bool urgent) {
  missed_.push_back(anchor);
  // It may have answered another router already.
  if (lead(anchor)) on_lead(anchor);
  return hails_.hail(anchor, urgent);
}

void Routes::hail_nearest() {
  const auto nearness = [&](Anchor anchor) { return std::pair(routes_[anchor].distance.metric, anchor); };
  const std::span nearest(unhailed_.data(), std::min(unhailed_.size(), kFirstHailed));
  std::ranges::partial_sort(unhailed_, unhailed_.begin() + nearest.size(), {}, nearness);
  for (const Anchor anchor : nearest) hail(anchor, unhailed_.size() > kFew);
  pleading_.hailed = context_.now;
  unhailed_ = std::vector<Anchor>();
}

Audience Routes::hearers_of(NeighbourId neighbour) const {
  const auto offers = offers_.find(neighbour);
  return only(neighbour) | (offers == offers_.end() ? 0 : vicinity_.shared_with(offers->second.id));
}

void Routes::on_hail(NeighbourId neighbour, Anchor anchor, const Entry& hail) {
  if (!hails_.on_hail(neighbour, anchor, hail) || hail.scope + kMayShareFailure < Entry::kMaxScope) return;
  // An idle link would be long in showing it.
  if (const auto via = next_hop(anchor); via && via != neighbour) speaker_.doubt(*via, false);
}

void Routes::on_answer(NeighbourId neighbour, Anchor anchor, const Entry& answer) {
  // An answer by the very link that is to be avoided shows no way round. A router that is stopping may be the
  // only one.
  if (offers_.at(neighbour).suspect || (searches_.contains(anchor) && next_hop(anchor) == neighbour)) return;
  if (hails_.on_answer(neighbour, anchor, answer) && !searches_.empty()) on_lead(anchor);
  if (!given_up_.contains(anchor)) return;
  given_up_.erase(anchor);
  select(anchor);
}

void Routes::on_lead(Anchor anchor) {
  if (!lead(pleading_.guide)) pleading_.guide = anchor;
  pleading_.due = std::max(pleading_.until, context_.now);
}

std::optional<NeighbourId> Routes::lead(Anchor anchor) const {
  const auto lead = hails_.lead(anchor);
  const auto offers = lead ? offers_.find(*lead) : offers_.end();
  if (offers == offers_.end() || offers->second.paused || offers->second.suspect) return std::nullopt;
  return lead;
}

// The way to one missing router is most likely the way to all that were lost with it, so their pleas do not
// wait for answers of their own.
void Routes::follow_leads() {
  const Time now = context_.now;
  const Anchor guide = std::exchange(pleading_.guide, kSelf);
  pleading_.due = kNever;
  for (auto& [anchor, search] : searches_) {
    const Route& route = routes_[anchor];
    if (search.round <= kHailNearest || search.brief || !route.advertised) continue;
    const bool own = lead(anchor) && lead(anchor) != route.via;
    const Anchor toward = own ? anchor : guide;
    if (own ? hails_.answered_at(anchor) <= search.pleaded : !lead(guide) || search.guesses == kMostGuesses)
      continue;
    search.guesses += own ? 0 : 1;
    search.pleaded = now;
    plead(anchor, route.distance, toward, Pace::urgent, route.via.has_value());
    // A plea and its discounts go about twice as far as the hail and its answer did.
    pleading_.until = now + std::clamp(2 * (now - pleading_.hailed), kLeastPleading, kLongestRepair);
    if (search.due < pleading_.until) timers_.emplace(search.due = pleading_.until, anchor, Task::search);
  }
}

void Routes::plead(Anchor anchor, Distance bound, Anchor guide, Pace pace, bool voluntary) {
  const NeighbourId ahead = lead(guide).value();
  const bool urgent = pace == Pace::urgent;
  context_.count("mesh.pleas");
  missed_.push_back(anchor);
  publisher_.ask({.kind = Entry::Kind::plea,
                  .anchor = anchor,
                  .urgent = urgent,
                  .voluntary = voluntary,
                  .asked = tag_of(offers_.at(ahead).id, Entry::Kind::plea),
                  .guide = guide == anchor ? kSelf : guide,
                  .distance = bound},
                 urgent ? only(ahead) : 0);
}

void Routes::on_plea(NeighbourId neighbour, Anchor anchor, Distance bound, Anchor guide, Pace pace,
                     bool voluntary) {
  if (anchor >= end()) return;
  const Distance own = routes_[anchor].distance;
  if (anchor == kSelf || lead(guide).value_or(neighbour) == neighbour ||
      (next_hop(anchor) && strictly_better(own, bound)))
    return help(neighbour, anchor, bound, pace);
  Plea& plea = from_next_hop_[anchor];
  plea = {bound, bound, context_.now, pace, voluntary, false, plea.askers | only(neighbour)};
  expire_at_ = std::min(expire_at_, context_.now + kPleaLifetime);
  select(anchor);
  if (!from_next_hop_.contains(anchor)) return;
  // A router that is starved itself may need more than it is asked for.
  const bool stricter = !own.retraction() && strictly_better(own, tightened(bound));
  plead(anchor, stricter ? own : tightened(bound), guide, pace, voluntary);
}

}  // namespace tidemesh::mesh
