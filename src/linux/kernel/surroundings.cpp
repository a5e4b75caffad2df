#include "linux/kernel/surroundings.hpp"

#include <linux/fib_rules.h>
#include <net/if.h>

#include <bit>

#include "base/private_ranges.hpp"
#include "linux/kernel/exits.hpp"
#include "linux/kernel/interface_setup.hpp"
#include "linux/kernel/others_firewall.hpp"

namespace tidemesh::os {
namespace {

// Up to release 0.4.0, a lamppost's rules before this priority applied to phones. A border's still do, up
// to the main table's.
constexpr uint32_t kFormerPhonesPriority = 11600;

struct OthersRule {
  OthersRule(const fib_rule_hdr& header, const Attributes& attributes)
      : from(attributes.prefix(FRA_SRC, header.family, header.src_len)),
        entrance(attributes.text(FRA_IIFNAME)),
        priority(attributes.get<uint32_t>(FRA_PRIORITY)),
        mark(attributes.get<uint32_t>(FRA_FWMARK)),
        mask(attributes.get<uint32_t>(FRA_FWMASK)),
        refuses(header.action >= FR_ACT_BLACKHOLE),
        inverted((header.flags & FIB_RULE_INVERT) != 0) {}

  bool covers(const Pool& pool) const {
    const std::optional<Prefix> phones = from.v4 ? pool.ipv4 : pool.ipv6;
    return phones && (inverted || from.contains(*phones) || phones->contains(from));
  }
  uint32_t heeded_bits() const {
    const uint32_t wanted = mark & mask;
    if (wanted == 0) return mask;
    return std::has_single_bit(wanted) ? wanted : 0;
  }
  // Only its own packets have this mark.
  bool is_tailscales() const { return mark == 0x80000 && mask == 0xff0000; }
  // Its refusals are for when every provider has failed.
  bool is_mwan3s() const { return mask == 0x3f00; }

  Prefix from;
  std::string entrance;
  uint32_t priority;
  uint32_t mark;
  uint32_t mask;
  bool refuses;
  bool inverted;
};

// Empty if the rule does what it was meant to, or was not meant for phones.
std::string fault_of(const OthersRule& rule, const Roles& roles) {
  const bool names_entrance = !rule.entrance.empty() && (rule.entrance == roles.access ||
                                                         std::ranges::count(roles.mesh, rule.entrance) != 0);
  const bool by_mark = rule.entrance.empty() && rule.mark != 0 && !rule.is_tailscales() && !rule.is_mwan3s();
  if (!roles.uplink.empty()) {
    if (rule.priority >= kMainPriority) return "";
    if (names_entrance) {
      return fmt::format("goes by iif {}, but phones' packets come in by {}; name that in its place",
                         rule.entrance, kHubName);
    }
    // Only the operator knows how the firewall picks the packets that it marks.
    if (!by_mark || !rule.refuses) return "";
    return fmt::format(
        "bars a mark, which phones may not get; see that your firewall marks them as they come in by {0}, "
        "and then give the rule iif {0}",
        kHubName);
  }
  const bool picks_phones = names_entrance || by_mark || (rule.entrance.empty() && rule.from.length != 0);
  if (!rule.refuses || !picks_phones || rule.priority >= kFormerPhonesPriority) return "";
  return "would bar no phone, since only a border's rules apply to phones; move it there, or give it iif lo";
}

void read_others_rules(Netlink& netlink, const Pool& pool, const Roles& roles, Surroundings& found) {
  netlink.dump<fib_rule_hdr>(RTM_GETRULE, [&](const fib_rule_hdr& header, const Attributes& attributes) {
    if (header.family != AF_INET && header.family != AF_INET6) return;
    const OthersRule rule(header, attributes);
    const auto maker = attributes.get<uint8_t>(FRA_PROTOCOL);
    if (maker == kProtocol || maker == RTPROT_KERNEL) return;
    found.heeded_bits |= rule.heeded_bits();
    if (!rule.covers(pool)) return;
    found.has_rules = true;
    const std::string fault = fault_of(rule, roles);
    if (!fault.empty() && found.faults.size() < kMostSurroundings) {
      found.faults.push_back(
          fmt::format("the {} routing rule {} {}", family_name(rule.from), rule.priority, fault));
    }
    const bool steers = rule.mark != 0 && !rule.refuses && !rule.inverted && !rule.is_tailscales();
    if (steers && found.marks.size() < kMostSurroundings) found.marks.insert(rule.mark);
  });
}

// The routes tell more than the addresses: one from DHCPv6 has no subnet, and gets it by an advertisement.
void read_uplink(Netlink& netlink, const Pool& pool, const Roles& roles, Surroundings& found) {
  const int uplink = if_nametoindex(roles.uplink.c_str());
  bool by_own_address = false;
  std::set<Prefix> own;
  std::set<Prefix> on_link;
  netlink.dump<rtmsg>(RTM_GETROUTE, [&](const rtmsg& route, const Attributes& attributes) {
    if (route.rtm_family != AF_INET && route.rtm_family != AF_INET6) return;
    const Prefix to = attributes.prefix(RTA_DST, route.rtm_family, route.rtm_dst_len);
    const bool by_uplink = attributes.get<int>(RTA_OIF) == uplink;
    if (route.rtm_type == RTN_LOCAL && by_uplink) own.insert(to);
    const bool taken = (route.rtm_type == RTN_LOCAL || route.rtm_type == RTN_BROADCAST) && to.length == 32;
    if (taken && pool.ipv4.contains(to) && to.ipv4() != pool.gateway() &&
        found.own_in_pool.size() < kMostSurroundings)
      found.own_in_pool.insert(to);
    by_own_address |= (route.rtm_flags & RTNH_F_ONLINK) != 0 && !roles.access.empty() &&
                      attributes.prefix(RTA_GATEWAY, route.rtm_family, 32) == Prefix::of(pool.gateway(), 32);
    // A VPN's two halves of the internet are no subnets.
    const bool direct = attributes.bytes(RTA_GATEWAY).empty() && attributes.bytes(RTA_VIA).empty();
    if (route.rtm_type == RTN_UNICAST && by_uplink && direct && to.length >= 8) on_link.insert(to);
  });
  if (by_own_address) {
    found.faults.push_back(
        fmt::format("the onlink route via {0} could never be added again, since {1} has that address too; "
                    "add a route to {0} by {2}, and leave onlink out",
                    to_string(pool.gateway()), roles.access, roles.uplink));
  }
  constexpr uint8_t kHoldsIpv4 = 96;
  for (const Prefix& to : on_link) {
    if (to.length >= kHoldsIpv4 && found.own_defaults.contains({.v4 = false}) &&
        found.translator.size() < kMostSurroundings)
      found.translator.insert(to);
  }
  std::erase_if(on_link, [&](const Prefix& subnet) {
    return std::ranges::none_of(own, [&](const Prefix& address) { return subnet.contains(address); });
  });
  if (on_link.size() > kMostSurroundings) {
    on_link.erase(std::next(on_link.begin(), kMostSurroundings), on_link.end());
    found.faults.push_back(
        fmt::format("the uplink has over {} subnets, and only so many can be closed", kMostSurroundings));
  }
  found.uplink_subnets = std::move(on_link);
  std::erase_if(own, [](const Prefix& address) { return !address.v4; });
  found.uplink_addresses = std::move(own);
}

void read_nat_sources(Netlink& netlink, const Roles& roles, Surroundings& found) {
  const unsigned uplink = if_nametoindex(roles.uplink.c_str());
  const auto add = [&](const ifaddrmsg& header, const Attributes& attributes) {
    if (header.ifa_index != uplink || header.ifa_scope != RT_SCOPE_UNIVERSE ||
        (header.ifa_flags & IFA_F_SECONDARY) != 0)
      return;
    const auto address = [&](uint16_t type) { return attributes.prefix(type, AF_INET, 32).ipv4(); };
    if (found.nat_sources.size() < kMostSurroundings)
      found.nat_sources.emplace_back(Prefix::of(address(IFA_ADDRESS), header.ifa_prefixlen),
                                     address(IFA_LOCAL));
  };
  while (!netlink.dump<ifaddrmsg>(RTM_GETADDR, add, {.ifa_family = AF_INET})) found.nat_sources.clear();
}

void read_own_default(Netlink& netlink, const Roles& roles, const Prefix& everything, Surroundings& found) {
  std::optional<uint32_t> least;
  Exits best;
  netlink.dump<rtmsg>(RTM_GETROUTE, [&](const rtmsg& route, const Attributes& attributes) {
    if (route.rtm_family != family_of(everything) || route.rtm_table != RT_TABLE_MAIN) return;
    const auto metric = attributes.get<uint32_t>(RTA_PRIORITY);
    if (route.rtm_dst_len != 0 || route.rtm_protocol == kProtocol || (least && *least <= metric)) return;
    least = metric;
    const bool live = route.rtm_type == RTN_UNICAST && (route.rtm_flags & RTNH_F_LINKDOWN) == 0;
    best = live ? Exits(attributes) : Exits();
  });
  const int uplink = if_nametoindex(roles.uplink.c_str());
  const std::vector<Exit> exits = best.list(netlink);
  if (!exits.empty() && std::ranges::count(exits, uplink, &Exit::link) == 0)
    found.own_defaults.insert(everything);
}

void read_nearby(Netlink& netlink, const std::vector<Link>& links, const Roles& roles, Surroundings& found) {
  constexpr size_t kMost = 1024;
  // A shorter prefix than fc00::/7 is a way to the internet.
  constexpr uint8_t kShortest = 7;
  const auto add = [&](const Prefix& to, int way) {
    const auto link = std::ranges::find(links, way, &Link::index);
    if (link == links.end() || link->name == kHubName || found.nearby.size() == kMost) return;
    // A private network beyond the uplink is this border's alone, whereas every border reaches a public one.
    const bool by_uplink = link->name == roles.uplink;
    if (by_uplink ? !is_private(to) : roles.has(link->name)) return;
    found.nearby.insert(to);
    if (by_uplink && !found.uplink_subnets.contains(to)) found.beyond_uplink.insert(to);
    if (!by_uplink && (link->mac || link->name == "lo")) found.wired.insert(to);
  };
  std::vector<std::pair<Prefix, Exits>> by_several;
  netlink.dump<rtmsg>(RTM_GETROUTE, [&](const rtmsg& route, const Attributes& attributes) {
    if (route.rtm_family != AF_INET && route.rtm_family != AF_INET6) return;
    if (route.rtm_type != RTN_UNICAST && route.rtm_type != RTN_LOCAL) return;
    if (route.rtm_dst_len < kShortest || (route.rtm_flags & RTNH_F_LINKDOWN) != 0) return;
    const Prefix to = attributes.prefix(RTA_DST, route.rtm_family, route.rtm_dst_len);
    if (route.rtm_protocol == kProtocol || (!to.v4 && Ipv6{to.bytes}.link_local())) return;
    const auto way = attributes.get<int>(RTA_OIF);
    if (way != 0) return add(to, way);
    if (by_several.size() < kMost) by_several.emplace_back(to, Exits(attributes));
  });
  for (const auto& [to, exits] : by_several) {
    for (const Exit& exit : exits.list(netlink)) add(to, exit.link);
  }
  found.nearby.insert(found.uplink_subnets.begin(), found.uplink_subnets.end());
}

// Roles that no frame could reach.
void read_stacking(const std::vector<Link>& links, const Roles& roles, Surroundings& found) {
  for (const Link& link : links) {
    if (!roles.has(link.name)) continue;
    if (const auto bridge = std::ranges::find(links, link.bridge, &Link::index); bridge != links.end()) {
      found.faults.push_back(fmt::format(
          "{} is a port of the bridge {}, which takes its frames; take it out, or name the bridge", link.name,
          bridge->name));
    } else if (std::ranges::count(links_beneath(links, link), roles.access, &Link::name) != 0) {
      found.faults.push_back(fmt::format(
          "{} is made on {}, where every frame counts as a phone's; give the phones a VLAN of their own",
          link.name, roles.access));
    }
  }
}

}  // namespace

Surroundings read_surroundings(Netlink& netlink, const Pool& pool, const Roles& roles) {
  Surroundings found;
  read_others_rules(netlink, pool, roles, found);
  const std::vector<Link> links = read_links(netlink);
  read_stacking(links, roles, found);
  if (roles.uplink.empty()) {
    found.idle_garden = find_idle_garden(pool, roles.access, links);
    return found;
  }
  found.only_masquerades = only_masquerades(pool, roles.uplink);
  found.has_flowtable = has_flowtable();
  read_nat_sources(netlink, roles, found);
  for (const bool v4 : {true, false}) read_own_default(netlink, roles, {.v4 = v4}, found);
  read_uplink(netlink, pool, roles, found);
  read_nearby(netlink, links, roles, found);
  return found;
}

}  // namespace tidemesh::os
