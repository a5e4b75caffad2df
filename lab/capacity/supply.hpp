#pragma once

#include <limits>

#include "scenario/truth.hpp"

namespace tidemesh::lab {

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// The share of a full TCP frame that is not headers.
inline constexpr double kYield = 0.955;

// The goodput that a district's providers and links can carry in one direction, in kbit/s.
struct Supply {
  // It leads away from the internet, whichever way the bytes go.
  struct Arc {
    RouterIndex to;
    double kbps;
    double cost = 1;  // the mean attempts for a frame, over both directions
  };

  std::vector<double> provider_kbps;   // by router: 0 if it has none, or kUnlimited
  std::vector<std::vector<Arc>> arcs;  // by router
};

// `transfer` is Verb::download or Verb::upload.
Supply supply_of(const Scenario& scenario, const Truth& truth, Verb transfer);

// Keeps only the least costly path to each router from any uplink.
Supply shortest_paths_of(const Supply& supply);

}  // namespace tidemesh::lab
