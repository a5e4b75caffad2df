#include "linux/kernel/throws.hpp"

#include <vector>

namespace tidemesh::os {
namespace {

struct Route {
  Prefix to;
  uint32_t table;
  uint8_t type;

  bool is_local() const { return type == RTN_LOCAL || type == RTN_ANYCAST; }
};

// Others' IPv6 routes. It stops at one more than bpf::kThrows.
std::vector<Route> read_some(Netlink& netlink, const std::function<bool(const Route&)>& wanted) {
  std::vector<Route> routes;
  const auto add = [&](const rtmsg& header, const Attributes& attributes) {
    if (header.rtm_protocol == kProtocol || (header.rtm_flags & RTM_F_CLONED) != 0) return;
    const Route route{attributes.prefix(RTA_DST, AF_INET6, header.rtm_dst_len),
                      attributes.get<uint32_t>(RTA_TABLE), header.rtm_type};
    if (routes.size() <= bpf::kThrows && wanted(route)) routes.push_back(route);
  };
  netlink.dump<rtmsg>(RTM_GETROUTE, add, {.rtm_family = AF_INET6});
  return routes;
}

// Any table may be the next that the rules name.
bpf::Thrown beyond(const Prefix& prefix, const std::vector<Route>& routes) {
  bpf::Thrown worst = bpf::Thrown::to_main;
  for (const Route& route : routes) {
    const auto hides = [&](const Route& other) {
      return other.table == route.table && other.to.length > route.to.length && other.to.contains(prefix);
    };
    if (route.type == RTN_THROW || !route.to.contains(prefix) || std::ranges::any_of(routes, hides)) continue;
    if (route.is_local()) return bpf::Thrown::maybe_local;
    worst = bpf::Thrown::elsewhere;
  }
  return worst;
}

}  // namespace

Throws read_throws(Netlink& netlink) {
  const std::vector<Route> throws =
      read_some(netlink, [](const Route& route) { return route.type == RTN_THROW; });
  if (throws.empty()) return {};
  const auto is_thrown = [&](const Route& route) {
    return std::ranges::any_of(throws, [&](const Route& each) { return each.to.contains(route.to); });
  };
  const std::vector<Route> routes = read_some(netlink, [&](const Route& route) {
    if (route.table == RT_TABLE_MAIN && route.type != RTN_THROW && !route.is_local()) return false;
    return is_thrown(route) ||
           std::ranges::any_of(throws, [&](const Route& each) { return route.to.contains(each.to); });
  });
  if (routes.size() > bpf::kThrows) return {};
  Throws result;
  for (const Route& route : routes) {
    if (is_thrown(route)) result[route.to] = beyond(route.to, routes);
  }
  return result;
}

}  // namespace tidemesh::os
