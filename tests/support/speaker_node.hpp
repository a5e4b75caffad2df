#pragma once

#include <gtest/gtest.h>

#include "support/network.hpp"

namespace tidemesh::test {

// A Speaker, and a record of what its listener heard.
struct Node : babel::Speaker::Listener {
  Node(Context& context, const Key& entropy) : speaker(context, *this, entropy) {}

  Time poll() {
    speaker.poll();
    return speaker.flush();
  }

  void on_neighbour_up(babel::NeighbourId neighbour, RouterId id) override {
    EXPECT_TRUE(up.emplace(neighbour, id).second);
    costs[neighbour] = speaker.cost(neighbour);
  }
  void on_neighbour_down(babel::NeighbourId neighbour) override {
    EXPECT_EQ(up.erase(neighbour), 1);
    ++downs;
  }
  void on_cost_changed(babel::NeighbourId neighbour) override {
    cost_changes += std::exchange(costs[neighbour], speaker.cost(neighbour)) != speaker.cost(neighbour);
  }
  void on_message(babel::NeighbourId neighbour, Bytes message, bool multicast) override {
    EXPECT_TRUE(up.contains(neighbour));
    (multicast ? multicasts : unicasts).emplace_back(message.begin(), message.end());
  }
  void on_rival_origin(const Prefix& prefix, RouterId) override { rivals.push_back(prefix); }

  babel::Speaker speaker;
  std::map<babel::NeighbourId, RouterId> up;
  std::map<babel::NeighbourId, uint16_t> costs;
  int downs = 0;
  int cost_changes = 0;
  std::vector<Buffer> unicasts;
  std::vector<Buffer> multicasts;
  std::vector<Prefix> rivals;
};

using Net = Network<Node>;

inline bool both_up(const Net& net) { return net.peek(0).up.size() == 1 && net.peek(1).up.size() == 1; }
inline bool both_down(const Net& net) { return net.peek(0).up.empty() && net.peek(1).up.empty(); }

// Two routers that have been neighbours for a while.
inline Net pair(const Wire& wire = {}, uint64_t seed = 1, const Settings& settings = default_settings()) {
  Net net(2, seed, settings);
  net.link(0, 1, wire);
  net.run(5s);
  EXPECT_TRUE(both_up(net));
  return net;
}

}  // namespace tidemesh::test
