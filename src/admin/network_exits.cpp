#include "admin/network_exits.hpp"

#include "base/private_ranges.hpp"

namespace tidemesh::admin {
namespace {

using Entry = mesh::Borders::Entry;

bool usable(const Entry& entry) { return entry.anchor && entry.upstream.best() != Upstream::down; }

std::optional<ExitId> exit_for(const Prefix& network, const mesh::Borders& borders) {
  const auto has_it = [&](const Entry& entry) {
    return std::ranges::any_of(entry.networks, [&](const Prefix& each) { return each.contains(network); });
  };
  if (std::ranges::all_of(borders.all(), has_it)) return std::nullopt;
  const auto rank = [&](const Entry& entry) {
    return std::tuple(has_it(entry), borders.serves(entry.exit, network.v4), usable(entry), entry.preference);
  };
  const Entry& best = *std::ranges::max_element(borders.all(), {}, rank);
  // The internet may lead to a public network too. A private one's border may only be restarting.
  return usable(best) || is_private(network) ? std::optional(best.exit) : std::nullopt;
}

}  // namespace

NetworkExits network_exits(const mesh::Borders& borders) {
  NetworkExits exits;
  for (const Entry& entry : borders.all()) {
    for (const Prefix& network : entry.networks) exits[network];
  }
  for (auto& [network, exit] : exits) exit = exit_for(network, borders);
  return exits;
}

}  // namespace tidemesh::admin
