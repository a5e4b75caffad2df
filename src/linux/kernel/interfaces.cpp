#include "linux/kernel/interfaces.hpp"

#include <ctime>

#include "linux/io/faults.hpp"

namespace tidemesh::os {
namespace {

// Most sysctls change with no notice.
constexpr Duration kLookInterval = 5s;
// Listing links and filters takes the routing lock, which all namespaces share. Where many
// daemons keep it busy, one that starts never gets it, since the kernel only tries it to write a sysctl.
// Changes to those come with a notice, so they are seldom listed without one.
constexpr Duration kThoroughInterval = 2min;
constexpr Duration kRetryInterval = 1s;
// A flush removes one thing at a time, and a program that keeps at it must not take all the daemon's time.
constexpr Duration kLeastInterval = 100ms;
// Listing the routes may take one part in this many of a processor: as a routine, and while they are in
// doubt.
constexpr int kRoutineShare = 50;
constexpr int kDoubtShare = 4;

Duration thread_time() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::duration_cast<Duration>(used.tv_sec * 1s + used.tv_nsec * 1ns);
}

}  // namespace

Interfaces::Interfaces(Roles roles, EventLoop& loop, Kernel& kernel, Listener& listener)
    : roles_(std::move(roles)),
      kernel_(kernel),
      listener_(listener),
      notices_(loop, kernel.netlink, [this](bool urgent) { doubt(urgent); }),
      setup_(roles_, kernel, netlink_),
      state_(setup_.state()),
      worker_(loop) {
  kernel_.routes.set_hub(state_.hub);
  for (const std::string& name : roles_.mesh) kernel_.routes.close_entrance(name);
  if (!roles_.access.empty()) kernel_.routes.close_entrance(roles_.access);
  if (roles_.uplink.empty()) return;
  kernel_.routes.lead_to_hub_from(roles_.uplink);
  kernel_.routes.set_uplink(Upstreams());
}

void Interfaces::remove_hub(Netlink& netlink) {
  for (const char* name : {kHubName, kQueueName}) netlink.attempt(remove_link(name));
}

void Interfaces::set_management(const Ipv6& address) {
  kernel_.programs.tables().management = Reader(address.bytes).u64();
  kernel_.forwarding.set_management(Prefix::of(address, 64));
  management_ = Prefix::of(address, 128);
  due_ = {};
}

void Interfaces::set_outbound(std::vector<Prefix> addresses) {
  publish(kernel_.programs.tables().outbound, addresses.front().ipv4().value);
  outbound_ = std::move(addresses);
  due_ = {};
}

void Interfaces::look_again() {
  worker_.finish();
  due_ = {};
  start_look(now());
  worker_.finish();
}

void Interfaces::set_networks(const Networks& networks) {
  kernel_.programs.set_networks(networks);
  due_ = {};
}

void Interfaces::set_inbound(std::vector<std::string> names) {
  inbound_from_ = std::move(names);
  due_ = {};
}

std::vector<std::string> Interfaces::access_names() const {
  if (access() == 0) return {};
  std::vector<std::string> names{roles_.access};
  for (const Link& port : state_.beneath_access.ports) names.push_back(port.name);
  return names;
}

void Interfaces::doubt(bool urgent) {
  routes_doubted_ = true;
  due_ = urgent ? Time{} : std::min(due_, looked_.value_or(Time{}) + kLeastInterval);
}

Time Interfaces::routes_due() const {
  if (kernel_.routes.comparing()) return kNever;
  return routes_listed_ + (routes_doubted_ ? kDoubtShare * listing_cost_
                                           : std::max(kLookInterval, kRoutineShare * listing_cost_));
}

Time Interfaces::look_due() const {
  if (worker_.busy()) return kNever;
  const Time last = looked_.value_or(Time{});
  return std::min(due_, std::clamp(routes_due(), last + kLeastInterval, last + kLookInterval));
}

Time Interfaces::poll(Time now) {
  kernel_.restart_file.poll(now);
  if (const uint64_t refusals = kernel_.netlink.failures(); std::exchange(refusals_, refusals) != refusals)
    doubt(false);
  if (kernel_.forwarding.in_charge() && !std::exchange(in_charge_, true)) doubt(false);
  if (now >= look_due()) {
    const bool first = !looked_;
    start_look(now);
    if (first) worker_.finish();
  }
  // Repairs must not fill the queue of a kernel that is busy.
  if (kernel_.routes.comparing() && !kernel_.netlink.behind()) kernel_.routes.compare_more();
  report_drift(kernel_.routes.take_drift());
  if (!kernel_.routes.comparing()) return look_due();
  return kernel_.netlink.behind() ? now + 5ms : now;
}

void Interfaces::start_look(Time now) {
  const auto look = std::make_shared<Look>(
      Look{notices_.take_breaks(),
           {management_, outbound_, kernel_.programs.networks(), in_charge_, inbound_from_},
           now >= due_});
  look->listing.after = kernel_.netlink.done();
  // Linux lists neighbours by walking those of every namespace, so nothing is listed without a reason.
  look->lists = look->thorough || routes_doubted_ || look->listing.after != listed_after_;
  if (look->lists && now >= routes_due()) {
    look->listing.routes.emplace();
    listed_after_ = look->listing.after;
    if (routes_doubted_ || look->thorough) look->surroundings.emplace();
    routes_listed_ = now;
    routes_doubted_ = false;
  }
  if (!look->lists) routes_listed_ = now;
  looked_ = now;
  if (look->thorough) due_ = now + kThoroughInterval;
  worker_.start([this, look] { take_look(*look); },
                [this, look](const std::string& error) { on_look(*look, error); });
}

// On the thread.
void Interfaces::take_look(Look& look) {
  look.outcome = look.thorough ? setup_.look(look.wishes) : setup_.glance(look.wishes);
  if (!look.lists) return;
  look.listing.read(netlink_);
  if (!look.listing.routes) return;
  const Duration before = thread_time();
  look.listing.routes = read_routes(netlink_);
  if (look.surroundings) {
    look.surroundings = read_surroundings(netlink_, kernel_.pool, roles_);
    look.surroundings->phones_mtu = least_mtu(look.outcome.state.links, roles_, bpf::kWrappingRoom);
  }
  look.cost = thread_time() - before;
}

void Interfaces::on_look(Look& look, const std::string& error) {
  const std::string& errors = error.empty() ? look.outcome.errors : error;
  if (!errors.empty()) due_ = std::min(due_, now() + kRetryInterval);
  report_fault("interfaces", errors);
  if (!error.empty()) return;
  report_drift(look.outcome.drifted);
  if (look.listing.routes) listing_cost_ = look.cost;
  if (look.surroundings) follow(std::move(*look.surroundings));
  kernel_.routes.lead_to_hub_from(networks_that_would_miss_phones());
  follow(std::move(look.outcome.state), look.breaks);
  if (look.lists) kernel_.routes.compare(std::move(look.listing));
}

// The last daemon's programs drop what comes by an interface that they do not know, so no neighbour is met
// there until they are replaced, unless there is no other way to catch up.
void Interfaces::hold_back_new_links(InterfaceState& state) const {
  const auto inherited = [&](const std::optional<MeshLink>& link) {
    return link && kernel_.filters.inherited(link->index);
  };
  if (kernel_.forwarding.in_charge() || std::ranges::none_of(state.mesh, inherited)) return;
  for (std::optional<MeshLink>& link : state.mesh) {
    if (!inherited(link)) link.reset();
  }
}

void Interfaces::follow(InterfaceState state, const Notices::Breaks& breaks) {
  hold_back_new_links(state);
  kernel_.routes.set_hub(state.hub);
  const Link* access = find_link(state.links, roles_.access);
  kernel_.routes.set_access(access != nullptr && access->up ? state.access : 0);
  kernel_.routes.set_outbound(state.outbound);
  kernel_.routes.bar_forwarding(state.bars);
  // A socket that was bound to an interface is not bound to one that returns with its index.
  if (state_.access != 0 && breaks.vanished(state_.access)) {
    state_.access = 0;
    listener_.on_links();
  }
  const InterfaceState before = std::exchange(state_, std::move(state));
  for (InterfaceId id = 0; id < state_.mesh.size(); ++id) {
    const std::optional<MeshLink>& old = before.mesh[id];
    if (old == state_.mesh[id] && !(old && breaks.went_down(old->index))) continue;
    if (old) listener_.on_mesh_link(id, std::nullopt);
    if (state_.mesh[id]) listener_.on_mesh_link(id, state_.mesh[id]);
  }
  listener_.on_links();
}

void Interfaces::follow(Surroundings surroundings) {
  for (const std::string& fault : surroundings.faults) {
    if (std::ranges::count(surroundings_.faults, fault) == 0) log_line(fault);
  }
  surroundings_ = std::move(surroundings);
  publish(kernel_.programs.tables().has_rules, surroundings_.has_rules ? 1 : 0);
  publish(kernel_.programs.tables().has_flowtable, surroundings_.has_flowtable ? 1 : 0);
  kernel_.routes.set_own_defaults(surroundings_.own_defaults);
  report_fault("garden", surroundings_.idle_garden);
}

// A provider's subnet inside the pool would draw the answers of the hosts that phones may reach. The border's
// own packets for that subnet come from the pool, or have no source yet, and must keep to the uplink.
std::vector<Prefix> Interfaces::networks_that_would_miss_phones() const {
  const Prefix& pool = kernel_.pool.ipv4;
  const auto in_pool = [&](const Prefix& subnet) { return pool.contains(subnet); };
  std::vector<Prefix> found;
  if (std::ranges::none_of(surroundings_.uplink_subnets, in_pool)) return found;
  for (const auto& [network, reach] : kernel_.programs.networks()) {
    const bool reachable = reach != bpf::Reach::internet && reach != bpf::Reach::closed;
    if (network.v4 && reachable && network.ipv4().value != 0 && !network.contains(pool) && !in_pool(network))
      found.push_back(network);
  }
  return found;
}

void Interfaces::report_drift(bool drifted) {
  if (drifted && std::exchange(quiet_until_, now() + 10s) < now())
    log("a route, rule, filter or setting of ours was changed or removed; putting it back");
}

}  // namespace tidemesh::os
