#pragma once

#include "linux/kernel/map_exits.hpp"
#include "linux/kernel/map_forwarding.hpp"
#include "sim/programs.hpp"
#include "world/engine.hpp"
#include "world/tracer.hpp"

namespace tidemesh::lab {

class Kernel;
class TableWatch;

inline constexpr InterfaceId kRadio = 0;

struct RouterFacts {
  RouterIndex index;
  Pool pool;
  bool border;
  bool nat;
  TableWatch& watch;
  const Tracer& tracer;
};

// The part of os::Kernel that a simulated daemon has too, made as that is.
class Loaded : os::NeighbourTable {
 public:
  Loaded(const Kernel& kernel, uint64_t salt);
  Loaded(const Loaded&) = delete;

  Programs& programs() { return programs_; }
  const Programs& programs() const { return programs_; }
  os::Maps& maps() { return maps_; }
  os::NextHops& next_hops() { return next_hops_; }

 private:
  // The lab finds a neighbour's MAC address in its link-local one.
  os::Netlink::Batch add(const os::Neighbour& /*neighbour*/) override { return 0; }
  void remove(int /*link*/, const Ipv6& /*address*/) override {}
  os::Netlink::Batch flush() override { return 0; }

  Programs programs_;
  os::Maps maps_;
  os::NextHops next_hops_{*this, maps_};
};

// One daemon's programs and maps, which the real daemon's code fills. This adds what stands for the restart
// file, and tells the tracer and the watch for loops of each change.
class ModelForwarding final : public Loaded, public os::MapForwarding {
 public:
  ModelForwarding(Kernel& kernel, uint64_t salt);

  void route_anchor(Anchor anchor, const std::optional<NextHop>& via) override;
  void detour_anchor(Anchor anchor, uint8_t slot) override;
  void set_detour(uint8_t slot, const Detour& detour) override;
  void anchor_router(uint32_t hardware, std::optional<Anchor> anchor) override;
  void set_heir(Anchor anchor, std::optional<uint32_t> hardware) override;
  void route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) override;
  void forget_prefix(const Prefix& prefix) override;
  void preserve(Anchor anchor, const Preserved::Source& source) override;
  void preserve_default(bool v4, babel::Distance distance) override {
    preserved_.defaults.at(v4 ? 1 : 0) = distance;
  }
  void preserve_use(Ipv4 address, bool in_use) override;
  void preserve_pace(uint8_t neighbour, const Preserved::Pace& pace) override;
  void preserve_link(LinkNumber number, const Preserved::Link& link) override;
  void preserve_way(Anchor anchor, LinkNumber link) override;
  void preserve_default_way(bool v4, LinkNumber link) override {
    preserved_.default_ways.at(v4 ? 1 : 0) = link;
  }
  void take_over() override;

  // Nothing if that daemon has preserved too little.
  std::optional<Preserved> inherit_from(ModelForwarding& last);
  void set_radio(bool up);
  os::MapExits& exits() { return exits_; }

  // The addresses in the watch's sample that have ever had a host route here.
  const std::vector<Ipv4>& watched() const { return watched_; }
  std::optional<Anchor> anchor_of(Ipv4 address) const;
  // The run of that anchor's router whose route is followed.
  std::optional<Anchor> run_of(Ipv4 address) const;

 private:
  void before_delivering(uint32_t /*place*/, Ipv4 /*address*/, Mac /*phone*/) override {}
  void on_too_many_phones() override { throw std::length_error("it has too many phones to deliver to"); }
  void set_host(Ipv4 address, bpf::HostEntry entry) override;
  void shape(const NextHop& to) override;

  bool traces(Anchor anchor) const;
  std::string way_of(Anchor anchor);
  void on_prefix_changed(const Prefix& prefix, std::string_view change);

  Kernel& kernel_;
  const RouterFacts& facts_;
  os::MapExits exits_;
  std::vector<Ipv4> watched_;
  std::vector<bool> is_watched_;  // by place in the sample
  Preserved preserved_;           // but for its hosts and deliveries, which the maps show
  std::map<LinkNumber, os::HopAddress> link_addresses_;
};

}  // namespace tidemesh::lab
