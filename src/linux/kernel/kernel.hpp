#pragma once

#include "linux/kernel/forwarding.hpp"

namespace tidemesh::os {

// The kernel's forwarding state. Making one closes the pool. What an earlier daemon left goes on forwarding
// until Forwarding::take_over.
struct Kernel {
  using MakeForwarding = std::unique_ptr<KernelForwarding>(const KernelForwarding::Parts&);

  Kernel(const Pool& district, const std::string& undo_path, MakeForwarding& make_forwarding,
         const std::string& restart_path = {})
      : pool(district),
        programs(pool, netlink),
        undo(undo_path, netlink),
        restart_file(restart_path, netlink),
        next_hops(netlink, programs),
        routes(netlink, next_hops, pool),
        forwarding(make_forwarding({pool, netlink, programs, next_hops, routes, undo, restart_file})) {
    routes.start();
  }

  const Pool pool;
  Netlink netlink;
  Programs programs;
  Undo undo;
  RestartFile restart_file;
  NextHops next_hops;
  Routes routes;
  const std::unique_ptr<KernelForwarding> forwarding;
};

}  // namespace tidemesh::os
