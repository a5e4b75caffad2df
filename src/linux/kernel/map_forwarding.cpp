#include "linux/kernel/map_forwarding.hpp"

#include <cassert>

#include "linux/kernel/watches.hpp"

namespace tidemesh::os {

static_assert(bpf::kAnchors == kMaxAnchors && kMaxAnchors <= bpf::kLocal);

void MapForwarding::route_anchor(Anchor anchor, const std::optional<NextHop>& via) {
  publish(tables_.anchor_hops[anchor % kMaxAnchors], next_hops_.route_through(via));
}

void MapForwarding::detour_anchor(Anchor anchor, uint8_t slot) {
  publish(tables_.anchor_detours[anchor % kMaxAnchors], slot);
}

// A packet that meets half of the change ends at the wrong router, which drops it.
void MapForwarding::set_detour(uint8_t slot, const Detour& detour) {
  tables_.detours[slot % bpf::kDetourSlots] = bpf::itinerary_of(detour);
  tables_.detours_until = maps_.now().time_since_epoch() / 1ns + bpf::kDetourLifetime;
}

void MapForwarding::number_link(LinkNumber number, const std::optional<NextHop>& to) {
  publish(tables_.link_hops[number], next_hops_.route_through(to));
}

void MapForwarding::deliver_host(Ipv4 address, Mac phone) {
  __u64 mac = 0;
  std::memcpy(&mac, phone.bytes.data(), phone.bytes.size());
  // Places are taken in turn, so that a packet on its way through never finds a new phone in an old place.
  for (uint32_t tried = 0; tried < bpf::kPhones; ++tried) {
    last_phone_ = (last_phone_ + 1) % bpf::kPhones;
    __u64& place = tables_.phones[last_phone_];
    if (place != 0) continue;
    place = mac;
    before_delivering(last_phone_, address, phone);
    return set_host(address,
                    {static_cast<__u16>(bpf::kLocal | last_phone_), hosts_[pool_.index(address)].version});
  }
  on_too_many_phones();
  drop_host(address);
}

void MapForwarding::set_heir(Anchor anchor, std::optional<uint32_t> hardware) {
  publish(tables_.heirs[anchor % kMaxAnchors], exit_code(hardware));
}

void MapForwarding::anchor_host(Ipv4 address, const HostRoute& route) {
  if (__u32& box = tables_.boxes[route.anchor % kMaxAnchors]; box != route.box) publish(box, route.box);
  set_host(address, {route.anchor, route.version});
}

void MapForwarding::set_version(Ipv4 address, uint16_t version) {
  if (const uint16_t place = host_entry(address); (place & bpf::kLocal) != 0)
    publish(hosts_[pool_.index(address)], {place, version});
}

void MapForwarding::set_host(Ipv4 address, bpf::HostEntry entry) {
  assert(pool_.index(address) < pool_.size());
  const uint16_t old = host_entry(address);
  publish(hosts_[pool_.index(address)], entry);
  if ((old & bpf::kLocal) != 0) tables_.phones[old % bpf::kPhones] = 0;
}

bool MapForwarding::in_pool(const Prefix& prefix) const {
  return pool_.ipv4.contains(prefix) || (pool_.ipv6 && pool_.ipv6->contains(prefix));
}

// The whole pool's route always drops, and a part of a phone's /64 must not beat its host route.
bool MapForwarding::may_be_routed(const Prefix& prefix) const {
  return prefix != pool_.ipv4 && prefix != pool_.ipv6 && (prefix.length <= 64 || !in_pool(prefix));
}

void MapForwarding::route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) {
  if (may_be_routed(prefix)) next_hops_.route_prefix(prefix, next_hops_.route_through(via));
}

void MapForwarding::forget_prefix(const Prefix& prefix) {
  if (may_be_routed(prefix)) next_hops_.route_prefix(prefix, std::nullopt);
}

void MapForwarding::set_uplink(bool working) {
  publish(tables_.way_out, working ? bpf::WayOut::open : bpf::WayOut::networks);
}

void MapForwarding::set_ways_out(Upstreams ways, Time now) {
  for (const bool v4 : {true, false}) {
    __u32& since = tables_.no_default_since[v4 ? 1 : 0];
    const bool lost = ways.of(v4) == Upstream::down;
    if (lost != (since != 0)) publish(since, lost ? second_of(now) : 0);
  }
}

void MapForwarding::take_over() {
  next_hops_.presume({});
  publish(tables_.in_charge, 1);
}

void MapForwarding::pace(const NextHop& to, uint32_t ns_per_byte) {
  publish(next_hops_.outlet(to).ns_per_byte, ns_per_byte);
  shape(to);
}

Traffic MapForwarding::traffic(const NextHop& to) {
  shape(to);
  bpf::Outlet& outlet = next_hops_.outlet(to);
  bpf::Watch& watch = tables_.watches[next_hops_.place(to)];
  return {std::atomic_ref(outlet.passed).load(),      std::atomic_ref(outlet.queued).load(),
          std::atomic_ref(outlet.dropped).load(),     std::atomic_ref(outlet.waited).load(),
          std::atomic_ref(outlet.turns.given).load(), std::atomic_ref(watch.received()).load()};
}

void MapForwarding::keep_alive(const NextHop& to, Duration gap) {
  set_gap(tables_.watches[next_hops_.place(to)], gap);
}

std::optional<Time> MapForwarding::heard(const NextHop& from) {
  return last_forwarded(tables_.watches[next_hops_.place(from)], maps_.now());
}

}  // namespace tidemesh::os
