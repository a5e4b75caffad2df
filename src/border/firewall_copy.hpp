#pragma once

#include <optional>

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

// A second table with the firewall's rules, which belongs to a socket. So no other program can change it, and
// `nft flush ruleset` passes over it, but it ends with this object. The nft program would keep such a table
// for itself, so this one is copied from what nft has loaded (journal/firewall-and-flush.md).
class FirewallCopy {
 public:
  // The kernel counts the transactions of all programs. To ask takes no lock.
  uint32_t generation();

  // Copies the table as it was at that generation. False, with the last copy kept, if that one is over.
  // It waits for the kernel. If it throws, there is no copy, since the last would go on barring what the
  // table now allows.
  bool renew(uint32_t generation);

 private:
  Netlink asker_{0, NETLINK_NETFILTER};
  std::optional<Netlink> owner_;
};

}  // namespace tidemesh::os
