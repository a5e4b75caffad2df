#include "linux/uplink.hpp"

#include <linux/pkt_sched.h>
#include <net/if.h>
#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>
#include <sys/ioctl.h>

#include "linux/io/log.hpp"

namespace tidemesh::os {
namespace {

// In rounds. A later answer is not counted.
constexpr uint16_t kOldestEcho = 4;
// From linux/icmp.h, which cannot be included beside the C library's headers.
constexpr int kIcmpFilter = 1;

const char* name_of(const Prefix& family) { return family.v4 ? "IPv4" : "IPv6"; }

// 0 while it is down or gone. Any socket will do.
int index_if_up(const Fd& socket, const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  const bool up = ioctl(socket.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_RUNNING) != 0;
  return up && ioctl(socket.get(), SIOCGIFINDEX, &request) == 0 ? request.ifr_ifindex : 0;
}

}  // namespace

Uplink::Uplink(EventLoop& loop, std::string name, const Pool& pool, std::function<bpf::Answers(bool)> answers,
               std::function<void(Upstreams)> on_change)
    : name_(std::move(name)),
      answers_(std::move(answers)),
      on_change_(std::move(on_change)),
      icmp_(AF_INET, SOCK_RAW, IPPROTO_ICMP),
      icmp6_(AF_INET6, SOCK_RAW, IPPROTO_ICMPV6) {
  uint16_t identifier = now().time_since_epoch().count();
  families_.push_back({Prefix::of(pool.first_leasable(), 32), identifier});
  if (pool.ipv6) {
    Ipv6 phone{pool.subnet_of(pool.first_leasable()).bytes};
    phone.bytes.back() = 1;
    families_.push_back({Prefix::of(phone, 128), ++identifier});
  }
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

void Uplink::configure(UplinkCheck check, std::vector<Prefix> open) {
  check_ = std::move(check);
  open_ = std::move(open);
}

void Uplink::set_link(int index) {
  if (std::exchange(link_, index) == index) return;
  for (Family& family : families_) family.due = {};
}

Time Uplink::poll(Time now) {
  for (Family& family : families_) {
    if (now < family.due) continue;
    run_round(family);
    // However seldom it is checked, one lost ping must not outlast a standby's patience.
    family.due = now + (family.verdict.on_trial() ? std::min(check_.interval, UplinkCheck{}.interval)
                                                  : check_.interval);
  }
  tell();
  return std::ranges::min_element(families_, {}, &Family::due)->due;
}

// A rule may go by the interface that a packet came in by, so each is asked about. With none up, the uplink
// stands in.
std::vector<Exit> Uplink::exits_of(const Family& family, uint32_t mark) {
  if (link_ == 0) return {};
  std::vector<int> entrances;
  for (const std::string& name : check_.entrances) {
    if (const int index = index_if_up(icmp_.fd(), name); index != 0) entrances.push_back(index);
  }
  if (entrances.empty()) entrances.push_back(link_);
  std::vector<Exit> exits;
  for (const int entrance : entrances) {
    for (const Exit& exit : exits_for(netlink_, family.phone, entrance, mark)) {
      if (std::ranges::count(exits, exit) == 0) exits.push_back(exit);
    }
  }
  return exits;
}

void Uplink::run_round(Family& family) {
  const bool v4 = family.phone.v4;
  std::vector<Exit> exits = exits_of(family, 0);
  family.marked = exits.empty() && std::ranges::any_of(marks_, [&](uint32_t mark) {
                    exits = exits_of(family, mark);
                    std::erase_if(exits, [&](const Exit& exit) { return exit.link != link_; });
                    return !exits.empty();
                  });
  const auto is_open = [&](const Prefix& address) {
    return std::ranges::any_of(open_, [&](const Prefix& each) { return each.contains(address); });
  };
  const bool open = std::ranges::count_if(far_away(v4), is_open) > 1;
  family.leaks = !open && std::erase_if(exits, [&](const Exit& exit) { return exit.link != link_; }) != 0;
  const bpf::Answers before = std::exchange(family.answers, answers_(v4));
  const bool replied = family.answers.replies != before.replies;
  if (replied) family.verdict.on_proof();
  // While it was down, every packet was refused.
  const bool refused = family.answers.refusals != before.refusals && told_.of(v4) != Upstream::down;
  family.marked_route.on_round(family.marked, replied, refused);
  family.verdict.on_round(!exits.empty());
  ++family.round;
  if (static_cast<uint16_t>(family.round - family.answered) > kOldestEcho)
    family.answered = family.round - kOldestEcho;
  std::string_view remark;
  if (!check_.ping) {
    family.verdict.on_proof();
  } else if (!exits.empty() && !ping_all(family, exits)) {
    remark = "names no gateway to ping, so it is judged only by its traffic; set uplink_check";
    const Tally tally = tally_of(netlink_, exits.front().link);
    if (family.conversation.on_round(tally.sent, tally.received)) family.verdict.on_proof();
  }
  if (family.marked)
    remark = "needs a firewall mark, so it is only a last resort; add a rule by source beside it";
  note(family, family.leaks ? "leaves by another interface, where phones' packets are dropped" : remark);
}

// A family that has no targets of its own goes by the other's.
bool Uplink::ping_all(const Family& family, const std::vector<Exit>& exits) {
  const bool has_own = std::ranges::count(check_.targets, family.phone.v4, &Prefix::v4) != 0;
  for (const Prefix& target : check_.targets) {
    if (!has_own || target.v4 == family.phone.v4) ping(family, target, has_own ? exits.front().link : link_);
  }
  if (!check_.targets.empty()) return true;
  bool any = false;
  for (const Exit& exit : exits) {
    if (exit.gateway) ping(family, *exit.gateway, exit.link);
    any |= exit.gateway.has_value();
  }
  return any;
}

// A ping names its interface, so that it never goes through the mesh.
void Uplink::ping(const Family& family, const Prefix& target, int link) {
  Writer echo;
  echo.u8(target.v4 ? ICMP_ECHO : ICMP6_ECHO_REQUEST).u8(0).u16(0).u16(family.identifier).u16(family.round);
  if (!target.v4) {
    const sockaddr_in6 to{.sin6_family = AF_INET6, .sin6_addr = std::bit_cast<in6_addr>(target.bytes)};
    send_from(icmp6_.fd(), in6_pktinfo{.ipi6_ifindex = static_cast<unsigned>(link)}, to, echo.bytes());
    return;
  }
  const uint32_t sum = (ICMP_ECHO << 8) + family.identifier + family.round;
  echo.patch(2, 0xffff - sum % 0xffff, 2);
  const sockaddr_in to{.sin_family = AF_INET, .sin_addr = {htonl(target.ipv4().value)}};
  send_from(icmp_.fd(), in_pktinfo{.ipi_ifindex = link}, to, echo.bytes());
}

void Uplink::on_icmp(bool v4, Bytes packet) {
  Reader reader(packet);
  if (v4) reader.take((reader.u8() & 0x0f) * 4 - 1);
  reader.take(4);
  const auto family = std::ranges::find(families_, reader.u16(), &Family::identifier);
  const uint16_t round = reader.u16();
  if (!reader.ok() || family == families_.end() || link_ == 0) return;
  const uint16_t age = family->round - round;
  const uint16_t missed = family->round - family->answered;
  if (age >= missed) return;
  family->answered = round;
  family->verdict.on_echo();
  tell();
}

void Uplink::note(Family& family, std::string_view text) const {
  if (std::exchange(family.note, text) != text && !text.empty())
    log("the default route for {} {}", name_of(family.phone), text);
}

void Uplink::tell() {
  constexpr std::array kNews{"has failed", "does not answer, and is used only as a last resort", "works"};
  const auto state_of = [](const Family& family) {
    return std::min(family.verdict.state(),
                    family.leaks || family.marked ? Upstream::doubtful : Upstream::working);
  };
  Upstreams states{state_of(families_.front()), state_of(families_.back())};
  states.v4_takes_packets = families_.front().marked_route.takes_packets();
  states.v6_takes_packets = families_.back().marked_route.takes_packets();
  const Upstreams before = std::exchange(told_, states);
  if (states == before) return;
  for (const Family& family : families_) {
    const Upstream state = states.of(family.phone.v4);
    const Upstream was = before.of(family.phone.v4);
    const bool untried = was == Upstream::down && state == Upstream::doubtful && !family.leaks;
    if (state != was) {
      log("the uplink {} {} for {}", name_, untried ? "has a route" : kNews.at(static_cast<size_t>(state)),
          name_of(family.phone));
    }
  }
  on_change_(states);
}

}  // namespace tidemesh::os
