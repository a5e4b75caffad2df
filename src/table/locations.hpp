#pragma once

#include "table/clock.hpp"
#include "table/exit_list.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

// Says whose a location is. Nearly every phone has an undisputed firm lease, which costs no bytes to say. Any
// other is named by a hash of its MAC address.
using PhoneTag = uint16_t;
inline constexpr int kPhoneTagBits = 15;
inline constexpr PhoneTag kFirmHolder = 0;
inline PhoneTag tag_of(Mac phone) { return 1 + phone.number() % ((1 << kPhoneTagBits) - 1); }

// Which router an address is at. The higher version wins, then the higher router id.
struct Location {
  Stamp version = 0;
  Anchor anchor = kSelf;
  PhoneTag phone : kPhoneTagBits = kFirmHolder;
  bool retired : 1 = false;  // it stands for no phone, so no packet follows it
  uint32_t learnt = 0;       // seconds since this router started
  ExitList exits;

  bool known() const { return version != 0; }
};

// A location as it travels: record `seq` of its anchor's log.
struct Move {
  Ipv4 address;
  Stamp version = 0;
  Anchor anchor = kSelf;
  Mark seq = 0;
  PhoneTag phone = kFirmHolder;
  ExitList exits;

  bool is(const Location& location) const { return version == location.version && anchor == location.anchor; }
  auto operator<=>(const Move&) const = default;
};

}  // namespace tidemesh::table
