#pragma once

#include "base/prefetch.hpp"
#include "core/upstreams.hpp"
#include "linux/kernel/next_hops.hpp"

namespace tidemesh::os {

// Gives the core's routes to the BPF programs, in the daemon and in the simulator. Host routes are arrays
// in shared memory: from an address to its router, and from that to the next hop.
class MapForwarding : public Forwarding {
 public:
  MapForwarding(const Pool& pool, Maps& maps, NextHops& next_hops)
      : pool_(pool), maps_(maps), tables_(maps.tables()), hosts_(maps.hosts()), next_hops_(next_hops) {}

  void route_anchor(Anchor anchor, const std::optional<NextHop>& via) override;
  void detour_anchor(Anchor anchor, uint8_t slot) override;
  void set_detour(uint8_t slot, const Detour& detour) override;
  void number_link(LinkNumber number, const std::optional<NextHop>& to) override;
  void anchor_router(uint32_t hardware, std::optional<Anchor> anchor) override {
    maps_.set_router(hardware, anchor);
  }
  void deliver_host(Ipv4 address, Mac phone) override;
  void set_heir(Anchor anchor, std::optional<uint32_t> hardware) override;
  void anchor_host(Ipv4 address, const HostRoute& route) override;
  void drop_host(Ipv4 address) override { set_host(address, {}); }
  void set_version(Ipv4 address, uint16_t version) override;
  void prefetch_host(Ipv4 address) const override { prefetch_memory(&hosts_[pool_.index(address)]); }
  void route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) override;
  void forget_prefix(const Prefix& prefix) override;
  void take_over() override;
  void on_authentic(const NextHop& from, bool fresh) override { next_hops_.on_authentic(from, fresh); }
  void on_neighbour_lost(const NextHop& at) override { next_hops_.end_hold(at); }
  void forget_neighbour(const NextHop& at) override { next_hops_.release(at); }
  void pace(const NextHop& to, uint32_t ns_per_byte) override;
  Traffic traffic(const NextHop& to) override;
  void keep_alive(const NextHop& to, Duration gap) override;
  std::optional<Time> heard(const NextHop& from) override;

  // While the uplink works, packets that Babel has no route for take it, or are dropped unless it is open.
  void set_uplink(bool working);
  // New connections are refused in a family that has long had none.
  void set_ways_out(Upstreams ways, Time now);
  // As in bpf::HostEntry.
  uint16_t host_entry(Ipv4 address) const { return hosts_[pool_.index(address)].place; }

 protected:
  // `place` is the phone's in Tables::phones, where no packet can find it yet.
  virtual void before_delivering(uint32_t place, Ipv4 address, Mac phone) = 0;
  virtual void on_too_many_phones() = 0;
  virtual void set_host(Ipv4 address, bpf::HostEntry entry);
  // Brings the neighbour's queues up to date with its outlet.
  virtual void shape(const NextHop& to) = 0;

  // Whether it is the pool or a part of it.
  bool in_pool(const Prefix& prefix) const;
  bool may_be_routed(const Prefix& prefix) const;

 private:
  const Pool& pool_;
  Maps& maps_;
  bpf::Tables& tables_;
  bpf::HostEntry* hosts_;
  NextHops& next_hops_;
  uint32_t last_phone_ = 0;
};

}  // namespace tidemesh::os
