#include "admin/management.hpp"

namespace tidemesh::admin {
namespace {

// The route to a restarted router's last run may stand this long. Packets that went back to it, while a
// neighbour kept to the new run, could loop between the two.
constexpr Duration kOldRunLingers = 1s;

}  // namespace

Ipv6 management_address(const Prefix& prefix, uint32_t hardware) {
  Writer address;
  // The 1 keeps clear of the subnet's anycast address, whatever the id.
  address.put(Bytes(prefix.bytes).first(8)).u32(1).u32(hardware);
  return {Reader(address.bytes()).array<16>()};
}

std::vector<Prefix> outbound_addresses(const Pool& pool, uint32_t hardware) {
  std::vector addresses{Prefix::of(Ipv4{kOutboundRange.ipv4().value | hardware}, 32)};
  if (pool.ipv6)
    addresses.push_back(Prefix::of(management_address(pool.subnet_of(pool.gateway()), hardware), 128));
  return addresses;
}

std::vector<Prefix> outbound_ranges(const Pool& pool) {
  std::vector<Prefix> ranges = outbound_addresses(pool, 0);
  for (Prefix& range : ranges) range.length -= 24;  // the bits of an id
  return ranges;
}

Management::Management(Context& context, const babel::Speaker& speaker, const mesh::Mesh& mesh)
    : context_(context), speaker_(speaker), mesh_(mesh) {
  // Packets for a router that is down must not follow a default route.
  if (const auto& prefix = context_.settings.management) context_.host.forwarding().route_prefix(*prefix, {});
}

void Management::on_next_hop_changed(Anchor anchor) {
  const uint32_t hardware = mesh_.id_of(anchor).hardware();
  if (hardware == context_.id.hardware()) return;
  const auto [first, end] = routed_.equal_range(hardware);
  const auto known = std::find_if(first, end, [&](const auto& each) { return each.second == anchor; });
  const bool routed = mesh_.next_hop(anchor) && (known != end || !is_superseded(anchor));
  const bool came_or_went = routed != (known != end);
  const bool was_last = known != end && std::next(known) == end;
  if (came_or_went) routed ? routed_.emplace_hint(end, hardware, anchor) : routed_.erase(known);

  const std::optional<Anchor> latest = latest_of(hardware);
  Forwarding& forwarding = context_.host.forwarding();
  if (came_or_went && latest && (routed || !mesh_.last_hop(anchor))) {
    lost_.erase(hardware);
    forwarding.anchor_router(hardware, latest);
  } else if (came_or_went && was_last) {
    lost_.try_emplace(hardware, anchor);
    if (latest) context_.after(falling_back_, kOldRunLingers, [this] { fall_back(); });
  }

  const std::optional<Prefix>& prefix = context_.settings.management;
  if (!prefix) return;
  const Prefix address = Prefix::of(management_address(*prefix, hardware), 128);
  latest ? forwarding.route_prefix(address, speaker_.next_hop(mesh_.next_hop(*latest).value()))
         : forwarding.forget_prefix(address);
}

// A restarting neighbour can bring back the route to a run that a later one has carried on from.
bool Management::is_superseded(Anchor anchor) const {
  const RouterId id = mesh_.id_of(anchor);
  const auto follows = [&](const auto& run) {
    return run.second != anchor && mesh_.id_of(run.second).continues(id);
  };
  const auto [first, end] = routed_.equal_range(id.hardware());
  const auto lost = lost_.find(id.hardware());
  return std::any_of(first, end, follows) || (lost != lost_.end() && follows(*lost));
}

std::optional<Anchor> Management::latest_of(uint32_t hardware) const {
  std::optional<Anchor> latest;
  for (auto [each, last] = routed_.equal_range(hardware); each != last; ++each) {
    if (mesh_.next_hop(each->second)) latest = each->second;
  }
  return latest;
}

// A run whose route has outlasted the wait is the living one, though it was heard of first.
void Management::fall_back() {
  std::erase_if(lost_, [&](const auto& lost) {
    const std::optional<Anchor> latest = latest_of(lost.first);
    if (latest) context_.host.forwarding().anchor_router(lost.first, latest);
    return latest.has_value();
  });
}

void Management::on_forgotten(Anchor anchor) {
  const auto lost = lost_.find(mesh_.id_of(anchor).hardware());
  if (lost == lost_.end() || lost->second != anchor) return;
  context_.host.forwarding().anchor_router(lost->first, std::nullopt);
  lost_.erase(lost);
}

}  // namespace tidemesh::admin
