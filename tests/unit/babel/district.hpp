#pragma once

#include "support/speaker_node.hpp"

namespace tidemesh::test {

inline constexpr Prefix kDefault{};
inline Prefix phone(uint32_t number) { return Prefix::of(Ipv4{0x64400002 + number}, 32); }

using Edges = std::vector<std::pair<size_t, size_t>>;

// Joins each router to the one before it, and to some of the few before that.
inline Edges link_strip(Net& net, Random& random, size_t reach, double density) {
  Edges edges;
  for (size_t b = 1; b < net.size(); ++b) {
    for (size_t a = b > reach ? b - reach : 0; a < b; ++a) {
      if (a + 1 != b && !random.chance(density)) continue;
      net.link(a, b, {.delay = random.between(1ms, 4ms)});
      const bool bad = random.chance(0.2);
      for (Wire* wire : {&net.wire(a, b), &net.wire(b, a)})
        wire->loss = (bad ? 0.2 : 0) + random.fraction() / 10;
      edges.emplace_back(a, b);
    }
  }
  return edges;
}

inline constexpr size_t kLoop = -1;

// Follows the forwarding tables over working links, and gives the router where they end.
inline size_t follow(Net& net, size_t from, const Prefix& prefix) {
  for (size_t hops = 0; hops <= net.size(); ++hops) {
    if (!net.running(from)) return from;
    const auto route = net.host(from).prefixes.find(prefix);
    if (route == net.host(from).prefixes.end()) return from;
    const std::optional<NextHop> via = route->second;
    if (!via || !net.wire(from, router_at(via->address)).up) return from;
    from = router_at(via->address);
  }
  return kLoop;
}

// Whether packets from every running router end at one of the origins.
inline bool all_reach(Net& net, const Prefix& prefix, const std::vector<size_t>& origins) {
  for (size_t i = 0; i < net.size(); ++i) {
    if (net.running(i) && std::ranges::count(origins, follow(net, i, prefix)) == 0) return false;
  }
  return true;
}

inline bool any_loop(Net& net, const Prefix& prefix) {
  for (size_t i = 0; i < net.size(); ++i) {
    if (follow(net, i, prefix) == kLoop) return true;
  }
  return false;
}

inline uint64_t total(Net& net, std::string_view counter) {
  uint64_t sum = 0;
  for (size_t i = 0; i < net.size(); ++i) sum += net.running(i) ? net.context(i).counters[counter] : 0;
  return sum;
}

}  // namespace tidemesh::test
