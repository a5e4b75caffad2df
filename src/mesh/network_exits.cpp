#include "mesh/network_exits.hpp"

#include <set>

#include "base/private_ranges.hpp"

namespace tidemesh::mesh {
namespace {

using Entry = Borders::Entry;

bool usable(const Entry& entry) { return entry.anchor && entry.upstream.best() != Upstream::down; }

std::vector<const Entry*> best_first(const Borders& borders, bool v4) {
  std::vector<const Entry*> ranked;
  for (const Entry& entry : borders.all()) ranked.push_back(&entry);
  std::ranges::stable_sort(ranked, std::greater<>(), [&](const Entry* entry) {
    return std::tuple(borders.serves(entry->exit, v4), usable(*entry), entry->preference);
  });
  return ranked;
}

struct Listing {
  Prefix network;
  size_t rank;  // of its border
};

// In order of address, a network comes just before those that lie within it.
std::vector<Listing> listings_of(const std::vector<const Entry*>& ranked, bool v4) {
  std::vector<Listing> listings;
  for (size_t rank = 0; rank < ranked.size(); ++rank) {
    for (const Prefix& network : ranked[rank]->networks) {
      if (network.v4 == v4) listings.push_back({network, rank});
    }
  }
  std::ranges::sort(listings, {},
                    [](const Listing& each) { return std::tie(each.network.bytes, each.network.length); });
  return listings;
}

void add_family(NetworkExits& exits, const Borders& borders, bool v4) {
  const std::vector<const Entry*> ranked = best_first(borders, v4);
  // With several, connections would move, though a border that says so may only be restarting.
  const bool no_usual_exit = ranked.size() == 1 && ranked.front()->upstream.of(v4) == Upstream::down;
  std::vector<Listing> enclosing;  // each border's widest that holds this network
  std::set<size_t> holders;        // their ranks
  for (const auto& [network, rank] : listings_of(ranked, v4)) {
    for (; !enclosing.empty() && !enclosing.back().network.contains(network); enclosing.pop_back())
      holders.erase(enclosing.back().rank);
    if (holders.insert(rank).second) enclosing.push_back({network, rank});
    const Entry& best = *ranked[*holders.begin()];
    // The internet may lead to a public network too. A private one's border may only be restarting.
    const bool leads_there = usable(best) || best.upstream.best() == Upstream::down || is_private(network);
    const bool steered = holders.size() < ranked.size() ? leads_there : no_usual_exit;
    Stops& stops = exits[network] = {};
    if (!steered) continue;
    stops.opens = best.exit;
    for (const size_t holder : holders) {
      if (stops.borders.size() == Stops::kMost || (!stops.borders.empty() && !usable(*ranked[holder]))) break;
      stops.borders.push_back(ranked[holder]->exit);
      stops.revision += ranked[holder]->exit * 0x9e3779b1 >> 16 | 1;
    }
  }
}

}  // namespace

NetworkExits network_exits(const Borders& borders) {
  NetworkExits exits;
  for (const bool v4 : {true, false}) add_family(exits, borders, v4);
  return exits;
}

}  // namespace tidemesh::mesh
