#pragma once

#include "core/host.hpp"
#include "support/idle_exits.hpp"

namespace tidemesh {

// Ignores everything. A test overrides what it watches.
class IdleHost : public Host, public Forwarding, public IdleExits {
 public:
  Forwarding& forwarding() override { return *this; }
  ExitTables& exit_tables() override { return *this; }
  void send_mesh(InterfaceId, const Ipv6&, Bytes, Urgency) override {}
  void send_access(Bytes) override {}
  size_t replay(const Departure&, const NextHop&) override { return 0; }
  void deauthenticate(Mac) override {}
  void save(Bytes, bool) override {}
  void report(const Event&) override {}

  void deliver_host(Ipv4, Mac) override {}
  void anchor_host(Ipv4, const HostRoute&) override {}
  void drop_host(Ipv4) override {}
  void route_anchor(Anchor, const std::optional<NextHop>&) override {}
  void route_prefix(const Prefix&, const std::optional<NextHop>&) override {}
  void forget_prefix(const Prefix&) override {}
  void pace(const NextHop&, uint32_t) override {}
  Traffic traffic(const NextHop&) override { return {}; }
};

}  // namespace tidemesh
