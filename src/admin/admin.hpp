#pragma once

#include "admin/border.hpp"
#include "admin/management.hpp"
#include "admin/membership.hpp"
#include "admin/replicator.hpp"
#include "admin/second_copy.hpp"
#include "admin/spreader.hpp"
#include "admin/survey.hpp"
#include "admin/switchover.hpp"
#include "admin/tracer.hpp"

namespace tidemesh::admin {

// What lets an operator run the district from any one router. docs/records.md describes its messages.
class Admin final : Channels::Listener {
 public:
  // How to ask the rest of the router, which happens only for an operator's question or history.
  struct Views {
    std::function<StatusView()> status;
    std::function<std::vector<LeaseView>(Ipv4)> leases;
    std::function<bool()> settled;  // ready, and behind no neighbour
    // The routers in the lease file.
    std::function<std::set<uint32_t>()> seats = [] { return std::set<uint32_t>(); };
    std::function<bool(Mac, Ipv4)> hosts = [](Mac, Ipv4) { return true; };
    std::function<bool(Ipv4)> routed;  // to some router, whether or not it has a lease
    std::function<const ExitPlan*(Ipv4)> plan_of = [](Ipv4) { return nullptr; };
    // For a phone whose lease is not known here: its router, and there its MAC address.
    std::function<std::optional<Anchor>(Ipv4)> anchor_of = [](Ipv4) { return std::nullopt; };
    std::function<std::optional<Mac>(Ipv4)> guest_at = [](Ipv4) { return std::nullopt; };
  };
  // What only the shell knows.
  struct Installation {
    std::string version;
    bool has_uplink = false;
    std::function<std::optional<PublicKey>()> public_key = [] { return std::nullopt; };
    std::function<bool()> has_portal = [] { return false; };
    std::function<bool()> access_up = [] { return true; };
    std::function<bool()> disk_failing = [] { return false; };  // for a file other than the leases'
    std::function<void(const Acquaintances::Entry&)> on_met = [](const Acquaintances::Entry&) {};
    std::function<std::pair<uint32_t, uint32_t>()> uplink_kbps = [] { return std::pair(0U, 0U); };  // in, out
    std::function<std::vector<std::string>()> faults = [] { return std::vector<std::string>(); };
    std::function<std::optional<Reception>(Mac)> reception = [](Mac) { return std::nullopt; };
    std::function<Staged()> staged = [] { return Staged(); };
    std::function<std::optional<UpdateState>()> update = [] { return std::nullopt; };
  };

  Admin(Context& context, babel::Speaker& speaker, mesh::Mesh& mesh, mesh::Standings& standings,
        mesh::Borders& known_borders);

  void poll();
  void on_neighbour_up(NeighbourId neighbour, RouterId id);
  void on_neighbour_down(NeighbourId neighbour);
  void on_next_hop_changed(Anchor anchor);
  // Says whether the message was the operator's.
  bool on_direct(NeighbourId from, Reader in);

  // Sends a record to the router of the phone at that address, ahead of the other news.
  void rush(const records::Name& name, Ipv4 address);

  const Context& context() const { return context_; }
  Health health() const;
  std::optional<Load> load() const;  // of a border
  // The router at the far end of a link, if it is a tidemesh neighbour that is up.
  std::optional<RouterId> router_at(const NextHop& hop) const;
  const mesh::LoadMeter* meter_at(const NextHop& hop) const;  // of such a link

  Views views;
  Installation installation;

 private:
  void on_parcel(NeighbourId from, Bytes message) override;
  void on_idle(NeighbourId neighbour) override;
  Tracer::Step step_to_phone(Ipv4 address, bool v4) const;
  Tracer::Step step_on_credit(Ipv4 address) const;
  Tracer::Step step_out(const Tracer::Probe& probe) const;
  std::vector<ExitUse> exits_of(Ipv4 address, std::optional<bool> only_v4 = std::nullopt) const;
  std::optional<NeighbourId> neighbour_at(const NextHop& hop) const;
  std::optional<Mac> served_at(Ipv4 address) const;

  Context& context_;
  const babel::Speaker& speaker_;
  const mesh::Mesh& mesh_;
  Channels channels_;

 public:
  const mesh::Borders& borders;
  Acquaintances acquaintances;
  Survey survey;
  Tracer tracer;
  records::RecordSet records;
  Replicator replicator;
  SecondCopy second_copy;
  Border border;
  Switchover switchover;
  Spreader spreader;
  Spreader proven_spreader;
  Membership membership;
};

}  // namespace tidemesh::admin
