#include "linux/kernel/access_ports.hpp"

#include <linux/if_bridge.h>

#include <set>

namespace tidemesh::os {
namespace {

// The kernel stacks interfaces no deeper.
constexpr int kDeepest = 8;

// The ports, of any bridge, that are members of the VLAN.
std::set<int> read_members(Netlink& netlink, uint16_t vlan) {
  std::set<int> members;
  const auto add = [&](const ifinfomsg& port, const Attributes& attributes) {
    uint16_t first = 0;
    attributes.nested(IFLA_AF_SPEC).each(IFLA_BRIDGE_VLAN_INFO, [&](Bytes bytes) {
      bridge_vlan_info info{};
      std::memcpy(&info, bytes.data(), std::min(bytes.size(), sizeof info));
      if ((info.flags & BRIDGE_VLAN_INFO_RANGE_END) == 0) first = info.vid;
      if (first <= vlan && vlan <= info.vid) members.insert(port.ifi_index);
    });
  };
  const Request request = Request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{.ifi_family = AF_BRIDGE})
                              .number<uint32_t>(IFLA_EXT_MASK, RTEXT_FILTER_BRVLAN_COMPRESSED);
  if (const int error = netlink.query<ifinfomsg>(request, add)) fail(error, "cannot list the bridge's VLANs");
  return members;
}

class Descent {
 public:
  Descent(Netlink& netlink, const std::vector<Link>& links) : netlink_(netlink), links_(links) {}

  // Phones' frames are those of `vlan` there, or all if that is 0.
  void from(const Link& link, uint16_t vlan, int depth) {
    if (depth == kDeepest) return;
    if (const auto beneath = std::ranges::find(links_, link.beneath, &Link::index); beneath != links_.end())
      return from(*beneath, link.vlan != 0 ? link.vlan : vlan, depth + 1);
    // A bridge that knows nothing of VLANs is one more switch on a cable, and its ports are another
    // network's.
    if (!link.is_bridge || (vlan != 0 && !link.filters_vlans)) return;
    found.bridges.push_back(link);
    const std::set<int> members = vlan != 0 ? read_members(netlink_, vlan) : std::set<int>{};
    for (const Link& port : links_) {
      if (port.bridge != link.index) continue;
      if (vlan != 0 && !members.contains(port.index)) {
        found.others.push_back(port);
        continue;
      }
      found.ports.push_back(port);
      from(port, 0, depth + 1);
    }
  }

  AccessPorts found;

 private:
  Netlink& netlink_;
  const std::vector<Link>& links_;
};

}  // namespace

AccessPorts find_access_ports(Netlink& netlink, const std::vector<Link>& links, const Link& access) {
  Descent descent(netlink, links);
  descent.from(access, 0, 0);
  // The owner's own devices may reach a trunk through another bridge.
  for (const Link& link : links) {
    if (link.bridge != 0 && std::ranges::count(descent.found.bridges, link.bridge, &Link::index) == 0)
      descent.found.others.push_back(link);
  }
  return std::move(descent.found);
}

}  // namespace tidemesh::os
