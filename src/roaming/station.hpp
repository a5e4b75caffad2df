#pragma once

#include "base/timer.hpp"
#include "table/clock.hpp"

namespace tidemesh::roaming {

// The evidence for whether a phone is at this router. None of it bears on who owns an address.
struct Whereabouts {
  enum class State : uint8_t {
    here,          // for all that is known
    displaced,     // another router took its route, perhaps for another phone or on older evidence
    elsewhere,     // another router has heard it since
    disconnected,  // says its access point, whose reports may be minutes late
  };

  State state = State::elsewhere;
  bool listed = false;           // by its access point
  Time heard = Time::min();      // a frame or an association
  Time displaced = Time::min();  // when it last lost its route
  Ipv4 lost;                     // the address of that route
  table::Stamp beaten = 0;       // the version of the location that took it
  uint8_t reclaims = 0;          // routes taken back since it last arrived
  Anchor came_from = kSelf;      // by the table, when it last arrived

  table::Stamp beaten_at(Ipv4 address) const { return address == lost ? beaten : 0; }
  bool may_be_here() const { return state <= State::displaced; }
};

// A phone that this router has heard of lately.
struct Station {
  Whereabouts where;
  std::optional<Ipv4> address;  // the last that it sent from or was given
  Time address_since;           // or when it associated, if that is later
  // The last lease that it was given time to show that it uses instead. That may be learnt after `address`.
  std::optional<Ipv4> alternative;
  bool unconfigured = false;  // it has said that it has no address, so it takes no route from a clone
  bool used_own = false;      // it has sent from an address that it is not barred from, since it associated
  bool used_ipv4 = false;
  bool used_ipv6 = false;
  std::pair<std::optional<Ipv4>, bool>
      welcomed;  // the address last advertised for, and whether it was leased
  Time probe_until = Time::min();
  Timer probe;
  Timer review;
  Timer rival_route;

  bool ipv6_only() const { return used_ipv6 && !used_ipv4; }
};

}  // namespace tidemesh::roaming
