#include "capacity/optimum.hpp"

#include <algorithm>
#include <numeric>

#include "capacity/max_flow.hpp"

namespace tidemesh::lab {
namespace {

using Part = std::vector<RouterIndex>;

// Offers the phones of a part their mean rate. A cut that stops it is full at the optimum too, so each side
// is then solved alone (journal/crowd-capacity.md).
class Sharing {
 public:
  Sharing(const Supply& supply, std::span<const double> phones)
      : supply_(supply),
        phones_(phones),
        inflow_(supply.provider_kbps),
        rates_(phones.size()),
        node_(phones.size(), kNone) {}

  std::vector<double> solve() {
    Part whole(phones_.size());
    std::iota(whole.begin(), whole.end(), 0);
    auto [unlimited, rest] = divide(whole, [this](uint32_t node) { return inflow_[node] == kUnlimited; });
    settle(unlimited, kUnlimited);
    for (parts_.push_back(std::move(rest)); !parts_.empty();) {
      const Part part = std::move(parts_.back());
      parts_.pop_back();
      share(part);
    }
    return std::move(rates_);
  }

 private:
  void share(const Part& part) {
    double phones = 0;
    for (const RouterIndex router : part) phones += phones_[router];
    if (phones == 0) return;
    MaxFlow fair = network_of(part);
    MaxFlow greedy = fair;
    const double mean = offer(greedy, part, kUnlimited) / phones;
    offer(fair, part, mean);
    auto [rich, poor] = divide(part, [&](uint32_t node) { return fair.could_get_more(node); });
    if (rich.empty() || poor.empty()) return settle(part, mean);
    parts_.push_back(std::move(rich));
    parts_.push_back(std::move(poor));
  }

  // What the part owes to poorer ones already flows in it.
  MaxFlow network_of(const Part& part) {
    MaxFlow flow(part.size());
    each_arc_in(part, [&](uint32_t from, uint32_t to, double kbps) { flow.add(from, to, kbps); });
    for (uint32_t node = 0; node < part.size(); ++node) {
      const double inflow = inflow_[part[node]];
      if (inflow > 0) flow.add(flow.source, node, inflow);
      if (inflow < 0) flow.add(node, flow.sink, -inflow);
    }
    flow.fill();
    return flow;
  }

  // Returns what the phones get in all.
  double offer(MaxFlow& flow, const Part& part, double rate) const {
    for (uint32_t node = 0; node < part.size(); ++node) {
      if (phones_[part[node]] > 0) flow.add(node, flow.sink, rate * phones_[part[node]]);
    }
    return flow.fill();
  }

  // Fills every link from the rich routers to the others.
  std::array<Part, 2> divide(const Part& part, auto is_rich) {
    each_arc_in(part, [&](uint32_t from, uint32_t to, double kbps) {
      if (!is_rich(from) || is_rich(to)) return;
      inflow_[part[from]] -= kbps;
      inflow_[part[to]] += kbps;
    });
    std::array<Part, 2> sides;
    for (uint32_t node = 0; node < part.size(); ++node) sides[is_rich(node) ? 0 : 1].push_back(part[node]);
    return sides;
  }

  // Routers are given by their places in the part.
  void each_arc_in(const Part& part, auto take) {
    for (uint32_t node = 0; node < part.size(); ++node) node_[part[node]] = node;
    for (const RouterIndex router : part) {
      for (const Supply::Arc& arc : supply_.arcs[router]) {
        if (node_[arc.to] != kNone) take(node_[router], node_[arc.to], arc.kbps);
      }
    }
    for (const RouterIndex router : part) node_[router] = kNone;
  }

  void settle(const Part& part, double rate) {
    for (const RouterIndex router : part) rates_[router] = phones_[router] > 0 ? rate : 0;
  }

  const Supply& supply_;
  std::span<const double> phones_;
  std::vector<double> inflow_;  // from a router's provider and from other parts, less what it sends to those
  std::vector<double> rates_;
  std::vector<uint32_t> node_;
  std::vector<Part> parts_;
};

}  // namespace

std::vector<double> fair_rates(const Supply& supply, std::span<const double> phones) {
  return Sharing(supply, phones).solve();
}

}  // namespace tidemesh::lab
