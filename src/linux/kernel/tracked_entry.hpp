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

inline uint8_t tcp_state(const Attributes& entry) {
  return entry.nested(CTA_PROTOINFO).nested(CTA_PROTOINFO_TCP).get<uint8_t>(CTA_PROTOINFO_TCP_STATE);
}

inline Request& add_tcp_state(Request& request, uint8_t state) {
  const auto tcp = [&](Request& out) { out.number(CTA_PROTOINFO_TCP_STATE, state); };
  return request.nest(CTA_PROTOINFO, [&](Request& out) { out.nest(CTA_PROTOINFO_TCP, tcp); });
}

}  // namespace tidemesh::os
