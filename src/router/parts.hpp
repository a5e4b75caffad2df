#pragma once

#include "admin/admin.hpp"
#include "exits/exits.hpp"
#include "leasing/leasing.hpp"
#include "leasing/masks.hpp"
#include "mesh/borders.hpp"
#include "mesh/namesakes.hpp"
#include "roaming/challenges.hpp"
#include "roaming/heirs.hpp"
#include "roaming/next_radios.hpp"
#include "roaming/presence.hpp"
#include "router/router.hpp"
#include "table/disputes.hpp"
#include "table/eras.hpp"

namespace tidemesh {

// Owns the parts of a router and passes word between them. It decides as little as it can.
class Router::Parts final : babel::Speaker::Listener,
                            mesh::Mesh::Listener,
                            table::Table::Observer,
                            access::Server::Authority {
 public:
  Parts(Settings settings, Host& host, const Boot& boot, Time now);

  // Every input begins with this.
  Parts& at(Time now);
  Time poll();
  // For an input that its next poll acts on.
  admin::Admin& woken_admin();
  void on_station(Mac phone, StationEvent event, Time arrived) override;
  void on_uplink(std::optional<Upstreams> states);

  Context context;
  babel::Speaker speaker;
  mesh::Mesh mesh;
  mesh::Namesakes namesakes{context, mesh};
  mesh::Standings standings{context, mesh};
  mesh::Borders borders{context, speaker, mesh, standings};
  admin::Admin admin;
  access::Server server;

  table::Table table;
  table::Flood flood;
  table::CatchUp catch_up;
  table::Disputes disputes{context, table, flood, mesh};
  table::Formation formation;
  table::Readiness readiness;
  table::Audit audit;
  table::Eras eras{context, table, flood, mesh};

  leasing::Store store;
  leasing::Masks masks{context, table, flood, mesh, store};
  leasing::Quorum quorum;
  leasing::Witness witness;
  leasing::Conflicts conflicts;
  leasing::Leasing leases;

  exits::Exits exits;
  roaming::HostRoutes routes;
  roaming::Heirs heirs{context, mesh, speaker};
  roaming::Handover handover;
  roaming::Presence presence;
  roaming::Challenges challenges{context, table, mesh, leases, presence};
  roaming::NextRadios next_radios{context, mesh};
  uint32_t admin_messages = 0;

 private:
  using NeighbourId = babel::NeighbourId;

  void on_neighbour_up(NeighbourId neighbour, RouterId id) override;
  void on_neighbour_down(NeighbourId neighbour) override;
  void on_neighbour_gone(NeighbourId neighbour) override { mesh.on_neighbour_gone(neighbour); }
  void on_cost_changed(NeighbourId neighbour) override { mesh.on_cost_changed(neighbour); }
  void on_message(NeighbourId neighbour, Bytes bytes, bool multicast) override {
    mesh.on_message(neighbour, bytes, multicast);
  }
  void on_rival_origin(const Prefix& prefix, RouterId origin) override;

  void on_session_opened(NeighbourId neighbour) override {
    flood.on_session_opened(neighbour);
    eras.tell(neighbour);
    masks.tell(neighbour);
  }
  void on_session_synced(NeighbourId neighbour) override {
    disputes.on_session_synced(neighbour);
    audit.compare_with(neighbour);
  }
  void on_session_paused(NeighbourId neighbour) override {
    flood.on_session_paused(neighbour);
    catch_up.on_session_closed(neighbour);
  }
  void on_session_resumed(NeighbourId neighbour) override {
    flood.on_session_resumed(neighbour);
    audit.compare_with(neighbour);
    eras.tell(neighbour);
    masks.tell(neighbour);
  }
  void on_neighbour_restarted(NeighbourId neighbour) override { flood.review(neighbour); }
  void on_session_closed(NeighbourId neighbour) override;
  void write_row(Anchor anchor, Writer& out) override {
    flood.write_row(anchor, out);
    heirs.write_row(anchor, out);
  }
  void read_row(NeighbourId neighbour, Anchor anchor, Reader& in) override {
    flood.read_row(neighbour, anchor, in);
    heirs.read_row(anchor, in);
  }
  void on_row_withdrawn(NeighbourId neighbour, Anchor anchor) override {
    flood.on_row_withdrawn(neighbour, anchor);
    catch_up.on_offers_changed();
  }
  News news() const override {
    News news = flood.news();
    news.items += heirs.news();
    return news;
  }
  void write_batch(Writer& out, size_t room) override;
  void read_batch(NeighbourId neighbour, Reader& in, Duration age) override {
    heirs.read_batch(neighbour, in);
    flood.read_batch(neighbour, in, age);
  }
  void on_next_hop_changed(Anchor anchor) override;
  void on_direct(NeighbourId neighbour, Reader& in) override;
  void on_routed(RouterId from, Reader& in) override;
  bool in_use(Anchor anchor) const override { return table.has_records(anchor); }
  void on_forgotten(Anchor anchor) override;

  void on_claim_merged(const table::Claim& record, Anchor origin) override;
  void on_claim_freed(const table::Claim& record) override;
  void on_moved(Ipv4 address, table::Location before, table::Location after) override;
  void on_outdated(const table::Move& move, table::Location winner) override {
    handover.on_outdated(move, winner);
  }
  void on_retirement_changed(Ipv4 address) override { routes.on_retirement_changed(address); }
  void on_published(table::Lane lane) override { flood.on_published(lane); }
  void on_era_joined() override {
    // Any batch carries the clock, but a quiet district sends none.
    flood.on_published(table::kLocations);
    eras.tell_all();
    store.on_era_joined();
    presence.on_era_joined();
  }

  void on_sighting(Mac phone, std::optional<Ipv4> address, access::Sighting how, access::Medium medium,
                   Time arrived) override {
    context.arrived = arrived;
    presence.on_sighting(phone, address, how, medium, arrived);
  }
  void request(const access::LeaseRequest& request) override {
    access::LeaseRequest wish = request;
    // A phone that is on credit keeps its address if it can.
    if (!wish.address) wish.address = presence.address_hosted(request.phone);
    presence.on_request(request);
    leases.request(wish);
  }
  void release(Mac phone, Ipv4 address) override {
    presence.on_given_up(phone, address);
    leases.release(phone, address);
  }
  void decline(Mac phone, Ipv4 address) override {
    presence.on_given_up(phone, address);
    leases.decline(phone, address);
  }
  bool barred(Mac phone, Ipv4 address) const override {
    return table.standing(phone, address).barred() && !presence.has_own_address(phone);
  }
  bool ready() const override { return readiness.ready(); }
  Use use(Mac phone) const override { return presence.use_of(phone); }
  bool may_be_here(Mac phone) const override { return presence.may_be_here(phone); }
  std::vector<Ipv4> lost(Mac phone) const override;
  std::optional<Mac> holder(Ipv4 address) const override;
  bool routed(Ipv4 address) const override {
    return table.location(address).known() || speaker.reaches(Prefix::of(address, 32));
  }
  std::optional<Held> hosted(Mac phone) const override;

  void advance_readiness();
  void end_restart();

  std::map<Ipv4, Mac> served_before_;  // by the last daemon, until this one has caught up
  Preserved last_daemon_;              // during a graceful restart
  Time due_;
  Time admin_due_ = Time::min();
  std::optional<Upstreams> upstream_;  // none unless this is a border
};

}  // namespace tidemesh
