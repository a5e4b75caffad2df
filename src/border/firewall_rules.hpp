#pragma once

#include "linux/kernel/surroundings.hpp"

namespace tidemesh::os {

// What the configuration says of a border's firewall. docs/border.md explains each.
struct BorderPolicy {
  bool nat = true;
  std::vector<std::string> inbound_from;
  std::vector<Prefix> open_prefixes;
  std::vector<uint16_t> open_ports;
  std::array<uint32_t, 2> kbps{};  // as UplinkRates
};

// The chains of a border's table, in nft's language.
std::string firewall_chains(const Settings& settings, const std::string& uplink, const BorderPolicy& policy,
                            const Surroundings& surroundings);

}  // namespace tidemesh::os
