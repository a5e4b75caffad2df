#pragma once

#include "scenario/scenario.hpp"

namespace CLI {
class App;
}

namespace tidemesh::lab::span {

// One machine's stretch fails for good.
struct Failure {
  std::string scenario;
  uint32_t machines = 0;
  uint32_t stretch = 0;
  double at_s = 0;
  std::string by;  // "cut": every link out of it; "kill": its routers' power
};

// Declares the arguments of `tidemesh-lab fail`.
void add_failure_options(CLI::App& command, Failure& failure);

// Throws BadInput.
Scenario with_failure(Scenario scenario, const Failure& failure);

}  // namespace tidemesh::lab::span
