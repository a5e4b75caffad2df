#include "linux/kernel/forwarding.hpp"

namespace tidemesh::os {
namespace {

uint32_t object_id(Anchor anchor) { return uint32_t{kProtocol} << 24 | anchor; }

class NetlinkForwarding final : public KernelForwarding {
 public:
  explicit NetlinkForwarding(const Parts& parts) : KernelForwarding(parts) {}

  void route_anchor(Anchor anchor, const std::optional<NextHop>& via) override {
    parts_.routes.set_object(object_id(anchor), via);
  }

  bool uses_nexthop_objects() const override { return true; }

 private:
  uint16_t route_host(uint32_t index, uint16_t entry) override {
    const Ipv4 address = parts_.pool.at(index);
    install({Prefix::of(address, 32), RouteKey::host}, entry);
    if (parts_.pool.ipv6) install({parts_.pool.subnet_of(address), RouteKey::host}, entry);
    return (entry & bpf::kLocal) != 0 ? entry : 0;
  }

  void install(const RouteKey& key, uint16_t entry) {
    if (entry == 0) return parts_.routes.remove(key);
    if ((entry & bpf::kLocal) != 0) return parts_.routes.to_hub(key);
    parts_.routes.to_nexthop_object(key, object_id(entry));
  }

  void route_inside(const Prefix& prefix, const std::optional<NextHop>& via) override {
    parts_.routes.to_neighbour({prefix}, via);
  }

  void forget_inside(const Prefix& prefix) override { parts_.routes.remove({prefix}); }
};

}  // namespace

std::unique_ptr<KernelForwarding> make_netlink_forwarding(const KernelForwarding::Parts& parts) {
  return std::make_unique<NetlinkForwarding>(parts);
}

}  // namespace tidemesh::os
