#pragma once

#include <string_view>

#include "base/address.hpp"

namespace tidemesh {

enum class EventKind : uint8_t {
  ready,           // caught up after a start
  lease,           // the table took a new lease or a renewal: address, phone, firm, version (renewal stamp)
  declined,        // address, phone
  revoked,         // address, phone
  expired,         // address, phone
  location,        // address, router, version
  conflict,        // address, phone (the winner), other (the loser)
  clone,           // one MAC address is present here and at `router`: address, phone
  neighbour_up,    // detail, router (zero for a stock Babel router)
  neighbour_down,  // the same
  problem,         // detail, for the operator: a full pool, a failing disk, a neighbour with another key
};

// Something that the operator may want to know. Fields that its kind does not name are zero.
struct Event {
  EventKind kind{};
  Ipv4 address;
  Mac phone;
  Mac other;
  RouterId router;
  uint32_t version = 0;
  bool firm = false;
  bool recalled = false;    // from a disk
  std::string_view detail;  // valid during the call only
};

}  // namespace tidemesh
