#pragma once

#include "access/server.hpp"

// RFC 826, for Ethernet and IPv4.
namespace tidemesh::access {

struct ArpMessage {
  bool request = false;  // or a reply
  Mac sender_mac;
  Ipv4 sender;
  Ipv4 target;
};

std::optional<ArpMessage> parse_arp(Reader& in);

// Whether the gateway answers, for itself or as a proxy. `unicast`: the phone sent it to the gateway's MAC.
bool gateway_answers(const ArpMessage& message, bool unicast, const Pool& pool,
                     const Server::Authority& authority);

// Whole Ethernet frames.
Buffer arp_reply(const ArpMessage& request);
Buffer arp_request(Ipv4 gateway, Mac phone, Ipv4 address);

}  // namespace tidemesh::access
