#pragma once

#include <fmt/format.h>

#include <sstream>

#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// Routers 0, 1, 2... in a row for 100 s, with an uplink at 0 and phones 0 and 1 there, and then `lines`.
inline Scenario line_scenario(uint32_t routers, std::string_view lines = "") {
  std::stringstream text;
  text << R"({"scenario": "line", "seconds": 100})" << '\n';
  for (uint32_t i = 0; i < routers; ++i)
    text << fmt::format("{{\"router\": {}, \"uplink\": {}}}\n", i, i == 0);
  for (uint32_t i = 1; i < routers; ++i) text << fmt::format("{{\"link\": [{}, {}]}}\n", i - 1, i);
  text << R"({"phone": 0, "at": 0})" << '\n' << R"({"phone": 1, "at": 0})" << '\n' << lines;
  return read_scenario(text, "line");
}

}  // namespace tidemesh::lab
