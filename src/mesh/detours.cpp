#include "mesh/routes.hpp"

// While a link is suspect, and then until its routes are mended, their packets are sent by a list of hops to
// the router that the neighbour would have given them to. So they only skip a step of their own path, on
// which distances fall.
namespace tidemesh::mesh {
namespace {

// The forwarding tables give up all their detours unless one is set again soon.
constexpr Duration kRenewal = 50ms;

}  // namespace

// Plain routes to phones are Babel's, which have no detours.
bool Routes::anchored() const { return context_.settings.routes == RouteMode::anchored; }

void Routes::on_links(Bytes list) {
  vicinity_.on_list(list);
  detours_outdated_ = !detours_.empty();
}

void Routes::on_onward(NeighbourId neighbour, Anchor anchor, LinkNumber link) {
  grown_to(offers_.at(neighbour).onwards, anchor) = link;
  choose_detour(anchor);
}

void Routes::name_onward(Anchor anchor) {
  const auto via = routes_[anchor].via;
  if (via && publisher_.onward(anchor) == number_of(*via)) return;
  const bool named =
      via && anchored() && settled(anchor) && routes_[anchor].advertised && !context_.restarting;
  publisher_.name_onward(anchor, named ? number_of(*via) : 0);
}

std::vector<Vicinity::Link> Routes::good_links(bool even_suspect) const {
  std::vector<Vicinity::Link> links;
  for (const auto& [neighbour, offers] : offers_) {
    if (offers.cost < kDyingHop && (even_suspect || !offers.suspect))
      links.push_back({offers.id.hardware(), number_of(neighbour)});
  }
  return links;
}

uint8_t Routes::slot_of(LinkNumber link, LinkNumber onward) const {
  const auto found = std::ranges::find_if(
      detours_, [&](const Detour& way) { return way.link == link && way.onward == onward; });
  return found != detours_.end() ? found - detours_.begin() + 1 : 0;
}

// Replaces the neighbour's detours. One that goes on keeps its slot.
void Routes::set_detours(NeighbourId neighbour, const std::vector<Detour>& ways) {
  Forwarding& forwarding = context_.host.forwarding();
  for (size_t index = 0; index < detours_.size(); ++index) {
    const Detour& old = detours_[index];
    if (old.link != number_of(neighbour) || std::ranges::count(ways, old.onward, &Detour::onward) > 0)
      continue;
    detours_[index] = {};
    forwarding.set_detour(index + 1, {});
  }
  const auto choose_all = [&] {
    for (Anchor anchor = 1; anchor < end(); ++anchor) choose_detour(anchor);
  };
  choose_all();  // before a freed slot is given another end
  for (const Detour& way : ways) {
    uint8_t slot = slot_of(way.link, way.onward);
    if (slot == 0 && detours_.size() + 1 < Detour::kSlots) detours_.emplace_back();
    if (slot == 0) slot = slot_of(0, 0);
    if (slot == 0) continue;
    detours_[slot - 1] = way;
    forwarding.set_detour(slot, way);
  }
  while (!detours_.empty() && detours_.back().link == 0) detours_.pop_back();
  if (!ways.empty()) choose_all();
}

void Routes::open_detours(NeighbourId neighbour) {
  if (!anchored() || !installing_ || context_.restarting) return;
  Offers& offers = offers_.at(neighbour);
  const auto ways = vicinity_.ways_round(number_of(neighbour), offers.id, good_links(false));
  if (!std::exchange(offers.bypassed, true) && !ways.empty()) context_.count("mesh.detours");
  set_detours(neighbour, ways);
}

void Routes::close_detours(NeighbourId neighbour) {
  Offers& offers = offers_.at(neighbour);
  offers.detours_end = kNever;
  if (std::exchange(offers.bypassed, false)) set_detours(neighbour, {});
}

void Routes::choose_detour(Anchor anchor) {
  Route& route = routes_[anchor];
  const auto hop = route.via ? route.via : route.trail;
  uint8_t slot = 0;
  if (const auto offers = hop && !detours_.empty() ? offers_.find(*hop) : offers_.end();
      offers != offers_.end() && offers->second.bypassed && route.advertised) {
    slot = slot_of(number_of(*hop), offers->second.onward(anchor));
    if (slot == 0) slot = slot_of(number_of(*hop), 0);
  }
  if (std::exchange(route.detour, slot) != slot) context_.host.forwarding().detour_anchor(anchor, slot);
}

Time Routes::poll_detours() {
  if (!anchored()) return kNever;
  vicinity_.poll();
  const bool outdated = std::exchange(detours_outdated_, false);
  Time due = kNever;
  for (auto& [neighbour, offers] : offers_) {
    if (offers.detours_end <= context_.now) close_detours(neighbour);
    if (outdated && offers.bypassed) open_detours(neighbour);
    due = std::min(due, offers.detours_end);
  }
  if (detours_.empty()) return due;
  context_.host.forwarding().set_detour(detours_.size(), detours_.back());
  return std::min(due, context_.now + kRenewal);
}

}  // namespace tidemesh::mesh
