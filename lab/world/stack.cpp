#include "world/stack.hpp"

#include <utility>

#include "world/engine.hpp"

namespace tidemesh::lab {
namespace {

// As in Linux. With few, probes to many phones ask again for each, and run into the limit on ARP.
constexpr size_t kMaxNeighbours = 1024;
constexpr Duration kArpInterval = 750ms;
constexpr Duration kLinuxArpRetry = 1s;
constexpr uint16_t kDiscardPort = 9;

constexpr Mac kAllRoutersMac{{0x33, 0x33, 0, 0, 0, 2}};
constexpr Ipv6 kAllRouters{{0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2}};

enum Icmp : uint8_t {
  kUnreachable = 3,
  kRouterSolicitation = 133,
  kRouterAdvertisement = 134,
  kNeighbourSolicitation = 135,
  kNeighbourAdvertisement = 136,
};
enum NdOption : uint8_t { kSourceAddress = 1, kTargetAddress = 2, kPrefixInformation = 3 };

// As in Linux, only a hard error reaches a UDP program, and none ends an open TCP connection.
std::optional<uint16_t> refused_port(const Packet& packet) {
  constexpr std::array kHardCodes{2, 3, 6, 7, 8, 9, 10, 13, 14, 15};
  Reader in(packet.payload);
  if (in.u8() != kUnreachable || std::ranges::count(kHardCodes, in.u8()) == 0) return std::nullopt;
  in.take(6);
  Reader quoted(in.take((in.u8() & 0xfU) * 4 - 1));
  quoted.take(8);
  const uint16_t port = in.u16();
  return Protocol{quoted.u8()} == Protocol::udp && in.u16() == kConnectionPort ? std::optional(port)
                                                                               : std::nullopt;
}

}  // namespace

Ipv6 address_in(const Prefix& subnet, Mac phone) {
  Ipv6 address = link_local(phone);
  std::copy_n(subnet.bytes.begin(), 8, address.bytes.begin());
  return address;
}

Stack::Stack(Listener& listener, Mac mac, uint64_t seed, Make make, bool dual_stack)
    : listener_(listener),
      mac_(mac),
      dual_stack_(dual_stack),
      habits_(habits_of(make, seed)),
      dhcp_(*this, mac, seed, habits_) {}

void Stack::run() {
  const Time now = listener_.now();
  if (check_due() <= now) check_gateway();
  if (ask_due() <= now && listener_.can_send()) ask(neighbours_.front());
  dhcp_.run(now, listener_.can_send());
  if (solicit_at_ <= now && listener_.can_send()) solicit();
}

Time Stack::next_due() const {
  const bool can_send = listener_.can_send();
  return std::min(
      {dhcp_.next_due(can_send), can_send ? std::min(solicit_at_, ask_due()) : kNever, check_due()});
}

Time Stack::ask_due() const {
  return !neighbours_.empty() && neighbours_.front().ask_again ? neighbours_.front().asked + kArpInterval
                                                               : kNever;
}

void Stack::put(Buffer frame) {
  if (listener_.can_send()) listener_.send_frame(std::move(frame));
}

void Stack::send_dhcp(Ipv4 from, Ipv4 to, Bytes message) {
  Buffer frame = udp_frame({.to = kBroadcastMac, .from = mac_, .source = from, .destination = to},
                           {DhcpClient::kClientPort, DhcpClient::kServerPort, message});
  // The record says that it was sent, so it must not wait for ARP and be displaced.
  if (to == kBroadcastIpv4 || !neighbour(to).mac) return put(std::move(frame));
  route(to, std::move(frame));
}

void Stack::on_dhcp(const Sight& sight) {
  if (sight.saw == Saw::request) {
    if (habits_.races && sight.asking == Asking::reboot && !dhcp_.configured()) begin_check();
  } else if (!dhcp_.configured()) {
    address6_.reset();
    former6_.reset();
    solicit_at_ = kNever;
    neighbours_.clear();
  } else if (sight.asking != Asking::renew) {
    check_.reset();
    ask(neighbour(dhcp_.lease()->gateway));
    solicitations_ = 0;
    if (dual_stack_) solicit_at_ = listener_.now();
  }
  listener_.on_sight(sight);
}

void Stack::greet_gateway() {
  check_.reset();
  if (!dhcp_.configured()) return;
  if (habits_.forgets) {
    neighbours_ = {
        {.address = dhcp_.lease()->gateway, .asked = listener_.now() + kLinuxArpRetry - kArpInterval}};
    return;
  }
  if (habits_.gateway_check.empty()) return ask(neighbour(dhcp_.lease()->gateway));
  begin_check();
}

void Stack::begin_check() {
  check_ = {listener_.now(), address(), dhcp_.lease()->gateway};
  dhcp_.on_checking(check_->began + habits_.gateway_check.back());
  check_gateway();
}

Time Stack::check_due() const {
  return check_ ? check_->began + habits_.gateway_check[check_->sent] : kNever;
}

void Stack::check_gateway() {
  if (!listener_.can_send()) return check_.reset();
  if (++check_->sent == habits_.gateway_check.size()) {
    check_.reset();
    return dhcp_.on_gateway(listener_.now(), false);
  }
  const bool known = !neighbours_.empty() && neighbours_.front().address == check_->gateway;
  put(arp_frame(known ? neighbours_.front().mac.value_or(kBroadcastMac) : kBroadcastMac,
                {.sender_mac = mac_, .sender = check_->from, .target = check_->gateway}));
}

void Stack::send_stray(Ipv4 from) {
  if (!dhcp_.configured()) return;
  const Ipv4 gateway = dhcp_.lease()->gateway;
  put(arp_frame(kBroadcastMac, {.sender_mac = mac_, .sender = from, .target = gateway}));
  route(gateway, udp_frame({.source = from, .destination = kInternetIpv4}, {kDiscardPort, kDiscardPort, {}}));
}

void Stack::send(Ipv4 to, const Datagram& datagram, size_t bytes) {
  if (dhcp_.configured())
    route(to, datagram_frame({.source = address(), .destination = to}, datagram, bytes));
}

void Stack::send(const Ipv6& to, const Datagram& datagram, size_t bytes) {
  if (!address6_ || listener_.now() >= expiry6_) return;
  put(datagram_frame({.to = router6_, .from = mac_, .v6 = true, .source6 = *address6_, .destination6 = to},
                     datagram, bytes));
}

void Stack::send_tcp(bool v6, Bytes segment, uint8_t traffic_class) {
  if (!dhcp_.configured()) return;
  if (!v6)
    return route(
        kInternetIpv4,
        tcp_frame({.source = address(), .destination = kInternetIpv4, .traffic_class = traffic_class},
                  segment));
  if (!address6_ || listener_.now() >= expiry6_) return;
  put(tcp_frame({.to = router6_,
                 .from = mac_,
                 .v6 = true,
                 .source6 = *address6_,
                 .destination6 = kInternetIpv6,
                 .traffic_class = traffic_class},
                segment));
}

void Stack::route(Ipv4 to, Buffer frame) {
  const DhcpClient::Lease& lease = *dhcp_.lease();
  const bool on_link = ((to.value ^ lease.address.value) & lease.netmask) == 0;
  Neighbour& next = neighbour(on_link ? to : lease.gateway);
  if (next.mac) {
    readdress(frame, *next.mac, mac_);
    return put(std::move(frame));
  }
  next.waiting = std::move(frame);
  if (listener_.now() - next.asked >= kArpInterval) return ask(next);
  next.ask_again = habits_.forgets;
}

Stack::Neighbour& Stack::neighbour(Ipv4 address) {
  const auto known = std::ranges::find(neighbours_, address, &Neighbour::address);
  if (known != neighbours_.end()) return *known;
  // The first is the gateway, which stays.
  if (neighbours_.size() == kMaxNeighbours) neighbours_.erase(neighbours_.begin() + 1);
  return neighbours_.emplace_back(Neighbour{.address = address, .asked = listener_.now() - kArpInterval});
}

void Stack::ask(Neighbour& neighbour) {
  if (!listener_.can_send()) return;
  neighbour.asked = listener_.now();
  neighbour.ask_again = false;
  put(arp_frame(neighbour.mac.value_or(kBroadcastMac),
                {.sender_mac = mac_, .sender = address(), .target = neighbour.address}));
}

void Stack::receive(Bytes frame) {
  const auto packet = parse_packet(frame);
  if (!packet) {
    if (const auto arp = parse_arp(frame)) on_arp(*arp);
    return;
  }
  if (const auto udp = parse_udp(*packet); udp && udp->destination_port == DhcpClient::kClientPort) {
    return dhcp_.receive(listener_.now(), udp->payload);
  }
  if (!dhcp_.configured()) return;
  if (packet->protocol == Protocol::icmp6) return on_icmp6(*packet);
  const bool ours = packet->v6 ? has(packet->destination6) : packet->destination == address();
  if (!ours || !packet->wrapping.empty()) return;
  if (packet->protocol == Protocol::icmp) return on_icmp(*packet);
  if (packet->protocol == Protocol::tcp) return listener_.on_tcp(*packet);
  if (const auto datagram = parse_datagram(*packet)) listener_.on_datagram(*datagram);
}

bool Stack::has(const Ipv6& address) const {
  const Time now = listener_.now();
  return (address == address6_ && now < expiry6_) || (address == former6_ && now < former_expiry6_);
}

void Stack::on_arp(const Arp& arp) {
  if (check_ && arp.reply && arp.sender == check_->gateway && arp.target == check_->from) {
    check_.reset();
    dhcp_.on_gateway(listener_.now(), true);
  }
  if (!dhcp_.configured() || arp.target != address()) return;
  if (!arp.reply) put(arp_frame(arp.sender_mac, {true, mac_, address(), arp.sender_mac, arp.sender}));
  const auto known = std::ranges::find(neighbours_, arp.sender, &Neighbour::address);
  if (known == neighbours_.end()) return;
  known->mac = arp.sender_mac;
  if (known->waiting.empty()) return;
  readdress(known->waiting, arp.sender_mac, mac_);
  put(std::exchange(known->waiting, {}));
}

void Stack::on_icmp(const Packet& packet) {
  if (const auto port = refused_port(packet)) listener_.on_refused(*port);
  if (auto reply = echo_reply(packet)) route(packet.source, std::move(*reply));
}

void Stack::on_icmp6(const Packet& packet) {
  if (!dual_stack_ || packet.ttl != 255) return;
  Reader in(packet.payload);
  const uint8_t type = in.u8();
  in.take(7);
  if (type == kRouterAdvertisement) return on_advertisement(packet.from, in);
  const Ipv6 target{in.array<16>()};
  if (type != kNeighbourSolicitation || (target != address6_ && target != link_local(mac_))) return;
  constexpr uint32_t kSolicitedOverride = 0x60000000;
  Writer out;
  out.u8(kNeighbourAdvertisement).zeros(3).u32(kSolicitedOverride).put(target.bytes);
  out.u8(kTargetAddress).u8(1).put(mac_.bytes);
  put(icmp_frame({.to = packet.from,
                  .from = mac_,
                  .v6 = true,
                  .source6 = target,
                  .destination6 = packet.source6,
                  .ttl = 255},
                 out.bytes()));
}

void Stack::on_advertisement(Mac router, Reader in) {
  in.take(8);
  while (in.size() >= 8) {
    const uint8_t type = in.u8();
    Reader option(in.take(in.u8() * 8U - 2));
    if (type != kPrefixInformation || option.u8() != 64) continue;
    const bool autonomous = (option.u8() & 0x40) != 0;
    const Seconds valid(option.u32());
    const bool preferred = option.u32() != 0;
    option.take(4);
    const Prefix subnet = Prefix::of(Ipv6{option.array<16>()}, 64);
    if (!option.ok() || !autonomous || !preferred) continue;
    // RFC 4862 §5.5.3: an advertisement cannot cut short an address that is in use.
    const Ipv6 formed = address_in(subnet, mac_);
    if (formed != address6_ && listener_.can_send()) former6_.reset();
    if (formed != address6_ && !listener_.can_send() && !former6_) {
      former6_ = address6_;
      former_expiry6_ = expiry6_;
    }
    expiry6_ = std::max(formed == address6_ ? expiry6_ : Time{}, listener_.now() + valid);
    address6_ = formed;
    router6_ = router;
    solicit_at_ = kNever;
  }
}

void Stack::solicit() {
  listener_.on_sight({.saw = Saw::solicited});
  solicit_at_ = listener_.now() + Seconds(1 << std::min(solicitations_++, 6U));
  Writer out;
  out.u8(kRouterSolicitation).zeros(7).u8(kSourceAddress).u8(1).put(mac_.bytes);
  put(icmp_frame({.to = kAllRoutersMac,
                  .from = mac_,
                  .v6 = true,
                  .source6 = link_local(mac_),
                  .destination6 = kAllRouters,
                  .ttl = 255},
                 out.bytes()));
}

}  // namespace tidemesh::lab
