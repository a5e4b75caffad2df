#include "world/dhcp_client.hpp"

#include <utility>

#include "world/wire.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kMagicCookie = 0x63825363;
constexpr size_t kLeastMessage = 300;
constexpr uint32_t kMostDoublings = 9;

enum Option : uint8_t {
  kPad = 0,
  kNetmask = 1,
  kRouter = 3,
  kDns = 6,
  kRequestedAddress = 50,
  kLeaseTime = 51,
  kMessageType = 53,
  kServerId = 54,
  kParameters = 55,
  kRapidCommit = 80,
  kEnd = 255,
};

}  // namespace

struct DhcpClient::Reply {
  Type type{};
  uint32_t xid = 0;
  Mac client;
  Ipv4 address;
  Ipv4 server;
  Ipv4 gateway;
  uint32_t netmask = UINT32_MAX;
  uint32_t lease_s = 0;
  bool rapid_commit = false;
};

DhcpClient::DhcpClient(Listener& listener, Mac mac, uint64_t seed, const Habits& habits)
    : listener_(listener), mac_(mac), habits_(habits), xid_(seed) {}

void DhcpClient::drop_static() {
  if (is_static()) lease_.reset();
}

void DhcpClient::connect(Time now, By by) {
  if (!is_static()) return enter(lease_ && by != By::discover ? State::rebooting : State::selecting, now);
  enter(State::bound, kNever);
  listener_.on_dhcp({.saw = Saw::assumed, .address = lease_->address});
}

void DhcpClient::on_gateway(Time now, bool answered) {
  checking_until_ = now;
  if (state_ == State::selecting && tries_ == 0) send_at_ = std::min(send_at_, now);
  if (!answered && configured() && !is_static()) return enter(State::rebooting, now);
  if (answered && state_ == State::rebooting && habits_.races && !std::exchange(assumed_, true))
    listener_.on_dhcp({.saw = Saw::assumed, .address = lease_->address});
}

void DhcpClient::disconnect() { enter(State::idle, kNever); }

void DhcpClient::release() {
  if (!lease_ || is_static()) return;
  send(Type::release, lease_->address, lease_->server, {}, lease_->server);
  disconnect();
  lose_lease(Saw::released, kNever);
}

void DhcpClient::hasten_renewal(Time now, double fraction) {
  if (state_ == State::bound)
    send_at_ = now + std::chrono::duration_cast<Duration>((send_at_ - now) * fraction);
}

void DhcpClient::run(Time now, bool can_send) {
  if (lease_ && lease_->expiry <= now) lose_lease(Saw::expired, now);
  if (can_send && give_up_at_ <= now) give_up(now);
  if (can_send && send_at_ <= now) transmit(now);
}

Time DhcpClient::next_due(bool can_send) const {
  return std::min(can_send ? std::min(send_at_, give_up_at_) : kNever, lease_ ? lease_->expiry : kNever);
}

void DhcpClient::enter(State state, Time when) {
  if (state != State::requesting) ++xid_;
  state_ = state;
  tries_ = 0;
  assumed_ = false;
  send_at_ = when;
  give_up_at_ = kNever;
}

void DhcpClient::give_up(Time now) {
  if (assumed_) return enter(State::bound, std::max(now, lease_->renew));
  enter(State::selecting, now);
}

void DhcpClient::transmit(Time now) {
  if (state_ == State::bound) enter(State::renewing, now);
  if (tries_ == 0 && state_ == State::requesting) give_up_at_ = now + habits_.requesting_for;
  if (tries_ == 0 && state_ == State::rebooting) give_up_at_ = now + habits_.rebooting_for;
  if (tries_ == 0 && state_ != State::requesting) asked_ = now;
  if (tries_ == 0 && state_ == State::selecting) listener_.on_dhcp({.saw = Saw::discover});
  sent_ = now;
  send_at_ =
      now + std::clamp<Duration>(Seconds(1 << std::min(tries_++, kMostDoublings)), 1s, habits_.longest_retry);
  if (state_ == State::renewing) send_at_ = std::max(send_at_, now + habits_.shortest_renewal_retry);

  if (state_ == State::selecting) {
    send(Type::discover, {}, kBroadcastIpv4, {}, {});
  } else if (state_ == State::requesting) {
    send(Type::request, {}, kBroadcastIpv4, offered_, offered_by_);
  } else if (state_ == State::rebooting) {
    send(Type::request, {}, kBroadcastIpv4, lease_->address, {});
  } else {
    send(Type::request, lease_->address, now < lease_->rebind ? lease_->server : kBroadcastIpv4, {}, {});
  }
  listener_.on_dhcp(answer(Saw::request, named()));
}

Ipv4 DhcpClient::named() const {
  if (state_ == State::selecting) return {};
  return state_ == State::requesting ? offered_ : lease_->address;
}

void DhcpClient::send(Type type, Ipv4 client, Ipv4 to, Ipv4 requested, Ipv4 server) {
  Writer out;
  out.u32(0x01010600).u32(xid_).zeros(4).u32(client.value).zeros(12).put(mac_.bytes).zeros(10 + 64 + 128);
  out.u32(kMagicCookie).u8(kMessageType).u8(1).u8(static_cast<uint8_t>(type));
  if (requested != Ipv4{}) out.u8(kRequestedAddress).u8(4).u32(requested.value);
  if (server != Ipv4{}) out.u8(kServerId).u8(4).u32(server.value);
  if (type == Type::discover && habits_.rapid_commit) out.u8(kRapidCommit).u8(0);
  if (type == Type::discover || type == Type::request)
    out.u8(kParameters).u8(3).u8(kNetmask).u8(kRouter).u8(kDns);
  out.u8(kEnd);
  out.zeros(kLeastMessage - out.size());
  listener_.send_dhcp(client, to, out.bytes());
}

std::optional<DhcpClient::Reply> DhcpClient::parse(Bytes message) {
  Reader in(message);
  Reply reply;
  const bool from_server = in.u32() >> 24 == 2;
  reply.xid = in.u32();
  in.take(8);
  reply.address = {in.u32()};
  in.take(8);
  reply.client = {in.array<6>()};
  in.take(10 + 64 + 128);
  if (!from_server || in.u32() != kMagicCookie) return std::nullopt;
  for (uint8_t code = in.u8(); in.ok() && code != kEnd; code = in.u8()) {
    if (code == kPad) continue;
    Reader value(in.take(in.u8()));
    if (code == kMessageType) reply.type = Type{value.u8()};
    if (code == kServerId) reply.server = {value.u32()};
    if (code == kRouter) reply.gateway = {value.u32()};
    if (code == kNetmask) reply.netmask = value.u32();
    if (code == kLeaseTime) reply.lease_s = value.u32();
    if (code == kRapidCommit) reply.rapid_commit = true;
  }
  return in.ok() ? std::optional(reply) : std::nullopt;
}

void DhcpClient::receive(Time now, Bytes message) {
  const auto reply = parse(message);
  if (!reply || reply->xid != xid_ || reply->client != mac_ || tries_ == 0) return;
  const bool selecting = state_ == State::selecting;
  if (reply->type == Type::offer && selecting) {
    offered_ = reply->address;
    offered_by_ = reply->server;
    enter(State::requesting, now);
  } else if (reply->type == Type::ack && reply->lease_s > 0) {
    const bool wanted = selecting ? habits_.rapid_commit && reply->rapid_commit : reply->address == named();
    if (wanted) on_ack(now, *reply);
  } else if (reply->type == Type::nak && !selecting) {
    on_nak(now);
  }
}

void DhcpClient::on_nak(Time now) {
  const Sight sight = answer(Saw::nak, named());
  if (lease_ && lease_->address == sight.address) lease_.reset();
  enter(State::selecting, habits_.races ? std::max(now, checking_until_) : now);
  listener_.on_dhcp(sight);
}

void DhcpClient::on_ack(Time now, const Reply& reply) {
  Sight sight = answer(Saw::ack, reply.address);
  sight.lease_s = reply.lease_s;
  const Duration length = std::max<Duration>(Seconds(reply.lease_s), habits_.shortest_lease);
  lease_ = Lease{reply.address,      reply.server,           reply.gateway, reply.netmask,
                 sent_ + length / 2, sent_ + length * 7 / 8, sent_ + length};
  const bool declining = sight.asking == Asking::discover && declines_ > 0;
  enter(declining ? State::selecting : State::bound, lease_->renew);
  listener_.on_dhcp(sight);
  if (!declining) return;
  --declines_;
  send(Type::decline, {}, kBroadcastIpv4, reply.address, reply.server);
  lose_lease(Saw::declined, now + 1s);
}

void DhcpClient::lose_lease(Saw why, Time discover_at) {
  const Ipv4 address = lease_->address;
  lease_.reset();
  const bool starting_afresh =
      why == Saw::expired && (state_ == State::selecting || state_ == State::requesting);
  if (state_ != State::idle && !starting_afresh) enter(State::selecting, discover_at);
  listener_.on_dhcp({.saw = why, .address = address});
}

Sight DhcpClient::answer(Saw saw, Ipv4 address) const {
  Asking asking = Asking::discover;
  if (state_ == State::rebooting) asking = Asking::reboot;
  if (state_ == State::renewing) asking = Asking::renew;
  return {.saw = saw,
          .asking = asking,
          .address = address,
          .asked = asked_ - Time{},
          .requested = sent_ - Time{}};
}

}  // namespace tidemesh::lab
