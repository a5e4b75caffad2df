#include "linux/kernel/interfaces.hpp"

#include <linux/if.h>
#include <linux/if_ether.h>
#include <sys/random.h>

#include "linux/kernel/shaper.hpp"

namespace tidemesh::os {
namespace {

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

std::string ipv4_setting(const std::string& link, std::string_view name) {
  return fmt::format("ipv4/conf/{}/{}", link, name);
}
std::string ipv6_setting(const std::string& link, std::string_view name) {
  return fmt::format("ipv6/conf/{}/{}", link, name);
}

// Paths are not symmetric, and a packet may leave by the interface that it came in on.
void allow_any_path(Undo& undo, const std::string& link) {
  undo.set_sysctl(ipv4_setting(link, "rp_filter"), "0");
  undo.set_sysctl(ipv4_setting(link, "send_redirects"), "0");
  // An interface with no role, or no guard yet, must not forward.
  if (link != "all") undo.set_sysctl(ipv4_setting(link, "forwarding"), "1");
}

}  // namespace

Ipv6 gateway6(const Pool& pool) {
  Ipv6 address{pool.subnet_of(pool.gateway()).bytes};
  address.bytes.back() = 1;
  return address;
}

Interfaces::Interfaces(Roles roles, EventLoop& loop, Kernel& kernel, Listener& listener)
    : roles_(std::move(roles)),
      kernel_(kernel),
      listener_(listener),
      notices_(RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR),
      removals_(loop, kernel.netlink, kernel.programs, [this] { on_removal(); }),
      links_(read_links(kernel.netlink)),
      mesh_(roles_.mesh.size()) {
  loop.watch(notices_.fd(), [this] { on_notices(); });
  // The guard must stand before the kernel forwards, and the uplink must keep the routes that it learnt.
  addresses_ = read_addresses(kernel_.netlink);
  set_up_hub();
  guard_own_addresses();
  guard_access();
  set_up_uplink();
  allow_any_path(kernel_.undo, "all");
  kernel_.undo.set_sysctl(ipv6_setting("all", "forwarding"), "1");
}

void Interfaces::remove_hub(Netlink& netlink) {
  netlink.attempt(Request(RTM_DELLINK, 0, ifinfomsg{}).text(IFLA_IFNAME, kHubName));
}

void Interfaces::set_management(const Ipv6& address) {
  kernel_.programs.tables().management = Reader(address.bytes).u64();
  management_ = Prefix::of(address, 128);
  due_ = {};
}

const Link* Interfaces::find(const std::string& name) const {
  const auto found = std::ranges::find(links_, name, &Link::name);
  return found == links_.end() ? nullptr : &*found;
}

std::vector<std::string> Interfaces::access_names() const {
  std::vector<std::string> names;
  for (const Link& link : links_) {
    if (access_ != 0 && (link.index == access_ || link.bridge == access_)) names.push_back(link.name);
  }
  return names;
}

void Interfaces::on_notices() {
  const bool whole = notices_.drain([this](const nlmsghdr& message) {
    if (message.nlmsg_type != RTM_NEWLINK) return;
    Netlink::split<ifinfomsg>(message, [this](const ifinfomsg& link, const Attributes&) {
      if (!is_up(link)) went_down_.insert(link.ifi_index);
    });
  });
  if (!whole) {
    for (const Link& link : links_) went_down_.insert(link.index);
  }
  due_ = {};
}

// A flush removes one thing at a time, and a program that keeps at it must not take all the daemon's time.
void Interfaces::on_removal() {
  removed_ = true;
  due_ = std::min(due_, restored_ + 100ms);
}

void Interfaces::restore() {
  if (std::exchange(restored_, now()) + 10s < now())
    log("another program removed a route, rule or filter of ours; putting it back");
  kernel_.routes.restore();
  kernel_.forwarding->repair();
  kernel_.programs.restore(links_);
  removed_ = false;
}

Time Interfaces::poll(Time now) {
  kernel_.restart_file.poll(now);
  if (now >= due_) reconcile();
  return due_;
}

void Interfaces::reconcile() {
  links_ = read_links(kernel_.netlink);
  addresses_ = read_addresses(kernel_.netlink);
  // An interface can vanish at any step. That must not hold up the others.
  std::string errors;
  const auto attempt = [&](std::string_view name, const std::function<void()>& step) {
    try {
      step();
    } catch (const std::system_error& error) {
      errors += fmt::format("{}{}: {}", errors.empty() ? "" : "; ", name, error.what());
    }
  };
  attempt(kHubName, [&] {
    set_up_hub();
    if (management_) ensure_address(*find(kHubName), *management_, 128);
  });
  attempt("guard", [&] { guard_own_addresses(); });
  attempt(roles_.access, [&] { set_up_access(); });
  attempt(roles_.uplink, [&] { set_up_uplink(); });
  list_mesh_links();
  for (InterfaceId id = 0; id < mesh_.size(); ++id) attempt(roles_.mesh[id], [&] { set_up_mesh(id); });
  if (removed_) attempt("restoring", [&] { restore(); });
  went_down_.clear();
  listener_.on_links();
  due_ = errors.empty() ? kNever : now() + 1s;
  if (!errors.empty() && errors != last_errors_) log_line(errors);
  last_errors_ = errors;
}

// The hub is a bridge with no ports, because not every kernel has dummy devices.
void Interfaces::set_up_hub() {
  Netlink& netlink = kernel_.netlink;
  if (find(kHubName) == nullptr) {
    netlink.require(Request(RTM_NEWLINK, NLM_F_CREATE,
                            ifinfomsg{.ifi_flags = IFF_NOARP, .ifi_change = IFF_NOARP | IFF_MULTICAST})
                        .text(IFLA_IFNAME, kHubName)
                        .nest(IFLA_LINKINFO,
                              [](Request& info) {
                                info.text(IFLA_INFO_KIND, "bridge").nest(IFLA_INFO_DATA, [](Request& bridge) {
                                  bridge.number<uint8_t>(IFLA_BR_MCAST_SNOOPING, 0);
                                });
                              }),
                    fmt::format("cannot create {}", kHubName));
    links_ = read_links(netlink);
    if (find(kHubName) == nullptr) fail(ENODEV, kHubName);
  }
  const Link& hub = *find(kHubName);
  // The kernel checks a packet's size before the program picks its interface.
  uint32_t mtu = ETH_DATA_LEN;
  for (const Link& link : links_) {
    if (link.name != roles_.access && std::ranges::count(roles_.mesh, link.name) == 0) continue;
    mtu = std::clamp<uint32_t>(link.mtu, 1280, mtu);
  }
  if (hub.mtu != mtu) netlink.require(change_link(hub.index).number(IFLA_MTU, mtu), "cannot set the MTU");
  if (const std::string mark = kernel_.restart_file.mark(); hub.alias != mark)
    netlink.require(change_link(hub.index).text(IFLA_IFALIAS, mark), "cannot mark the hub");
  if (hub.index == hub_ && hub.enabled && !went_down_.contains(hub_)) return;

  publish(kernel_.programs.tables().hub, hub.index);
  kernel_.programs.attach_hub(hub.index);
  kernel_.undo.set_sysctl(ipv6_setting(hub.name, "addr_gen_mode"), "1");
  kernel_.undo.set_sysctl(ipv6_setting(hub.name, "disable_ipv6"), "0");
  netlink.require(
      Request(RTM_NEWLINK, 0, ifinfomsg{.ifi_index = hub.index, .ifi_flags = IFF_UP, .ifi_change = IFF_UP}),
      "cannot bring the hub up");
  kernel_.routes.set_hub(hub.index);
  // ICMPv6 errors, such as "packet too big", need a source that can be routed.
  if (kernel_.pool.ipv6) ensure_address(hub, Prefix::of(gateway6(kernel_.pool), 128), 128);
  hub_ = hub.index;
  kernel_.forwarding->repair();
}

// The guard on one mesh interface lets packets leave only by those that it knows, so all are listed first.
void Interfaces::list_mesh_links() {
  for (InterfaceId id = 0; id < mesh_.size(); ++id) {
    if (const Link* link = find(roles_.mesh[id]))
      kernel_.programs.tables().mesh[id] = {static_cast<uint32_t>(link->index), link->mac ? 1U : 0U};
  }
}

void Interfaces::set_up_mesh(InterfaceId interface) {
  const Link* link = find(roles_.mesh[interface]);
  std::optional<MeshLink>& state = mesh_[interface];
  const auto change = [&](const std::optional<MeshLink>& next) {
    state = next;
    listener_.on_mesh_link(interface, next);
    kernel_.forwarding->repair();
  };
  const bool unbroken = state && link != nullptr && link->up && link->index == state->index &&
                        link->mac == state->mac && !went_down_.contains(link->index) &&
                        has_address(*link, Prefix::of(state->address, 128));
  if (unbroken) return;
  if (state) change(std::nullopt);
  if (link == nullptr || !link->up) return;

  allow_any_path(kernel_.undo, link->name);
  // ICMP errors from other routers come from the gateway's address, which is ours too.
  kernel_.undo.set_sysctl(ipv4_setting(link->name, "accept_local"), "1");
  kernel_.undo.set_sysctl(ipv6_setting(link->name, "accept_dad"), "0");
  kernel_.undo.set_sysctl(ipv6_setting(link->name, "disable_ipv6"), "0");
  kernel_.undo.note_programs(*link);
  kernel_.programs.attach_mesh(link->index);
  Shaper::attach(kernel_.netlink, link->index);
  change(MeshLink{link->index, link->mac, link_local(*link)});
}

// The daemon does not wait for duplicate address detection, which takes a second or two.
Ipv6 Interfaces::link_local(const Link& link) {
  std::optional<LinkAddress> tentative;
  for (const LinkAddress& address : read_addresses(kernel_.netlink)) {
    if (address.link != link.index || !is_link_local(address.address)) continue;
    if (!address.tentative) return {address.address.bytes};
    tentative = address;
  }
  if (tentative) {
    kernel_.netlink.require(remove_address(*tentative), "cannot renew the link-local address");
    kernel_.netlink.require(add_address(*tentative), "cannot renew the link-local address");
    return {tentative->address.bytes};
  }
  const Ipv6 address = make_link_local(link);
  kernel_.undo.add_address(link, {link.index, Prefix::of(address, 128), 64});
  return address;
}

void Interfaces::guard_access() {
  const Link* link = find(roles_.access);
  if (link == nullptr || link->index != access_) {
    access_ = 0;
    publish(kernel_.programs.tables().access, 0);
    if (link == nullptr) return;
    if (!link->mac) fail(EINVAL, link->name + " is not an Ethernet interface");
    kernel_.undo.note_programs(*link);
    kernel_.programs.attach_access(link->index);
    allow_any_path(kernel_.undo, link->name);
    kernel_.undo.set_sysctl(ipv6_setting(link->name, "disable_ipv6"), "0");
  }
  // A radio's own address is its BSSID, which must differ from router to router.
  link->is_bridge ? kernel_.undo.set_mac(*link, kGatewayMac) : kernel_.undo.add_mac(*link, kGatewayMac);
  access_ = link->index;
  publish(kernel_.programs.tables().access, access_);
  std::set<int> ports;
  // Frames from one port to another would pass no guard.
  for (const Link& port : links_) {
    if (port.bridge != access_) continue;
    kernel_.undo.isolate(port);
    ports.insert(port.index);
    if (ports_.contains(port.index)) continue;
    kernel_.undo.note_programs(port);
    kernel_.programs.attach_port(port.index);
  }
  ports_ = ports;
}

// Only once forwarding is on. If it comes on just after an IPv6 address is added, the kernel joins the
// subnet's anycast address twice, and never leaves it.
void Interfaces::set_up_access() {
  guard_access();
  const Link* link = find(roles_.access);
  if (link == nullptr) return;
  ensure_address(*link, Prefix::of(kernel_.pool.gateway(), 32), 32);
  // The kernel never speaks from this one, but joins its multicast group.
  if (kernel_.pool.ipv6 && link->up) ensure_address(*link, Prefix::of(kGatewayLinkLocal, 128), 64);
}

void Interfaces::set_up_uplink() {
  const Link* link = find(roles_.uplink);
  publish(kernel_.programs.tables().uplink, link != nullptr ? link->index : 0);
  if (link == nullptr) return;
  // At 1, forwarding turns router advertisements off.
  const std::string accept_ra = ipv6_setting(roles_.uplink, "accept_ra");
  if (read_sysctl(accept_ra) == "1") kernel_.undo.set_sysctl(accept_ra, "2");
  allow_any_path(kernel_.undo, roles_.uplink);
}

void Interfaces::guard_own_addresses() {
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

bool Interfaces::has_address(const Link& link, const Prefix& address) const {
  return std::ranges::any_of(
      addresses_, [&](const LinkAddress& own) { return own.link == link.index && own.address == address; });
}

void Interfaces::ensure_address(const Link& link, const Prefix& address, uint8_t subnet_length) {
  if (!has_address(link, address)) kernel_.undo.add_address(link, {link.index, address, subnet_length});
}

}  // namespace tidemesh::os
