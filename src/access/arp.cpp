#include "access/arp.hpp"

#include "access/wire.hpp"

namespace tidemesh::access {
namespace {

constexpr uint64_t kEthernetAndIpv4 = 0x0001'0800'06'04;  // address types and lengths
constexpr uint16_t kRequest = 1;
constexpr uint16_t kReply = 2;

Buffer arp_frame(uint16_t operation, Ipv4 sender, Mac phone, Ipv4 target) {
  Writer frame = ethernet_header(phone, EtherType::arp);
  frame.number(kEthernetAndIpv4, 6).u16(operation);
  return frame.put(kGatewayMac.bytes).u32(sender.value).put(phone.bytes).u32(target.value).take();
}

}  // namespace

std::optional<ArpMessage> parse_arp(Reader& in) {
  if (in.number(6) != kEthernetAndIpv4) return std::nullopt;
  const uint16_t operation = in.u16();
  ArpMessage message{.request = operation == kRequest, .sender_mac = {in.array<6>()}, .sender = {in.u32()}};
  in.take(6);
  message.target = {in.u32()};
  if (!in.ok() || (operation != kRequest && operation != kReply)) return std::nullopt;
  return message;
}

bool gateway_answers(const ArpMessage& message, bool unicast, const Pool& pool,
                     const Server::Authority& authority) {
  if (!message.request) return false;
  // An answer to a probe (sender 0.0.0.0) or an announcement reports a duplicate address (RFC 5227), and
  // only the gateway's own is certainly one.
  if (message.sender == Ipv4{}) return message.target == pool.gateway();
  if (message.target == message.sender) return false;
  // Linux asks from the source of the packet that is waiting, which may have strayed from another interface.
  if (!pool.leasable(message.sender))
    return message.target == pool.gateway() && authority.hosted(message.sender_mac);
  if (authority.barred(message.sender_mac, message.sender)) return false;
  if (message.target == pool.gateway()) return true;
  if (!pool.leasable(message.target)) return false;
  // A lease that the asker holds and is not using may be another phone's as well.
  if (const auto holder = authority.holder(message.target))
    return *holder != message.sender_mac || authority.holder(message.sender) == message.sender_mac;
  // The table may lag. A phone that is refreshing its cache would fail open connections if it got no
  // answer. One that asks for the first time holds its packet and asks again.
  return unicast || authority.routed(message.target);
}

Buffer arp_reply(const ArpMessage& request) {
  return arp_frame(kReply, request.target, request.sender_mac, request.sender);
}

Buffer arp_request(Ipv4 gateway, Mac phone, Ipv4 address) {
  return arp_frame(kRequest, gateway, phone, address);
}

}  // namespace tidemesh::access
