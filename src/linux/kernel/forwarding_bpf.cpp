#include "linux/kernel/forwarding.hpp"

namespace tidemesh::os {
namespace {

class BpfForwarding final : public KernelForwarding {
 public:
  explicit BpfForwarding(const Parts& parts) : KernelForwarding(parts) {}

  void route_anchor(Anchor anchor, const std::optional<NextHop>& via) override {
    publish(parts_.programs.tables().anchor_hops[anchor % kMaxAnchors], parts_.next_hops.route_through(via));
  }

 private:
  uint16_t route_host(uint32_t /*index*/, uint16_t entry) override { return entry; }

  void route_inside(const Prefix& prefix, const std::optional<NextHop>& via) override {
    parts_.programs.set_prefix(prefix, parts_.next_hops.route_through(via));
    // Another interface may have the management subnet too, and its route would beat the hub's.
    if (!parts_.routes.in_pool(prefix)) parts_.routes.to_hub({prefix});
  }

  void forget_inside(const Prefix& prefix) override {
    parts_.programs.set_prefix(prefix, std::nullopt);
    parts_.routes.remove({prefix});
  }
};

}  // namespace

std::unique_ptr<KernelForwarding> make_bpf_forwarding(const KernelForwarding::Parts& parts) {
  return std::make_unique<BpfForwarding>(parts);
}

}  // namespace tidemesh::os
