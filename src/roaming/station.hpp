#pragma once

#include "base/timer.hpp"
#include "roaming/address_use.hpp"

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
  bool listed = false;             // by its access point
  Time seen_before = Time::min();  // by that list, or by a location of this router's last run
  Time listed_by = Time::min();    // the latest that it can have associated, by all readings of the list
  Time heard = Time::min();        // a frame or an association
  Time came = Time::min();         // an association, a greeting, or the first frame since it seemed gone
  Time arrived = Time::min();      // an association, or a request for the gateway
  Time displaced = Time::min();    // when it last lost its route
  Ipv4 lost;                       // the address of that route
  table::Stamp beaten = 0;         // the version of the location that took it
  uint8_t reclaims = 0;            // routes taken back since it last arrived
  uint8_t echoes = 0;         // times that it has answered just after losing its route, since it associated
  Time echoed = Time::min();  // its last answer
  Time last_echo = Time::min();  // the last that counted
  Time probed = Time::min();
  bool outran = false;       // it may have been back before the news that last took its route
  bool slow_round = false;   // it answered after losing the route the time before, which was long ago
  Anchor came_from = kSelf;  // by the table, when it last arrived

  table::Stamp beaten_at(Ipv4 address) const { return address == lost ? beaten : 0; }
  Time last_seen() const { return std::max(heard, seen_before); }
  bool may_be_here() const { return state <= State::displaced; }
};

// A phone that this router has heard of lately.
struct Station {
  explicit Station(const AddressUse& address_use) : use(address_use) {}

  Whereabouts where;
  AddressUse use;
  std::pair<std::optional<Ipv4>, bool>
      welcomed;                   // the address last advertised for, and whether it was leased
  std::optional<Ipv4> preserved;  // the routed address that the next daemon will know to be in use
  Time unleased_since = kNever;   // it may need an IPv6 lease, and has none
  Time asked_unleased;
  Time probe_until = Time::min();
  Timer probe;
  Timer review;
  Timer rival_route;
};

}  // namespace tidemesh::roaming
