#pragma once

#include "linux/io/nft.hpp"
#include "linux/kernel/surroundings.hpp"

namespace tidemesh::os {

// What the configuration says of a border's firewall. docs/border.md explains each.
struct BorderPolicy {
  bool nat = true;
  // Lets an abuse report be traced to a phone. Off because that is personal data, and there are blocks for
  // only 496 phones at once; turn it on at a border with a real disk if reports must be answered
  // (journal/port-blocks.md).
  bool port_blocks = false;
  std::vector<std::string> inbound_from;
  std::vector<Prefix> open_prefixes;
  std::vector<uint16_t> open_ports;
  std::array<uint32_t, 2> kbps{};  // as UplinkRates
};

// The chains of a border's table, in nft's language.
FirewallText firewall_chains(const Settings& settings, const std::string& uplink, const BorderPolicy& policy,
                             const Surroundings& surroundings);

}  // namespace tidemesh::os
