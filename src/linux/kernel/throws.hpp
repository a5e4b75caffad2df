#pragma once

#include <map>

#include "linux/bpf/tables.hpp"
#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

// The guards' IPv6 lookup stops at a throw route, and answers as it does for a local address. This tells them
// what lies beyond the throw routes of other programs. The longest prefix counts.
using Throws = std::map<Prefix, bpf::Thrown>;

// Empty, which opens nothing, if it would have more than bpf::kThrows entries.
Throws read_throws(Netlink& netlink);

}  // namespace tidemesh::os
