#pragma once

#include "base/prefetch.hpp"
#include "linux/kernel/filters.hpp"
#include "linux/kernel/flows.hpp"
#include "linux/kernel/restart_file.hpp"
#include "linux/kernel/routes.hpp"
#include "linux/kernel/shaper.hpp"

namespace tidemesh::os {

// Gives the core's routes to the BPF programs. Host routes are two arrays in shared memory: address to
// anchor, and anchor to next hop.
class KernelForwarding final : public KernelFlows {
 public:
  struct Parts {
    const Pool& pool;
    Netlink& netlink;
    Programs& programs;
    NextHops& next_hops;
    Routes& routes;
    Filters& filters;
    RestartFile& restart_file;
  };

  explicit KernelForwarding(const Parts& parts)
      : KernelFlows(parts.programs, parts.restart_file.found()),
        parts_(parts),
        hosts_(parts.programs.hosts()) {
    parts_.netlink.show_done_in(&parts_.programs.tables().done_batch);
    parts_.next_hops.presume(parts_.restart_file.take_addresses());
  }
  ~KernelForwarding() override { parts_.netlink.show_done_in(nullptr); }
  KernelForwarding(const KernelForwarding&) = delete;
  KernelForwarding& operator=(const KernelForwarding&) = delete;

  void route_anchor(Anchor anchor, const std::optional<NextHop>& via) override;
  void detour_anchor(Anchor anchor, uint8_t slot) override;
  void set_detour(uint8_t slot, const Detour& detour) override;
  void number_link(LinkNumber number, const std::optional<NextHop>& to) override;
  void anchor_router(uint32_t hardware, std::optional<Anchor> anchor) override {
    parts_.programs.set_router(hardware, anchor);
  }
  void deliver_host(Ipv4 address, Mac phone) override;
  void anchor_host(Ipv4 address, Anchor anchor) override { set_host(address, anchor); }
  void drop_host(Ipv4 address) override { set_host(address, 0); }
  void prefetch_host(Ipv4 address) const override { prefetch_memory(&hosts_[parts_.pool.index(address)]); }
  void route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) override;
  void forget_prefix(const Prefix& prefix) override;
  void preserve(Anchor anchor, const Preserved::Source& source) override {
    parts_.restart_file.preserve(anchor, source);
  }
  void preserve_default(bool v4, babel::Distance distance) override {
    parts_.restart_file.preserve_default(v4, distance);
  }
  void preserve_pace(uint8_t neighbour, const Preserved::Pace& pace) override {
    parts_.restart_file.preserve_pace(neighbour, pace);
  }
  void preserve_link(LinkNumber number, const Preserved::Link& link) override {
    parts_.restart_file.ways().set_link(number, link, parts_.next_hops.address_of(link.at));
  }
  void preserve_way(Anchor anchor, LinkNumber link) override {
    parts_.restart_file.ways().set_way(anchor, link);
  }
  void preserve_default_way(bool v4, LinkNumber link) override {
    parts_.restart_file.ways().set_default_way(v4, link);
  }
  void preserve_use(Ipv4 address, bool in_use) override {
    const uint16_t entry = hosts_[parts_.pool.index(address)];
    if ((entry & bpf::kLocal) != 0) parts_.restart_file.preserve_use(entry % bpf::kPhones, in_use);
  }
  void take_over() override;
  void on_authentic(const NextHop& from, bool fresh) override { parts_.next_hops.on_authentic(from, fresh); }
  void on_neighbour_lost(const NextHop& at) override { parts_.next_hops.end_hold(at); }
  void forget_neighbour(const NextHop& at) override { parts_.next_hops.release(at); }
  void pace(const NextHop& to, uint32_t ns_per_byte) override;
  Traffic traffic(const NextHop& to) override;

  // While the uplink works, packets that Babel has no route for take it, or are dropped unless it is open.
  void set_uplink(bool working);
  // New connections are refused in a family that has long had none.
  void set_ways_out(Upstreams ways, Time now);
  // Routes to the routers' addresses follow the anchors, whose updates wait for no kernel route. So they are
  // kept as the pool's are.
  void set_management(const Prefix& subnet);
  bool in_charge() const { return taken_over_; }

  // Is given each phone's place in Tables::phones before any packet can find it there.
  std::function<void(uint32_t place, Mac phone)> before_delivery;

 private:
  bool is_management_address(const Prefix& prefix) const;
  bool may_be_routed(const Prefix& prefix) const;
  void shape(const NextHop& to);
  void set_host(Ipv4 address, uint16_t entry);

  Parts parts_;
  uint16_t* hosts_;
  Shaper shaper_{parts_.netlink, parts_.restart_file.found().has_value()};
  std::optional<Prefix> management_;
  bool taken_over_ = false;
  uint32_t last_phone_ = 0;
  bool overflowed_ = false;
};

}  // namespace tidemesh::os
