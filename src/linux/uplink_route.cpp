#include "linux/uplink_route.hpp"

namespace tidemesh::os {
namespace {

std::vector<Exit> exits_toward(Netlink& netlink, const Prefix& to, const Prefix& phone, int entrance,
                               uint32_t mark) {
  Exits exits;
  const rtmsg header{.rtm_family = family_of(phone),
                     .rtm_dst_len = phone.length,
                     .rtm_src_len = phone.length,
                     .rtm_flags = RTM_F_FIB_MATCH};
  netlink.query<rtmsg>(Request(RTM_GETROUTE, 0, header)
                           .bytes(RTA_DST, address_of(to))
                           .bytes(RTA_SRC, address_of(phone))
                           .number(RTA_IIF, entrance)
                           .number(RTA_MARK, mark),
                       [&](const rtmsg& route, const Attributes& attributes) {
                         if (route.rtm_type == RTN_UNICAST && route.rtm_protocol != kProtocol)
                           exits = Exits(attributes);
                       });
  return exits.list(netlink);
}

}  // namespace

std::vector<Exit> exits_for(Netlink& netlink, const Prefix& phone, int entrance, uint32_t mark) {
  const auto [first, second, third] = far_away(phone.v4);
  std::vector<Exit> exits = exits_toward(netlink, first, phone, entrance, mark);
  if (exits == exits_toward(netlink, second, phone, entrance, mark)) return exits;
  return exits_toward(netlink, third, phone, entrance, mark);
}

Tally tally_of(Netlink& netlink, int link) {
  Tally tally;
  const if_stats_msg header{.ifindex = static_cast<uint32_t>(link),
                            .filter_mask = IFLA_STATS_FILTER_BIT(IFLA_STATS_LINK_64)};
  netlink.query<if_stats_msg>(
      Request(RTM_GETSTATS, 0, header), [&](const if_stats_msg&, const Attributes& attributes) {
        // The kernel's list begins with these two, and grows at its end.
        const auto counts = attributes.get<std::array<uint64_t, 2>>(IFLA_STATS_LINK_64);
        tally = {.sent = counts[1], .received = counts[0]};
      });
  return tally;
}

}  // namespace tidemesh::os
