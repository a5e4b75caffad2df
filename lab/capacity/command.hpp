#pragma once

#include "scenario/scenario.hpp"

namespace CLI {
class App;
}

namespace tidemesh::lab {

struct SitesOptions {
  std::string district;  // a NetJSON NetworkGraph or a scenario
  uint32_t provider_kbps = 20'000;
  uint32_t link_kbps = LinkSpec{}.kbps;  // where a NetworkGraph gives none
  uint32_t candidates = 40;
};

// Declares the arguments of `tidemesh-lab sites`.
void add_sites_options(CLI::App& command, SitesOptions& options);

// Throws BadInput.
void print_sites(std::ostream& out, const SitesOptions& options);

}  // namespace tidemesh::lab
