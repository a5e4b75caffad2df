#pragma once

#include <map>

#include "mesh/borders.hpp"

namespace tidemesh::mesh {

// The longest prefix that holds a packet's destination decides. With no exit there, its flow's is taken.
using NetworkExits = std::map<Prefix, std::optional<ExitId>>;

// Gives one exit to each network that lies behind only some borders. Distance plays no part, so a roam
// changes nothing, and no datagram flow need be recorded (journal/networks-of-one-border.md).
NetworkExits network_exits(const Borders& borders);
std::optional<ExitId> exit_toward(const NetworkExits& exits, const Prefix& host);

}  // namespace tidemesh::mesh
