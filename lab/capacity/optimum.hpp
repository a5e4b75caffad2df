#pragma once

#include "capacity/supply.hpp"

namespace tidemesh::lab {

// The max-min fair rate of a phone at each router, if traffic may be split over all borders and paths.
// `phones` says how many at each router want all that they can get. The rate is 0 where there are none, and
// kUnlimited at an uplink whose provider is.
std::vector<double> fair_rates(const Supply& supply, std::span<const double> phones);

}  // namespace tidemesh::lab
