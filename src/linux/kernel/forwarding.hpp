#pragma once

#include "linux/kernel/filters.hpp"
#include "linux/kernel/map_exits.hpp"
#include "linux/kernel/map_forwarding.hpp"
#include "linux/kernel/restart_file.hpp"
#include "linux/kernel/routes.hpp"
#include "linux/kernel/shaper.hpp"

namespace tidemesh::os {

// Adds what only a real router has: the kernel's own routes and queues, the filters, and the restart file.
class KernelForwarding final : public MapForwarding {
 public:
  struct Parts {
    const Pool& pool;
    Netlink& netlink;
    Programs& programs;
    NextHops& next_hops;
    Routes& routes;
    Filters& filters;
    RestartFile& restart_file;
    MapExits& exits;
  };

  explicit KernelForwarding(const Parts& parts)
      : MapForwarding(parts.pool, parts.programs, parts.next_hops), parts_(parts) {
    parts_.netlink.show_done_in(&parts_.programs.tables().done_batch);
    parts_.next_hops.presume(parts_.restart_file.take_addresses());
  }
  ~KernelForwarding() override { parts_.netlink.show_done_in(nullptr); }
  KernelForwarding(const KernelForwarding&) = delete;
  KernelForwarding& operator=(const KernelForwarding&) = delete;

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
    const uint16_t entry = host_entry(address);
    if ((entry & bpf::kLocal) != 0) parts_.restart_file.preserve_use(entry % bpf::kPhones, in_use);
  }
  void take_over() override;

  // Routes to the routers' addresses follow the anchors, whose updates wait for no kernel route. So they are
  // kept as the pool's are.
  void set_management(const Prefix& subnet);
  bool in_charge() const { return taken_over_; }

  // Is given each phone's place in Tables::phones before any packet can find it there.
  std::function<void(uint32_t place, Mac phone)> before_delivery;

 private:
  bool is_management_address(const Prefix& prefix) const;
  void before_delivering(uint32_t place, Ipv4 address, Mac phone) override;
  void on_too_many_phones() override;
  void set_host(Ipv4 address, bpf::HostEntry entry) override;
  void shape(const NextHop& to) override;

  Parts parts_;
  Shaper shaper_{parts_.netlink, parts_.restart_file.found().has_value()};
  std::optional<Prefix> management_;
  bool taken_over_ = false;
  bool overflowed_ = false;
};

}  // namespace tidemesh::os
