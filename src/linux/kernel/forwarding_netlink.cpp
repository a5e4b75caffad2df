#include <linux/nexthop.h>

#include "linux/kernel/forwarding.hpp"

namespace tidemesh::os {
namespace {

uint32_t object_id(Anchor anchor) { return uint32_t{kProtocol} << 24 | anchor; }

class NetlinkForwarding final : public KernelForwarding {
 public:
  explicit NetlinkForwarding(const Parts& parts) : KernelForwarding(parts), entries_(parts.pool.size()) {
    // Or each change of a nexthop object walks the whole table, to announce the routes that use it.
    parts.undo.set_sysctl("ipv4/nexthop_compat_mode", "0");
  }

  void route_anchor(Anchor anchor, const std::optional<NextHop>& via) override {
    anchors_[anchor] = via;
    Request request(RTM_NEWNEXTHOP, kReplace, nhmsg{.nh_family = AF_INET6, .nh_protocol = kProtocol});
    request.number(NHA_ID, object_id(anchor));
    if (via && parts_.next_hops.link(via->interface)) {
      parts_.next_hops.route_through(via);
      request.number(NHA_OIF, parts_.next_hops.link(via->interface)->index)
          .bytes(NHA_GATEWAY, via->address.bytes);
    } else {
      request.bytes(NHA_BLACKHOLE, {});
    }
    parts_.netlink.queue(request);
  }

  // A nexthop object goes with its interface's carrier, and takes its routes with it.
  void repair() override {
    for (const auto& [anchor, via] : anchors_) route_anchor(anchor, via);
    for (uint32_t index = 0; index < entries_.size(); ++index) {
      if (entries_[index] != 0) install(index);
    }
  }

 private:
  uint16_t route_host(uint32_t index, uint16_t entry) override {
    const bool local = (entry & bpf::kLocal) != 0;
    const uint16_t route = local ? bpf::kLocal : entry;
    if (!local && entry != 0 && !anchors_.contains(entry)) route_anchor(entry, std::nullopt);
    if (std::exchange(entries_[index], route) != route) install(index);
    return local ? entry : 0;
  }

  void install(uint32_t index) {
    const Ipv4 address = parts_.pool.at(index);
    install({Prefix::of(address, 32), RouteKey::host}, entries_[index]);
    if (parts_.pool.ipv6) install({parts_.pool.subnet_of(address), RouteKey::host}, entries_[index]);
  }

  void install(const RouteKey& key, uint16_t entry) {
    if (entry == 0) return parts_.routes.remove(key);
    if (entry == bpf::kLocal) return parts_.routes.to_hub(key);
    parts_.routes.to_nexthop_object(key, object_id(entry));
  }

  void route_inside(const Prefix& prefix, const std::optional<NextHop>& via) override {
    parts_.routes.to_neighbour({prefix}, via);
  }

  void forget_inside(const Prefix& prefix) override { parts_.routes.remove({prefix}); }

  std::vector<uint16_t> entries_;
  std::map<Anchor, std::optional<NextHop>> anchors_;
};

}  // namespace

std::unique_ptr<KernelForwarding> make_netlink_forwarding(const KernelForwarding::Parts& parts) {
  return std::make_unique<NetlinkForwarding>(parts);
}

}  // namespace tidemesh::os
