#pragma once

#include "core/topic.hpp"
#include "table/locations.hpp"

// The evidence for whether a phone is at this router, and the one rule that weighs it.
namespace tidemesh::roaming {

// An older frame may have sat in a queue while the phone moved on. It is also the first gap between probes.
inline constexpr Duration kFresh = 200ms;
// A phone that is awake answers a probe within this time, and one that has just connected asks for its lease.
inline constexpr Duration kAnswerWait = 700ms;
// It answers one of the first two within this time, unless frames are lost.
inline constexpr Duration kShortWait = 300ms;
// A phone repeats a DHCP request within this time. RFC 2131, section 4.1: 4 s, give or take one.
inline constexpr Duration kFirstRepeat = 5s;
// A timer that is later than this was stalled.
inline constexpr Duration kStall = 50ms;
// A merge is over within this time.
inline constexpr Duration kMerge = 10s;

// A location that beats one of this router's.
struct Outbid {
  static constexpr Topic kTopic = Topic::outdated;
  Ipv4 address;
  table::Stamp version = 0;
  table::PhoneTag phone = table::kFirmHolder;
  bool last_run = false;  // it is this router's own, from before it started again
  RouterId router{};      // its own, for a receiver whose table does not have it yet
  // If the sender is holding it back, and waits for an answer: its age, since the receiver may lack its
  // clock.
  std::optional<Duration> held_at_age{};
  auto fields() { return std::tie(address, version, phone, last_run, router, held_at_age); }
};

struct Whereabouts {
  enum class State : uint8_t {
    here,          // for all that is known
    in_doubt,      // it has lost a route, or only a list or an old frame shows it
    elsewhere,     // it has been seen there since, or has not answered when it was recalled
    disconnected,  // says its access point, whose reports may be minutes late
  };

  State state = State::elsewhere;
  bool listed = false;            // by its access point
  bool inherited = false;         // the last daemon was delivering to it
  bool asking = false;            // its last frame asked for an address
  Time heard = Time::min();       // a frame or an association
  Time associated = Time::min();  // at the earliest that the list allows
  Time listed_by = Time::min();   // at the latest that the list allows
  Time arrived = Time::min();     // an association, or a request for the gateway
  Time displaced = Time::min();   // when it last lost a route

  // The last sighting lies between these two, which differ if only a list shows the phone.
  Time last_seen() const { return std::max(heard, associated); }
  Time last_seen_by() const { return heard > associated ? heard : std::max(heard, listed_by); }
  // By this daemon, so it may have left during a restart.
  bool unseen() const { return !listed && last_seen() == Time::min(); }
  bool may_be_here() const { return state <= State::in_doubt; }
};

// What the best known location of one of a phone's addresses says.
struct Located {
  enum class Kind : uint8_t {
    nowhere,    // there is none
    here,       // it is this router's, perhaps from its last run
    loser,      // it is another phone's, which this one beats
    elsewhere,  // it may be this phone's, at another router
  };

  Kind kind = Kind::nowhere;
  table::Stamp version = 0;
  Anchor router = kSelf;        // if it is elsewhere, and that is known
  Time earliest = Time::min();  // that the sighting behind it can have been
  Time latest = Time::min();
  Time left = Time::min();  // when a location of the phone's own took the route from this router
};

enum class Verdict : uint8_t {
  take,   // the route
  wait,   // until the router is ready
  yield,  // it has left, unless it answers a probe
  ask,    // the phone, and the location's router
};

// For a phone that may be here, and lacks the route to one of its addresses. Times are compared only when
// they are further apart than their error. A route that is taken by mistake does not last, since the router
// that loses it comes to judge in turn.
inline Verdict judge(const Whereabouts& where, const Located& located, bool ready, Time now) {
  using Kind = Located::Kind;
  if (where.state == Whereabouts::State::here && where.heard >= now - kFresh) return Verdict::take;
  if (located.kind == Kind::elsewhere) {
    if (where.last_seen() >= located.latest) return Verdict::take;
    return where.last_seen_by() < located.earliest ? Verdict::yield : Verdict::ask;
  }
  if (where.heard > located.left) return Verdict::take;
  if (!(where.listed || where.inherited) || located.left > where.associated) return Verdict::ask;
  // After a power cut no location is left, and phones that are awake elsewhere get theirs first.
  return located.kind == Kind::nowhere && !ready ? Verdict::wait : Verdict::take;
}

}  // namespace tidemesh::roaming
