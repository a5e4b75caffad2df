#include "linux/kernel/interface_setup.hpp"

#include <linux/if.h>
#include <linux/if_ether.h>
#include <sys/random.h>

#include "linux/kernel/exits.hpp"
#include "linux/kernel/surroundings.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {
namespace {

using Side = Filters::Side;

constexpr int kGuardTries = 3;

// Once the daemon has turned IPv6 forwarding on, the operator's doing so too would change nothing. But that
// also sets each interface's value. So the daemon clears the loopback's, which has no effect, as a tripwire.
constexpr const char* kAllForwarding = "ipv6/conf/all/forwarding";
constexpr const char* kForwardingTripwire = "ipv6/conf/lo/forwarding";

// It would drop each packet that has the latch of linux/bpf/latch.hpp, before the firewall takes that off.
constexpr const char* kDropsLatched = "drop_unicast_in_l2_multicast";

// With the first, each packet in a merged one keeps its own header, where no program can lower the TTL or
// clear the DSCP. With either, UDP is merged, and so cannot be fragmented. Phones' packets may come by any
// interface, if only beneath a tunnel.
constexpr std::array<std::string_view, 2> kHarmfulFeatures{"rx-gro-list", "rx-udp-gro-forwarding"};

bool is_link_local(const Prefix& address) { return Prefix::of(kGatewayLinkLocal, 64).contains(address); }

// Modified EUI-64, as the kernel makes it, or random on a tunnel.
Ipv6 make_link_local(const Link& link) {
  Ipv6 address = kGatewayLinkLocal;
  if (link.mac) {
    const auto& mac = link.mac->bytes;
    std::ranges::copy(std::array<uint8_t, 8>{static_cast<uint8_t>(mac[0] ^ 2), mac[1], mac[2], 0xff, 0xfe,
                                             mac[3], mac[4], mac[5]},
                      &address.bytes[8]);
  } else {
    check(getrandom(&address.bytes[8], 8, 0), "cannot get random bytes");
  }
  return address;
}

void require_ethernet(const Link& link) {
  if (!link.mac) fail(EINVAL, link.name + " is not an Ethernet interface");
}

}  // namespace

uint32_t least_mtu(const std::vector<Link>& links, const Roles& roles, uint32_t room) {
  uint32_t mtu = ETH_DATA_LEN;
  for (const Link& link : links) {
    const uint32_t usable = std::max<uint32_t>(link.mtu, kLeastMtu);
    if (link.name == roles.access) mtu = std::min(mtu, usable);
    if (std::ranges::count(roles.mesh, link.name) != 0) mtu = std::min(mtu, usable - room);
  }
  return mtu;
}

InterfaceSetup::InterfaceSetup(const Roles& roles, Kernel& kernel, Netlink& netlink)
    : roles_(roles),
      kernel_(kernel),
      netlink_(netlink),
      undo_(kernel.undo_path, netlink),
      outcome_{{read_links(netlink), std::vector<std::optional<MeshLink>>(roles.mesh.size())}},
      addresses_(read_addresses(netlink)) {
  if (const Link* access = find(roles_.access)) require_ethernet(*access);
  set_up_hub();
  guard_own_addresses();
}

InterfaceSetup::Outcome InterfaceSetup::look(const Wishes& wishes) {
  const std::vector<std::optional<MeshLink>> before = state().mesh;
  access_before_ = state().access;
  outcome_ = {{read_links(netlink_), std::vector<std::optional<MeshLink>>(roles_.mesh.size())}};
  addresses_ = read_addresses(netlink_);
  failed_.clear();
  undo_.sysctls().forget();
  set_up_before_ = std::exchange(set_up_, {});
  attempt(kHubName, [&] {
    set_up_hub();
    if (wishes.management) ensure_address(require(kHubName), *wishes.management, 128);
    // With this scope or flag, the kernel uses one only where a route names it, and never toward a phone.
    for (const Prefix& each : wishes.outbound)
      ensure_address(require(kHubName), each, each.length, RT_SCOPE_HOST, each.v4 ? 0 : IFA_F_DEPRECATED);
    outcome_.state.outbound = wishes.outbound;
  });
  // The guards must stand before the kernel forwards.
  attempt("guard", [&] { guard_own_addresses(); });
  list_mesh_links();
  attempt(roles_.access, [&] { guard_access(); });
  publish(kernel_.programs.tables().access, state().access);
  attempt(roles_.access, [&] { keep_backstops(wishes.in_charge); });
  attempt("all", [&] { set_up_forwarding(); });
  attempt(roles_.access, [&] { set_up_access(); });
  attempt(roles_.uplink, [&] { set_up_uplink(wishes.in_charge); });
  if (!roles_.uplink.empty()) attempt("all", [&] { set_up_tracking(); });
  list_other_links(wishes.inbound_from);
  attempt("all", [&] { choose_bars(wishes.inbound_from); });
  for (InterfaceId id = 0; id < before.size(); ++id) {
    if (const Link* link = find(roles_.mesh[id]))
      attempt(link->name, [&] { outcome_.state.mesh[id] = set_up_mesh(*link, before[id]); });
  }
  std::set<int> mesh_indices;
  for (const std::optional<MeshLink>& link : state().mesh) {
    if (link) mesh_indices.insert(link->index);
  }
  const std::set<int> lans = links_to(wishes.networks);
  for (const Link& link : state().links) {
    if (link.enabled) attempt(link.name, [&] { undo_.turn_off(link, kHarmfulFeatures); });
    if (mesh_indices.contains(link.bridge)) attempt(link.name, [&] { let_phones_past_bridge(link); });
    if (mesh_indices.contains(link.index) || mesh_indices.contains(link.bridge))
      attempt(link.name, [&] { undo_.stop_searching(link); });
    if (lans.contains(link.index)) attempt(link.name, [&] { let_answers_in(link); });
  }
  // After an error, something that is wanted of that interface may not have been asked for.
  const auto spares = [&](const std::string& name) { return !wishes.in_charge || failed_.contains(name); };
  attempt("undoing", [&] { undo_.sweep(state().links, addresses_, spares); });
  return outcome_;
}

InterfaceSetup::Outcome InterfaceSetup::glance(const Wishes& wishes) {
  for (Backstop* each : {&closed_ports_, &no_bridging_}) each->mend();
  return undo_.sysctls().unchanged() ? Outcome{state(), outcome_.errors} : look(wishes);
}

// An interface can vanish at any step. That must not hold up the others.
void InterfaceSetup::attempt(std::string_view name, const std::function<void()>& step) {
  try {
    step();
  } catch (const std::system_error& error) {
    failed_.emplace(name);
    outcome_.errors += fmt::format("{}{}: {}", outcome_.errors.empty() ? "" : "; ", name, error.what());
  }
}

const Link& InterfaceSetup::require(const std::string& name) const {
  const Link* link = find(name);
  if (link == nullptr) fail(ENODEV, name);
  return *link;
}

void InterfaceSetup::note_change(int link, bool changed) {
  set_up_.insert(link);
  outcome_.drifted |= changed && set_up_before_.contains(link);
}

void InterfaceSetup::set(const Link& link, std::string_view family, std::string_view name,
                         const char* value) {
  note_change(link.index, undo_.set_sysctl(fmt::format("{}/conf/{}/{}", family, link.name, name), value));
}

void InterfaceSetup::ensure_address(const Link& link, const Prefix& address, uint8_t subnet_length,
                                    uint8_t scope, uint32_t flags) {
  const LinkAddress wanted{
      .link = link.index, .address = address, .subnet_length = subnet_length, .scope = scope, .flags = flags};
  has_address(addresses_, link.index, address) ? undo_.keep_address(link, address)
                                               : undo_.add_address(link, wanted);
}

// The hub is a bridge with no ports, because not every kernel has dummy devices.
void InterfaceSetup::make_hub() {
  netlink_.require(Request(RTM_NEWLINK, NLM_F_CREATE,
                           ifinfomsg{.ifi_flags = IFF_NOARP, .ifi_change = IFF_NOARP | IFF_MULTICAST})
                       .text(IFLA_IFNAME, kHubName)
                       .nest(IFLA_LINKINFO,
                             [](Request& info) {
                               info.text(IFLA_INFO_KIND, "bridge").nest(IFLA_INFO_DATA, [](Request& bridge) {
                                 bridge.number<uint8_t>(IFLA_BR_MCAST_SNOOPING, 0);
                               });
                             }),
                   fmt::format("cannot create {}", kHubName));
  outcome_.state.links = read_links(netlink_);
  // A new MAC address takes such a bridge's carrier away for good. udev gives none to an interface whose
  // address was set, even to the one that it had.
  const Link& hub = require(kHubName);
  netlink_.require(change_link(hub.index).bytes(IFLA_ADDRESS, hub.mac.value_or(Mac{}).bytes),
                   "cannot set the MAC address");
}

void InterfaceSetup::set_up_hub() {
  const Link* found = find(kHubName);
  // For IPv4, no setting of the hub's own overrides this one.
  const bool ignored = found != nullptr && found->enabled && !found->up &&
                       undo_.sysctls().read("ipv4/conf/all/ignore_routes_with_linkdown") != "0";
  if (ignored) netlink_.require(remove_link(kHubName), "cannot remove the hub");
  if (found == nullptr || ignored) make_hub();
  const Link& hub = require(kHubName);
  const uint32_t mtu = least_mtu(state().links, roles_, 0);  // a phone may roam behind any of them
  if (hub.mtu != mtu) netlink_.require(change_link(hub.index).number(IFLA_MTU, mtu), "cannot set the MTU");
  if (const std::string mark = kernel_.restart_file.mark(); hub.alias != mark)
    netlink_.require(change_link(hub.index).text(IFLA_IFALIAS, mark), "cannot mark the hub");

  publish(kernel_.programs.tables().hub, hub.index);
  std::ranges::copy(hub.mac.value_or(Mac{}).bytes, kernel_.programs.tables().hub_mac);
  note_change(hub.index,
              kernel_.filters.attach_in_turn(netlink_, hub.index, Side::egress, kernel_.programs.hub_out));
  // It counts only as the hub comes up, and even to read it spins on the routing lock.
  const std::string address_mode = "ipv6/conf/" + hub.name + "/addr_gen_mode";
  undo_.keep_sysctl(address_mode);
  if (!hub.enabled) undo_.set_sysctl(address_mode, "1");
  set(hub, "ipv6", "disable_ipv6", "0");
  for (const char* family : {"ipv4", "ipv6"}) set(hub, family, "ignore_routes_with_linkdown", "0");
  if (!hub.enabled) netlink_.require(enable_link(hub.index, true), "cannot bring the hub up");
  outcome_.state.hub = hub.index;
  take_packets_in(hub);
  // ICMPv6 errors, such as "packet too big", need a source that can be routed.
  if (kernel_.pool.ipv6) ensure_address(hub, Prefix::of(kernel_.pool.gateway6(), 128), 128);
}

void InterfaceSetup::guard_own_addresses() {
  std::set<Prefix> own;
  for (const LinkAddress& each : addresses_) {
    const Prefix& address = each.address;
    if (is_link_local(address)) continue;
    own.insert(address);
    // The kernel also takes a subnet's broadcast address, or its routers' anycast address.
    if (address.v4 && each.subnet_length < 31) {
      own.insert(Prefix::of(Ipv4{address.ipv4().value | ~0U >> each.subnet_length}, 32));
    } else if (!address.v4 && each.subnet_length < 127) {
      own.insert(Prefix::of(Ipv6{Prefix::of(Ipv6{address.bytes}, each.subnet_length).bytes}, 128));
    }
  }
  kernel_.programs.set_own_addresses(own);
}

// A program must know whether its interface has Ethernet headers before it is attached.
void InterfaceSetup::list_mesh_links() {
  for (InterfaceId id = 0; id < roles_.mesh.size(); ++id) {
    const Link* link = find(roles_.mesh[id]);
    bpf::MeshInterface& listed = kernel_.programs.tables().mesh[id];
    if (link != nullptr) publish(listed.ethernet, link->mac ? 1 : 0);
    uint64_t bridge_mac = 0;
    if (link != nullptr && link->is_bridge && link->mac)
      std::memcpy(&bridge_mac, link->mac->bytes.data(), ETH_ALEN);
    listed.bridge_mac = bridge_mac;
    publish(listed.index, link != nullptr ? link->index : 0);
  }
  const auto is_gretap = [](const Link& link) { return link.is_gretap && link.enabled; };
  publish(kernel_.programs.tables().has_gretap, std::ranges::any_of(state().links, is_gretap) ? 1 : 0);
  publish(kernel_.programs.tables().mesh_count, roles_.mesh.size());
}

void InterfaceSetup::list_other_links(const std::vector<std::string>& inbound_from) {
  for (size_t i = 0; i < bpf::kInboundInterfaces; ++i) {
    const Link* link = i < inbound_from.size() ? find(inbound_from[i]) : nullptr;
    publish(kernel_.programs.tables().inbound[i], link != nullptr ? link->index : 0);
  }
}

// Forwarding that the operator has turned on is left alone. A bar at the uplink would also fail the test of
// its reverse path.
void InterfaceSetup::choose_bars(const std::vector<std::string>& inbound_from) {
  std::vector<std::string> others;
  for (const Link& link : state().links) {
    if (!roles_.has(link.name) && link.bridge == 0 && link.name != kHubName && link.name != "lo")
      others.push_back(link.name);
  }
  ForwardingBars& bars = outcome_.state.bars;
  if (roles_.uplink.empty()) {
    for (const std::string& name : inbound_from) std::erase(others, name);
    if (forwards_only_for_us_) bars.all_ipv6 = others;
    return;
  }
  if (forwards_only_for_us_) bars.unmarked_ipv6 = roles_.uplink;
  const auto forwards_ipv4 = [&](const std::string& name) {
    return undo_.sysctls().read("ipv4/conf/" + name + "/forwarding") != "0";
  };
  if (kernel_.programs.tables().latch_may_be_missed != 0 && std::ranges::none_of(others, forwards_ipv4))
    bars.unmarked_ipv4 = roles_.uplink;
}

// An interface that cannot be guarded must carry no phone, and only one that is down carries none.
void InterfaceSetup::guard(const Link& link, const std::function<bool()>& attach) {
  undo_.note_programs(link);
  // A script that is changing the queue just now must not cost a radio its stations.
  for (int tries = 1;; ++tries) {
    try {
      return note_change(link.index, attach());
    } catch (const std::system_error& error) {
      if (tries < kGuardTries) continue;
      undo_.keep_down(link);
      fail(error.code().value(), link.name + " is kept down while it has no guard: " + error.what());
    }
  }
}

void InterfaceSetup::guard_access() {
  const Link* link = find(roles_.access);
  if (link == nullptr) return;
  require_ethernet(*link);
  attempt(link->name, [&] { note_change(link->index, undo_.latch(*link, kernel_.programs.access_latch)); });
  outcome_.state.beneath_access = find_access_ports(netlink_, state().links, *link);
  const std::vector<Link>& others = state().beneath_access.others;
  for (size_t i = 0; i < bpf::kOtherPorts; ++i)
    publish(kernel_.programs.tables().other_ports[i], i < others.size() ? others[i].index : 0);
  for (const Link& port : state().beneath_access.ports) attempt(port.name, [&] { guard_port(port); });
  guard(*link, [&] {
    return kernel_.filters.attach_in_turn(netlink_, link->index, Side::ingress, kernel_.programs.access_in);
  });
  if (link->index != access_before_) {  // an earlier run may have had it as a mesh interface
    Filters::detach_egress(netlink_, link->index);
    Shaper::remove(netlink_, link->index);
  }
  if (link->is_hardware) keep_stations_apart(*link);
  // A radio's own address is its BSSID, which must differ from router to router.
  link->is_bridge ? undo_.set_mac(*link, kGatewayMac) : undo_.add_mac(*link, kGatewayMac);
  // A bridge that did not know the address would send phones' frames out of all its ports.
  for (const Link& beneath : links_beneath(state().links, *link)) {
    if (beneath.is_bridge) undo_.add_mac(beneath, kGatewayMac);
  }
  outcome_.state.access = link->index;
}

void InterfaceSetup::guard_port(const Link& port) {
  guard(port, [&] {
    undo_.isolate(port);        // frames from one port to another would pass no guard
    undo_.stop_proxying(port);  // the bridge would give one phone another's own MAC address
    return kernel_.filters.attach_in_turn(netlink_, port.index, Side::ingress, kernel_.programs.port_in);
  });
  note_change(port.index, undo_.latch(port, kernel_.programs.port_latch));
  keep_stations_apart(port);
}

// The daemon refuses a radio that would pass frames between them, but hostapd can start while none runs.
void InterfaceSetup::keep_stations_apart(const Link& link) {
  if (Filters::has_queue(netlink_, link.index))
    kernel_.filters.attach_in_turn(netlink_, link.index, Side::egress, kernel_.programs.port_out);
}

// Most routers need neither, and so never run nft.
void InterfaceSetup::keep_backstops(bool in_charge) {
  const Link* access = find(roles_.access);
  if (access == nullptr && !roles_.access.empty()) return;  // it may come back while no daemon runs
  const std::vector<Link>& ports = state().beneath_access.ports;
  no_bridging_.part(ports, state().links);
  if (access == nullptr || latches_on(access->index)) {
    closed_ports_.remove();
  } else if (in_charge || closed_ports_.stands()) {  // until then the guard may be an earlier release's
    closed_ports_.close_ports(*access, ports);
  }
}

void InterfaceSetup::set_up_forwarding() {
  // Forwarding turns router advertisements off at 1, and the uplink must keep the routes that it learnt.
  // One whose MTU is too small for IPv6 has no such setting.
  const std::string accept_ra = "ipv6/conf/" + roles_.uplink + "/accept_ra";
  if (const Link* uplink = find(roles_.uplink); uplink != nullptr && Sysctls::exists(accept_ra)) {
    undo_.sysctls().read(accept_ra) != "0" ? set(*uplink, "ipv6", "accept_ra", "2")
                                           : undo_.forget_sysctl(accept_ra);
  }
  const Link all{.name = "all"};
  set(all, "ipv4", "rp_filter", "0");
  set(all, "ipv4", "send_redirects", "0");
  const bool was_off = undo_.sysctls().read(kAllForwarding) == "0";
  set(all, "ipv6", "forwarding", "1");
  if (was_off) undo_.sysctls().write(kForwardingTripwire, "0");
  forwards_only_for_us_ =
      undo_.has_changed(kAllForwarding) && undo_.sysctls().read(kForwardingTripwire) == "0";
  note_change(0, undo_.set_sysctl("ipv4/icmp_errors_use_inbound_ifaddr", "1"));
}

void InterfaceSetup::set_up_tracking() {
  const auto name_of = [](const char* setting) { return std::string("netfilter/nf_conntrack_") + setting; };
  const auto at_least = [&](const char* setting, uint64_t least) {
    const std::string name = name_of(setting);
    // The table's size is the machine's, and cannot be set from inside a container.
    if (!Sysctls::writable(name)) return;
    std::stoull(undo_.sysctls().read(name)) < least
        ? note_change(0, undo_.set_sysctl(name, std::to_string(least)))
        : undo_.keep_sysctl(name);
  };
  // An untranslated connection may go by another border for a while, and come back beyond its window.
  at_least("tcp_be_liberal", 1);
  at_least("tcp_loose", 1);  // the firewall knows a lost translation by its being new
  // An answer may come long after the phone's FIN, and a connection may fall idle after repeated segments.
  for (const char* timeout :
       {"tcp_timeout_close_wait", "tcp_timeout_max_retrans", "tcp_timeout_unacknowledged"})
    at_least(timeout, 7200);
  // RFC 4787 asks for two minutes, and a phone's router keeps the flow's exit for three.
  for (const char* timeout : {"udp_timeout", "udp_timeout_stream"}) at_least(timeout, 180);
  at_least("buckets", most_connections() / 2);
  at_least("max", most_connections());
}

// Paths are not symmetric, and a packet may leave by the interface that it came in on. An interface with no
// role, or no guard yet, must not forward IPv4.
void InterfaceSetup::forward_any_path(const Link& link) {
  set(link, "ipv4", "rp_filter", "0");
  set(link, "ipv4", "send_redirects", "0");
  set(link, "ipv4", "forwarding", "1");
}

// Only once forwarding is on. If it comes on just after an IPv6 address is added, the kernel joins the
// subnet's anycast address twice, and never leaves it.
void InterfaceSetup::set_up_access() {
  if (state().access == 0) return;
  const Link& link = require(roles_.access);
  forward_any_path(link);
  set(link, "ipv6", "forwarding", "1");
  set(link, "ipv6", "disable_ipv6", "0");
  ensure_gateway(link, Prefix::of(kernel_.pool.gateway(), 32), kernel_.pool.ipv4.length);
  // The guard drops queries, so a bridge that snoops would come to keep phones' solicitations from the
  // router.
  for (const Link& bridge : state().beneath_access.bridges) undo_.stop_snooping(bridge);
  if (!kernel_.pool.ipv6 || !link.up) return;
  // The kernel never speaks from this one, but joins its multicast group.
  ensure_address(link, Prefix::of(kGatewayLinkLocal, 128), 64);
  ensure_gateway(link, Prefix::of(kernel_.pool.gateway6(), 128), kernel_.pool.ipv6->length);
}

// A service such as dnsmasq answers only the router's own subnets, so the pool is one. Its route stays the
// hub's.
void InterfaceSetup::ensure_gateway(const Link& link, const Prefix& address, uint8_t subnet_length) {
  bool has = false;
  for (const LinkAddress& each : addresses_) {
    if (each.link != link.index || each.address != address) continue;
    // Ours is from a smaller pool, whose broadcast address may be a phone's now.
    if (each.subnet_length != subnet_length && (each.flags & IFA_F_NOPREFIXROUTE) != 0) {
      netlink_.require(remove_address(each), "cannot remove the gateway's address");
    } else {
      has |= each.subnet_length == subnet_length || !address.v4;  // IPv6 takes an address only once
    }
  }
  has ? undo_.keep_address(link, address)
      : undo_.add_address(
            link, {link.index, address, subnet_length, false, RT_SCOPE_UNIVERSE, IFA_F_NOPREFIXROUTE});
}

void InterfaceSetup::set_up_uplink(bool in_charge) {
  if (!roles_.uplink.empty()) undo_.note_firewall();
  const Link* link = find(roles_.uplink);
  publish(kernel_.programs.tables().uplink, link != nullptr ? link->index : 0);
  if (link == nullptr) return;
  forward_any_path(*link);
  if (link->mtu >= kLeastMtu) set(*link, "ipv6", kDropsLatched, "0");
  publish(kernel_.programs.tables().uplink_is_ethernet, link->mac ? 1 : 0);
  undo_.note_programs(*link);
  // Until then the firewall may be an earlier release's, which takes no latch off.
  if (!in_charge) return;
  Filters::attach(netlink_, link->index, Side::ingress_anywhere, kernel_.programs.uplink_in);
  publish(kernel_.programs.tables().latch_may_be_missed, Filters::is_first(netlink_, link->index) ? 0 : 1);
}

// The interfaces with no role behind which a border has IPv4 hosts that phones may reach.
std::set<int> InterfaceSetup::links_to(const Networks& networks) {
  std::set<int> links;
  if (roles_.uplink.empty()) return links;
  std::vector<Prefix> ranges;
  for (const auto& [prefix, reach] : networks) {
    if (!prefix.v4 || reach == bpf::Reach::internet || reach == bpf::Reach::closed) continue;
    links.insert(
        link_toward(netlink_, Prefix::of(Ipv4{prefix.ipv4().value + (prefix.length < 32 ? 1 : 0)}, 32)));
    if (prefix.length < 32) ranges.push_back(prefix);
  }
  if (!ranges.empty()) links.merge(links_into(netlink_, ranges));
  for (const Link& link : state().links) {
    const bool has_role = link.name == kHubName || roles_.has(link.name);
    if (has_role || link.name == "lo") links.erase(link.index);
  }
  return links;
}

// Whether the interface itself forwards is the operator's to say.
void InterfaceSetup::let_answers_in(const Link& link) {
  if (undo_.sysctls().read("ipv4/conf/" + link.name + "/forwarding") != "0") return;
  undo_.note_programs(link);
  Filters::attach(netlink_, link.index, Side::ingress,
                  link.mac ? kernel_.programs.lan_in : kernel_.programs.tunnel_in);
}

// A port has room for one of our programs, and a guard comes first.
void InterfaceSetup::let_phones_past_bridge(const Link& port) {
  const bool guarded = port.name == roles_.access || std::ranges::count(roles_.mesh, port.name) != 0 ||
                       find_link(state().beneath_access.ports, port.name) != nullptr;
  if (guarded) return;
  undo_.note_programs(port);
  Filters::attach(netlink_, port.index, Side::ingress, kernel_.programs.mesh_port_in);
}

// For those that the programs hand to the kernel. With link scope, the gateway's address is picked for
// errors about them, and for nothing else. A provider's gateway that has the same address needs it more,
// and a border may get one at any time. So there the firewall gives errors their source.
void InterfaceSetup::take_packets_in(const Link& hub) {
  forward_any_path(hub);
  set(hub, "ipv6", "forwarding", "1");
  set(hub, "ipv6", kDropsLatched, "0");
  set(hub, "ipv4", "accept_local", "1");  // errors for the internet come from the gateway's address
  const Prefix gateway = Prefix::of(kernel_.pool.gateway(), 32);
  const Link* uplink = find(roles_.uplink);
  const auto shares_subnet = [&](const LinkAddress& own) {
    return own.address.v4 && own.address != gateway &&
           Prefix::of(own.address.ipv4(), own.subnet_length).contains(gateway);
  };
  const bool in_the_way = std::ranges::any_of(addresses_, [&](const LinkAddress& own) {
    return shares_subnet(own) ||
           (own.address.v4 && own.address != gateway && is_neighbour_on(netlink_, own.link, gateway));
  });
  // Linux answers ARP on every interface for the addresses of all, and so would pass for that subnet's
  // gateway. uplink_in sees to the uplink, whose address may have a peer, which this setting would hide.
  publish(kernel_.programs.tables().uplink_has_gateway,
          uplink != nullptr && has_address(addresses_, uplink->index, gateway) ? 1 : 0);
  for (const LinkAddress& own : addresses_) {
    const auto link = std::ranges::find(state().links, own.link, &Link::index);
    if (!shares_subnet(own) || link == state().links.end() || roles_.access.empty()) continue;
    if (link->name == roles_.access || link->name == roles_.uplink) continue;
    const std::string ignoring = "ipv4/conf/" + link->name + "/arp_ignore";
    undo_.sysctls().read(ignoring) == "0" ? set(*link, "ipv4", "arp_ignore", "1")
                                          : undo_.keep_sysctl(ignoring);
  }
  if (!in_the_way && roles_.uplink.empty()) ensure_address(hub, gateway, 32, RT_SCOPE_LINK);
  // The access interface has it all the same, so the provider's ARP would seem to come from this router.
  if (in_the_way && uplink != nullptr && !roles_.access.empty()) set(*uplink, "ipv4", "accept_local", "1");
}

std::optional<MeshLink> InterfaceSetup::set_up_mesh(const Link& link, const std::optional<MeshLink>& before) {
  // The daemon needs mesh_in from the start, to learn its neighbours' MAC addresses. It follows no route of
  // this daemon's before its turn.
  guard(link, [&] { return Filters::attach(netlink_, link.index, Side::ingress, kernel_.programs.mesh_in); });
  note_change(link.index,
              kernel_.filters.attach_in_turn(netlink_, link.index, Side::egress, kernel_.programs.mesh_out));
  forward_any_path(link);
  // ICMP errors from other routers come from the gateway's address, which is ours too.
  set(link, "ipv4", "accept_local", "1");
  set(link, "ipv6", "forwarding", "1");
  set(link, "ipv6", "accept_dad", "0");
  set(link, "ipv6", "disable_ipv6", "0");
  for (const LinkAddress& each : addresses_) {
    if (each.link == link.index && is_link_local(each.address)) undo_.keep_address(link, each.address);
  }
  if (!link.up) return std::nullopt;
  if (!before || before->index != link.index) Shaper::attach(netlink_, link.index);
  return MeshLink{link.index, link.mac, link_local(link, before)};
}

// The daemon does not wait for duplicate address detection, which takes a second or two.
Ipv6 InterfaceSetup::link_local(const Link& link, const std::optional<MeshLink>& before) {
  const auto in_use = [&](const LinkAddress& each) {
    return before && each.link == link.index && each.address.bytes == before->address.bytes &&
           !each.tentative;
  };
  if (std::ranges::any_of(addresses_, in_use)) return before.value().address;
  std::optional<LinkAddress> tentative;
  for (const LinkAddress& address : read_addresses(netlink_)) {
    if (address.link != link.index || !is_link_local(address.address)) continue;
    if (!address.tentative) return {address.address.bytes};
    tentative = address;
  }
  if (tentative) {
    netlink_.require(remove_address(*tentative), "cannot renew the link-local address");
    netlink_.require(add_address(*tentative), "cannot renew the link-local address");
    return {tentative->address.bytes};
  }
  const Ipv6 address = make_link_local(link);
  undo_.add_address(link, {link.index, Prefix::of(address, 128), 64});
  return address;
}

}  // namespace tidemesh::os
