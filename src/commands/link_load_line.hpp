#pragma once

#include "commands/json.hpp"
#include "mesh/load_meter.hpp"

namespace tidemesh::shell {

inline Json link_load_line(const mesh::LinkLoad& load) {
  constexpr std::array kStates{"clear", "full", "overloaded"};
  return {{"state", kStates.at(static_cast<size_t>(load.state()))},
          {"kbps", load.kbps},
          {"load", load.percent / 100.0},
          {"wait_ms", load.wait_ms},
          {"dropped", load.dropped_permille / 1000.0}};
}

// With the totals.
inline Json link_load_line(const mesh::LoadMeter& meter) {
  Json line = link_load_line(meter.lately());
  line["sent_bytes"] = meter.total().sent;
  line["dropped_bytes"] = meter.total().dropped;
  return line;
}

}  // namespace tidemesh::shell
