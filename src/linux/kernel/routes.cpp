#include "linux/kernel/routes.hpp"

#include <linux/fib_rules.h>
#include <linux/nexthop.h>

namespace tidemesh::os {
namespace {

constexpr uint8_t kPhonesTable = kProtocol;
constexpr uint32_t kRulePriority = 11600;

Prefix everything_like(const Prefix& prefix) { return {.v4 = prefix.v4}; }

RouteKey uplink_key(const Prefix& pool) { return {everything_like(pool), RouteKey::uplink, kPhonesTable}; }

Request route_request(const RouteKey& key, uint8_t type) {
  const bool adding = type != RTN_UNSPEC;
  const rtmsg header{.rtm_family = family_of(key.prefix),
                     .rtm_dst_len = key.prefix.length,
                     .rtm_table = key.table,
                     .rtm_protocol = kProtocol,
                     .rtm_scope = static_cast<uint8_t>(adding ? RT_SCOPE_UNIVERSE : RT_SCOPE_NOWHERE),
                     .rtm_type = type};
  return Request(adding ? RTM_NEWROUTE : RTM_DELROUTE, adding ? kReplace : 0, header)
      .bytes(RTA_DST, address_of(key.prefix))
      .number(RTA_PRIORITY, key.metric);
}

Request removal(const RouteKey& key) { return route_request(key, RTN_UNSPEC); }

Request route_via(const RouteKey& key, int link, const Ipv6& gateway) {
  Request request = route_request(key, RTN_UNICAST).number(RTA_OIF, link);
  if (!key.prefix.v4) return request.bytes(RTA_GATEWAY, gateway.bytes);
  struct Via {
    sa_family_t family;
    Ipv6 address;
  };
  return request.number(RTA_VIA, Via{AF_INET6, gateway});
}

Request rule_request(uint16_t type, uint16_t flags, const Prefix& from) {
  const fib_rule_hdr header{
      .family = family_of(from), .src_len = from.length, .table = kPhonesTable, .action = FR_ACT_TO_TBL};
  return Request(type, flags, header)
      .bytes(FRA_SRC, address_of(from))
      .number(FRA_PRIORITY, kRulePriority)
      .number(FRA_PROTOCOL, kProtocol);
}

void remove_all_but(Netlink& netlink, const std::set<RouteKey>& kept_routes,
                    const std::vector<Prefix>& kept_rules, const NeighbourTest& kept_neighbours) {
  std::vector<RouteKey> routes;
  netlink.dump<rtmsg>(RTM_GETROUTE, [&](const rtmsg& header, const Attributes& attributes) {
    if (header.rtm_protocol != kProtocol) return;
    const RouteKey key{attributes.prefix(RTA_DST, header.rtm_family, header.rtm_dst_len),
                       attributes.get<RouteKey::Metric>(RTA_PRIORITY), header.rtm_table};
    if (!kept_routes.contains(key)) routes.push_back(key);
  });
  for (const RouteKey& key : routes) netlink.queue(removal(key));

  std::vector<Request> others;
  netlink.dump<fib_rule_hdr>(RTM_GETRULE, [&](const fib_rule_hdr& header, const Attributes& attributes) {
    if (attributes.get<uint8_t>(FRA_PROTOCOL) != kProtocol) return;
    const Prefix from = attributes.prefix(FRA_SRC, header.family, header.src_len);
    if (std::ranges::count(kept_rules, from) == 0) others.push_back(rule_request(RTM_DELRULE, 0, from));
  });
  netlink.dump<nhmsg>(RTM_GETNEXTHOP, [&](const nhmsg& header, const Attributes& attributes) {
    if (header.nh_protocol != kProtocol) return;
    others.push_back(Request(RTM_DELNEXTHOP, 0, nhmsg{}).number(NHA_ID, attributes.get<uint32_t>(NHA_ID)));
  });
  for (const Request& request : others) netlink.queue(request);
  remove_our_neighbours(netlink, kept_neighbours);
}

}  // namespace

Routes::Routes(Netlink& netlink, NextHops& next_hops, const Pool& pool)
    : netlink_(netlink), next_hops_(next_hops), pools_{pool.ipv4} {
  if (pool.ipv6) pools_.push_back(*pool.ipv6);
}

void Routes::take_over() {
  in_charge_ = true;
  restore();
  std::set<RouteKey> kept = close_pool();
  for (const auto& [key, via] : to_neighbours_) kept.insert(key);
  for (const Prefix& pool : pools_) {
    kept.insert({pool, RouteKey::first});
    if (uplink_) kept.insert(uplink_key(pool));
  }
  remove_all_but(netlink_, kept, pools_, [this](int link, const Ipv6& address) {
    return link == hub_ || next_hops_.knows(link, address) ||
           (!address.link_local() && next_hops_.interface_at(link));
  });
}

void Routes::change(const Request& request) {
  if (in_charge_) netlink_.queue(request);
}

void Routes::restore() {
  close_pool();
  set_hub(hub_);
  for (const auto& [key, via] : to_neighbours_) to_neighbour(key, via);
  set_uplink(uplink_);
}

// Gives the routes that it adds.
std::set<RouteKey> Routes::close_pool() {
  std::set<RouteKey> kept;
  const auto add = [&](const RouteKey& key, uint8_t type) {
    netlink_.require(route_request(key, type), "cannot add a route for " + to_string(key.prefix));
    kept.insert(key);
  };
  for (const Prefix& pool : pools_) {
    add({pool, RouteKey::last}, RTN_BLACKHOLE);  // in case the hub is missing
    add({pool, RouteKey::first, kPhonesTable}, RTN_THROW);
    add({everything_like(pool), RouteKey::last, kPhonesTable}, RTN_UNREACHABLE);
    const int error = netlink_.attempt(rule_request(RTM_NEWRULE, NLM_F_CREATE | NLM_F_EXCL, pool));
    if (error != 0 && error != EEXIST) fail(error, "cannot add a routing rule");
  }
  return kept;
}

void Routes::remove_all(Netlink& netlink) {
  remove_all_but(netlink, {}, {}, [](int, const Ipv6&) { return false; });
}

void Routes::set_hub(int index) {
  hub_ = index;
  netlink_.require(add_neighbour(hub_, kHubNeighbour, kGatewayMac), "cannot add the hub's neighbour");
  for (const Prefix& pool : pools_) {
    netlink_.require(route_via({pool, RouteKey::first}, hub_, kHubNeighbour), "cannot route the pool");
  }
}

bool Routes::in_pool(const Prefix& prefix) const {
  return std::ranges::any_of(pools_, [&](const Prefix& pool) { return pool.contains(prefix); });
}

void Routes::to_hub(const RouteKey& key) { change(route_via(key, hub_, kHubNeighbour)); }

void Routes::to_nexthop_object(const RouteKey& key, uint32_t id) {
  change(route_request(key, RTN_UNICAST).number(RTA_NH_ID, id));
}

void Routes::to_neighbour(const RouteKey& key, const std::optional<NextHop>& via) {
  to_neighbours_[key] = via;
  if (!via || !next_hops_.link(via->interface)) return change(route_request(key, RTN_BLACKHOLE));
  next_hops_.route_through(via);
  change(route_via(key, next_hops_.link(via->interface)->index, via->address));
}

void Routes::remove(const RouteKey& key) {
  to_neighbours_.erase(key);
  change(removal(key));
}

void Routes::route_outside(const Prefix& prefix, const std::optional<NextHop>& via) {
  to_neighbour({prefix, RouteKey::babel, kPhonesTable}, via);
  if (prefix.length != 0) return to_neighbour({prefix}, via);
  defaults_[prefix] = via;
  install_default(prefix);
}

void Routes::forget_outside(const Prefix& prefix) {
  remove({prefix, RouteKey::babel, kPhonesTable});
  remove({prefix, prefix.length == 0 ? RouteKey::fallback : RouteKey::babel});
  defaults_.erase(prefix);
}

// Left in the main table, it could send a family that the upstream lacks back and forth between two uplinks.
void Routes::install_default(const Prefix& everything) {
  const std::optional<NextHop>& via = defaults_.at(everything);
  if (uplink_ || !via) return remove({everything, RouteKey::fallback});
  to_neighbour({everything, RouteKey::fallback}, via);
}

void Routes::set_uplink(bool working) {
  uplink_ = working;
  for (const auto& [everything, via] : defaults_) install_default(everything);
  for (const Prefix& pool : pools_) {
    const RouteKey key = uplink_key(pool);
    change(working ? route_request(key, RTN_THROW) : removal(key));
  }
}

}  // namespace tidemesh::os
