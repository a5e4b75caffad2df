#include "babel/route_table.hpp"

namespace tidemesh::babel {

Route* Destination::route_from(NeighbourId neighbour) {
  const auto found = std::ranges::find(routes, neighbour, &Route::neighbour);
  return found == routes.end() ? nullptr : &*found;
}

Source* Destination::source_of(RouterId id) {
  for (Source& source : sources) {
    if (source.origin == id) return &source;
  }
  return nullptr;
}

bool Destination::is_feasible(const Route& route) {
  const Source* source = source_of(route.origin);
  return source ? feasible(route.distance, source->feasibility) : sources.size() < kMaxSources;
}

void Destination::advertise(RouterId id, Distance distance, RouterId self, Uptime now) {
  // Updates are not repeated, so a source ages only once it is no longer advertised. Our own outlives
  // everyone else's copy: if the prefix returns here, its seqno must start above theirs.
  if (Source* old = advertised.retraction() ? nullptr : source_of(origin)) {
    // Only the uplinks leave a trail. A stock router that returns with a lower seqno is refused for as long
    // as its source stands.
    const bool trails = prefix.length == 0 && origin == kUplinks;
    old->expires = now + (origin == self ? 2 : 1) * (trails ? kDefaultSourceLifetime : kSourceLifetime);
  }
  advertised = distance;
  if (distance.retraction()) return;
  origin = id;

  Source* source = source_of(id);
  if (!source) source = &sources.emplace_back(Source{id, distance});
  if (strictly_better(distance, source->feasibility)) source->feasibility = distance;
  source->expires = kForever;
}

size_t RouteTable::Hash::operator()(const Prefix& prefix) const {
  Reader bytes(prefix.bytes);
  const uint64_t high = bytes.u64();
  return mix(mix(high + prefix.length) + bytes.u64());
}

std::optional<RouteTable::Index> RouteTable::find(const Prefix& prefix) const {
  const auto found = index_.find(prefix);
  return found == index_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<RouteTable::Index> RouteTable::find_or_add(const Prefix& prefix) {
  if (const auto found = find(prefix)) return found;
  if (size() == kMaxPrefixes) return std::nullopt;
  if (gaps_.empty()) {
    gaps_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const Index index = gaps_.back();
  gaps_.pop_back();
  slots_[index] = {.prefix = prefix, .live = true};
  index_.emplace(prefix, index);
  return index;
}

void RouteTable::erase(Index index) {
  index_.erase(slots_[index].prefix);
  slots_[index] = {};
  gaps_.push_back(index);
}

}  // namespace tidemesh::babel
