#pragma once

#include <cmath>

#include "capacity/supply.hpp"

// Where a district's next uplinks should go (docs/capacity.md).
namespace tidemesh::lab {

// Over the phones that download, in kbit/s.
struct Prospect {
  double typical = 0;  // the geometric mean
  double p50 = 0;
  double p10 = 0;
};

// What phones would get with more uplinks at `sites`. Real routers do something between the two.
struct Forecast {
  std::vector<RouterIndex> sites;
  Prospect nearest;  // each by the shortest path from its nearest uplink
  Prospect optimum;

  // By which sites are ranked.
  double worth() const { return std::sqrt(nearest.typical * optimum.typical); }
};

class Planner {
 public:
  // `phones` is how many download at each router, and some do. `provider_kbps` is the rate of a new uplink,
  // and of each that has no limit.
  Planner(Supply supply, std::vector<double> phones, double provider_kbps);

  Forecast forecast(const std::vector<RouterIndex>& sites) const;
  // Each adds one site to `chosen`, and the best comes first. Only the `count` most promising are worked out.
  std::vector<Forecast> rank(const std::vector<RouterIndex>& chosen, size_t count) const;

 private:
  Supply with(const std::vector<RouterIndex>& sites) const;
  Prospect prospect(const Supply& supply) const;
  double guess_gain(RouterIndex site, std::span<const double> rates) const;

  Supply supply_;
  std::vector<double> phones_;
  double provided_;
};

}  // namespace tidemesh::lab
