#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>

#include "mesh/mesh.hpp"
#include "support/network.hpp"

namespace tidemesh::test {

using mesh::NeighbourId;

// A router whose listener works like the real table, in miniature. Each router has a counter, which others
// take only from their next hop toward it. A batch gives steps of a counter, so a missed one shows.
class MeshNode final : public babel::Speaker::Listener, public mesh::Mesh::Listener {
 public:
  static constexpr size_t kBytesPerStep = 5;

  MeshNode(Context& context, const Key& entropy)
      : speaker(context, *this, entropy), mesh(context, speaker, *this), context_(context) {}

  Time poll() {
    speaker.poll();
    context_.timers.run(context_.now);
    // A list is evaluated in order, where arguments are not, and every compiler must run a seed alike.
    return std::min({pour(), mesh.poll(), speaker.flush(), context_.timers.next()});
  }

  void step(uint32_t count = 1) { raise(kSelf, own_[kSelf].count + count); }
  bool told_all() const { return untold_.empty(); }
  uint32_t count_of(RouterId id) const {
    const auto anchor = mesh.find(id);
    return anchor && own_.contains(*anchor) ? own_.at(*anchor).count : 0;
  }

  babel::Speaker speaker;
  mesh::Mesh mesh;
  bool urgent = false;
  bool pouring = false;  // sends every neighbour as much bulk as it may
  RouterId awaited;      // as a border is
  std::set<RouterId> kept;
  std::function<void(RouterId, uint32_t)> on_count;

  std::set<NeighbourId> synced;
  size_t breaches = 0;  // of Mesh's contract
  size_t next_hop_changes = 0;
  std::vector<Buffer> direct;
  std::vector<std::pair<RouterId, Buffer>> routed;

 private:
  struct Counter {
    uint32_t count = 0;
    uint32_t told = 0;
  };

  void on_neighbour_up(NeighbourId neighbour, RouterId id) override { mesh.on_neighbour_up(neighbour, id); }
  void on_neighbour_down(NeighbourId neighbour) override { mesh.on_neighbour_down(neighbour); }
  void on_neighbour_gone(NeighbourId neighbour) override { mesh.on_neighbour_gone(neighbour); }
  void on_cost_changed(NeighbourId neighbour) override { mesh.on_cost_changed(neighbour); }
  void on_message(NeighbourId neighbour, Bytes message, bool multicast) override {
    mesh.on_message(neighbour, message, multicast);
  }
  void on_rival_origin(const Prefix&, RouterId) override {}

  void on_session_opened(NeighbourId neighbour) override {
    breaches += !views_.try_emplace(neighbour).second;
  }
  void on_session_synced(NeighbourId neighbour) override { breaches += !synced.insert(neighbour).second; }
  void on_session_closed(NeighbourId neighbour) override {
    for (const auto& [anchor, count] : views_.at(neighbour)) breaches += mesh.next_hop(anchor) == neighbour;
    views_.erase(neighbour);
    synced.erase(neighbour);
  }

  void on_session_paused(NeighbourId neighbour) override {
    for (const auto& [anchor, count] : views_.at(neighbour)) breaches += mesh.next_hop(anchor) == neighbour;
  }
  void on_session_resumed(NeighbourId neighbour) override { breaches += !views_.contains(neighbour); }

  void write_row(Anchor anchor, Writer& out) override { out.u32(own_[anchor].told).zeros(2); }
  void read_row(NeighbourId neighbour, Anchor anchor, Reader& in) override {
    views_.at(neighbour)[anchor] = in.u32();
    adopt(anchor);
  }

  News news() const override { return {untold_.size(), urgent}; }
  void write_batch(Writer& out, size_t room) override {
    constexpr size_t kHead = 8;
    while (!untold_.empty() && out.size() + kHead + kBytesPerStep <= room) {
      Counter& counter = own_[untold_.front()];
      const size_t fit = std::min<size_t>((room - out.size() - kHead) / kBytesPerStep, 127);
      const uint32_t steps = std::min<size_t>(counter.count - counter.told, fit);
      mesh.define(untold_.front());
      out.varint(untold_.front()).varint(counter.told).varint(steps).zeros(steps * kBytesPerStep);
      counter.told += steps;
      if (counter.told < counter.count) untold_.push_back(untold_.front());
      untold_.pop_front();
    }
  }
  void read_batch(NeighbourId neighbour, Reader& in, Duration) override {
    while (!in.empty()) {
      const auto anchor = mesh.ours(neighbour, in.varint());
      const uint32_t from = in.varint();
      const uint32_t steps = in.varint();
      in.take(steps * kBytesPerStep);
      if (!anchor) {
        breaches += synced.contains(neighbour);
        continue;
      }
      uint32_t& seen = views_.at(neighbour).at(*anchor);
      breaches += from > seen || !in.ok();
      seen = std::max(seen, from + steps);
      adopt(*anchor);
    }
  }

  void on_next_hop_changed(Anchor anchor) override {
    ++next_hop_changes;
    if (mesh.id_of(anchor) == awaited && !mesh.next_hop(anchor)) mesh.hurry_loss(anchor);
    adopt(anchor);
  }

  void on_direct(NeighbourId, Reader& in) override { direct.push_back(copy(in)); }
  void on_routed(RouterId from, Reader& in) override { routed.emplace_back(from, copy(in)); }
  bool in_use(Anchor anchor) const override { return kept.contains(mesh.id_of(anchor)); }
  void on_forgotten(Anchor anchor) override {
    own_.erase(anchor);
    for (auto& [neighbour, view] : views_) view.erase(anchor);
  }

  Time pour() {
    Time due = kNever;
    if (!pouring) return due;
    for (const NeighbourId neighbour : synced) {
      while (mesh.bulk_ready_at(neighbour) <= context_.now)
        mesh.send_bulk(neighbour, Buffer(mesh::kMaxPayload));
      due = std::min(due, mesh.bulk_ready_at(neighbour));
    }
    return due;
  }
  static Buffer copy(Reader& in) {
    const Bytes bytes = in.rest();
    return {bytes.begin(), bytes.end()};
  }
  void adopt(Anchor anchor) {
    if (const auto via = mesh.next_hop(anchor)) raise(anchor, views_.at(*via).at(anchor));
  }
  void raise(Anchor anchor, uint32_t count) {
    Counter& counter = own_[anchor];
    if (count <= counter.count) return;
    if (counter.told == counter.count) untold_.push_back(anchor);
    counter.count = count;
    if (on_count) on_count(mesh.id_of(anchor), count);
  }

  Context& context_;
  boost::unordered_flat_map<Anchor, Counter> own_;
  std::map<NeighbourId, boost::unordered_flat_map<Anchor, uint32_t>> views_;
  std::deque<Anchor> untold_;
};

// A network of those, and what its forwarding tables add up to.
class MeshNetwork : public Network<MeshNode> {
 public:
  using Network::Network;

  struct Path {
    enum class End : uint8_t { arrives, dropped, loops };
    End end;
    size_t hops;
  };

  // The router that `from` has told its forwarding tables to send to.
  std::optional<size_t> next(size_t from, RouterId to) {
    const auto anchor = peek(from).mesh.find(to);
    if (!anchor) return std::nullopt;
    const auto route = host(from).anchors.find(*anchor);
    if (route == host(from).anchors.end() || !route->second) return std::nullopt;
    return router_at(route->second->address);
  }

  Path follow(size_t from, size_t to) {
    const RouterId id = context(to).id;
    for (size_t hops = 0; hops <= size(); ++hops) {
      if (from == to) return {Path::End::arrives, hops};
      const auto hop = next(from, id);
      if (!hop || !wire(from, *hop).up || !running(*hop)) return {Path::End::dropped, hops};
      from = *hop;
    }
    return {Path::End::loops, size()};
  }
  bool reaches(size_t from, size_t to) { return follow(from, to).end == Path::End::arrives; }

  template <typename Test>
  bool every_pair(Test test) {
    for (size_t from = 0; from < size(); ++from) {
      for (size_t to = 0; to < size() && running(from); ++to) {
        if (running(to) && !test(from, to)) return false;
      }
    }
    return true;
  }
  bool connected() {
    return every_pair([&](size_t from, size_t to) { return reaches(from, to); });
  }
  bool counts_agree() {
    return every_pair([&](size_t from, size_t to) {
      return peek(from).count_of(context(to).id) == peek(to).count_of(context(to).id);
    });
  }

  template <typename Figure>
  uint64_t sum(Figure figure) {
    uint64_t total = 0;
    for (size_t i = 0; i < size(); ++i) total += running(i) ? figure(i) : 0;
    return total;
  }
  uint64_t counted(std::string_view name) {
    return sum([&](size_t i) { return context(i).counters.contains(name) ? context(i).counters[name] : 0; });
  }
  uint64_t breaches() {
    return sum([&](size_t i) { return peek(i).breaches; }) + counted("mesh.malformed");
  }

  void line(const Wire& wire = {}) {
    for (size_t i = 1; i < size(); ++i) link(i - 1, i, wire);
  }
  void ring(const Wire& wire = {}) {
    line(wire);
    link(0, size() - 1, wire);
  }
  // Router i stands in column i / height.
  void grid(size_t height, const Wire& wire = {}) {
    for (size_t i = 0; i < size(); ++i) {
      if (i % height != 0) link(i - 1, i, wire);
      if (i >= height) link(i - height, i, wire);
    }
  }
};

}  // namespace tidemesh::test
