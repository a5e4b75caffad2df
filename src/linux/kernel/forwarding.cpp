#include "linux/kernel/forwarding.hpp"

#include <cassert>

#include "linux/io/faults.hpp"

namespace tidemesh::os {

static_assert(bpf::kAnchors == kMaxAnchors && kMaxAnchors <= bpf::kLocal);

void KernelForwarding::route_anchor(Anchor anchor, const std::optional<NextHop>& via) {
  publish(parts_.programs.tables().anchor_hops[anchor % kMaxAnchors], parts_.next_hops.route_through(via));
}

void KernelForwarding::detour_anchor(Anchor anchor, uint8_t slot) {
  publish(parts_.programs.tables().anchor_detours[anchor % kMaxAnchors], slot);
}

// A packet that meets half of the change ends at the wrong router, which drops it.
void KernelForwarding::set_detour(uint8_t slot, const Detour& detour) {
  bpf::Tables& tables = parts_.programs.tables();
  tables.detours[slot % bpf::kDetourSlots] = bpf::itinerary_of(detour);
  tables.detours_until = now().time_since_epoch() / 1ns + bpf::kDetourLifetime;
}

void KernelForwarding::number_link(LinkNumber number, const std::optional<NextHop>& to) {
  publish(parts_.programs.tables().link_hops[number], parts_.next_hops.route_through(to));
}

void KernelForwarding::deliver_host(Ipv4 address, Mac phone) {
  __u64 mac = 0;
  std::memcpy(&mac, phone.bytes.data(), phone.bytes.size());
  // Places are taken in turn, so that a packet on its way through never finds a new phone in an old place.
  for (uint32_t tried = 0; tried < bpf::kPhones; ++tried) {
    last_phone_ = (last_phone_ + 1) % bpf::kPhones;
    __u64& place = parts_.programs.tables().phones[last_phone_];
    if (place != 0) continue;
    place = mac;
    if (before_delivery) before_delivery(last_phone_, phone);
    parts_.restart_file.preserve_delivery(last_phone_, address, phone);
    return set_host(address, bpf::kLocal | last_phone_);
  }
  if (!std::exchange(overflowed_, true))
    report_fault("phones", fmt::format("cannot deliver to more than {} phones", bpf::kPhones));
  drop_host(address);
}

void KernelForwarding::set_host(Ipv4 address, uint16_t entry) {
  const uint32_t index = parts_.pool.index(address);
  assert(index < parts_.pool.size());
  const uint16_t old = hosts_[index];
  parts_.restart_file.ways().set_host(index, (entry & bpf::kLocal) == 0 ? entry : kSelf);
  publish(hosts_[index], entry);
  if ((old & bpf::kLocal) == 0) return;
  parts_.programs.tables().phones[old % bpf::kPhones] = 0;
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

// The whole pool's route always drops, and a part of a phone's /64 must not beat its host route.
bool KernelForwarding::may_be_routed(const Prefix& prefix) const {
  return prefix != parts_.pool.ipv4 && prefix != parts_.pool.ipv6 &&
         (prefix.length <= 64 || !parts_.routes.in_pool(prefix));
}

// The kernel's copy, which may come late, is only for packets that are no phone's.
void KernelForwarding::route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) {
  if (!may_be_routed(prefix)) return;
  parts_.next_hops.route_prefix(prefix, parts_.next_hops.route_through(via));
  if (is_management_address(prefix)) {
    // Another interface may have the management subnet too, and its route would beat the hub's.
    parts_.routes.to_hub({prefix});
  } else if (!parts_.routes.in_pool(prefix)) {
    parts_.routes.route_outside(prefix, via);
    if (prefix.length != 0) publish(parts_.programs.tables().routes_batch, parts_.netlink.last_queued());
  }
}

void KernelForwarding::forget_prefix(const Prefix& prefix) {
  if (!may_be_routed(prefix)) return;
  parts_.next_hops.route_prefix(prefix, std::nullopt);
  if (!parts_.routes.in_pool(prefix)) parts_.routes.forget_outside(prefix);
}

void KernelForwarding::set_uplink(bool working) {
  publish(parts_.programs.tables().way_out, working ? bpf::WayOut::open : bpf::WayOut::networks);
}

void KernelForwarding::set_ways_out(Upstreams ways, Time now) {
  for (const bool v4 : {true, false}) {
    __u32& since = parts_.programs.tables().no_default_since[v4 ? 1 : 0];
    const bool lost = ways.of(v4) == Upstream::down;
    if (lost != (since != 0)) publish(since, lost ? second_of(now) : 0);
  }
}

void KernelForwarding::take_over() {
  if (std::exchange(taken_over_, true)) return;
  parts_.restart_file.take_over();
  parts_.next_hops.presume({});
  const Gates gates = catch_up_with_last_flows();
  parts_.filters.take_over(parts_.netlink);
  publish(parts_.programs.tables().in_charge, 1);
  parts_.routes.take_over();
  keep_gates(gates);
}

void KernelForwarding::pace(const NextHop& to, uint32_t ns_per_byte) {
  publish(parts_.next_hops.outlet(to).ns_per_byte, ns_per_byte);
  shape(to);
}

Traffic KernelForwarding::traffic(const NextHop& to) {
  shape(to);
  bpf::Outlet& outlet = parts_.next_hops.outlet(to);
  bpf::Watch& watch = parts_.programs.tables().watches[parts_.next_hops.place(to)];
  return {std::atomic_ref(outlet.passed).load(),      std::atomic_ref(outlet.queued).load(),
          std::atomic_ref(outlet.dropped).load(),     std::atomic_ref(outlet.waited).load(),
          std::atomic_ref(outlet.turns.given).load(), std::atomic_ref(watch.received()).load()};
}

void KernelForwarding::shape(const NextHop& to) {
  bpf::Outlet& outlet = parts_.next_hops.outlet(to);
  const uint32_t held = std::atomic_ref(outlet.queued).load() + std::atomic_ref(outlet.dropped).load();
  // The last daemon's programs number the shaper's classes in their own way.
  if (const auto& link = parts_.next_hops.link(to.interface); link && taken_over_)
    shaper_.follow(link->index, parts_.next_hops.place(to), outlet.ns_per_byte, held);
}

}  // namespace tidemesh::os
