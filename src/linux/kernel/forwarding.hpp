#pragma once

#include "linux/kernel/filters.hpp"
#include "linux/kernel/restart_file.hpp"
#include "linux/kernel/routes.hpp"
#include "linux/kernel/shaper.hpp"

namespace tidemesh::os {

// What the two back ends share: delivery to local phones, and routes outside the pool. They differ in
// where they keep the other routes.
class KernelForwarding : public Forwarding {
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

  void deliver_host(Ipv4 address, Mac phone) final;
  void anchor_host(Ipv4 address, Anchor anchor) final { set_host(address, anchor); }
  void drop_host(Ipv4 address) final { set_host(address, 0); }
  void route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) final;
  void forget_prefix(const Prefix& prefix) final;
  bool lags(const Prefix& prefix) final { return parts_.routes.lags(prefix); }
  void preserve(Anchor anchor, const Preserved::Source& source) final {
    parts_.restart_file.preserve(anchor, source);
  }
  void preserve_default(bool v4, babel::Distance distance) final {
    parts_.restart_file.preserve_default(v4, distance);
  }
  void preserve_pace(uint8_t neighbour, const Preserved::Pace& pace) final {
    parts_.restart_file.preserve_pace(neighbour, pace);
  }
  void preserve_use(Ipv4 address, bool in_use) final {
    const uint16_t entry = hosts_[parts_.pool.index(address)];
    if ((entry & bpf::kLocal) != 0) parts_.restart_file.preserve_use(entry % bpf::kPhones, in_use);
  }
  void take_over() final;
  void open_uplink(bool open) final { parts_.routes.open_uplink(open); }
  void on_authentic(const NextHop& from, bool fresh) final { parts_.next_hops.on_authentic(from, fresh); }
  void pace(const NextHop& to, uint32_t ns_per_byte) final;
  Traffic traffic(const NextHop& to) final;

  // Routes to the routers' addresses follow the anchors, whose updates wait for no kernel route. So they are
  // kept as the pool's are.
  void set_management(const Prefix& subnet);
  bool in_charge() const { return taken_over_; }
  virtual bool uses_nexthop_objects() const { return false; }

 protected:
  explicit KernelForwarding(const Parts& parts) : parts_(parts), hosts_(parts.programs.hosts()) {}

  // Takes a host entry as in bpf/tables.hpp, and gives the one that the programs are to see.
  virtual uint16_t route_host(uint32_t index, uint16_t entry) = 0;
  virtual void route_inside(const Prefix& prefix, const std::optional<NextHop>& via) = 0;
  virtual void forget_inside(const Prefix& prefix) = 0;

  Parts parts_;

 private:
  bool is_inside(const Prefix& prefix) const;
  void shape(const NextHop& to);
  void set_host(Ipv4 address, uint16_t entry);

  uint16_t* hosts_;
  Shaper shaper_{parts_.netlink, parts_.restart_file.found().has_value()};
  std::optional<Prefix> management_;
  bool taken_over_ = false;
  uint32_t last_phone_ = 0;
  bool overflowed_ = false;
};

// Two arrays in shared memory: address to anchor, and anchor to next hop.
std::unique_ptr<KernelForwarding> make_bpf_forwarding(const KernelForwarding::Parts& parts);
// A kernel route for each host, and a nexthop object for each anchor.
std::unique_ptr<KernelForwarding> make_netlink_forwarding(const KernelForwarding::Parts& parts);

}  // namespace tidemesh::os
