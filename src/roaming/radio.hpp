#pragma once

#include <string>
#include <tuple>

#include "base/address.hpp"

namespace tidemesh::roaming {

// What a phone needs to find an access point without scanning every channel.
struct Radio {
  static constexpr size_t kLongestSsid = 32;

  Mac bssid;
  std::string ssid;
  // As IEEE 802.11 numbers them.
  uint8_t operating_class = 0;
  uint8_t channel = 0;
  uint8_t phy_type = 0;
  bool operator==(const Radio&) const = default;
  auto fields() { return std::tie(bssid, ssid, operating_class, channel, phy_type); }
};

}  // namespace tidemesh::roaming
