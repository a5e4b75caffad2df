#include "border/uplink.hpp"

#include "base/private_ranges.hpp"

namespace tidemesh::os {
namespace {

// In rounds. A later answer shows life, but not health.
constexpr uint16_t kOldestEcho = 4;
constexpr uint32_t kLongQuiet = 32;
constexpr uint16_t kFirstFarHost = 0x8000;  // as the subject of an echo

Prefix host_of(const bpf::Address& address) {
  const auto bytes = std::bit_cast<std::array<uint8_t, 16>>(address);
  return address.words[0] == 0 ? Prefix::of(Ipv4{Reader(Bytes(bytes).last(4)).u32()}, 32)
                               : Prefix::of(Ipv6{bytes}, 128);
}

bool is_far(const Prefix& host, const RouteOut& route, const std::set<Prefix>& nearby) {
  return !is_private(host) && std::ranges::count(route.exits, std::optional(host), &Exit::gateway) == 0 &&
         std::ranges::none_of(nearby, [&](const Prefix& each) { return each.contains(host); });
}

}  // namespace

Uplink::Uplink(EventLoop& loop, std::string name, Kernel& kernel, const std::string& path,
               std::function<void(Upstreams)> on_change)
    : name_(std::move(name)),
      programs_(kernel.programs),
      on_change_(std::move(on_change)),
      firewall_(loop),
      probe_(
          loop, kernel.pool, [this](const UplinkProbe::Echo& echo) { on_answer(echo); },
          std::bind_front(&Uplink::on_knock_answer, this)),
      tracking_(loop, kernel, path),
      queue_(loop, kernel.programs),
      worker_(loop) {
  for (const Prefix& source : check_sources(kernel.pool)) families_.push_back({source});
  for (Family& family : families_) {
    if (tracking_.has_answered(family.source.v4)) family.subjects.front().verdict.on_late_echo();
    family.far_hosts.recall(tracking_.far_hosts(family.source.v4));
  }
}

void Uplink::configure(const Settings& settings, BorderPolicy policy, UplinkCheck check) {
  settings_ = settings;
  tracking_.configure(settings);
  policy_ = std::move(policy);
  queue_.want(policy_.kbps);
  list_peers();
  check_ = std::move(check);
  for (Family& family : families_) {
    family.due = std::min(family.due, os::now() + check_.interval);
    const bool named = std::ranges::count(check_.targets, family.source.v4, &Prefix::v4) != 0;
    const auto unnamed = [&](const Prefix& host) {
      return host.length != 0 && std::ranges::count(check_.targets, host) == 0;
    };
    if (!check_.ping || (named && std::ranges::any_of(family.far_hosts.save().hosts, unnamed)))
      family.far_hosts = {};
  }
  update_firewall();
}

void Uplink::follow(const Interfaces& interfaces) {
  if (const std::set<Prefix>& addresses = interfaces.surroundings().uplink_addresses;
      addresses != surroundings_.uplink_addresses) {
    // A DHCP client may add the new address just before it removes the old one.
    const bool same_change = now() < std::exchange(readdressed_, now()) + 1s;
    std::set<Prefix> successors = addresses;
    std::erase_if(successors, [&](const Prefix& each) {
      return tracking_.has_translated_to(each.ipv4()) && !(same_change && successors_.contains(each));
    });
    successors_ = std::move(successors);
  }
  surroundings_ = interfaces.surroundings();
  update_firewall();
  probe_.set_hub(interfaces.find(kHubName));
  const Link* link = interfaces.find(name_);
  const int index = link != nullptr && link->up ? link->index : 0;
  if (std::exchange(link_, index) == index) return;
  for (Family& family : families_) family.due = {};
}

void Uplink::follow(const mesh::Borders& borders) {
  for (Family& family : families_) {
    const bool v4 = family.source.v4;
    std::vector others = borders.all();
    // One that has worked may still have flows, since it may only be restarting.
    std::set<ExitId> proved;
    for (const auto& each : others) {
      if (each.upstream.of(v4) == Upstream::working || family.proved_borders.contains(each.exit))
        proved.insert(each.exit);
    }
    family.proved_borders = std::move(proved);
    std::erase_if(others, [&](const auto& each) {
      return each.anchor == kSelf || (v4 && each.translates) ||
             (each.upstream.of(v4) == Upstream::down && !family.proved_borders.contains(each.exit));
    });
    std::ranges::stable_sort(others, std::greater(),
                             [&](const auto& each) { return std::pair(each.lost, each.rank(v4)); });
    family.peers.clear();
    for (const auto& each : others) family.peers.push_back(each.exit);
  }
  list_peers();
}

void Uplink::list_peers() {
  const bool lets_all_in = std::ranges::count(policy_.inbound_from, name_) != 0;
  for (const Family& family : families_) {
    const bool v4 = family.source.v4;
    const size_t count = lets_all_in || (v4 && policy_.nat) ? 0 : family.peers.size();
    for (size_t i = 0; i < bpf::kPeerBorders; ++i)
      publish(programs_.tables().peer_borders[v4 ? 1 : 0][i], i < count ? bpf::kExit | family.peers[i] : 0);
  }
}

std::set<Prefix> Uplink::networks() const {
  std::vector<Prefix> open = opened_by(settings_, policy_.open_prefixes);
  std::ranges::copy(resolvers_of(settings_), std::back_inserter(open));
  std::set<Prefix> networks;
  for (const Prefix& to : surroundings_.nearby) {
    // It has gone with the uplink, but another border's may lead there.
    if (told_.best() == Upstream::down && !is_private(to) && !surroundings_.wired.contains(to)) continue;
    // A provider's route to all of a private range says nothing of an office in it.
    const bool has_parts = !surroundings_.beyond_uplink.contains(to);
    for (const Prefix& each : open) {
      if (each.contains(to) || (has_parts && to.contains(each)))
        networks.insert(each.length > to.length ? each : to);
    }
  }
  // Shorter prefixes come first.
  std::set<Prefix> widest;
  for (const Prefix& network : networks) {
    if (std::ranges::none_of(widest, [&](const Prefix& each) { return each.contains(network); }))
      widest.insert(network);
  }
  return widest;
}

void Uplink::update_firewall() { firewall_.want(firewall_chains(settings_, name_, policy_, surroundings_)); }

Time Uplink::poll(Time now) {
  Time due = firewall_.poll(now);
  queue_.poll(now);
  for (Family& family : families_) {
    if (now >= family.due) {
      run_round(family);
      // However seldom it is checked, one lost ping must not keep a new uplink out of use for long.
      const bool on_trial =
          std::ranges::any_of(family.subjects, [](const Subject& each) { return each.verdict.on_trial(); });
      family.due = now + (on_trial ? std::min(check_.interval, UplinkCheck{}.interval) : check_.interval);
    }
    due = std::min(due, family.due);
  }
  tracking_.set_public_addresses(now, surroundings_.uplink_addresses,
                                 std::bind_front(&Uplink::is_replaced, this));
  tell();
  return due;
}

// A private address may be only for the modem's page, so the uplink must work with it. A modem that has lost
// its line leases one and answers pings, so a public address yields only once the internet has answered.
bool Uplink::is_replaced(Ipv4 former) const {
  const Family& family = families_.front();
  const Time proved = is_private(Prefix::of(former, 32)) ? family.proved : family.far_host_answered;
  return std::ranges::any_of(
      successors_, [&](const Prefix& each) { return !is_private(each) || proved > readdressed_ + 1s; });
}

// With only the exits that the firewall lets phones take.
RouteOut Uplink::find_route(Family& family) {
  family.leaks = family.marked = false;
  if (link_ == 0 || !firewall_.loaded()) return {};
  const auto is_open = [&](const Prefix& address) {
    return std::ranges::any_of(policy_.open_prefixes,
                               [&](const Prefix& each) { return each.contains(address); });
  };
  const bool open = std::ranges::count_if(far_away(family.source.v4), is_open) > 1;
  const auto route_for = [&](uint32_t mark) {
    RouteOut route = route_out(netlink_, family.source, probe_.hub(), mark);
    family.leaks =
        std::erase_if(route.exits, [&](const Exit& exit) { return !open && exit.link != link_; }) != 0;
    return route;
  };
  RouteOut route = route_for(0);
  if (!route.exits.empty()) return route;
  const bool leaks = family.leaks;
  for (const uint32_t mark : surroundings_.marks) {
    route = route_for(mark);
    family.marked = !route.exits.empty();
    if (family.marked) return route;
  }
  family.leaks = leaks;
  return {};
}

void Uplink::run_round(Family& family) {
  const bool v4 = family.source.v4;
  const RouteOut route = find_route(family);
  const bool by_gateways = std::ranges::count(check_.targets, v4, &Prefix::v4) == 0;
  family.subjects.resize(by_gateways ? std::max<size_t>(route.exits.size(), 1) : 1);
  // Replies do not say which next hop works, nor that every packet gets the mark.
  const uint64_t replies = programs_.replies(v4);
  family.quiet = std::exchange(family.replies, replies) != replies ? 0 : family.quiet + 1;
  const bool replied = family.quiet == 0 && family.subjects.size() == 1 && !family.marked;
  if (check_.ping ? family.quiet == 0 : !route.exits.empty()) family.proved = now();
  if (check_.ping && !route.exits.empty()) check_beyond_gateway(family, route);
  ++family.round;
  bool unchecked = false;
  for (size_t i = 0; i < family.subjects.size(); ++i) {
    auto& [verdict, answered] = family.subjects[i];
    const bool routed = !route.exits.empty();
    const bool pinged = routed && check_.ping && ping(family, route, i);
    unchecked |= routed && check_.ping && !pinged;
    if (replied) verdict.on_proof();
    verdict.on_round(routed, pinged);
    if (!check_.ping && !family.marked) verdict.on_proof();
    if (static_cast<uint16_t>(family.round - answered) > kOldestEcho) answered = family.round - kOldestEcho;
  }
  if (family.leaks) return note(family, "leaves by another interface, where phones' packets are dropped");
  if (unchecked)
    return note(family, "names no gateway to ping, so only traffic can prove it; set uplink_check");
  note(family, family.marked ? "is only for packets with a firewall mark" : "");
}

void Uplink::check_beyond_gateway(Family& family, const RouteOut& route) {
  const bool v4 = family.source.v4;
  const bpf::Tables& tables = programs_.tables();
  FarHosts& far_hosts = family.far_hosts;
  const bool named = std::ranges::count(check_.targets, v4, &Prefix::v4) != 0;
  const bpf::Calls before = std::exchange(family.calls, tables.calls[v4 ? 1 : 0]);
  FarHosts::Round round{.sent = std::exchange(family.bytes_out, tables.bytes_out) != tables.bytes_out,
                        .syns = family.calls.count - before.count,
                        .accepted = family.calls.answers - before.answers,
                        .heard = family.quiet == 0 && family.subjects.front().answered == family.round,
                        .gateway_fails = family.subjects.front().verdict.misses_echoes()};
  for (uint32_t back = std::min(round.syns, bpf::Calls::kKept); back > 0; --back) {
    const auto& call = family.calls.last[(family.calls.count - back) % bpf::Calls::kKept];
    round.calls.push_back({call.phone, host_of(call.server), static_cast<uint16_t>(named ? 0 : call.port)});
  }
  std::vector pings = far_hosts.on_round(round);
  if (v4 && pings.empty() && tracking_.awaits_address() && !successors_.empty())
    pings = far_hosts.ask_known();
  const bool tries = (round.sent || far_hosts.unreachable()) && far_hosts.wants_candidate();
  if (const auto candidate = tries ? lately_called(family, route) : std::nullopt) {
    if (const auto ping = far_hosts.try_out(*candidate)) pings.push_back(*ping);
  }
  for (const auto& [host, place, port] : pings)
    port != 0 ? probe_.knock(host, port)
              : probe_.ping(host, {v4, static_cast<uint16_t>(kFirstFarHost + place)});
  if (!named && far_hosts.wants_servers() && !worker_.busy()) look_up_servers(family, route);
  tracking_.note_far_hosts(v4, far_hosts.save());
}

void Uplink::look_up_servers(Family& family, const RouteOut& route) {
  const auto found = std::make_shared<Servers>();
  worker_.start(
      [found, route, pool = settings_.pool, v4 = family.source.v4, nearby = surroundings_.nearby] {
        *found = read_servers(pool, v4, [&](const Prefix& host) { return is_far(host, route, nearby); });
      },
      [found, &family](const std::string&) { family.far_hosts.on_servers(std::move(*found)); });
}

// A host on the internet. If the operator has named some, no others are pinged.
std::optional<Prefix> Uplink::lately_called(const Family& family, const RouteOut& route) const {
  std::vector<Prefix> hosts = check_.targets;
  const auto of_other_family = [&](const Prefix& host) { return host.v4 != family.source.v4; };
  std::erase_if(hosts, of_other_family);
  const bool named = !hosts.empty();
  for (const bpf::RecentExit& recent : programs_.tables().recent_exits) {
    if (named || recent.period == 0) continue;
    const Prefix host = host_of(recent.destination);
    if (is_far(host, route, surroundings_.nearby) && !of_other_family(host)) hosts.push_back(host);
  }
  if (hosts.empty()) return std::nullopt;
  return hosts[bpf::spread(family.round) % hosts.size()];
}

bool Uplink::ping(const Family& family, const RouteOut& route, uint16_t subject) {
  const UplinkProbe::Echo echo{family.source.v4, subject, family.round};
  const bool alone = route.exits.size() == 1;
  const std::optional<Prefix>& gateway = route.exits.at(subject).gateway;
  const auto ping_one = [&](const Prefix& target) {
    alone&& target == gateway ? probe_.ping_next_hop(route.far, echo) : probe_.ping(target, echo);
  };
  bool named = false;
  for (const Prefix& target : check_.targets) {
    if (target.v4 == echo.v4) ping_one(target);
    named |= target.v4 == echo.v4;
  }
  if (named) return true;
  if (!gateway || gateway->v4 != echo.v4) return false;
  // Among several, the kernel would choose by a hash, so each is pinged by its own address.
  if (!alone && !echo.v4 && Ipv6{gateway->bytes}.link_local()) return false;
  ping_one(*gateway);
  return true;
}

void Uplink::on_answer(const UplinkProbe::Echo& echo) {
  Family& family = echo.v4 ? families_.front() : families_.back();
  if (echo.subject >= kFirstFarHost) {
    family.far_hosts.on_echo(echo.subject - kFirstFarHost);
    family.far_host_answered = now();
  }
  if (echo.subject >= family.subjects.size()) return;
  tracking_.note_answer(echo.v4);
  family.proved = now();
  Subject& subject = family.subjects[echo.subject];
  const uint16_t age = family.round - echo.round;
  const uint16_t missed = family.round - subject.answered;
  if (age < missed) subject.answered = echo.round;
  age < missed ? subject.verdict.on_echo() : subject.verdict.on_late_echo();
  tell();
}

void Uplink::on_knock_answer(const Prefix& server, uint16_t port, bool accepted) {
  Family& family = server.v4 ? families_.front() : families_.back();
  if (family.far_hosts.on_knock_answer(server, port, accepted)) family.far_host_answered = now();
}

void Uplink::note(Family& family, std::string_view text) const {
  if (std::exchange(family.note, text) != text && !text.empty())
    log("the default route for {} {}", family_name(family.source), text);
}

Upstream Uplink::Family::state() const {
  Upstream state = leaks || far_hosts.unreachable() ? Upstream::doubtful : Upstream::working;
  for (const Subject& subject : subjects) state = std::min(state, subject.verdict.state());
  return state;
}

bool Uplink::Family::silent() const {
  if (marked) return state() == Upstream::doubtful;
  if (far_hosts.dead() && quiet > kLongQuiet && state() == Upstream::doubtful) return true;
  return std::ranges::all_of(subjects, [](const Subject& each) { return each.verdict.silent(); });
}

void Uplink::tell() {
  constexpr std::array kNews{"has failed", "does not answer, and is used only as a last resort", "works"};
  Upstreams states{families_.front().state(), families_.back().state()};
  if (tracking_.nearly_full())
    states = {std::min(states.v4, Upstream::doubtful), std::min(states.v6, Upstream::doubtful)};
  states.v4_silent = families_.front().silent();
  states.v6_silent = families_.back().silent();
  states.epoch = tracking_.epoch();
  const Upstreams before = std::exchange(told_, states);
  // One that is down from the start says so too, or its networks would not be known.
  if (states == before && (has_told_ || !tracking_.ready())) return;
  has_told_ = true;
  for (const Family& family : families_) {
    const Upstream state = states.of(family.source.v4);
    const Upstream was = before.of(family.source.v4);
    const bool untried = was == Upstream::down && state == Upstream::doubtful && !family.leaks;
    if (state != was) {
      log("the uplink {} {} for {}", name_, untried ? "has a route" : kNews.at(static_cast<size_t>(state)),
          family_name(family.source));
    }
  }
  on_change_(states);
}

}  // namespace tidemesh::os
