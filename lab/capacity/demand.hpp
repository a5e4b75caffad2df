#pragma once

#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// A district, and where its phones download.
struct Demand {
  Scenario district;
  std::vector<std::string> names;  // by router
  std::vector<double> phones;      // by router: how many download there, on average
};

// Reads a scenario, or a NetJSON NetworkGraph whose links have `link_kbps` unless it says otherwise. Throws
// BadInput, also if there is no phone.
Demand read_demand(const std::string& path, uint32_t link_kbps);

}  // namespace tidemesh::lab
