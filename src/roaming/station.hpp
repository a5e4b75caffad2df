#pragma once

#include <map>

#include "base/token_bucket.hpp"
#include "roaming/address_use.hpp"
#include "roaming/evictions.hpp"
#include "roaming/whereabouts.hpp"

namespace tidemesh::roaming {

// What the router of one location has said of its own last sighting of a phone.
struct Dating {
  enum class Finding : uint8_t {
    unsure,
    later,   // than the asker's
    silent,  // it is unsure, and the phone ignores its probes too
  };

  std::tuple<Anchor, table::Stamp, Time> subject;  // the location, and the sighting here
  uint32_t number = 0;
  Time latest = kNever;  // that its sighting can have been
  Finding finding = Finding::unsure;
  Time asked = Time::min();
  Duration gap{};  // until the next question
};

// A phone that this router has heard of lately.
struct Station {
  Station(Context& context, const table::Table& table, Mac mac)
      : phone(mac), use(context, table, mac), evictions(context, mac) {}

  bool has_route(Ipv4 address) const { return std::ranges::count(routed, address) > 0; }
  bool on_credit(Ipv4 address) const { return has_route(address) && use.standing(address).unclaimed(); }
  // Those that it wins, and one that is routed to it on credit.
  Addresses in_hand() const;
  std::optional<Ipv4> address_in_use() const;
  // The address that it seems to use, if that is routed here.
  std::optional<Ipv4> address_hosted() const;

  const Mac phone;
  Whereabouts where;
  AddressUse use;
  Evictions evictions;

  // Presence's.
  Addresses routed;                        // in order
  std::map<Ipv4, Outbid> outbid;           // addresses that it may use, and whose routes it lost
  TokenBucket take_backs{1s / kFresh, 2};  // of routes, with no arrival
  Time last_shared = Time::min();          // when another phone on credit last took its route
  Time doubted_since = kNever;             // it lacks a route, and has not answered
  Anchor came_from = kSelf;                // by the table, when it last arrived
  bool newcomer = false;                   // it has asked for any address, and had none
  bool leaseless = false;                  // it has asked for a lease, and had none running
  Time came = kNever;                      // the first sign of a visit for which it has no route yet
  std::optional<Ipv4> preserved;           // the routed address that the next daemon will know to be in use
  Timer review;

  // Datings'.
  Dating dating;

  // Entitlement's.
  Time suspect_since = kNever;  // it may be using a lease that it has lost
  Time lost_since = kNever;     // it is served, and has lost another lease

  // Probes'.
  Time probe_until = Time::min();
  Time probed_late = Time::min();  // when a probe that a stall had held up was sent
  Duration longest_stall{};        // in this round
  Timer probe;

  // Prefixes'.
  std::pair<std::optional<Ipv4>, bool> welcomed;  // the address last advertised, and whether it was leased
  Time unleased_since = kNever;                   // it may need an IPv6 lease, and has none
  Time asked_unleased;
};

}  // namespace tidemesh::roaming
