#include "sim/detours.hpp"

namespace tidemesh::lab {
namespace {

bpf::Itinerary itinerary_of(Bytes option) {
  Reader in(option);
  return {in.u32(), {in.u64(), in.u64()}};
}

}  // namespace

void Detours::choose(Anchor anchor, uint8_t slot) {
  if (anchor >= slots_.size()) slots_.resize(anchor + 1);
  slots_[anchor] = slot;
}

std::optional<Detours::Step> Detours::step(const bpf::Itinerary& itinerary) const {
  const auto to = links_.at(itinerary.hops.first());
  if (!to) return std::nullopt;
  const bpf::HopList rest = itinerary.hops.rest();
  Writer out;
  return Step{*to, out.u32(itinerary.end).u64(rest.high).u64(rest.low).take()};
}

std::optional<Detours::Step> Detours::begin(Anchor anchor) const { return step(way_for(anchor)); }

std::optional<uint32_t> Detours::end_for(Anchor anchor) const {
  return way_for(anchor).hops.first() != 0 ? std::optional(way_for(anchor).end) : std::nullopt;
}

std::optional<Detours::Step> Detours::go_on(Bytes option) const { return step(itinerary_of(option)); }

bool Detours::ends_at(Bytes option, uint32_t router) {
  const bpf::Itinerary itinerary = itinerary_of(option);
  return itinerary.hops.first() == 0 && itinerary.end == router;
}

}  // namespace tidemesh::lab
