#pragma once

#include <set>

#include "access/server.hpp"
#include "roaming/contests.hpp"
#include "roaming/evictions.hpp"
#include "roaming/handover.hpp"
#include "roaming/host_routes.hpp"
#include "roaming/roll_call.hpp"
#include "roaming/station.hpp"
#include "table/readiness.hpp"

namespace tidemesh::roaming {

// Decides which phones this router hosts. It writes no claim: what a station may use follows from the table.
//
// A station is *served* at each address that it wins, *on credit* at the one that it uses if nobody claims
// that, and *barred* from one that another phone wins. It has their routes if it was heard here last.
class Presence : Contests::Stations {
 public:
  struct Helpers {
    HostRoutes& routes;
    Handover& handover;
    access::Server& server;
    std::function<void(Mac phone, Ipv4 address)> on_barred;
  };

  // `former` is as in Boot.
  Presence(Context& context, table::Table& table, const table::Readiness& readiness, mesh::Mesh& mesh,
           Helpers helpers, std::optional<uint32_t> former);

  void on_sighting(Mac phone, std::optional<Ipv4> address, access::Sighting how, access::Medium medium,
                   Time arrived);
  void on_station(Mac phone, StationEvent event, Time arrived);
  void on_request(const access::LeaseRequest& request);
  void on_granted(Mac phone, Ipv4 address);
  void on_given_up(Mac phone, Ipv4 address);

  // By this router. on_claims_changed() follows.
  void on_claim_published(const table::Claim& record);
  void on_claims_changed(const table::Claim& record);
  // Another router's location for the address has won. `version` is that location's.
  // `by_last_run`: the other is this router, before it started again.
  void on_displaced(Ipv4 address, table::Stamp version, bool by_last_run);
  bool earlier_self(Anchor anchor) const;
  // The router was in reach already when it saw what that location says, and so knew who holds the address.
  bool was_in_reach(table::Location location) const;
  void on_rival_route(Ipv4 address, RouterId origin);
  // By the last daemon, before a graceful restart. on_caught_up() follows.
  void on_served_before(Mac phone, Ipv4 address, bool in_use);
  void on_caught_up();
  void on_era_joined();
  void on_next_hop_changed(Anchor anchor);

  Contests& contests() { return contests_; }
  const Contests& contests() const { return contests_; }
  size_t hosted() const { return routed_.size(); }
  bool hosts(Mac phone, Ipv4 address) const { return routed_.contains({phone, address}); }
  std::optional<Mac> station_at(Ipv4 address) const {
    const auto found = std::ranges::find(routed_, address, &std::pair<Mac, Ipv4>::second);
    return found == routed_.end() ? std::nullopt : std::optional(found->first);
  }
  // The phone is known to use an address that is routed to it, so a frame from another address is a stray.
  bool has_own_address(Mac phone) const;
  // The address that the phone seems to use, if it is routed here.
  std::optional<Ipv4> address_hosted(Mac phone) const;
  access::Server::Authority::Use use_of(Mac phone) const;
  std::optional<Time> heard(Mac phone) const override;

 private:
  using State = Whereabouts::State;

  bool only_listed(Mac phone) const override;
  Time came(Mac phone) const override;
  void on_came_from_elsewhere(Mac phone, Time heard_there) override;
  std::optional<Mac> on_credit(Ipv4 address) const override;
  void probe_once(Mac phone, Ipv4 address) override;
  void on_contest_won(Mac phone, Ipv4 address, bool unopposed) override;
  void on_contest_lost(Mac phone) override;
  void on_credit_shared(Mac phone, Ipv4 address) override;

  bool own_hardware(RouterId id) const {
    return id.hardware() == context_.id.hardware() || id.hardware() == former_;
  }
  Station& station(Mac phone);
  void forget(Mac phone);
  void probe(Mac phone, Duration how_long);
  void probe_again(Mac phone, Duration interval);
  void review_within(Mac phone, Station& station, Duration delay);
  void review(Mac phone, Station& station);

  Addresses in_hand(Mac phone) const;
  Addresses routed(Mac phone) const;
  std::optional<Ipv4> address_in_use(Mac phone, const Station& station) const;
  void judge_unserved(Mac phone, Station& station, Ipv4 address, Addresses& entitled);
  void preserve_use(Mac phone, Station& station);
  void ask_about_lost(Mac phone, Station& station);
  void ask_unleased(Mac phone, Station& station);
  void welcome(Mac phone, Station& station);
  Time earliest(table::Stamp version) const;
  bool heard_here_last(const Whereabouts& where, Ipv4 address) const;
  void seek(Mac phone, Station& station, Ipv4 address);
  void announce(Mac phone, Station& station, Ipv4 address);
  void withdraw(Ipv4 address);
  void displace(Ipv4 address, table::Stamp version, State state);

  Context& context_;
  table::Table& table_;
  const table::Readiness& readiness_;
  mesh::Mesh& mesh_;
  Helpers helpers_;
  std::optional<uint32_t> former_;
  Contests contests_;
  Evictions evictions_;
  RollCall roll_call_;
  std::map<Mac, Station> stations_;  // at most kMaxStations
  // One relation, kept both ways: at most one phone has each address.
  std::map<Ipv4, Mac> guests_;
  std::set<std::pair<Mac, Ipv4>> routed_;
  std::vector<std::optional<Time>> reached_;  // since when, by anchor
};

}  // namespace tidemesh::roaming
