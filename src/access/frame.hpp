#pragma once

#include <variant>

#include "access/arp.hpp"
#include "access/dhcp_message.hpp"
#include "access/nd_message.hpp"

namespace tidemesh::access {

// All that the access side needs from one frame.
struct Frame {
  Mac phone;
  bool unicast = false;
  bool layer2_update = false;  // its access point has sent this in its name, as it associated
  Sighting how = Sighting::traffic;
  std::optional<Ipv4> address;  // the leasable address that it came from, or whose /64 it came from
  bool foreign = false;         // it came from an IPv4 address outside the pool
  std::optional<Ipv6> source6;
  bool needs_prefix = false;  // it is to be routed, and yet came from a link-local address
  // Empty unless it is ARP, DHCP or neighbour discovery, and meant for the gateway or for everyone.
  std::variant<std::monostate, ArpMessage, DhcpMessage, NdMessage> message;
};

// The name of the counter for a frame that is dropped.
using Fault = std::string_view;

// A frame with no message may be cut short after 64 bytes.
std::variant<Frame, Fault> decode(Bytes bytes, const Pool& pool);

}  // namespace tidemesh::access
