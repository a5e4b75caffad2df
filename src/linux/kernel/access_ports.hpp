#pragma once

#include "linux/kernel/links.hpp"

namespace tidemesh::os {

// The bridges that phones' frames cross on their way to the access interface.
struct AccessPorts {
  std::vector<Link> bridges;
  std::vector<Link> ports;   // those that phones are behind
  std::vector<Link> others;  // the ports of other VLANs, and then of other bridges
};

// `access` may be a bridge, or a VLAN or macvlan of one, and so may a port.
AccessPorts find_access_ports(Netlink& netlink, const std::vector<Link>& links, const Link& access);

}  // namespace tidemesh::os
