#include "linux/kernel/removals.hpp"

#include <arpa/inet.h>
#include <linux/fib_rules.h>
#include <linux/filter.h>
#include <linux/nexthop.h>
#include <linux/pkt_sched.h>

namespace tidemesh::os {
namespace {

constexpr unsigned group(rtnetlink_groups number) { return 1U << (number - 1); }

// The netlink back end changes a thousand routes a second, and must not wake itself for each. What the kernel
// removes unasked, with sender 0, goes with an interface, and Interfaces puts that back.
void hear_only_other_programs(const Fd& socket, uint32_t own_port) {
  std::array<sock_filter, 5> program{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(nlmsghdr, nlmsg_pid)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(own_port), 2, 0),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 1, 0),
                                      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}};
  set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{program.size(), program.data()});
}

template <typename Header, typename Test>
bool holds(const nlmsghdr& notice, Test test) {
  bool result = false;
  Netlink::split<Header>(
      notice, [&](const Header& header, const Attributes& attributes) { result = test(header, attributes); });
  return result;
}

}  // namespace

Removals::Removals(EventLoop& loop, const Netlink& own, const Programs& programs,
                   std::function<void()> on_removal)
    : programs_(programs),
      notices_(group(RTNLGRP_IPV4_ROUTE) | group(RTNLGRP_IPV6_ROUTE) | group(RTNLGRP_IPV4_RULE) |
               group(RTNLGRP_IPV6_RULE) | group(RTNLGRP_NEXTHOP) | group(RTNLGRP_TC)) {
  hear_only_other_programs(notices_.fd(), own.port());
  loop.watch(notices_.fd(), [this, tell = std::move(on_removal)] {
    bool removed = false;
    const bool whole = notices_.drain([&](const nlmsghdr& notice) { removed |= concerns_us(notice); });
    if (removed || !whole) tell();
  });
}

bool Removals::concerns_us(const nlmsghdr& notice) const {
  switch (notice.nlmsg_type) {
    case RTM_DELROUTE:
      return holds<rtmsg>(notice, [](auto& route, auto&) { return route.rtm_protocol == kProtocol; });
    case RTM_DELNEXTHOP:
      return holds<nhmsg>(notice, [](auto& hop, auto&) { return hop.nh_protocol == kProtocol; });
    case RTM_DELRULE:
      return holds<fib_rule_hdr>(
          notice, [](auto&, const Attributes& rule) { return rule.get<uint8_t>(FRA_PROTOCOL) == kProtocol; });
    case RTM_DELQDISC:
    case RTM_DELTFILTER:
      return holds<tcmsg>(notice, [&](auto& place, auto&) {
        return TC_H_MAJ(place.tcm_parent) == TC_H_MAJ(TC_H_CLSACT) &&
               programs_.attached_to(place.tcm_ifindex);
      });
    default:
      return false;
  }
}

}  // namespace tidemesh::os
