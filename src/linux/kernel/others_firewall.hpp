#pragma once

#include "core/settings.hpp"
#include "linux/kernel/links.hpp"

// What the operator has in nftables, where today's iptables keeps its rules too. A kernel may have neither.
namespace tidemesh::os {

// A sentence about the first chain that would bar or divert phones' packets if the kernel forwarded them, or
// none.
std::string find_idle_garden(const Pool& pool, const std::string& access, const std::vector<Link>& links);

bool has_flowtable();

// Whether some rule may masquerade phones at the uplink, and none may choose their address or ports.
bool only_masquerades(const Pool& pool, const std::string& uplink);

// A socket for questions, or for the notices of those groups.
std::unique_ptr<Netlink> open_netfilter(unsigned groups = 0);

}  // namespace tidemesh::os
