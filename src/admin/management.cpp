#include "admin/management.hpp"

namespace tidemesh::admin {

Ipv6 management_address(const Prefix& prefix, uint32_t hardware) {
  Writer address;
  // The 1 keeps clear of the subnet's anycast address, whatever the id.
  address.put(Bytes(prefix.bytes).first(8)).u32(1).u32(hardware);
  return {Reader(address.bytes()).array<16>()};
}

Management::Management(Context& context, const babel::Speaker& speaker, const mesh::Mesh& mesh)
    : context_(context), speaker_(speaker), mesh_(mesh) {
  // Packets for a router that is down must not follow a default route.
  if (const auto& prefix = context_.settings.management) context_.host.forwarding().route_prefix(*prefix, {});
}

void Management::on_next_hop_changed(Anchor anchor) {
  const std::optional<Prefix>& prefix = context_.settings.management;
  if (!prefix) return;
  const uint32_t hardware = mesh_.id_of(anchor).hardware();
  if (hardware == context_.id.hardware()) return;
  const auto [first, end] = routed_.equal_range(hardware);
  const auto known = std::find_if(first, end, [&](const auto& each) { return each.second == anchor; });
  const bool routed = mesh_.next_hop(anchor).has_value();
  if (routed && known == end) routed_.emplace_hint(end, hardware, anchor);
  if (!routed && known != end) routed_.erase(known);

  const Prefix address = Prefix::of(management_address(*prefix, hardware), 128);
  std::optional<NextHop> via;
  for (auto [each, last] = routed_.equal_range(hardware); each != last; ++each) {
    if (const auto neighbour = mesh_.next_hop(each->second)) via = speaker_.next_hop(*neighbour);
  }
  Forwarding& forwarding = context_.host.forwarding();
  via ? forwarding.route_prefix(address, via) : forwarding.forget_prefix(address);
}

}  // namespace tidemesh::admin
