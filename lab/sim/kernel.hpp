#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <set>

#include "base/random.hpp"
#include "core/host.hpp"
#include "core/settings.hpp"
#include "linux/bpf/gate.hpp"
#include "linux/bpf/watch.hpp"
#include "sim/detours.hpp"
#include "sim/flow_maps.hpp"
#include "sim/nat.hpp"
#include "sim/shaper.hpp"
#include "sim/slowing.hpp"
#include "world/engine.hpp"
#include "world/tracer.hpp"
#include "world/wire.hpp"

namespace tidemesh::lab {

class TableWatch;

// A model of one router's forwarding tables. They outlive the daemon, but not the power.
class Kernel : public FlowMaps {
 public:
  // Where a packet goes next.
  struct Exit {
    Port port;
    Mac to;
    Anchor anchor = kSelf;  // whose detour it may take, if any
  };

  Kernel(RouterIndex index, const Pool& pool, bool uplink, TableWatch& watch, const Tracer& tracer,
         const Time& now);

  void deliver_host(Ipv4 address, Mac phone) override;
  void anchor_host(Ipv4 address, Anchor anchor) override;
  void drop_host(Ipv4 address) override;
  void route_anchor(Anchor anchor, const std::optional<NextHop>& via) override;
  void detour_anchor(Anchor anchor, uint8_t slot) override;
  void set_detour(uint8_t slot, const Detour& detour) override;
  void number_link(LinkNumber number, const std::optional<NextHop>& to) override;
  void anchor_router(uint32_t hardware, std::optional<Anchor> anchor) override;
  void choose_exits(const ExitChoice& choice) override {
    steering_ = bpf::steering_of(choice);
    bpf::set_lots(steering_, lots_);
  }
  void spread_exits(const ExitLots& lots) override { bpf::set_lots(steering_, lots_ = lots); }
  uint32_t connections_opened() override { return connections_opened_; }
  ProviderTraffic take_provider_traffic() override;
  void count_answer(const Packet& packet, size_t bytes);
  std::optional<NatState> tracking(const TcpConnection& connection) override {
    return nat_.tracking(connection);
  }
  void route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) override;
  void forget_prefix(const Prefix& prefix) override;
  void pace(const NextHop& to, uint32_t ns_per_byte) override;
  Traffic traffic(const NextHop& to) override;
  void preserve(Anchor anchor, const Preserved::Source& source) override;
  void preserve_default(bool v4, babel::Distance distance) override {
    preserved_.defaults.at(v4 ? 1 : 0) = distance;
  }
  void preserve_use(Ipv4 address, bool in_use) override {
    if (in_use) {
      preserved_.in_use.insert(address);
    } else {
      preserved_.in_use.erase(address);
    }
  }
  void preserve_pace(uint8_t neighbour, const Preserved::Pace& pace) override {
    if (neighbour >= preserved_.paces.size()) preserved_.paces.resize(neighbour + 1);
    preserved_.paces[neighbour] = pace;
  }
  void preserve_link(LinkNumber number, const Preserved::Link& link) override {
    preserved_.links[number] = link;
    if (link.neighbour == RouterId{}) preserved_.links.erase(number);
  }
  void preserve_way(Anchor anchor, LinkNumber link) override;
  void preserve_default_way(bool v4, LinkNumber link) override {
    preserved_.default_ways.at(v4 ? 1 : 0) = link;
  }
  void take_over() override;
  void flush();
  void lose_power();
  // For a new daemon, whose tables are empty. The old ones forward until take_over(), if there are any.
  std::optional<Preserved> restart();

  bool restarting() const { return old_ != nullptr; }
  const Detours& detours() const { return old_ ? old_->detours_ : detours_; }
  bool uplink() const { return uplink_; }
  std::optional<Ipv4> in_pool(bool v6, Ipv4 address, const Ipv6& address6) const;
  std::optional<Exit> look_up(const Packet& packet) const;
  void listen_for_greeting(const Arp& arp);
  void listen_for_association(Mac phone);
  // These two are for a packet from the phone at that address to the internet.
  bpf::Course steer(Ipv4 address, const Packet& packet);
  enum class Fate : uint8_t { leaves, dropped, refused };
  Fate let_out(Ipv4 address, const Packet& packet, bool translates);
  // And these two for one from the internet, at its border and as it is delivered.
  bool let_in(Ipv4 address, const Packet& packet, bool translates);
  void note_answer(Ipv4 address, const Packet& packet);
  bool wraps() const { return (old_ ? old_->steering_ : steering_).wraps != 0; }
  // Gives each TCP connection of a hosted phone another of these exits.
  void mislead(std::span<const ExitId> exits, Random& random);
  // The packet's source address is one that is delivered to its sender.
  bool admits(const Packet& packet) const;
  bpf::Fate classify(Time now, Mac neighbour, const Packet& packet, size_t bytes);
  // One for each neighbour. Unlike the tables, they pass from one daemon to the next.
  boost::container::flat_map<Mac, Shaper>& shapers() { return shapers_; }
  Slowing& slowing() { return old_ ? old_->slowing_ : slowing_; }
  bpf::Watch& watch(Mac neighbour) { return watches_[neighbour]; }

  // The addresses in the watch's sample that have ever had a host route here.
  const std::vector<Ipv4>& watched() const { return old_ ? old_->watched_ : watched_; }
  std::optional<Anchor> anchor_of(Ipv4 address) const;

 private:
  // What `hosts_` holds besides anchors.
  enum : uint16_t { kUntouched = kMaxAnchors, kDropped, kDelivered };

  __u64 flow_clock() const override { return now_.time_since_epoch() / 1ns; }
  bool passes_gate(const TcpConnection& connection, const Packet& packet);

  std::optional<Exit> look_up_outside(const Packet& packet) const;
  std::optional<Exit> look_up_anchor(Anchor anchor) const;
  size_t place_of(Ipv4 address) const;  // in `hosts_`
  bool traces(Anchor anchor) const;
  void set_host(Ipv4 address, uint16_t route);
  void on_prefix_changed(const Prefix& prefix, std::string_view change);
  std::optional<Exit> look_up_prefix(const Packet& packet, uint8_t shortest) const;

  const RouterIndex index_;
  const Pool pool_;
  const bool uplink_;
  TableWatch& watch_;
  const Tracer& tracer_;
  const Time& now_;
  Nat nat_;
  std::map<TcpConnection, bpf::Gate> gates_;
  bpf::Steering steering_{};
  ExitLots lots_;
  uint32_t connections_opened_ = 0;
  bpf::ProviderGauge provider_{};
  uint64_t bytes_in_ = 0;
  boost::unordered_flat_map<uint32_t, Anchor> routers_;  // by lasting id
  std::vector<uint16_t> hosts_;
  std::vector<Ipv4> watched_;
  boost::unordered_flat_map<uint32_t, Mac> phones_;
  std::vector<RouterIndex> anchors_;
  Detours detours_;
  __u64 detours_until_ = 0;
  std::map<Prefix, RouterIndex> prefixes_;     // kNone is unreachable
  std::set<uint8_t, std::greater<>> lengths_;  // that a prefix has had
  boost::container::flat_map<Mac, bpf::Outlet> outlets_;
  boost::container::flat_map<Mac, Shaper> shapers_;
  boost::container::flat_map<Mac, bpf::Watch> watches_;
  bpf::Usage usage_{};
  Slowing slowing_;
  Preserved preserved_;
  std::shared_ptr<Kernel> old_;  // while it is the one that forwards
};

}  // namespace tidemesh::lab
