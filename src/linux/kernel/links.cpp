#include "linux/kernel/links.hpp"

#include <linux/if.h>
#include <linux/if_arp.h>

namespace tidemesh::os {
namespace {

constexpr std::array kProxies{IFLA_BRPORT_PROXYARP, IFLA_BRPORT_PROXYARP_WIFI, IFLA_BRPORT_NEIGH_SUPPRESS};

Request address_request(uint16_t type, uint16_t flags, const LinkAddress& address) {
  const ifaddrmsg header{.ifa_family = family_of(address.address),
                         .ifa_prefixlen = address.subnet_length,
                         .ifa_scope = address.scope,
                         .ifa_index = static_cast<uint32_t>(address.link)};
  return Request(type, flags, header)
      .bytes(IFA_LOCAL, address_of(address.address))
      .number<uint32_t>(IFA_FLAGS, IFA_F_NODAD | address.flags);
}

Request neighbour_request(uint16_t type, uint16_t flags, int link, const Ipv6& address) {
  const ndmsg header{.ndm_family = AF_INET6, .ndm_ifindex = link, .ndm_state = NUD_PERMANENT};
  return Request(type, flags, header).bytes(NDA_DST, address.bytes);
}

Request mac_request(uint16_t type, uint16_t flags, int link, const Mac& mac) {
  const ndmsg header{
      .ndm_family = AF_BRIDGE, .ndm_ifindex = link, .ndm_state = NUD_PERMANENT, .ndm_flags = NTF_SELF};
  return Request(type, flags, header).bytes(NDA_LLADDR, mac.bytes);
}

}  // namespace

bool is_up(const ifinfomsg& link) {
  constexpr unsigned kWorking = IFF_UP | IFF_RUNNING | IFF_LOWER_UP;
  return (link.ifi_flags & kWorking) == kWorking;
}

std::vector<Link> read_links(Netlink& netlink) {
  std::vector<Link> links;
  const auto add = [&](const ifinfomsg& header, const Attributes& attributes) {
    Link& link = links.emplace_back(Link{.index = header.ifi_index,
                                         .name = attributes.text(IFLA_IFNAME),
                                         .alias = attributes.text(IFLA_IFALIAS),
                                         .enabled = (header.ifi_flags & IFF_UP) != 0,
                                         .up = is_up(header),
                                         .mtu = attributes.get<uint32_t>(IFLA_MTU)});
    if (header.ifi_type == ARPHRD_ETHER) link.mac = attributes.get<Mac>(IFLA_ADDRESS);
    const Attributes info = attributes.nested(IFLA_LINKINFO);
    const std::string kind = info.text(IFLA_INFO_KIND);
    const Attributes data = info.nested(IFLA_INFO_DATA);
    link.is_hardware = kind.empty();
    link.is_gretap = kind.ends_with("gretap");
    link.is_bridge = kind == "bridge";
    link.snoops = link.is_bridge && data.get<uint8_t>(IFLA_BR_MCAST_SNOOPING) != 0;
    link.filters_vlans = link.is_bridge && data.get<uint8_t>(IFLA_BR_VLAN_FILTERING) != 0;
    if (kind == "vlan") link.vlan = data.get<uint16_t>(IFLA_VLAN_ID);
    if ((kind == "vlan" || kind == "macvlan") && attributes.bytes(IFLA_LINK_NETNSID).empty())
      link.beneath = attributes.get<int>(IFLA_LINK);
    if (info.text(IFLA_INFO_SLAVE_KIND) != "bridge") return;
    link.bridge = attributes.get<int>(IFLA_MASTER);
    const Attributes port = info.nested(IFLA_INFO_SLAVE_DATA);
    link.isolated = port.get<uint8_t>(IFLA_BRPORT_ISOLATED) != 0;
    for (size_t bit = 0; bit < kProxies.size(); ++bit)
      link.proxies |= port.get<uint8_t>(kProxies.at(bit)) << bit;
  };
  // A link that a dump skipped would be taken for one that has gone.
  while (!netlink.dump<ifinfomsg>(RTM_GETLINK, add)) links.clear();
  return links;
}

std::vector<Link> links_beneath(const std::vector<Link>& links, const Link& link) {
  std::vector<Link> found;
  for (int index = link.beneath; found.size() < links.size(); index = found.back().beneath) {
    const auto beneath = std::ranges::find(links, index, &Link::index);
    if (beneath == links.end()) break;
    found.push_back(*beneath);
  }
  return found;
}

std::vector<LinkAddress> read_addresses(Netlink& netlink) {
  std::vector<LinkAddress> addresses;
  const auto add = [&](const ifaddrmsg& header, const Attributes& attributes) {
    if (header.ifa_family != AF_INET && header.ifa_family != AF_INET6) return;
    // On a point-to-point link, IFA_ADDRESS is the peer's.
    const uint16_t own = attributes.bytes(IFA_LOCAL).empty() ? IFA_ADDRESS : IFA_LOCAL;
    addresses.push_back(
        {.link = static_cast<int>(header.ifa_index),
         .address = attributes.prefix(own, header.ifa_family, header.ifa_family == AF_INET ? 32 : 128),
         .subnet_length = header.ifa_prefixlen,
         .tentative = (header.ifa_flags & IFA_F_TENTATIVE) != 0,
         .flags = attributes.get<uint32_t>(IFA_FLAGS) & IFA_F_NOPREFIXROUTE});
  };
  while (!netlink.dump<ifaddrmsg>(RTM_GETADDR, add)) addresses.clear();
  return addresses;
}

std::vector<Neighbour> read_neighbours(Netlink& netlink) {
  std::vector<Neighbour> ours;
  const auto add = [&](const ndmsg& header, const Attributes& attributes) {
    if (attributes.get<uint8_t>(NDA_PROTOCOL) == kProtocol)
      ours.push_back({header.ndm_ifindex, attributes.get<Ipv6>(NDA_DST), attributes.get<Mac>(NDA_LLADDR)});
  };
  netlink.dump<ndmsg>(RTM_GETNEIGH, add, {.ndm_family = AF_INET6});
  return ours;
}

const Link* find_link(const std::vector<Link>& links, const std::string& name) {
  const auto found = std::ranges::find(links, name, &Link::name);
  return found == links.end() ? nullptr : &*found;
}

bool has_address(const std::vector<LinkAddress>& addresses, int link, const Prefix& address) {
  return std::ranges::any_of(
      addresses, [&](const LinkAddress& each) { return each.link == link && each.address == address; });
}

Request change_link(int index) { return {RTM_NEWLINK, 0, ifinfomsg{.ifi_index = index}}; }

Request enable_link(int index, bool enabled) {
  return {RTM_NEWLINK, 0,
          ifinfomsg{.ifi_index = index, .ifi_flags = enabled ? unsigned{IFF_UP} : 0U, .ifi_change = IFF_UP}};
}

Request remove_link(const std::string& name) {
  return Request(RTM_DELLINK, 0, ifinfomsg{}).text(IFLA_IFNAME, name);
}

Request set_snooping(int bridge, bool snoops) {
  return change_link(bridge).nest(IFLA_LINKINFO, [&](Request& info) {
    info.text(IFLA_INFO_KIND, "bridge").nest(IFLA_INFO_DATA, [&](Request& data) {
      data.number<uint8_t>(IFLA_BR_MCAST_SNOOPING, snoops);
    });
  });
}

Request isolate_port(int index, bool isolated) {
  return Request(RTM_SETLINK, 0, ifinfomsg{.ifi_family = AF_BRIDGE, .ifi_index = index})
      .nest(IFLA_PROTINFO, [&](Request& port) { port.number<uint8_t>(IFLA_BRPORT_ISOLATED, isolated); });
}

Request set_proxies(int port, unsigned proxies) {
  return Request(RTM_SETLINK, 0, ifinfomsg{.ifi_family = AF_BRIDGE, .ifi_index = port})
      .nest(IFLA_PROTINFO, [&](Request& settings) {
        for (size_t bit = 0; bit < kProxies.size(); ++bit)
          settings.number<uint8_t>(kProxies.at(bit), proxies >> bit & 1);
      });
}

Request add_mac(int index, const Mac& mac) { return mac_request(RTM_NEWNEIGH, NLM_F_CREATE, index, mac); }

Request remove_mac(int index, const Mac& mac) { return mac_request(RTM_DELNEIGH, 0, index, mac); }

Request add_address(const LinkAddress& address) {
  constexpr uint32_t kForever = ~0U;
  const bool deprecated = (address.flags & IFA_F_DEPRECATED) != 0;
  return address_request(RTM_NEWADDR, kReplace, address)
      .number(IFA_CACHEINFO, ifa_cacheinfo{.ifa_prefered = deprecated ? 0 : kForever, .ifa_valid = kForever});
}

Request remove_address(const LinkAddress& address) { return address_request(RTM_DELADDR, 0, address); }

Request add_neighbour(int link, const Ipv6& address, const Mac& mac) {
  return neighbour_request(RTM_NEWNEIGH, kReplace, link, address)
      .bytes(NDA_LLADDR, mac.bytes)
      .number(NDA_PROTOCOL, kProtocol);
}

Request remove_neighbour(int link, const Ipv6& address) {
  return neighbour_request(RTM_DELNEIGH, 0, link, address);
}

}  // namespace tidemesh::os
