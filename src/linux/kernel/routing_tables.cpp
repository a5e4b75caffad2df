#include "linux/kernel/routing_tables.hpp"

namespace tidemesh::os {
namespace {

// An IPv4 route's IPv6 gateway.
struct Via {
  sa_family_t family;
  Ipv6 address;
};

Request rule_request(uint16_t type, uint16_t flags, const Rule& rule) {
  const fib_rule_hdr header{.family = family_of(rule.from),
                            .dst_len = rule.to.length,
                            .src_len = rule.from.length,
                            .action = FR_ACT_TO_TBL};
  Request request(type, flags, header);
  if (rule.to.length != 0) request.bytes(FRA_DST, address_of(rule.to));
  if (rule.from.length != 0) request.bytes(FRA_SRC, address_of(rule.from));
  if (!rule.entrance.empty()) request.text(FRA_IIFNAME, rule.entrance);
  if (rule.skips_defaults) request.number(FRA_SUPPRESS_PREFIXLEN, 0);
  if (rule.unmarked) request.number(FRA_FWMASK, UINT32_MAX);
  return request.number(FRA_TABLE, rule.table)
      .number(FRA_PRIORITY, rule.priority)
      .number(FRA_PROTOCOL, kProtocol);
}

Rule rule_of(const fib_rule_hdr& header, const Attributes& attributes) {
  return {
      attributes.prefix(FRA_SRC, header.family, header.src_len),
      attributes.prefix(FRA_DST, header.family, header.dst_len),
      attributes.text(FRA_IIFNAME),
      attributes.get<uint32_t>(FRA_TABLE),
      attributes.get<uint32_t>(FRA_PRIORITY),
      !attributes.bytes(FRA_SUPPRESS_PREFIXLEN).empty() && attributes.get<int>(FRA_SUPPRESS_PREFIXLEN) == 0,
      attributes.get<uint32_t>(FRA_FWMASK) != 0};
}

Way way_of(const rtmsg& route, const Attributes& attributes) {
  // The kernel shows an IPv6 route that refuses with `lo`.
  if (route.rtm_type != RTN_UNICAST) return {route.rtm_type};
  const Ipv6 gateway =
      route.rtm_family == AF_INET ? attributes.get<Via>(RTA_VIA).address : attributes.get<Ipv6>(RTA_GATEWAY);
  Way way{.type = RTN_UNICAST, .link = attributes.get<int>(RTA_OIF), .gateway = gateway};
  if (!attributes.bytes(RTA_PREFSRC).empty())
    way.source = attributes.prefix(RTA_PREFSRC, route.rtm_family, route.rtm_family == AF_INET ? 32 : 128);
  return way;
}

}  // namespace

Request set_route(const RouteKey& key, const Way& way) {
  const bool adding = way.type != RTN_UNSPEC;
  const rtmsg header{.rtm_family = family_of(key.prefix),
                     .rtm_dst_len = key.prefix.length,
                     .rtm_protocol = kProtocol,
                     .rtm_scope = static_cast<uint8_t>(adding ? RT_SCOPE_UNIVERSE : RT_SCOPE_NOWHERE),
                     .rtm_type = way.type};
  Request request(adding ? RTM_NEWROUTE : RTM_DELROUTE, adding ? kReplace : 0, header);
  request.bytes(RTA_DST, address_of(key.prefix))
      .number(RTA_PRIORITY, key.metric)
      .number(RTA_TABLE, key.table);
  if (way.type != RTN_UNICAST) return request;
  request.number(RTA_OIF, way.link);
  if (way.source) request.bytes(RTA_PREFSRC, address_of(*way.source));
  if (way.gateway == Ipv6{}) return request;
  return key.prefix.v4 ? request.number(RTA_VIA, Via{AF_INET6, way.gateway})
                       : request.bytes(RTA_GATEWAY, way.gateway.bytes);
}

Request add_rule(const Rule& rule) { return rule_request(RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL, rule); }

Request remove_rule(const Rule& rule) { return rule_request(RTM_DELRULE, 0, rule); }

std::vector<ListedRoute> read_routes(Netlink& netlink) {
  std::vector<ListedRoute> routes;
  netlink.dump<rtmsg>(RTM_GETROUTE, [&](const rtmsg& route, const Attributes& attributes) {
    // A clone only remembers a path's MTU.
    if (route.rtm_protocol != kProtocol || (route.rtm_flags & RTM_F_CLONED) != 0) return;
    routes.push_back({{attributes.prefix(RTA_DST, route.rtm_family, route.rtm_dst_len),
                       attributes.get<RouteKey::Metric>(RTA_PRIORITY), attributes.get<uint32_t>(RTA_TABLE)},
                      way_of(route, attributes)});
  });
  std::ranges::sort(routes, {}, &ListedRoute::key);
  const auto alike = [](const ListedRoute& a, const ListedRoute& b) { return a.key == b.key; };
  routes.erase(std::unique(routes.begin(), routes.end(), alike), routes.end());
  return routes;
}

std::vector<Rule> read_rules(Netlink& netlink) {
  std::vector<Rule> rules;
  netlink.dump<fib_rule_hdr>(RTM_GETRULE, [&](const fib_rule_hdr& header, const Attributes& attributes) {
    if (header.family != AF_INET && header.family != AF_INET6) return;
    if (attributes.get<uint8_t>(FRA_PROTOCOL) == kProtocol) rules.push_back(rule_of(header, attributes));
  });
  return rules;
}

int link_toward(Netlink& netlink, const Prefix& address) {
  int link = 0;
  const rtmsg header{.rtm_family = family_of(address), .rtm_dst_len = address.length};
  netlink.query<rtmsg>(Request(RTM_GETROUTE, 0, header).bytes(RTA_DST, address_of(address)),
                       [&](const rtmsg& route, const Attributes& attributes) {
                         if (route.rtm_type == RTN_UNICAST) link = attributes.get<int>(RTA_OIF);
                       });
  return link;
}

std::set<int> links_into(Netlink& netlink, const std::vector<Prefix>& ranges) {
  std::set<int> links;
  const auto add = [&](const rtmsg& route, const Attributes& attributes) {
    if (route.rtm_protocol == kProtocol || route.rtm_type != RTN_UNICAST || route.rtm_dst_len == 0) return;
    const Prefix to = attributes.prefix(RTA_DST, route.rtm_family, route.rtm_dst_len);
    if (std::ranges::any_of(ranges,
                            [&](const Prefix& range) { return range.contains(to) || to.contains(range); }))
      links.insert(attributes.get<int>(RTA_OIF));
  };
  netlink.dump<rtmsg>(RTM_GETROUTE, add, {.rtm_family = AF_INET});
  return links;
}

}  // namespace tidemesh::os
