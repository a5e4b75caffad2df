#pragma once

#include "core/topic.hpp"
#include "roaming/host_routes.hpp"
#include "support/network.hpp"
#include "table/audit.hpp"
#include "table/disputes.hpp"

namespace tidemesh::test {

using mesh::NeighbourId;

// A router with a table and host routes, but no phones and no express handover.
class TableNode final : babel::Speaker::Listener, mesh::Mesh::Listener, table::Table::Observer {
 public:
  TableNode(Context& context, const Key& entropy)
      : speaker(context, *this, entropy),
        mesh(context, speaker, *this),
        table(
            context, [this](Anchor anchor) { return mesh.id_of(anchor); }, *this),
        flood(
            context, table, mesh, [this](table::LogId log, bool small) { catch_up.on_behind(log, small); },
            [](const table::Move& /*usurper*/) {}),
        catch_up(context, table, flood, mesh),
        disputes(context, table, flood, mesh),
        routes(context, table, flood, mesh, speaker),
        context_(context) {}

  Time poll() {
    speaker.poll();
    Time due = std::min(table.poll(), upkeep ? upkeep->poll() : kNever);
    context_.timers.run(context_.now);
    due = std::min(due, mesh.poll());
    routes.poll();
    due = std::min({due, disputes.poll(), catch_up.poll()});
    return std::min({due, speaker.flush(), context_.timers.next()});
  }

  // What a whole router does beside flooding.
  struct Upkeep {
    Upkeep(Context& context, TableNode& node)
        : table(node.table),
          formation(context, node.flood, node.mesh),
          readiness(context, node.flood, node.catch_up, formation),
          audit(context, node.table, node.flood, readiness, node.mesh) {}

    Time poll() {
      readiness.advance();
      if (readiness.caught_up() && has_read_disk) table.end_disk();
      return std::min(audit.poll(), readiness.next());
    }

    table::Table& table;
    table::Formation formation;
    table::Readiness readiness;
    table::Audit audit;
    bool has_read_disk = true;
  };

  // Comparable between routers.
  std::pair<table::Stamp, RouterId> version(Ipv4 address) const {
    const table::Location location = table.location(address);
    return {location.version, location.known() ? mesh.id_of(location.anchor) : RouterId{}};
  }

  babel::Speaker speaker;
  mesh::Mesh mesh;
  table::Table table;
  table::Flood flood;
  table::CatchUp catch_up;
  table::Disputes disputes;
  roaming::HostRoutes routes;
  std::unique_ptr<Upkeep> upkeep;
  bool serves_pulls = true;

 private:
  void on_neighbour_up(NeighbourId neighbour, RouterId id) override { mesh.on_neighbour_up(neighbour, id); }
  void on_neighbour_down(NeighbourId neighbour) override { mesh.on_neighbour_down(neighbour); }
  void on_cost_changed(NeighbourId neighbour) override { mesh.on_cost_changed(neighbour); }
  void on_message(NeighbourId neighbour, Bytes message, bool multicast) override {
    mesh.on_message(neighbour, message, multicast);
  }
  void on_rival_origin(const Prefix&, RouterId) override {}

  void on_session_opened(NeighbourId neighbour) override { flood.on_session_opened(neighbour); }
  void on_session_synced(NeighbourId neighbour) override {
    disputes.on_session_synced(neighbour);
    if (upkeep) upkeep->audit.compare_with(neighbour);
  }
  void on_session_paused(NeighbourId neighbour) override {
    flood.on_session_paused(neighbour);
    catch_up.on_session_closed(neighbour);
  }
  void on_session_resumed(NeighbourId neighbour) override {
    flood.on_session_resumed(neighbour);
    if (upkeep) upkeep->audit.compare_with(neighbour);
  }
  void on_session_closed(NeighbourId neighbour) override {
    flood.on_session_closed(neighbour);
    disputes.on_session_closed(neighbour);
    catch_up.on_session_closed(neighbour);
  }
  void write_row(Anchor anchor, Writer& out) override { flood.write_row(anchor, out); }
  void read_row(NeighbourId neighbour, Anchor anchor, Reader& in) override {
    flood.read_row(neighbour, anchor, in);
  }
  void on_row_withdrawn(NeighbourId neighbour, Anchor anchor) override {
    flood.on_row_withdrawn(neighbour, anchor);
    catch_up.on_offers_changed();
  }
  News news() const override { return flood.news(); }
  void write_batch(Writer& out, size_t room) override { flood.write_batch(out, room); }
  void read_batch(NeighbourId neighbour, Reader& in, Duration age) override {
    flood.read_batch(neighbour, in, age);
  }
  void on_next_hop_changed(Anchor anchor) override {
    routes.on_next_hop_changed(anchor);
    flood.on_next_hop_changed(anchor);
  }
  void on_direct(NeighbourId neighbour, Reader& in) override {
    const auto topic = static_cast<Topic>(in.u8());
    if (dispatch(disputes, neighbour, topic, in)) return;
    if (upkeep && dispatch(upkeep->audit, neighbour, topic, in)) return;
    if (topic != Topic::pull || serves_pulls) dispatch(catch_up, neighbour, topic, in);
  }
  void on_routed(RouterId, Reader&) override {}
  bool in_use(Anchor anchor) const override { return table.has_records(anchor); }
  void on_forgotten(Anchor anchor) override {
    table.forget(anchor);
    flood.forget(anchor);
  }

  void on_claim_merged(const table::Claim& record, Anchor) override { disputes.on_claim_merged(record); }
  void on_claim_freed(const table::Claim&) override {}
  void on_moved(Ipv4 address, table::Location before, table::Location after) override {
    if (after.anchor == kSelf) routes.stop_delivering(address);
    routes.on_moved(address, after);
    if (after.known()) flood.on_moved(address, before, after);
  }
  void on_outdated(const table::Move&, table::Location) override {}
  void on_published(table::Lane lane) override { flood.on_published(lane); }

  Context& context_;
};

class TableNetwork : public Network<TableNode> {
 public:
  using Network::Network;

  Ipv4 address(uint32_t number) { return context(0).settings.pool.at(2 + number); }
  void roam(uint32_t number, size_t to) { (*this)[to].table.publish_location(address(number), 0); }

  // Where the forwarding tables of `from` send the address.
  std::optional<size_t> next(size_t from, Ipv4 to) {
    const auto route = host(from).hosts.find(to);
    if (route == host(from).hosts.end()) return std::nullopt;
    const auto& via = host(from).anchors[route->second];
    return via ? std::optional(router_at(via->address)) : std::nullopt;
  }

  // Every router has the same version of the first `count` addresses, and a route unless it is there.
  bool settled(uint32_t count) {
    for (uint32_t number = 0; number < count; ++number) {
      const Ipv4 to = address(number);
      for (size_t i = 0; i < size(); ++i) {
        if (peek(i).version(to) != peek(0).version(to)) return false;
        if (peek(i).table.location(to).anchor != kSelf && !next(i, to)) return false;
      }
    }
    return true;
  }

  uint64_t counted(std::string_view name) {
    uint64_t total = 0;
    for (size_t i = 0; i < size(); ++i) total += context(i).counters[name];
    return total;
  }
};

}  // namespace tidemesh::test
