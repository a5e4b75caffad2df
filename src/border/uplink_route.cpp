#include "border/uplink_route.hpp"

namespace tidemesh::os {
namespace {

std::vector<Exit> exits_toward(Netlink& netlink, const Prefix& to, const Prefix& phone, int hub,
                               uint32_t mark) {
  Exits exits;
  const rtmsg header{.rtm_family = family_of(phone),
                     .rtm_dst_len = phone.length,
                     .rtm_src_len = phone.length,
                     .rtm_flags = RTM_F_FIB_MATCH};
  netlink.query<rtmsg>(Request(RTM_GETROUTE, 0, header)
                           .bytes(RTA_DST, address_of(to))
                           .bytes(RTA_SRC, address_of(phone))
                           .number(RTA_IIF, hub)
                           .number(RTA_MARK, mark),
                       [&](const rtmsg& route, const Attributes& attributes) {
                         if (route.rtm_type == RTN_UNICAST && route.rtm_protocol != kProtocol)
                           exits = Exits(attributes);
                       });
  return exits.list(netlink);
}

}  // namespace

RouteOut route_out(Netlink& netlink, const Prefix& phone, int hub, uint32_t mark) {
  const auto toward = [&, addresses = far_away(phone.v4)](size_t far) {
    return RouteOut{far, exits_toward(netlink, addresses.at(far), phone, hub, mark)};
  };
  const RouteOut first = toward(0);
  return first.exits == toward(1).exits ? first : toward(2);
}

}  // namespace tidemesh::os
