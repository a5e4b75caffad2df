#pragma once

#include "admin/reception.hpp"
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

inline Json reception_line(const admin::Reception& reception) {
  const auto share = [](std::optional<uint16_t> percent) {
    return percent ? Json(*percent / 100.0) : Json();
  };
  return {{"signal_dbm", reception.minus_dbm ? Json(-*reception.minus_dbm) : Json()},
          {"retries", share(reception.retries)},
          {"lost", share(reception.lost)},
          {"quiet_s", reception.quiet_s}};
}

// With the totals.
inline Json link_load_line(const mesh::LoadMeter& meter) {
  Json line = link_load_line(meter.lately());
  line["sent_bytes"] = meter.total().sent;
  line["dropped_bytes"] = meter.total().dropped;
  return line;
}

}  // namespace tidemesh::shell
