#pragma once

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

// An entry of the kernel's table for choosing an IPv6 source address (RFC 6724), for one interface.
struct AddressLabel {
  Prefix prefix;
  uint32_t label = 0;
  bool operator==(const AddressLabel&) const = default;
};

// The hub has the gateway's address and the management address, and errors for senders outside the district
// must come from the first. These labels see to that where only the second is private.
std::vector<AddressLabel> labels_for_hub(const std::optional<Prefix>& pool6,
                                         const std::optional<Prefix>& management);

// Leaves the interface with these labels alone. The kernel keeps them when the interface is gone.
void set_address_labels(Netlink& netlink, int link, const std::vector<AddressLabel>& wanted);

}  // namespace tidemesh::os
