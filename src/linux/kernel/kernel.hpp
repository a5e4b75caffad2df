#pragma once

#include "linux/io/log.hpp"
#include "linux/kernel/forwarding.hpp"
#include "linux/kernel/hub_socket.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {

class NetlinkNeighbours final : public NeighbourTable {
 public:
  explicit NetlinkNeighbours(Netlink& netlink) : netlink_(netlink) {}

  Netlink::Batch add(const Neighbour& neighbour) override {
    return netlink_.queue(add_neighbour(neighbour.link, neighbour.address, neighbour.mac));
  }
  void remove(int link, const Ipv6& address) override { netlink_.queue(remove_neighbour(link, address)); }
  Netlink::Batch flush() override {
    netlink_.flush();
    return netlink_.done();
  }

 private:
  Netlink& netlink_;
};

// The kernel's forwarding state. Making one closes the pool. What an earlier daemon left goes on forwarding
// until Forwarding::take_over.
struct Kernel {
  Kernel(const Pool& district, std::string undo_file, const std::string& restart_path = {},
         bool border = false)
      : pool(district),
        undo_path(std::move(undo_file)),
        programs(pool, border),
        restart_file(restart_path, netlink, pool),
        next_hops(neighbours, programs),
        routes(netlink, next_hops, pool),
        hub(programs, border || restart_file.found()),
        exits(programs, hub),
        forwarding({pool, netlink, programs, next_hops, routes, filters, restart_file, exits}) {
    if (border && !restart_file.found()) inherit_flows();
  }

  const Pool pool;
  const std::string undo_path;
  Netlink netlink;
  Programs programs;
  Filters filters;
  RestartFile restart_file;
  NetlinkNeighbours neighbours{netlink};
  NextHops next_hops;
  Routes routes;
  HubSocket hub;
  MapExits exits;
  KernelForwarding forwarding;

 private:
  // Only the last daemon's programs know the flows' ages, and with no restart file this one takes over at
  // once.
  void inherit_flows() try {
    if (exits.last_borders({})) exits.bindings().sweep(std::bind_front(read_tracked_flows, pool));
  } catch (const std::exception& error) {
    log("cannot list the open connections: {}", error.what());
  }
};

}  // namespace tidemesh::os
