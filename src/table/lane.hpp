#pragma once

#include <array>

#include "mesh/anchors.hpp"

namespace tidemesh::table {

using mesh::grown_to;

// Each router appends to three logs of its own. Catch-up takes them in this order.
enum Lane : uint8_t { kGrants, kLocations, kRenewals };
inline constexpr std::array<Lane, 3> kLanes{kGrants, kLocations, kRenewals};

// A position in a log. A router that has mark n holds every record up to n, or what superseded it.
using Mark = uint32_t;
using Marks = std::array<Mark, kLanes.size()>;

struct LogId {
  Anchor origin = kSelf;
  Lane lane = kGrants;
  bool operator==(const LogId&) const = default;
};

// Of a claim that has come ahead of its log.
inline constexpr LogId kNoLog{kSelf, Lane{kLanes.size()}};

}  // namespace tidemesh::table
