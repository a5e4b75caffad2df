#include "router/parts.hpp"

namespace tidemesh {

void Router::vacate() {
  Parts& parts = *parts_;
  const Settings& settings = parts.context.settings;
  Forwarding& forwarding = parts.context.host.forwarding();
  for (uint32_t index = 0; index < settings.pool.size(); ++index)
    forwarding.drop_host(settings.pool.at(index));
  for (const RouterId id : parts.mesh.known()) {
    const Anchor anchor = parts.mesh.find(id).value();
    if (anchor == kSelf) continue;
    forwarding.route_anchor(anchor, std::nullopt);
    forwarding.anchor_router(id.hardware(), std::nullopt);
    forwarding.preserve(anchor, {});
    if (settings.management && parts.mesh.next_hop(anchor))
      forwarding.forget_prefix(
          Prefix::of(admin::management_address(*settings.management, id.hardware()), 128));
  }
  parts.speaker.vacate();
}

}  // namespace tidemesh
