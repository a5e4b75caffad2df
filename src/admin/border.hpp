#pragma once

#include "admin/rows.hpp"
#include "mesh/borders.hpp"
#include "mesh/network_exits.hpp"

namespace tidemesh::admin {

// Offers this router's uplink to the district: as a standing, and as default routes for the packets that name
// no exit.
class Border {
 public:
  Border(Context& context, babel::Speaker& speaker, mesh::Standings& standings, mesh::Borders& borders);

  // The first call makes this router a border.
  void on_upstream(Upstreams states);
  // Those that phones may reach behind this border.
  void set_networks(const std::set<Prefix>& networks);
  // Its settings, or the other borders, have changed.
  void review();

  Upstreams upstream() const { return checked_.value_or(Upstreams()); }
  UplinkRole role() const;
  // Its uplink is not used, since the district has as many borders as it may.
  bool turned_away() const { return !admitted_ && upstream().best() != Upstream::down; }
  // What a new connection from here would find.
  Upstreams ways_out() const;
  Upstream way_out() const { return ways_out().worst(); }

  // On any router, whenever they may have changed.
  std::function<void(const mesh::NetworkExits&)> on_network_exits;

 private:
  bool has_room() const;
  void look_for_the_prefix();
  void announce(bool v4, const mesh::Borders::Entry& own);

  Context& context_;
  babel::Speaker& speaker_;
  mesh::Standings& standings_;
  const mesh::Borders& borders_;
  std::optional<Upstreams> checked_;
  std::vector<Prefix> networks_;
  bool admitted_ = false;
  bool ipv6_has_worked_ = false;
  bool prefix_elsewhere_ = false;  // the provider routes the district's IPv6 to another border
};

}  // namespace tidemesh::admin
