#pragma once

#include <optional>
#include <vector>

#include "linux/kernel/netlink.hpp"

// The kernel's interfaces, addresses and neighbours.
namespace tidemesh::os {

struct Link {
  int index = 0;
  std::string name;
  std::string alias;
  bool enabled = false;
  bool up = false;         // enabled, and with a carrier
  std::optional<Mac> mac;  // none on a tunnel
  uint32_t mtu = 0;
  bool is_hardware = false;  // as a radio is
  bool is_gretap = false;
  bool is_bridge = false;
  bool snoops = false;  // on multicast, as a bridge
  bool filters_vlans = false;
  int beneath = 0;    // the interface that a VLAN or a macvlan is made on
  uint16_t vlan = 0;  // its id, if it is one
  int bridge = 0;     // that it is a port of
  bool isolated = false;
  unsigned proxies = 0;  // a bit for each setting by which the bridge answers ARP from or for this port
};

struct LinkAddress {
  int link = 0;
  Prefix address;  // of full length
  uint8_t subnet_length = 0;
  bool tentative = false;
  uint8_t scope = RT_SCOPE_UNIVERSE;
  uint32_t flags = 0;  // IFA_F_NOPREFIXROUTE, IFA_F_DEPRECATED or 0
};

// One of our permanent entries.
struct Neighbour {
  int link = 0;
  Ipv6 address;
  Mac mac;
  bool operator==(const Neighbour&) const = default;
};

bool is_up(const ifinfomsg& link);
std::vector<Link> read_links(Netlink& netlink);
std::vector<LinkAddress> read_addresses(Netlink& netlink);
std::vector<Neighbour> read_neighbours(Netlink& netlink);
const Link* find_link(const std::vector<Link>& links, const std::string& name);
// What a VLAN or a macvlan is made on, and what that is made on in turn.
std::vector<Link> links_beneath(const std::vector<Link>& links, const Link& link);
bool has_address(const std::vector<LinkAddress>& addresses, int link, const Prefix& address);

Request change_link(int index);
Request enable_link(int index, bool enabled);
Request remove_link(const std::string& name);
Request set_snooping(int bridge, bool snoops);
Request isolate_port(int index, bool isolated);
Request set_proxies(int port, unsigned proxies);
// A further address for which the interface accepts frames.
Request add_mac(int index, const Mac& mac);
Request remove_mac(int index, const Mac& mac);
// The address is usable at once: it skips duplicate address detection.
Request add_address(const LinkAddress& address);
Request remove_address(const LinkAddress& address);

// A permanent entry, so that the kernel never asks for it.
Request add_neighbour(int link, const Ipv6& address, const Mac& mac);
Request remove_neighbour(int link, const Ipv6& address);

}  // namespace tidemesh::os
