#pragma once

#include <queue>
#include <tuple>

#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// Dijkstra's search. The caller offers the sources, and then the ways on from each router that it is given.
template <typename Cost, typename... Via>
class NearestFirst {
 public:
  // A way's cost, its end, and whatever the caller wants back. Ties go by the same order.
  using Offer = std::tuple<Cost, RouterIndex, Via...>;

  explicit NearestFirst(size_t routers) : reached_(routers) {}

  void offer(Cost cost, RouterIndex router, Via... via) {
    if (!reached_[router]) offers_.emplace(cost, router, via...);
  }

  // The best way to the nearest router that has not been given yet.
  std::optional<Offer> next() {
    for (; !offers_.empty(); offers_.pop()) {
      const RouterIndex router = std::get<1>(offers_.top());
      if (reached_[router]) continue;
      reached_[router] = true;
      return offers_.top();
    }
    return std::nullopt;
  }

 private:
  std::priority_queue<Offer, std::vector<Offer>, std::greater<>> offers_;
  std::vector<bool> reached_;
};

}  // namespace tidemesh::lab
