#pragma once

#include "base/bytes.hpp"
#include "core/settings.hpp"

// The wire format of RFC 2131 and RFC 2132.
namespace tidemesh::access {

inline constexpr uint16_t kDhcpServerPort = 67;
inline constexpr uint16_t kDhcpClientPort = 68;

enum class DhcpType : uint8_t { discover = 1, offer, request, decline, ack, nak, release, inform };

// From a client.
struct DhcpMessage {
  DhcpType type{};
  uint32_t xid = 0;
  bool broadcast = false;
  bool rapid_commit = false;
  Mac chaddr;
  uint16_t max_size = 576;  // of an IP packet that the client accepts
  std::optional<Ipv4> ciaddr;
  std::optional<Ipv4> requested;
  std::optional<Ipv4> server_id;
  Buffer client_id;
};

// Gives nothing for a malformed or relayed message, for plain BOOTP, and for a type that servers send.
std::optional<DhcpMessage> parse_dhcp(Bytes payload);

struct DhcpReply {
  DhcpType type{};
  std::optional<Ipv4> yiaddr;  // with `lease`
  Seconds lease{};
  std::optional<uint16_t> mtu;
};

// The whole Ethernet frame.
Buffer dhcp_frame(const Settings& settings, const DhcpMessage& asked, const DhcpReply& reply);

}  // namespace tidemesh::access
