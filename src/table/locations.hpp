#pragma once

#include "table/clock.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

// Which router an address is at. The higher version wins, then the higher router id.
struct Location {
  Stamp version = 0;
  Anchor anchor = kSelf;
  bool retired = false;  // it stands for no phone, so no packet follows it
  uint32_t learnt = 0;   // seconds since this router started

  bool known() const { return version != 0; }
};

// A location as it travels: record `seq` of its anchor's log.
struct Move {
  Ipv4 address;
  Stamp version = 0;
  Anchor anchor = kSelf;
  Mark seq = 0;

  bool is(const Location& location) const { return version == location.version && anchor == location.anchor; }
  auto operator<=>(const Move&) const = default;
};

}  // namespace tidemesh::table
