#pragma once

#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_conntrack_tcp.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <netinet/in.h>

#include "linux/kernel/netlink.hpp"

// An entry of the kernel's connection tracking, as netlink has it.
namespace tidemesh::os {

inline constexpr uint16_t kGetTracked = NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_GET;
inline constexpr uint16_t kSetTracked = NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_NEW;
inline constexpr uint16_t kDeleteTracked = NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_DELETE;

// One direction of a connection in IPv4.
struct Tuple {
  Ipv4 from;
  Ipv4 to;
  uint32_t ports = 0;  // in that order
  uint8_t protocol = 0;

  static Tuple in(const Attributes& tuple) {
    const Attributes ends = tuple.nested(CTA_TUPLE_IP);
    const Attributes transport = tuple.nested(CTA_TUPLE_PROTO);
    const auto address = [&](uint16_t type) { return Ipv4{Reader(ends.bytes(type)).u32()}; };
    const auto port = [&](uint16_t type) { return uint32_t{Reader(transport.bytes(type)).u16()}; };
    return {address(CTA_IP_V4_SRC), address(CTA_IP_V4_DST),
            port(CTA_PROTO_SRC_PORT) << 16 | port(CTA_PROTO_DST_PORT), transport.get<uint8_t>(CTA_PROTO_NUM)};
  }

  void add_to(Request& request, uint16_t type) const {
    const auto ends = [&](Request& out) {
      out.number(CTA_IP_V4_SRC, htonl(from.value)).number(CTA_IP_V4_DST, htonl(to.value));
    };
    const auto transport = [&](Request& out) {
      out.number(CTA_PROTO_NUM, protocol);
      out.number(CTA_PROTO_SRC_PORT, htons(ports >> 16)).number(CTA_PROTO_DST_PORT, htons(ports));
    };
    request.nest(type, [&](Request& out) { out.nest(CTA_TUPLE_IP, ends).nest(CTA_TUPLE_PROTO, transport); });
  }

  auto operator<=>(const Tuple&) const = default;
};

inline uint8_t tcp_state(const Attributes& entry) {
  return entry.nested(CTA_PROTOINFO).nested(CTA_PROTOINFO_TCP).get<uint8_t>(CTA_PROTOINFO_TCP_STATE);
}

inline Request& add_tcp_state(Request& request, uint8_t state) {
  const auto tcp = [&](Request& out) { out.number(CTA_PROTOINFO_TCP_STATE, state); };
  return request.nest(CTA_PROTOINFO, [&](Request& out) { out.nest(CTA_PROTOINFO_TCP, tcp); });
}

}  // namespace tidemesh::os
