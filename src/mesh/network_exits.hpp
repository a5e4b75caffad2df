#pragma once

#include <map>

#include "mesh/borders.hpp"

namespace tidemesh::mesh {

struct NetworkExit {
  std::optional<ExitId> exit;  // with none, a packet's flow decides
  bool may_reset = false;      // another NAT may be chosen, so TCP connections must keep their exits
  bool operator==(const NetworkExit&) const = default;
};

// The longest prefix that holds a packet's destination decides.
using NetworkExits = std::map<Prefix, NetworkExit>;

// Gives one exit to each network that lies behind only some borders. Distance plays no part, so a roam
// changes nothing, and no datagram flow need be recorded (journal/networks-of-one-border.md).
NetworkExits network_exits(const Borders& borders);
// For a new connection, if it is to keep it.
std::optional<ExitId> exit_toward(const NetworkExits& exits, const Prefix& host);

}  // namespace tidemesh::mesh
