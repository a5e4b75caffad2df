#include "linux/uplink.hpp"

#include <linux/pkt_sched.h>
#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

namespace tidemesh::os {
namespace {

// In rounds. A later answer is not counted.
constexpr uint16_t kOldestEcho = 4;
// From linux/icmp.h, which cannot be included beside the C library's headers.
constexpr int kIcmpFilter = 1;

// Addresses that only a default route should cover. They are looked up, and nothing is sent to them.
const std::array kFarAway{Prefix::of(Ipv4{0xc0586301}, 32), Prefix::of(Ipv6{{0x20, 0x00}}, 128)};

}  // namespace

Uplink::Uplink(EventLoop& loop, std::function<void(Upstream)> on_change)
    : on_change_(std::move(on_change)),
      icmp_(AF_INET, SOCK_RAW, IPPROTO_ICMP),
      icmp6_(AF_INET6, SOCK_RAW, IPPROTO_ICMPV6),
      identifier_(now().time_since_epoch().count()) {
  set_option(icmp_.fd(), SOL_RAW, kIcmpFilter, ~(1U << ICMP_ECHOREPLY));
  icmp6_filter filter;
  ICMP6_FILTER_SETBLOCKALL(&filter);
  ICMP6_FILTER_SETPASS(ICMP6_ECHO_REPLY, &filter);
  set_option(icmp6_.fd(), IPPROTO_ICMPV6, ICMP6_FILTER, filter);
  for (DatagramSocket* socket : {&icmp_, &icmp6_}) {
    set_option(socket->fd(), SOL_SOCKET, SO_PRIORITY, TC_PRIO_CONTROL);  // a busy uplink is not a dead one
    loop.watch(socket->fd(), [this, socket] {
      socket->receive([&](const Datagram& datagram) { on_icmp(socket == &icmp_, datagram.bytes); });
    });
  }
}

void Uplink::set_link(int index) {
  if (std::exchange(link_, index) != index) due_ = {};
}

std::optional<Uplink::DefaultRoute> Uplink::default_route() {
  std::optional<DefaultRoute> found;
  for (const Prefix& address : kFarAway) {
    if (found || link_ == 0) break;
    const rtmsg header{
        .rtm_family = family_of(address), .rtm_dst_len = address.length, .rtm_flags = RTM_F_FIB_MATCH};
    netlink_.query<rtmsg>(
        Request(RTM_GETROUTE, 0, header).bytes(RTA_DST, address_of(address)).number(RTA_OIF, link_),
        [&](const rtmsg& route, const Attributes& attributes) {
          if (route.rtm_type != RTN_UNICAST || route.rtm_protocol == kProtocol) return;
          found.emplace();
          if (attributes.bytes(RTA_GATEWAY).empty()) return;
          found->gateway = attributes.prefix(RTA_GATEWAY, route.rtm_family, address.length);
        });
  }
  return found;
}

Time Uplink::poll(Time now, uint64_t replies) {
  if (now < due_) return due_;
  due_ = now + check_.interval;
  const std::optional<DefaultRoute> route = default_route();
  if (std::exchange(replies_, replies) != replies) verdict_.on_proof();
  verdict_.on_round(route.has_value());
  ++round_;
  if (static_cast<uint16_t>(round_ - answered_) > kOldestEcho) answered_ = round_ - kOldestEcho;
  if (route && check_.ping && !check_.targets.empty()) {
    for (const Prefix& target : check_.targets) ping(target);
  } else if (route && check_.ping && route->gateway) {
    ping(*route->gateway);
  } else {
    verdict_.on_proof();
  }
  tell();
  return due_;
}

// A ping names its interface, so that it never goes through the mesh.
void Uplink::ping(const Prefix& target) {
  Writer echo;
  echo.u8(target.v4 ? ICMP_ECHO : ICMP6_ECHO_REQUEST).u8(0).u16(0).u16(identifier_).u16(round_);
  if (!target.v4) {
    const sockaddr_in6 to{.sin6_family = AF_INET6, .sin6_addr = std::bit_cast<in6_addr>(target.bytes)};
    send_from(icmp6_.fd(), in6_pktinfo{.ipi6_ifindex = static_cast<unsigned>(link_)}, to, echo.bytes());
    return;
  }
  const uint32_t sum = (ICMP_ECHO << 8) + identifier_ + round_;
  echo.patch(2, 0xffff - sum % 0xffff, 2);
  const sockaddr_in to{.sin_family = AF_INET, .sin_addr = {htonl(target.ipv4().value)}};
  send_from(icmp_.fd(), in_pktinfo{.ipi_ifindex = link_}, to, echo.bytes());
}

void Uplink::on_icmp(bool v4, Bytes packet) {
  Reader reader(packet);
  if (v4) reader.take((reader.u8() & 0x0f) * 4 - 1);
  reader.take(4);
  const uint16_t identifier = reader.u16();
  const uint16_t round = reader.u16();
  const uint16_t age = round_ - round;
  const uint16_t missed = round_ - answered_;
  if (!reader.ok() || identifier != identifier_ || age >= missed || link_ == 0) return;
  answered_ = round;
  verdict_.on_echo();
  tell();
}

void Uplink::tell() {
  if (std::exchange(told_, verdict_.state()) != verdict_.state()) on_change_(told_);
}

}  // namespace tidemesh::os
