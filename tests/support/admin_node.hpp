#pragma once

#include "admin/admin.hpp"
#include "roaming/next_radios.hpp"
#include "support/network.hpp"

namespace tidemesh::test {

// A router with routes and an operator's desk, but no table and no phones.
class AdminNode final : babel::Speaker::Listener, mesh::Mesh::Listener {
  using NeighbourId = babel::NeighbourId;

 public:
  AdminNode(Context& context, const Key& entropy)
      : speaker(context, *this, entropy),
        mesh(context, speaker, *this),
        standings(context, mesh),
        borders(context, speaker, mesh, standings),
        admin(context, speaker, mesh, standings, borders),
        next_radios(context, mesh),
        context_(context) {
    admin.installation.version = "0.3.0";
    admin.views = {[this] { return StatusView{.ready = true, .phones = phones}; },
                   [this](Ipv4) { return leases(); }};
  }

  Time poll() {
    speaker.poll();
    admin.poll();
    context_.timers.run(context_.now);
    const Time due = mesh.poll();
    borders.poll();
    return std::min({due, speaker.flush(), context_.timers.next()});
  }

  babel::Speaker speaker;
  mesh::Mesh mesh;
  mesh::Standings standings;
  mesh::Borders borders;
  admin::Admin admin;
  roaming::NextRadios next_radios;
  std::function<void(RouterId, Topic, Reader&)> on_other_routed;
  size_t phones = 0;
  std::optional<RouterId> phone_at;  // where this router believes every address to be

 private:
  std::vector<LeaseView> leases() const {
    if (!phone_at) return {};
    LocationView location{.router = *phone_at, .here = *phone_at == context_.id};
    const std::optional<Anchor> anchor = mesh.find(*phone_at);
    if (const auto next = anchor ? mesh.next_hop(*anchor) : std::nullopt)
      location.via = speaker.next_hop(*next);
    return {{.holder = true, .location = location}};
  }

  void on_neighbour_up(NeighbourId neighbour, RouterId id) override {
    mesh.on_neighbour_up(neighbour, id);
    standings.on_neighbour_up(neighbour, id);
    admin.on_neighbour_up(neighbour, id);
  }
  void on_neighbour_down(NeighbourId neighbour) override {
    standings.on_neighbour_down(neighbour);
    admin.on_neighbour_down(neighbour);
    mesh.on_neighbour_down(neighbour);
  }
  void on_cost_changed(NeighbourId neighbour) override { mesh.on_cost_changed(neighbour); }
  void on_message(NeighbourId neighbour, Bytes message, bool multicast) override {
    mesh.on_message(neighbour, message, multicast);
  }
  void on_next_hop_changed(Anchor anchor) override {
    standings.on_next_hop_changed(anchor);
    admin.on_next_hop_changed(anchor);
    next_radios.on_routes_changed();
  }
  void on_direct(NeighbourId neighbour, Reader& in) override {
    if (admin.on_direct(neighbour, in)) return;
    const auto topic = static_cast<Topic>(in.u8());
    dispatch(standings, neighbour, topic, in);
  }
  void on_routed(RouterId from, Reader& in) override {
    const auto topic = static_cast<Topic>(in.u8());
    if (!dispatch(next_radios, from, topic, in) && on_other_routed) on_other_routed(from, topic, in);
  }

  void on_rival_origin(const Prefix&, RouterId) override {}
  void on_session_opened(NeighbourId) override {}
  void on_session_synced(NeighbourId) override {}
  void on_session_closed(NeighbourId) override {}
  void on_session_paused(NeighbourId) override {}
  void on_session_resumed(NeighbourId) override {}
  void write_row(Anchor, Writer&) override {}
  void read_row(NeighbourId, Anchor, Reader&) override {}
  News news() const override { return {}; }
  void write_batch(Writer&, size_t) override {}
  void read_batch(NeighbourId, Reader&, Duration) override {}
  bool in_use(Anchor) const override { return false; }
  void on_forgotten(Anchor) override {}

  Context& context_;
};

using AdminNet = Network<AdminNode>;

inline Settings named_settings(size_t router) {
  Settings settings = default_settings();
  settings.name = "lamp-" + std::to_string(router);
  return settings;
}

// Runs until the survey is finished.
inline const admin::DistrictView& survey_from(AdminNet& net, size_t router, bool links) {
  for (const Time since = net.now(); !net[router].admin.survey.refresh(since, links);) net.run(10ms);
  return net[router].admin.survey.view();
}

}  // namespace tidemesh::test
