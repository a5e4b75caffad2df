#include "linux/kernel/routes.hpp"

#include "admin/management.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kComparedAtOnce = 512;

Prefix everything_like(const Prefix& prefix) { return {.v4 = prefix.v4}; }

RouteKey default_key(const Prefix& everything) { return {everything, RouteKey::babel, kDefaultsTable}; }

// Which packets take the mesh's default route. Each rule has a priority of its own, so that the removal of
// one fits no other.
std::vector<Rule> rules_for_defaults(const std::optional<Upstreams>& uplink, const std::vector<Prefix>& pools,
                                     const std::set<Prefix>& own_defaults, bool v4) {
  const Prefix all{.v4 = v4};
  std::vector<Rule> rules{{all, all, "lo", kDefaultsTable, kMainPriority + 2}};
  // Others' packets, of a family that two borders lack, would go back and forth between them.
  if (!uplink || uplink->best() == Upstream::down)
    rules.push_back({all, all, "", kDefaultsTable, kMainPriority + 3});
  const bool checked = uplink && (v4 || !pools.back().v4);
  if (!checked || (uplink->of(v4) != Upstream::down && !uplink->silent(v4))) return rules;
  // An uplink that is a tunnel needs that route to come back.
  if (own_defaults.contains(all)) return rules;

  // The border's own default route is dead, and is left to the packets that are bound to its addresses.
  uint32_t priority = kMainPriority - 5;
  rules.push_back({all, all, "lo", RT_TABLE_MAIN, priority++, true});
  const auto send = [&](const Prefix& from, uint8_t table) {
    rules.push_back({from, all, "lo", table, priority++});
  };
  send(v4 ? admin::kOutboundRange : pools.back(), kDefaultsTable);
  // No rule can pick an IPv6 packet by its having no source yet.
  if (!v4) {
    for (const uint8_t half : {0x00, 0x80}) send(Prefix::of(Ipv6{{half}}, 1), RT_TABLE_MAIN);
  }
  send(v4 ? Prefix::of(Ipv4{}, 32) : all, kDefaultsTable);
  return rules;
}

}  // namespace

void Listing::read(Netlink& netlink) {
  rules = read_rules(netlink);
  neighbours = read_neighbours(netlink);
}

Routes::Routes(Netlink& netlink, NextHops& next_hops, const Pool& pool)
    : netlink_(netlink), next_hops_(next_hops), pools_{pool.ipv4} {
  if (pool.ipv6) pools_.push_back(*pool.ipv6);
  const auto drop = [&](const RouteKey& key) {
    netlink_.require(set_route(key, {RTN_BLACKHOLE}), "cannot add a route for " + to_string(key.prefix));
    set_at_once(key, RTN_BLACKHOLE);
  };
  for (const Prefix& each : pools_) {
    drop({each, RouteKey::last});  // in case the hub is missing
    drop({everything_like(each), RouteKey::last, kPhonesTable});
    // What the router says as the gateway is for a phone, even if another network overlaps the pool.
    add({each.v4 ? Prefix::of(pool.gateway(), 32) : Prefix::of(pool.gateway6(), 128), each});
  }
}

void Routes::add(const Rule& rule) {
  const int error = netlink_.attempt(add_rule(rules_.emplace_back(rule)));
  if (error != 0 && error != EEXIST) fail(error, "cannot add a routing rule");
}

void Routes::close_entrance(const std::string& name) {
  for (const Prefix& pool : pools_) add({pool, everything_like(pool), name});
}

void Routes::lead_to_hub_from(const std::string& name) {
  for (const Prefix& pool : pools_) add({everything_like(pool), pool, name});
}

void Routes::lead_to_hub_from(const std::vector<Prefix>& networks) {
  std::vector<Rule> wanted;
  wanted.reserve(networks.size());
  for (const Prefix& network : networks) wanted.push_back({network, pools_.front()});
  replace(network_rules_, std::move(wanted));
}

void Routes::bar_forwarding(const ForwardingBars& bars) {
  std::vector<Rule> wanted;
  wanted.reserve(bars.all_ipv6.size());
  for (const std::string& name : bars.all_ipv6) wanted.push_back({{.v4 = false}, {.v4 = false}, name});
  // Until then the firewall may be an earlier release's. No removal of another rule must fit this one.
  for (const bool v4 : {false, true}) {
    const std::string& uplink = v4 ? bars.unmarked_ipv4 : bars.unmarked_ipv6;
    if (!in_charge_ || uplink.empty()) continue;
    const Prefix all{.v4 = v4};
    wanted.push_back(
        {.from = all, .to = all, .entrance = uplink, .priority = kPhonesPriority + 1, .unmarked = true});
  }
  replace(closing_rules_, std::move(wanted));
}

void Routes::replace(std::vector<Rule>& group, std::vector<Rule> wanted) {
  for (const Rule& rule : wanted) {
    if (std::ranges::count(group, rule) == 0)
      rules_written_ = netlink_.queue(add_rule(rules_.emplace_back(rule)));
  }
  for (const Rule& rule : group) {
    if (std::ranges::count(wanted, rule) != 0) continue;
    std::erase(rules_, rule);
    if (in_charge_) rules_written_ = netlink_.queue(remove_rule(rule));
  }
  group = std::move(wanted);
}

void Routes::take_over() {
  in_charge_ = true;
  set_uplink(uplink_);
  for (auto& [key, wanted] : routes_) write(wanted, set_route(key, way_of(wanted.target)));
  netlink_.finish();
  Listing listing{.after = netlink_.done(), .routes = read_routes(netlink_)};
  listing.read(netlink_);
  for (const auto& [link, address, mac] : listing.neighbours) {
    const bool multicast = !address.link_local() && next_hops_.interface_at(link);
    if (link != hub_ && !multicast && !next_hops_.knows(link, address))
      netlink_.queue(remove_neighbour(link, address));
  }
  compare(std::move(listing));
  while (comparing()) compare_more();
  netlink_.flush();
}

void Routes::remove_all(Netlink& netlink) {
  for (const ListedRoute& route : read_routes(netlink)) netlink.queue(set_route(route.key, {}));
  for (const Rule& rule : read_rules(netlink)) netlink.queue(remove_rule(rule));
  for (const Neighbour& each : read_neighbours(netlink))
    netlink.queue(remove_neighbour(each.link, each.address));
  netlink.flush();
}

void Routes::set_hub(int index) {
  if (std::exchange(hub_, index) == index || index == 0) return;
  netlink_.queue(add_neighbour(hub_, kHubNeighbour, kGatewayMac));
  set_at_once({admin::kBesidePool, RouteKey::first}, Hub{});
  for (const Prefix& pool : pools_) {
    set_at_once({pool, RouteKey::first}, Hub{});
    set_at_once({pool, RouteKey::first, kPhonesTable}, Hub{});
  }
}

void Routes::set_access(int index) {
  const RouteKey key{pools_.back(), RouteKey::bound};
  if (!key.prefix.v4) index != 0 ? set(key, OnLink{index}) : remove(key);
}

Routes::Target Routes::through(const std::optional<NextHop>& via) {
  if (!via) return RTN_BLACKHOLE;
  next_hops_.route_through(via);
  return *via;
}

Way Routes::way_of(const Target& target) const {
  if (const int* type = std::get_if<int>(&target)) return {static_cast<uint8_t>(*type)};
  if (const auto* direct = std::get_if<OnLink>(&target)) return {RTN_UNICAST, direct->link};
  if (const auto* via = std::get_if<NextHop>(&target)) {
    const std::optional<MeshLink>& link = next_hops_.link(via->interface);
    return link ? Way{RTN_UNICAST, link->index, via->address} : Way{RTN_BLACKHOLE};
  }
  return hub_ != 0 ? Way{RTN_UNICAST, hub_, kHubNeighbour, std::get<Hub>(target).source} : Way{RTN_BLACKHOLE};
}

void Routes::write(Wanted& wanted, const Request& request) {
  wanted.written = netlink_.queue(request);
  wanted.seen = false;
}

void Routes::set(const RouteKey& key, const Target& target) {
  Wanted& wanted = routes_[key];
  if (std::exchange(wanted.target, target) != target && in_charge_)
    write(wanted, set_route(key, way_of(target)));
}

// For a route that every daemon has alike.
void Routes::set_at_once(const RouteKey& key, const Target& target) {
  write(routes_[key] = {target}, set_route(key, way_of(target)));
}

void Routes::remove(const RouteKey& key) {
  if (!in_charge_) routes_.erase(key);
  if (routes_.contains(key)) set(key, RTN_UNSPEC);
}

void Routes::route_outside(const Prefix& prefix, const std::optional<NextHop>& via) {
  if (prefix.length != 0) return to_neighbour({prefix}, via);
  defaults_[prefix] = via;
  install_default(prefix);
}

void Routes::forget_outside(const Prefix& prefix) {
  remove(prefix.length == 0 ? default_key(prefix) : RouteKey{prefix});
  defaults_.erase(prefix);
}

void Routes::install_default(const Prefix& everything) {
  if (!defaults_.at(everything)) return remove(default_key(everything));
  const auto source = std::ranges::find(outbound_, everything.v4, &Prefix::v4);
  set(default_key(everything), source != outbound_.end() ? Hub{*source} : Hub{});
}

void Routes::set_outbound(std::vector<Prefix> addresses) {
  outbound_ = std::move(addresses);
  for (const auto& [everything, via] : defaults_) install_default(everything);
}

void Routes::set_uplink(std::optional<Upstreams> states) {
  uplink_ = states;
  if (!in_charge_) return;
  std::vector<Rule> wanted = rules_for_defaults(states, pools_, own_defaults_, true);
  std::ranges::copy(rules_for_defaults(states, pools_, own_defaults_, false), std::back_inserter(wanted));
  replace(default_rules_, std::move(wanted));
}

void Routes::set_own_defaults(std::set<Prefix> defaults) {
  own_defaults_ = std::move(defaults);
  set_uplink(uplink_);
}

// A listing says nothing of what has been written since it began.
bool Routes::differs(Wanted& wanted, const Way& way, const Way& found, Netlink::Batch listed_after) {
  if (wanted.written == 0 || wanted.written > listed_after) return false;
  // What goes with a link that is down is no news.
  const bool follows_link = std::holds_alternative<OnLink>(wanted.target) ||
                            (std::holds_alternative<NextHop>(wanted.target) &&
                             (way.type == RTN_BLACKHOLE || found.type == RTN_BLACKHOLE));
  drifted_ |= wanted.seen && way != found && !follows_link;
  wanted.seen = way == found;
  return !wanted.seen;
}

void Routes::compare(Listing listing) {
  if (rules_written_ <= listing.after) compare_rules(listing.rules);
  if (hub_ != 0 && std::ranges::count(listing.neighbours, Neighbour{hub_, kHubNeighbour, kGatewayMac}) == 0)
    netlink_.queue(add_neighbour(hub_, kHubNeighbour, kGatewayMac));
  next_hops_.compare(listing.neighbours);
  if (listing.routes) listed_ = Comparison{std::move(*listing.routes), listing.after};
}

// A request to remove a rule fits any that is narrower too. So if one of ours goes with it, that is added
// again.
void Routes::compare_rules(const std::vector<Rule>& rules) {
  bool removed = false;
  for (const Rule& rule : rules) {
    if (!in_charge_ || std::ranges::count(rules_, rule) != 0) continue;
    netlink_.queue(remove_rule(rule));
    removed = true;
  }
  for (const Rule& rule : rules_) {
    const bool listed = std::ranges::count(rules, rule) != 0;
    if (!listed || removed) rules_written_ = netlink_.queue(add_rule(rule));
    drifted_ |= !listed;
  }
}

// Walks both tables in the order of their keys.
void Routes::compare_more() {
  auto& [routes, after, done] = listed_.value();
  auto listed = done ? std::ranges::upper_bound(routes, *done, {}, &ListedRoute::key) : routes.begin();
  auto ours = done ? routes_.upper_bound(*done) : routes_.begin();
  for (size_t count = 0; count < kComparedAtOnce; ++count) {
    const bool more_listed = listed != routes.end();
    if (ours == routes_.end() && !more_listed) return listed_.reset();
    if (ours == routes_.end() || (more_listed && listed->key < ours->first)) {
      done = listed++->key;
      if (in_charge_) netlink_.queue(set_route(*done, {}));
      continue;
    }
    auto& [key, wanted] = *ours;
    done = key;
    if (differs(wanted, way_of(wanted.target), more_listed && listed->key == key ? listed++->way : Way{},
                after))
      write(wanted, set_route(key, way_of(wanted.target)));
    ours = wanted.seen && wanted.target == Target(RTN_UNSPEC) ? routes_.erase(ours) : std::next(ours);
  }
}

}  // namespace tidemesh::os
