#pragma once

#include "exits/lists.hpp"
#include "roaming/clones.hpp"
#include "roaming/datings.hpp"
#include "roaming/entitlement.hpp"
#include "roaming/handover.hpp"
#include "roaming/host_routes.hpp"
#include "roaming/prefixes.hpp"
#include "roaming/roll_call.hpp"

namespace tidemesh::roaming {

// Decides which phones this router hosts: it takes and gives up the routes of the addresses to which they are
// entitled. whereabouts.hpp has the rule.
class Presence {
 public:
  struct Helpers {
    HostRoutes& routes;
    Handover& handover;
    exits::Lists& exits;
    access::Server& server;
    Entitlement::OnBarred on_barred;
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
  void on_claim_heard(const table::Claim& record);
  void on_claims_changed(const table::Claim& record);
  void on_displaced(const Outbid& by);
  void on_rival_route(Ipv4 address, RouterId origin) { roll_call_.on_rival_route(address, origin); }
  // By the last daemon, before a graceful restart. on_caught_up() follows.
  void on_served_before(Mac phone, Ipv4 address, bool in_use);
  void on_caught_up();
  void on_era_joined();

  // The anchor is this router, before it started again.
  bool earlier_self(Anchor anchor) const;
  // Whether a location of the address with that tag is the phone's.
  bool names(table::PhoneTag tag, Mac phone, Ipv4 address) const;
  Clones& clones() { return clones_; }
  const Clones& clones() const { return clones_; }
  Entitlement& entitlement() { return entitlement_; }
  Datings& datings() { return datings_; }
  // Without those that are served only because the last daemon served them.
  size_t hosted() const;
  bool hosts(Mac phone, Ipv4 address) const;
  // The phone is known to use an address that is routed to it, so a frame from another address is a stray.
  bool has_own_address(Mac phone) const;
  // The address that the phone seems to use, if it is routed here.
  std::optional<Ipv4> address_hosted(Mac phone) const;
  access::Server::Authority::Use use_of(Mac phone) const;
  bool may_be_here(Mac phone) const;

 private:
  using State = Whereabouts::State;

  bool own_hardware(RouterId id) const {
    return id.hardware() == context_.id.hardware() || id.hardware() == former_;
  }
  const Station* find(Mac phone) const;
  Station& station(Mac phone);
  void forget(Station& station);
  void on_listed(Station& station, Time associated);
  void probe(Station& station, Duration how_long);
  void review_by(Station& station, Time due);
  void review(Station& station);
  void withdraw_barred(Station& station);
  void preserve_use(Station& station);

  table::PhoneTag tag_for(const Station& station, Ipv4 address) const;
  Outbid best_location(const Station& station, Ipv4 address) const;
  Located locate(const Station& station, Ipv4 address) const;
  bool needs_repeating(const Station& station, Ipv4 address) const;
  Verdict seek(Station& station, Ipv4 address);
  bool in_reach(const Located& located) const;
  void ask(Station& station, Verdict verdict, const Located& located);
  bool is_newcomer(const Station& station, Ipv4 address) const;
  void announce(Station& station, Ipv4 address);
  void withdraw(Ipv4 address);
  void displace(const Outbid& by);

  Context& context_;
  table::Table& table_;
  const table::Readiness& readiness_;
  mesh::Mesh& mesh_;
  Helpers helpers_;
  std::optional<uint32_t> former_;
  Probes probes_;
  Entitlement entitlement_;
  Prefixes prefixes_;
  Clones clones_;
  Datings datings_;
  RollCall roll_call_;
  Time last_late_ = Time::min();     // with a timer or a frame
  std::map<Mac, Station> stations_;  // at most kMaxStations
  std::map<Ipv4, Station*> guests_;  // by each address that is routed to them
};

}  // namespace tidemesh::roaming
