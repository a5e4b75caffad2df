#pragma once

#include "leasing/allocator.hpp"
#include "leasing/conflicts.hpp"
#include "roaming/clones.hpp"
#include "roaming/handover.hpp"
#include "roaming/host_routes.hpp"
#include "router/router.hpp"

namespace tidemesh::roaming {

// Decides which phones this router hosts. The phone decides where it is: only a fresh frame or
// association justifies a new location, and on any other hint the phone is asked.
class Presence {
 public:
  struct Helpers {
    HostRoutes& routes;
    Handover& handover;
    Clones& clones;
    leasing::Allocator& allocator;
    leasing::Conflicts& conflicts;
  };

  Presence(Context& context, table::Table& table, const table::Readiness& readiness, mesh::Mesh& mesh,
           Helpers helpers, access::Server& server);

  void on_sighting(Mac phone, std::optional<Ipv4> address, access::Sighting how, Time arrived);
  void on_station(Mac phone, StationEvent event, Time arrived);
  void on_asking(Mac phone);
  void on_discovering(Mac phone);
  void on_granted(Mac phone, Ipv4 address);
  void on_released(Mac phone, Ipv4 address);
  // There is reason to think that the phone is here.
  void suspect(Mac phone, Duration ask_for);

  void on_claims_changed(const table::Claim& record);
  // Another router's location for the address has won. `version` is that location's.
  void on_displaced(Ipv4 address, table::Stamp version);
  void on_rival_route(Ipv4 address, RouterId origin);
  void on_caught_up();
  void on_next_hop_changed(Anchor anchor);
  void on_ask_hosting(RouterId from, Reader& in);
  void on_hosting(RouterId from, Reader& in);
  void on_rouse(Reader& in);

  size_t hosted() const { return hosted_.size(); }
  std::optional<Ipv4> address_hosted(Mac phone) const;
  Time last_seen(Mac phone) const;
  // It is using an address that it has neither been given a route for nor lost.
  bool in_dispute(Mac phone) const;

 private:
  // A phone that is not hosted is remembered this long, in case its lease is on the way.
  static constexpr Duration kRemember = 12s;
  static constexpr Duration kAskBriefly = 700ms;
  static constexpr Duration kAskWhileAsleep = 2min;
  static constexpr Duration kLoserReview = 250ms;
  static constexpr Duration kJustNow = 20ms;

  // What the access point said last.
  enum class Link : uint8_t { unknown, associated, disconnected };
  // What took the phone's route, since it was last heard.
  enum class Loss : uint8_t {
    none,
    roam,           // a location that can only be its own, unless another phone's claim turns up
    doubtful,       // one that may be another phone's, or an older one of its own
    foreign_route,  // a route from beyond a stock Babel router
  };
  // The search for the route to one address.
  struct Query {
    Time begun;
    Time asked = kNever;
    Timer timer;
  };

  struct Station {
    std::optional<Ipv4> address;  // the one that it uses, as far as is known
    bool hosted = false;          // at `address`
    bool sent_from_it = false;
    bool given_it = false;         // by this router
    bool back_with_it = false;     // it greeted this router from it, after it was known to have given it up
    bool answered = false;         // a probe, since it last asked for a lease
    bool listed = false;           // by its access point, and not displaced since
    bool losing = false;           // a conflict over it, when last reviewed
    bool asking = false;           // for a lease, since it last sent from an address
    Time last_sent = Time::min();  // when it last did so
    uint8_t reclaims = 0;          // routes taken back since it last arrived
    Anchor came_from = kSelf;      // by the table, when it last arrived
    table::Stamp beaten = 0;
    Link link = Link::unknown;
    Loss loss = Loss::none;
    bool silent = false;       // it has associated, and shown no address since
    bool discovering = false;  // it has said that it has no address, and has been given none since
    bool roused = false;       // by a deauthentication, since it last showed an address
    Time seen = Time::min();   // or presumed to be here; forgotten once it is known to have gone
    Time heard = Time::min();  // for certain
    Time displaced = Time::min();
    Time ask_until = Time::min();
    Ipv4 ousted_from;
    uint8_t oustings = 0;          // deauthentications for that address
    Time ousted = Time::min();     // the last of them
    Time defiant_since = kNever;   // it has used that address since, and not asked for a lease
    Time unleased_since = kNever;  // it has been sending from `address` with no lease that is known here
    TokenBucket adoptions{0.1, 4};
    Timer review;
    Timer ask;
    Timer let_go;
    Timer remind;
    Timer oust;
    Timer welcome;
    // Both have one entry at most for each lease of the phone's.
    std::vector<Ipv4> spares;  // also routed to it, since it has not shown which it uses
    std::map<Ipv4, Query> queries;

    // The address is more than a guess from the table.
    bool has_it() const { return sent_from_it || given_it; }
    bool shown() const { return has_it() && !silent; }
    bool present() const { return link != Link::disconnected && (listed || seen != Time::min()); }
  };

  Station& station(Mac phone);
  bool fresh(const Station& station) const;
  bool seen_last_here(const Station& station) const;
  bool may_be_here(const Station& station) const;
  Time earliest(table::Stamp version) const;
  std::optional<Ipv4> leased_address(Mac phone) const;
  void use(Mac phone, Station& station, std::optional<Ipv4> address);
  void let_go(Mac phone);
  bool done_with(Mac phone, const Station& station) const;
  void doubt(Mac phone, Duration patience);
  void review_after(Mac phone, Station& station, Duration delay);
  void review(Mac phone, Station& station);
  void review_holder(Mac phone, Station& station, const table::Standing& standing);
  void review_loser(Mac phone, Station& station, const table::Standing& standing);
  void release_unused_leases(Mac phone, const Station& station);
  void review_unleased(Mac phone, Station& station, const table::Standing& standing);
  void remind(Mac phone, Station& station, Duration delay);
  // It has not shown its address, which may be one that it has lost.
  bool may_have_lost(Mac phone, const Station& station) const;
  void await_loser(Mac phone, Station& station);
  void deauthenticate(Mac phone, Station& station);
  void throw_off(Mac phone, Station& station);
  // The phone that has the route is using the address, and has no lease that is known here.
  bool adopting(Ipv4 address) const;
  void adopt(Mac phone, Station& station, const table::Standing& standing);
  void host(Mac phone, Station& station);
  bool awaits_holder(Mac phone, Station& station, const table::Standing& standing);
  void deliver(Mac phone, Ipv4 address);
  Duration silence(const Station& station) const;
  void announce(Mac phone, Station& station);
  void welcome_after(Mac phone, Station& station, Duration delay);
  void displace(Mac phone, Ipv4 address, Loss loss);
  void stop_hosting(Mac phone, Station& station);
  void ask_once(Mac phone, const Station& station);
  void ask(Mac phone, Duration interval);
  bool earlier_self(Anchor anchor) const;
  void presume_if_listed(Station& station, const table::Claim& claim);
  bool shared(Mac phone, Ipv4 address) const;
  bool may_use(Mac phone, const Station& station, Ipv4 address) const;
  std::optional<Mac> guest_at(Ipv4 address) const;
  // Another phone has the route here.
  bool occupied(Mac phone, Ipv4 address) const;
  bool stranded(Mac phone, const Station& station, Ipv4 address) const;
  bool gone(Mac phone, const Station& station, Ipv4 address, table::Stamp version) const;
  void seek_routes(Mac phone, Station& station);
  void query_at(Mac phone, Station& station, Ipv4 address, Time when);
  void query(Mac phone, Station& station, Ipv4 address);
  void take(Mac phone, Station& station, Ipv4 address, bool occupied);
  void drop_spare(Station& station, Ipv4 address);
  void rouse(Mac phone, Station& station);
  void rouse_guest(Mac rival, Ipv4 address);

  Context& context_;
  table::Table& table_;
  const table::Readiness& readiness_;
  mesh::Mesh& mesh_;
  Helpers helpers_;
  access::Server& server_;
  std::map<Mac, Station> stations_;  // at most kMaxStations
  std::map<Ipv4, Mac> hosted_;
  std::vector<std::optional<Time>> reached_;  // since when, by anchor
};

}  // namespace tidemesh::roaming
