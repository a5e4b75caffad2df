#pragma once

#include <map>

#include "table/flood.hpp"

namespace tidemesh::roaming {

using table::Location;
using table::Move;

// Keeps the forwarding tables in step with the locations. Nothing else sends an address to another router.
//
// In anchored mode a host route is what packets are stamped with: a location's router, and the last 16 bits
// of its version. So it is safe whatever the neighbours know.
class HostRoutes {
 public:
  HostRoutes(Context& context, table::Table& table, table::Flood& flood, mesh::Mesh& mesh,
             babel::Speaker& speaker);

  void deliver(Ipv4 address, Mac phone);
  void stop_delivering(Ipv4 address);
  // The address whose plain route that is.
  std::optional<Ipv4> address_of(const Prefix& prefix) const;
  // At a merge, a plain route can outrun the claim that shows it to be a loser's.
  bool may_be_rival(mesh::NeighbourId neighbour, const Prefix& prefix, RouterId origin) const;
  void on_neighbour_up(mesh::NeighbourId neighbour);
  // Only plain routes can have one.
  bool has_other_origin(Ipv4 address) const;
  bool hears_last_resort(Ipv4 address) const;
  // A stock Babel router is a neighbour, or some route comes from one or from beyond one.
  bool meet_stock_routers() const;
  // Of an address that is delivered. Any other router's route to it beats a last resort.
  void set_last_resort(Ipv4 address, bool last_resort);

  void on_claim_merged(const table::Claim& record);
  void on_moved(Ipv4 address, Location after);
  void on_retirement_changed(Ipv4 address);

  void on_next_hop_changed(Anchor /*anchor*/) {}
  // Ends a graceful restart. Of the phones that the last daemon served, those that the table does not place
  // elsewhere are delivered for long enough to answer a probe.
  void on_restarted(std::map<Ipv4, Mac> delivered);
  // The addresses that the last daemon sent to those anchors follow their trails even with no location, since
  // the neighbour that has it may be away.
  void inherit(const Preserved& last, const std::vector<Anchor>& trails);
  void poll();

 private:
  struct Merge {
    Time began;
    Time behind;  // when many claims were last seen to have that link still to cross
  };

  bool anchored() const { return context_.settings.routes == RouteMode::anchored; }
  void follow(Ipv4 address, Location location);
  void age_versions();
  std::vector<Prefix> prefixes(Ipv4 address) const;

  Context& context_;
  table::Table& table_;
  table::Flood& flood_;
  mesh::Mesh& mesh_;
  babel::Speaker& speaker_;
  std::map<Ipv4, Mac> provisional_;  // delivered only because the last daemon did
  Timer provisional_end_;
  Timer inherited_end_;
  Timer aging_;
  table::Era era_ = 0;
  std::map<mesh::NeighbourId, Merge> merges_;  // with plain routes
};

}  // namespace tidemesh::roaming
