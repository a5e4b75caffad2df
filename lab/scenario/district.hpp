#pragma once

#include "base/random.hpp"
#include "scenario/generate.hpp"

// The routers and links of generated scenarios.
namespace tidemesh::lab {

void draw_district(Scenario& scenario, Shape shape, uint32_t routers, Random& random);

// What a map says of a router, beyond its RouterSpec.
struct MapNode {
  std::string name;  // its label and id, in quotes
  double phones = 0;
  bool heard = true;
};

// Reads a NetJSON NetworkGraph as it is. Throws BadInput.
std::vector<MapNode> read_netjson(Scenario& scenario, std::istream& in, const std::string& source,
                                  Random& random);
// The same, but it makes up the positions and uplinks that a run needs.
void import_district(Scenario& scenario, const std::string& path, Random& random);

// A radio link of the usual qualities.
LinkSpec draw_link(RouterIndex a, RouterIndex b, Random& random);
// Makes 2% of the routers uplinks, and at least one.
void draw_uplinks(Scenario& scenario, Random& random);

// The links whose loss leaves two connected sides, the first with about `share` of the routers. The cut
// slants until it crosses `at_least` links, if it can.
std::vector<LinkIndex> find_cut(const Scenario& scenario, double share, size_t at_least);
// The links that leave a group of routers.
std::vector<LinkIndex> border_of(const Scenario& scenario, const std::vector<RouterIndex>& group);
// The `count` routers fewest hops from `centre`, nearest first.
std::vector<RouterIndex> routers_around(const Scenario& scenario, RouterIndex centre, size_t count);

double metres_between(const RouterSpec& a, const RouterSpec& b);
inline double uniform(Random& random, double low, double high) {
  return low + (high - low) * random.fraction();
}

template <typename Range>
auto pick(const Range& range, Random& random) {
  return range[random.below(range.size())];
}

}  // namespace tidemesh::lab
