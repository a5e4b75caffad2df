#include "roaming/station.hpp"

namespace tidemesh::roaming {

Addresses Station::in_hand() const {
  Addresses addresses = use.won();
  std::ranges::copy_if(routed, std::back_inserter(addresses), [&](Ipv4 each) { return on_credit(each); });
  return addresses;
}

// A lease that lapses here may have been renewed across a split, so its address stays on credit.
std::optional<Ipv4> Station::address_in_use() const {
  if (const auto presumed = use.presumed()) return presumed;
  const Addresses kept = use.unconfigured() ? Addresses{} : in_hand();
  return kept.empty() ? std::nullopt : std::optional(kept.front());
}

std::optional<Ipv4> Station::address_hosted() const {
  if (routed.empty()) return std::nullopt;
  const auto in_use = address_in_use();
  if (in_use && has_route(*in_use)) return in_use;
  // Its route is only in doubt. To be told of another prefix would make it give this one up.
  if (in_use && !use.standing(*in_use).barred()) return std::nullopt;
  return routed.front();
}

}  // namespace tidemesh::roaming
