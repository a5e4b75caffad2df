#pragma once

#include <optional>
#include <string>

#include "scenario/scenario.hpp"

namespace CLI {
class App;
}

namespace tidemesh::lab {

enum class Shape : uint8_t { strip, compact, sparse, city };

// What is left out follows from the workload, and from its size.
struct GenerateOptions {
  std::string workload;  // day, ferry, rush, crowd, arrivals, split, churn, storm or demo
  std::optional<uint32_t> routers;
  std::optional<uint32_t> phones;
  std::optional<double> seconds;
  uint64_t seed = 1;
  uint32_t departed = 0;
  Shape shape = Shape::strip;
  std::optional<uint32_t> districts;
  std::string topology;  // a NetJSON NetworkGraph file, in place of `shape` and `routers`
  bool ipv6 = false;
  std::optional<uint32_t> channel_kbps;
  bool nat = true;
  std::vector<uint32_t> provider_kbps;  // given to the uplinks in turn
  bool wired = false;                   // the uplinks lead to one border
  std::optional<double> slow;           // the factor, for every router from time 0
  uint32_t restarts = 0;
  double split_share = 0.5;  // of the routers, on the first side
  uint32_t heal_links = 1;
  double cut_seconds = 1200;
  uint32_t load = 1;                // rush: multiplies the downloads and calls
  std::optional<double> peak_rate;  // churn: roams a second
};

// Throws BadInput.
Scenario generate(const GenerateOptions& options);

// Declares the arguments of `tidemesh-lab generate`.
void add_generate_options(CLI::App& command, GenerateOptions& options);

}  // namespace tidemesh::lab
