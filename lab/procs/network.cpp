#include "procs/network.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

// These must follow <net/if.h>.
#include <linux/if_tun.h>
#include <linux/nexthop.h>
#include <linux/pkt_cls.h>
#include <linux/rtnetlink.h>

#include <array>
#include <system_error>

namespace tidemesh::lab::procs {
namespace {

// Slab memory for one entry, measured on x86-64 (journal/procs-engine.md).
constexpr uint64_t kRoute4Bytes = 130;
constexpr uint64_t kRoute6Bytes = 490;
constexpr uint64_t kNexthopBytes = 600;
constexpr uint64_t kNeighbourBytes = 460;

constexpr int kLoopback = 1;

constexpr uint32_t kShaper = 0x10000;  // "1:" to tc
constexpr uint32_t kShapedClass = kShaper + 1;
constexpr uint64_t kBurstBytes = 6144;
constexpr uint64_t kShaperTicksPerSecond = 1'000'000'000 / 64;

void demand(int error, const char* what) {
  if (error != 0) throw std::system_error(error, std::generic_category(), what);
}

template <typename Header>
void put_header(nlmsghdr* message, const Header& header) {
  *static_cast<Header*>(mnl_nlmsg_put_extra_header(message, sizeof header)) = header;
}

uint8_t family_of(const Prefix& prefix) { return prefix.v4 ? AF_INET : AF_INET6; }

void put_address(nlmsghdr* message, uint16_t type, const Prefix& prefix) {
  mnl_attr_put(message, type, prefix.v4 ? 4 : 16, prefix.bytes.data());
}

void put_route(nlmsghdr* message, const Prefix& to, int interface, Bytes gateway) {
  const bool on_link = interface != 0 && gateway.empty();
  put_header(message,
             rtmsg{.rtm_family = family_of(to),
                   .rtm_dst_len = to.length,
                   .rtm_table = RT_TABLE_MAIN,
                   .rtm_protocol = RTPROT_STATIC,
                   .rtm_scope = static_cast<uint8_t>(on_link ? RT_SCOPE_LINK : RT_SCOPE_UNIVERSE),
                   .rtm_type = static_cast<uint8_t>(interface != 0 ? RTN_UNICAST : RTN_UNREACHABLE)});
  put_address(message, RTA_DST, to);
  if (interface != 0) mnl_attr_put_u32(message, RTA_OIF, interface);
  if (!gateway.empty()) mnl_attr_put(message, RTA_GATEWAY, gateway.size(), gateway.data());
}

}  // namespace

Network::Network() {
  in_new_thread([&] {
    must(unshare(CLONE_NEWNET), "make a network namespace");
    namespace_ = Fd(must(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open a network namespace"));
    netlink_.reset(mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC));
    must(netlink_ ? 0 : -1, "open a netlink socket");
    // The lab gives out unique MAC addresses, and no IPv6 router lies behind a TAP.
    write_file("/proc/sys/net/ipv6/conf/default/accept_dad", "0");
    write_file("/proc/sys/net/ipv6/conf/default/accept_ra", "0");
  });
  set_up(kLoopback, true);
}

void Network::enter() const { must(setns(namespace_.get(), CLONE_NEWNET), "enter a network namespace"); }

Tap Network::add_tap(const std::string& name, Mac mac) {
  Tap tap;
  in_new_thread([&] {
    enter();
    tap.fd = Fd(must(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "/dev/net/tun"));
    ifreq request{};
    name.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TAP | IFF_NO_PI;
    must(ioctl(tap.fd.get(), TUNSETIFF, &request), "make a TAP device");
    // The device then goes with its namespace, in a batch. Removed one by one, each would wait for an RCU
    // period.
    must(ioctl(tap.fd.get(), TUNSETPERSIST, 1), "keep a TAP device");
    tap.index = static_cast<int>(if_nametoindex(name.c_str()));
  });
  demand(ask(RTM_SETLINK, 0,
             [&](nlmsghdr* message) {
               put_header(message, ifinfomsg{.ifi_index = tap.index});
               mnl_attr_put(message, IFLA_ADDRESS, mac.bytes.size(), mac.bytes.data());
             }),
         "set a MAC address");
  set_up(tap.index, true);
  return tap;
}

void Network::set_up(int interface, bool up) {
  const ifinfomsg change{
      .ifi_index = interface, .ifi_flags = up ? unsigned{IFF_UP} : 0, .ifi_change = IFF_UP};
  demand(ask(RTM_SETLINK, 0, [&](nlmsghdr* message) { put_header(message, change); }), "switch an interface");
}

void Network::set_sysctl(const std::string& path, const std::string& value) const {
  in_new_thread([&] {
    enter();
    write_file("/proc/sys/net/" + path, value);
  });
}

void Network::add_address(int interface, const Prefix& address) {
  demand(ask(RTM_NEWADDR, NLM_F_CREATE | NLM_F_REPLACE,
             [&](nlmsghdr* message) {
               put_header(message, ifaddrmsg{.ifa_family = family_of(address),
                                             .ifa_prefixlen = address.length,
                                             .ifa_index = static_cast<uint32_t>(interface)});
               put_address(message, IFA_LOCAL, address);
             }),
         "add an address");
}

void Network::add_route(const Prefix& to, int interface, Bytes gateway) {
  const int error =
      ask(RTM_NEWROUTE, NLM_F_CREATE, [&](nlmsghdr* message) { put_route(message, to, interface, gateway); });
  demand(error == EEXIST ? 0 : error, "add a route");
}

void Network::delete_route(const Prefix& to, int interface) {
  const int error = ask(RTM_DELROUTE, 0, [&](nlmsghdr* message) { put_route(message, to, interface, {}); });
  demand(error == ESRCH ? 0 : error, "delete a route");
}

void Network::add_neighbour(int interface, const Prefix& host, Mac mac) {
  demand(ask(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_REPLACE,
             [&](nlmsghdr* message) {
               put_header(message, ndmsg{.ndm_family = family_of(host),
                                         .ndm_ifindex = interface,
                                         .ndm_state = NUD_PERMANENT});
               put_address(message, NDA_DST, host);
               mnl_attr_put(message, NDA_LLADDR, mac.bytes.size(), mac.bytes.data());
             }),
         "add a neighbour");
}

void Network::shape_ipv6(int interface, uint32_t kbps) {
  const auto add = [&](uint16_t type, tcmsg header, const char* kind, const auto& put_options) {
    header.tcm_ifindex = interface;
    const auto fill = [&](nlmsghdr* message) {
      put_header(message, header);
      mnl_attr_put_strz(message, TCA_KIND, kind);
      nlattr* options = mnl_attr_nest_start(message, TCA_OPTIONS);
      put_options(message);
      mnl_attr_nest_end(message, options);
    };
    const int error = ask(type, NLM_F_CREATE | NLM_F_EXCL, fill);
    demand(error == EEXIST ? 0 : error, "shape an interface with htb and u32");
  };
  add(RTM_NEWQDISC, {.tcm_handle = kShaper, .tcm_parent = TC_H_ROOT}, "htb", [](nlmsghdr* message) {
    const tc_htb_glob shaper{.version = TC_HTB_PROTOVER, .rate2quantum = 1};
    mnl_attr_put(message, TCA_HTB_INIT, sizeof shaper, &shaper);
  });
  add(RTM_NEWTCLASS, {.tcm_handle = kShapedClass, .tcm_parent = kShaper}, "htb", [&](nlmsghdr* message) {
    const tc_ratespec rate{.linklayer = TC_LINKLAYER_ETHERNET, .rate = kbps * 125};
    const auto burst = static_cast<uint32_t>(kBurstBytes * kShaperTicksPerSecond / rate.rate);
    const tc_htb_opt limits{
        .rate = rate, .ceil = rate, .buffer = burst, .cbuffer = burst, .quantum = kBurstBytes};
    mnl_attr_put(message, TCA_HTB_PARMS, sizeof limits, &limits);
  });
  const tcmsg filter{.tcm_parent = kShaper, .tcm_info = TC_H_MAKE(1U << 16, htons(ETH_P_IPV6))};
  add(RTM_NEWTFILTER, filter, "u32", [](nlmsghdr* message) {
    const tc_u32_sel everything{.flags = TC_U32_TERMINAL};
    mnl_attr_put_u32(message, TCA_U32_CLASSID, kShapedClass);
    mnl_attr_put(message, TCA_U32_SEL, sizeof everything, &everything);
  });
}

template <typename Header>
size_t Network::count(uint16_t type, const Header& header) {
  size_t entries = 0;
  const auto fill = [&](nlmsghdr* message) { put_header(message, header); };
  demand(ask(type, NLM_F_DUMP, fill, [&](const nlmsghdr*) { ++entries; }), "list the kernel's tables");
  return entries;
}

uint64_t Network::table_bytes() {
  return count(RTM_GETROUTE, rtmsg{.rtm_family = AF_INET}) * kRoute4Bytes +
         count(RTM_GETROUTE, rtmsg{.rtm_family = AF_INET6}) * kRoute6Bytes +
         count(RTM_GETNEXTHOP, nhmsg{}) * kNexthopBytes + count(RTM_GETNEIGH, ndmsg{}) * kNeighbourBytes;
}

int Network::ask(uint16_t type, uint16_t flags, const std::function<void(nlmsghdr*)>& fill,
                 const std::function<void(const nlmsghdr*)>& take) {
  alignas(nlmsghdr) std::array<char, 32768> buffer;
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = type;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | flags;
  fill(request);
  if (mnl_socket_sendto(netlink_.get(), request, request->nlmsg_len) < 0) return errno;
  // Not mnl_cb_run, which gives up on a dump if the table changes meanwhile.
  for (;;) {
    int left = static_cast<int>(mnl_socket_recvfrom(netlink_.get(), buffer.data(), buffer.size()));
    if (left < 0) return errno;
    for (const nlmsghdr* answer = request; mnl_nlmsg_ok(answer, left);
         answer = mnl_nlmsg_next(answer, &left)) {
      if (answer->nlmsg_type == NLMSG_DONE) return 0;
      if (answer->nlmsg_type == NLMSG_ERROR)
        return -static_cast<nlmsgerr*>(mnl_nlmsg_get_payload(answer))->error;
      if (take) take(answer);
    }
  }
}

}  // namespace tidemesh::lab::procs
