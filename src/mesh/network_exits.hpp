#pragma once

#include <map>

#include "mesh/borders.hpp"

namespace tidemesh::mesh {

// The longest prefix that holds a packet's destination decides. If that has no stops, its phone's own do.
using NetworkExits = std::map<Prefix, Stops>;

// Gives the borders that have each network which lies behind only some. Distance plays no part, so a roam
// changes nothing (journal/networks-of-one-border.md).
NetworkExits network_exits(const Borders& borders);

}  // namespace tidemesh::mesh
