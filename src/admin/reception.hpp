#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

namespace tidemesh::admin {

// How a phone's last hop has lately fared. A driver need not count all of these.
struct Reception {
  std::optional<uint8_t> minus_dbm;
  // For each hundred frames that were sent to it.
  std::optional<uint16_t> retries;
  std::optional<uint16_t> lost;
  uint32_t quiet_s = 0;  // since the radio is known to have heard it
  auto fields() { return std::tie(minus_dbm, retries, lost, quiet_s); }
};

}  // namespace tidemesh::admin
