#include "sim/model_forwarding.hpp"

#include <fmt/format.h>

#include <cstring>

#include "admin/management.hpp"
#include "mesh/anchors.hpp"
#include "sim/kernel.hpp"
#include "sim/table_watch.hpp"

namespace tidemesh::lab {
namespace {

RouterIndex neighbour_of(const std::optional<NextHop>& via) { return via ? router_of(via->address) : kNone; }

}  // namespace

// The tables get what os::InterfaceSetup would find.
Loaded::Loaded(const Kernel& kernel, uint64_t salt)
    : programs_(kernel.facts().pool, kernel.facts().border),
      maps_(kernel.facts().pool, programs_.bindings(),
            {[this](const char* name) { return programs_.map(name); }, [&kernel] { return kernel.clock(); },
             salt}) {
  const RouterFacts& facts = kernel.facts();
  bpf::Tables& tables = maps_.tables();
  tables.mesh[kRadio] = {.index = kRadioIndex, .ethernet = 1};
  tables.mesh_count = 1;
  tables.access = kAccessIndex;
  tables.hub = kHubIndex;
  tables.uplink = facts.border ? kWireIndex : kNoInterface;
  tables.uplink_is_ethernet = 1;
  const std::vector<Prefix> outbound =
      admin::outbound_addresses(facts.pool, number_of(radio_mac(facts.index)));
  tables.outbound = outbound.front().ipv4().value;
  maps_.set_own_addresses({outbound.begin(), outbound.end()});
}

ModelForwarding::ModelForwarding(Kernel& kernel, uint64_t salt)
    : Loaded(kernel, salt),
      MapForwarding(kernel.facts().pool, maps(), next_hops()),
      kernel_(kernel),
      facts_(kernel.facts()),
      exits_(maps(), kernel),
      is_watched_(facts_.pool.size() / facts_.watch.sample() + 1) {}

void ModelForwarding::set_radio(bool up) {
  const Mac mac = radio_mac(facts_.index);
  next_hops().set_link(kRadio,
                       up ? std::optional(os::MeshLink{kRadioIndex, mac, link_local(mac)}) : std::nullopt);
}

void ModelForwarding::set_host(Ipv4 address, bpf::HostEntry entry) {
  if ((host_entry(address) & bpf::kLocal) != 0) preserved_.in_use.erase(address);
  MapForwarding::set_host(address, entry);
  if (facts_.watch.covers(address)) {
    auto known = is_watched_.at(facts_.pool.index(address) / facts_.watch.sample());
    if (!known) watched_.push_back(address);
    known = true;
    facts_.watch.suspect(facts_.index, address);
  }
  if (!facts_.tracer.active() || !facts_.tracer.wants(facts_.index, address)) return;
  const std::string where = entry.place == 0 ? "dropped"
                            : (entry.place & bpf::kLocal) != 0
                                ? "delivered here"
                                : way_of(run_of(address).value_or(entry.place));
  facts_.tracer.print(facts_.index, fmt::format("route {} {}", to_string(address), where));
}

std::optional<Anchor> ModelForwarding::anchor_of(Ipv4 address) const {
  const uint16_t entry = host_entry(address);
  return entry != 0 && entry < bpf::kLocal ? std::optional(entry) : std::nullopt;
}

std::optional<Anchor> ModelForwarding::run_of(Ipv4 address) const {
  const auto anchor = anchor_of(address);
  const bpf::Tables& tables = programs().shared();
  return anchor ? std::optional<Anchor>(tables.routers.anchor_of(tables.boxes[*anchor])) : std::nullopt;
}

std::string ModelForwarding::way_of(Anchor anchor) {
  const uint8_t place = maps().tables().anchor_hops[anchor];
  return fmt::format("anchor {} {}", anchor,
                     facts_.tracer.via(place != 0 ? neighbour_of(next_hops().at(place)) : kNone));
}

bool ModelForwarding::traces(Anchor anchor) const {
  if (!facts_.tracer.active()) return false;
  const Ipv4 traced = facts_.tracer.address();
  return facts_.tracer.wants(facts_.index) || (facts_.pool.leasable(traced) && run_of(traced) == anchor);
}

void ModelForwarding::route_anchor(Anchor anchor, const std::optional<NextHop>& via) {
  MapForwarding::route_anchor(anchor, via);
  if (via && !watched_.empty()) facts_.watch.suspect(facts_.index, anchor);
  if (traces(anchor)) facts_.tracer.print(facts_.index, "route " + way_of(anchor));
}

void ModelForwarding::detour_anchor(Anchor anchor, uint8_t slot) {
  MapForwarding::detour_anchor(anchor, slot);
  if (!watched_.empty()) facts_.watch.suspect(facts_.index, anchor);
  if (traces(anchor))
    facts_.tracer.print(facts_.index, fmt::format("route anchor {} by detour {}", anchor, slot));
}

void ModelForwarding::set_detour(uint8_t slot, const Detour& detour) {
  MapForwarding::set_detour(slot, detour);
  if (!facts_.tracer.active() || !facts_.tracer.wants(facts_.index) || detour.link == 0) return;
  const size_t hops = detour.hops.size() - std::ranges::count(detour.hops, 0);
  facts_.tracer.print(facts_.index,
                      fmt::format("detour {} of {} hops {}", slot, hops, facts_.tracer.via(detour.end)));
}

void ModelForwarding::anchor_router(uint32_t hardware, std::optional<Anchor> anchor) {
  MapForwarding::anchor_router(hardware, anchor);
  facts_.watch.suspect_exit(facts_.index, hardware);
  if (anchor && !watched_.empty()) facts_.watch.suspect(facts_.index, *anchor);
}

void ModelForwarding::set_heir(Anchor anchor, std::optional<uint32_t> hardware) {
  MapForwarding::set_heir(anchor, hardware);
  if (!watched_.empty()) facts_.watch.suspect(facts_.index, anchor);
  if (traces(anchor))
    facts_.tracer.print(facts_.index, fmt::format("heir of anchor {} {}", anchor,
                                                  facts_.tracer.via(hardware.value_or(kNone))));
}

void ModelForwarding::route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) {
  MapForwarding::route_prefix(prefix, via);
  on_prefix_changed(prefix, facts_.tracer.active() ? facts_.tracer.via(neighbour_of(via)) : "");
}

void ModelForwarding::forget_prefix(const Prefix& prefix) {
  MapForwarding::forget_prefix(prefix);
  on_prefix_changed(prefix, "forgotten");
}

void ModelForwarding::on_prefix_changed(const Prefix& prefix, std::string_view change) {
  const Ipv4 address = prefix.v4 && prefix.length > 0 ? prefix.ipv4() : kInternetIpv4;
  if (prefix.v4 && facts_.watch.covers(address)) facts_.watch.suspect(facts_.index, address);
  if (facts_.tracer.wants(facts_.index, address))
    facts_.tracer.print(facts_.index, fmt::format("route {} {}", to_string(prefix), change));
}

// The last daemon's programs number the queues in their own way.
void ModelForwarding::shape(const NextHop& to) {
  if (!kernel_.restarting()) kernel_.set_pace(next_hops().place(to), next_hops().outlet(to).ns_per_byte);
}

void ModelForwarding::preserve(Anchor anchor, const Preserved::Source& source) {
  mesh::grown_to(preserved_.routers, anchor) = source;
}

void ModelForwarding::preserve_use(Ipv4 address, bool in_use) {
  if (in_use) {
    preserved_.in_use.insert(address);
  } else {
    preserved_.in_use.erase(address);
  }
}

void ModelForwarding::preserve_pace(uint8_t neighbour, const Preserved::Pace& pace) {
  if (neighbour >= preserved_.paces.size()) preserved_.paces.resize(neighbour + 1);
  preserved_.paces[neighbour] = pace;
}

void ModelForwarding::preserve_link(LinkNumber number, const Preserved::Link& link) {
  preserved_.links[number] = link;
  link_addresses_[number] = next_hops().address_of(link.at);
  if (link.neighbour == RouterId{}) preserved_.links.erase(number);
}

void ModelForwarding::preserve_way(Anchor anchor, LinkNumber link) {
  mesh::grown_to(preserved_.ways, anchor) = link;
}

std::optional<Preserved> ModelForwarding::inherit_from(ModelForwarding& last) {
  if (last.preserved_.routers.empty()) return std::nullopt;
  ++last.preserved_.restarts;
  Preserved found = last.preserved_;
  found.hosts.first = facts_.pool.at(0);
  for (uint32_t index = 0; index < facts_.pool.size(); ++index) {
    const Ipv4 address = facts_.pool.at(index);
    found.hosts.anchors.push_back(last.anchor_of(address).value_or(kSelf));
    if (const uint16_t entry = last.host_entry(address); (entry & bpf::kLocal) != 0)
      std::memcpy(found.delivered[address].bytes.data(), &last.maps().tables().phones[entry % bpf::kPhones],
                  sizeof(Mac));
  }
  std::map<NextHop, os::HopAddress> addresses;
  for (const auto& [number, link] : found.links) addresses[link.at] = last.link_addresses_.at(number);
  next_hops().presume(std::move(addresses));
  return found;
}

void ModelForwarding::take_over() {
  exits_.inherit_hints();
  MapForwarding::take_over();
  if (!kernel_.restarting()) return;
  kernel_.take_over();
  for (const Ipv4 address : watched_) facts_.watch.suspect(facts_.index, address);
  facts_.watch.suspect(facts_.index, kInternetIpv4);
  if (facts_.tracer.active() && facts_.tracer.wants(facts_.index))
    facts_.tracer.print(facts_.index, "the new daemon's routes take effect");
}

}  // namespace tidemesh::lab
