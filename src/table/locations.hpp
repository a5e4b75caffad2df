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

// How many hops a phone has roamed since a location of it was last flooded: see LocalRoams.
using Walked = uint8_t;
inline constexpr int kWalkedBits = 4;
inline constexpr Walked kFlooded = 0;

struct Move;

// Which router an address is at. The higher version wins, then the higher router id.
struct Location {
  Stamp version = 0;
  Anchor anchor = kSelf;
  PhoneTag phone : kPhoneTagBits = kFirmHolder;
  bool retired : 1 = false;  // it stands for no phone, so no packet follows it
  uint32_t learnt = 0;       // seconds since this router started
  ExitList exits;
  Mark seq = 0;  // in its anchor's log
  Walked walked = kFlooded;

  bool known() const { return version != 0; }
  Move move(Ipv4 address) const;
};

// A location as it travels: record `seq` of its anchor's log.
struct Move {
  Ipv4 address;
  Stamp version = 0;
  Anchor anchor = kSelf;
  Mark seq = 0;
  PhoneTag phone = kFirmHolder;
  ExitList exits;
  Walked walked = kFlooded;

  bool is(const Location& location) const { return version == location.version && anchor == location.anchor; }
  auto operator<=>(const Move&) const = default;
};

inline Move Location::move(Ipv4 address) const {
  return {address, version, anchor, seq, phone, exits, walked};
}

}  // namespace tidemesh::table
