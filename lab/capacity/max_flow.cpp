#include "capacity/max_flow.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace tidemesh::lab {
namespace {

// Less than this is what rounding has left.
constexpr double kNothing = 1e-6;

}  // namespace

void MaxFlow::add(uint32_t from, uint32_t to, double capacity) {
  arcs_.push_back({to, std::exchange(first_[from], arcs_.size()), capacity});
  arcs_.push_back({from, std::exchange(first_[to], arcs_.size()), 0});
}

double MaxFlow::fill() {
  double total = 0;
  for (find_depths(); could_get_more(sink); find_depths()) {
    untried_ = first_;
    total += push(source, std::numeric_limits<double>::infinity());
  }
  return total;
}

void MaxFlow::find_depths() {
  depth_.assign(first_.size(), kUnreached);
  depth_[source] = 0;
  std::vector<uint32_t> queue{source};
  for (size_t done = 0; done < queue.size(); ++done) {
    for (uint32_t index = first_[queue[done]]; index != kNoArc; index = arcs_[index].next) {
      const Arc& arc = arcs_[index];
      if (arc.spare <= kNothing || could_get_more(arc.to)) continue;
      depth_[arc.to] = depth_[queue[done]] + 1;
      if (arc.to != sink) queue.push_back(arc.to);
    }
  }
}

// The sink may be entered at any depth. Phones stand at every distance, and each would otherwise take a
// round.
double MaxFlow::push(uint32_t node, double most) {
  if (node == sink) return most;
  double sent = 0;
  for (uint32_t& index = untried_[node]; index != kNoArc; index = arcs_[index].next) {
    Arc& arc = arcs_[index];
    if (arc.spare <= kNothing || (arc.to != sink && depth_[arc.to] != depth_[node] + 1)) continue;
    const double more = push(arc.to, std::min(most - sent, arc.spare));
    arc.spare -= more;
    arcs_[index ^ 1].spare += more;
    sent += more;
    if (most - sent <= kNothing) break;
  }
  return sent;
}

}  // namespace tidemesh::lab
