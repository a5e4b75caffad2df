#pragma once

#include <cstdint>
#include <vector>

namespace tidemesh::lab {

// The greatest flow from a source to a sink, by Dinic's algorithm. Other nodes count from 0.
class MaxFlow {
 public:
  explicit MaxFlow(uint32_t nodes) : source(nodes), sink(nodes + 1), first_(nodes + 2, kNoArc) {}

  void add(uint32_t from, uint32_t to, double capacity);
  // Sends all that still fits, and returns how much that was.
  double fill();
  // After fill(): the node is on the source's side of a least cut.
  bool could_get_more(uint32_t node) const { return depth_[node] != kUnreached; }

  const uint32_t source;
  const uint32_t sink;

 private:
  static constexpr uint32_t kNoArc = UINT32_MAX;
  static constexpr uint32_t kUnreached = UINT32_MAX;

  // Arcs 2n and 2n + 1 are each other's way back.
  struct Arc {
    uint32_t to;
    uint32_t next;  // from the same node
    double spare;
  };

  void find_depths();
  double push(uint32_t node, double most);

  std::vector<Arc> arcs_;
  std::vector<uint32_t> first_;
  std::vector<uint32_t> untried_;
  std::vector<uint32_t> depth_;
};

}  // namespace tidemesh::lab
