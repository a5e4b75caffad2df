#include "linux/kernel/exits.hpp"

#include <linux/nexthop.h>

namespace tidemesh::os {
namespace {

std::optional<Prefix> address_in(Bytes bytes) {
  if (bytes.size() == 4) return Prefix::of(Ipv4{Reader(bytes).u32()}, 32);
  if (bytes.size() == 16) return Prefix::of(Ipv6{Reader(bytes).array<16>()}, 128);
  return std::nullopt;
}

std::optional<Prefix> gateway_in(const Attributes& attributes) {
  const Bytes via = attributes.bytes(RTA_VIA);  // a gateway of the other family, after that family's number
  return address_in(via.size() > sizeof(rtvia) ? via.subspan(sizeof(rtvia)) : attributes.bytes(RTA_GATEWAY));
}

void add_next_hops(Bytes list, std::vector<Exit>& exits) {
  for (rtnexthop hop{}; list.size() >= sizeof hop;) {
    std::memcpy(&hop, list.data(), sizeof hop);
    if (hop.rtnh_len < sizeof hop || hop.rtnh_len > list.size()) return;
    if ((hop.rtnh_flags & RTNH_F_DEAD) == 0)
      exits.push_back(
          {hop.rtnh_ifindex, gateway_in(Attributes(list.first(hop.rtnh_len).subspan(sizeof hop)))});
    list = list.subspan(hop.rtnh_len);
  }
}

// Gives the members, if the object is a group.
std::vector<nexthop_grp> add_object(Netlink& netlink, uint32_t id, std::vector<Exit>& exits) {
  std::vector<nexthop_grp> members;
  netlink.query<nhmsg>(
      Request(RTM_GETNEXTHOP, 0, nhmsg{}).number(NHA_ID, id),
      [&](const nhmsg&, const Attributes& attributes) {
        const Bytes group = attributes.bytes(NHA_GROUP);
        if (group.empty())
          return exits.push_back({attributes.get<int>(NHA_OIF), address_in(attributes.bytes(NHA_GATEWAY))});
        members.resize(group.size() / sizeof(nexthop_grp));
        std::memcpy(members.data(), group.data(), members.size() * sizeof(nexthop_grp));
      });
  return members;
}

}  // namespace

// Unused addresses in the networks of AS112 (RFC 7534), AMT (RFC 7450) and a root server, which are routed.
std::array<Prefix, kFarAway> far_away(bool v4) {
  const auto of = [&](const char* ipv4, const char* ipv6) { return *parse_prefix(v4 ? ipv4 : ipv6); };
  return {of("192.175.48.254/32", "2620:4f:8000::/128"), of("192.52.193.254/32", "2001:3::/128"),
          of("198.41.0.254/32", "2001:503:ba3e::/128")};
}

Exits::Exits(const Attributes& route) : object_(route.get<uint32_t>(RTA_NH_ID)) {
  if (object_ != 0) return;
  const Bytes several = route.bytes(RTA_MULTIPATH);
  several.empty() ? named_.push_back({route.get<int>(RTA_OIF), gateway_in(route)})
                  : add_next_hops(several, named_);
}

std::vector<Exit> Exits::list(Netlink& netlink) const {
  if (object_ == 0) return named_;
  std::vector<Exit> exits;
  for (const nexthop_grp& member : add_object(netlink, object_, exits)) add_object(netlink, member.id, exits);
  return exits;
}

bool is_neighbour_on(Netlink& netlink, int link, const Prefix& address) {
  const auto has_exit = [&](const Prefix& to, const Exit& wanted) {
    Exits exits;
    const rtmsg header{.rtm_family = family_of(to), .rtm_dst_len = to.length, .rtm_flags = RTM_F_FIB_MATCH};
    netlink.query<rtmsg>(
        Request(RTM_GETROUTE, 0, header).bytes(RTA_DST, address_of(to)).number(RTA_OIF, link),
        [&](const rtmsg& route, const Attributes& attributes) {
          if (route.rtm_type == RTN_UNICAST) exits = Exits(attributes);
        });
    return std::ranges::count(exits.list(netlink), wanted) != 0;
  };
  return has_exit(address, {link}) || has_exit(far_away(address.v4).front(), {link, address});
}

}  // namespace tidemesh::os
