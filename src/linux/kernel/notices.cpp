#include "linux/kernel/notices.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>

#include "linux/kernel/links.hpp"
#include "linux/kernel/others_firewall.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kMaxBreaks = 1024;
constexpr uint32_t kLeastIpv6Mtu = 1280;

constexpr unsigned group(rtnetlink_groups number) { return 1U << (number - 1); }

// The daemon must not wake itself for each of its own changes. Nor for what the kernel learns of neighbours
// and of a bridge's stations: it leaves permanent entries alone, but when their link changes.
void ignore_routine_changes(const Fd& socket, uint32_t own_port) {
  constexpr uint32_t kFamily = NLMSG_HDRLEN + offsetof(ndmsg, ndm_family);
  constexpr auto kEqual = BPF_JMP | BPF_JEQ | BPF_K;
  std::array<sock_filter, 11> program{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(nlmsghdr, nlmsg_pid)),
      BPF_JUMP(kEqual, htonl(own_port), 8, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(nlmsghdr, nlmsg_type)),
      BPF_JUMP(kEqual, htons(RTM_DELNEIGH), 1, 0),
      BPF_JUMP(kEqual, htons(RTM_NEWNEIGH), 0, 4),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kFamily),
      BPF_JUMP(kEqual, AF_INET6, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(nlmsghdr, nlmsg_pid)),
      BPF_JUMP(kEqual, 0, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{program.size(), program.data()});
}

}  // namespace

Notices::Notices(EventLoop& loop, const Netlink& own, std::function<void(bool)> on_notice)
    : on_notice_(std::move(on_notice)),
      of_links_(RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR),
      of_others_(group(RTNLGRP_IPV4_ROUTE) | group(RTNLGRP_IPV6_ROUTE) | group(RTNLGRP_IPV4_RULE) |
                 group(RTNLGRP_IPV6_RULE) | group(RTNLGRP_NEXTHOP) | group(RTNLGRP_TC) |
                 group(RTNLGRP_NEIGH) | group(RTNLGRP_IPV4_NETCONF) | group(RTNLGRP_IPV6_NETCONF)),
      of_firewalls_(open_netfilter(1U << (NFNLGRP_NFTABLES - 1))) {
  ignore_routine_changes(of_others_.fd(), own.port());
  loop.watch(of_links_.fd(), [this] {
    if (!of_links_.drain([this](const nlmsghdr& notice) { on_link_notice(notice); })) breaks_.unknown = true;
    on_notice_(true);
  });
  loop.watch(of_others_.fd(), [this] {
    of_others_.drain([](const nlmsghdr&) {});
    on_notice_(false);
  });
  if (of_firewalls_) loop.watch(of_firewalls_->fd(), [this] { read_firewall_notices(); });
}

// A set's elements may change many times a second.
void Notices::read_firewall_notices() {
  bool of_rules = false;
  const bool whole = of_firewalls_->drain([&](const nlmsghdr& notice) {
    const int type = NFNL_MSG_TYPE(notice.nlmsg_type);
    of_rules |= type != NFT_MSG_NEWSETELEM && type != NFT_MSG_DELSETELEM && type != NFT_MSG_NEWGEN;
  });
  if (of_rules || !whole) on_notice_(false);
}

void Notices::on_link_notice(const nlmsghdr& notice) {
  if (notice.nlmsg_type != RTM_NEWLINK && notice.nlmsg_type != RTM_DELLINK) return;
  if (breaks_.down.size() == kMaxBreaks) breaks_ = {.unknown = true};
  Netlink::split<ifinfomsg>(notice, [&](const ifinfomsg& link, const Attributes& attributes) {
    // A bridge says the same of a port that only leaves it.
    const bool gone = notice.nlmsg_type == RTM_DELLINK && link.ifi_family != AF_BRIDGE;
    if (gone) breaks_.gone.insert(link.ifi_index);
    // Linux takes IPv6 off such a link, and its multicast groups do not come back with it.
    const auto mtu = attributes.get<uint32_t>(IFLA_MTU);
    const bool too_narrow = mtu != 0 && mtu < kLeastIpv6Mtu;
    if (gone || too_narrow || !is_up(link)) breaks_.down.insert(link.ifi_index);
  });
}

}  // namespace tidemesh::os
