#include "linux/kernel/forwarding.hpp"

#include "linux/io/faults.hpp"

namespace tidemesh::os {

void KernelForwarding::before_delivering(uint32_t place, Ipv4 address, Mac phone) {
  if (before_delivery) before_delivery(place, phone);
  parts_.restart_file.preserve_delivery(place, address, phone);
}

void KernelForwarding::on_too_many_phones() {
  if (!std::exchange(overflowed_, true))
    report_fault("phones", fmt::format("cannot deliver to more than {} phones", bpf::kPhones));
}

void KernelForwarding::set_host(Ipv4 address, bpf::HostEntry entry) {
  const uint16_t old = host_entry(address);
  parts_.restart_file.ways().set_host(parts_.pool.index(address),
                                      (entry.place & bpf::kLocal) == 0 ? entry.place : kSelf);
  MapForwarding::set_host(address, entry);
  if ((old & bpf::kLocal) == 0) return;
  parts_.restart_file.preserve_delivery(old % bpf::kPhones);
  if (std::exchange(overflowed_, false)) report_fault("phones", "");
}

void KernelForwarding::set_management(const Prefix& subnet) {
  management_ = subnet;
  parts_.routes.to_hub({subnet, RouteKey::first});
}

bool KernelForwarding::is_management_address(const Prefix& prefix) const {
  return management_ && prefix != *management_ && management_->contains(prefix);
}

// The kernel's copy, which may come late, is only for packets that are no phone's.
void KernelForwarding::route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) {
  if (!may_be_routed(prefix)) return;
  MapForwarding::route_prefix(prefix, via);
  if (is_management_address(prefix)) {
    // Another interface may have the management subnet too, and its route would beat the hub's.
    parts_.routes.to_hub({prefix});
  } else if (!in_pool(prefix)) {
    parts_.routes.route_outside(prefix, via);
    if (prefix.length != 0) publish(parts_.programs.tables().routes_batch, parts_.netlink.last_queued());
  }
}

void KernelForwarding::forget_prefix(const Prefix& prefix) {
  if (!may_be_routed(prefix)) return;
  MapForwarding::forget_prefix(prefix);
  if (!in_pool(prefix)) parts_.routes.forget_outside(prefix);
}

void KernelForwarding::take_over() {
  if (std::exchange(taken_over_, true)) return;
  parts_.restart_file.take_over();
  parts_.exits.inherit_hints();
  parts_.filters.take_over(parts_.netlink);
  MapForwarding::take_over();
  parts_.routes.take_over();
}

void KernelForwarding::shape(const NextHop& to) {
  bpf::Outlet& outlet = parts_.next_hops.outlet(to);
  const uint32_t held = std::atomic_ref(outlet.queued).load() + std::atomic_ref(outlet.dropped).load();
  // The last daemon's programs number the shaper's classes in their own way.
  if (const auto& link = parts_.next_hops.link(to.interface); link && taken_over_)
    shaper_.follow(link->index, parts_.next_hops.place(to), outlet.ns_per_byte, held);
}

}  // namespace tidemesh::os
