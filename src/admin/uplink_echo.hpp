#pragma once

#include "base/address.hpp"
#include "base/bytes.hpp"

// The pings by which a border checks its uplink, as whole IP packets.
namespace tidemesh::admin {

inline constexpr uint8_t kUsualTtl = 64;

// What an answer repeats.
struct UplinkEcho {
  bool v4 = true;
  uint16_t subject = 0;
  uint16_t round = 0;
  uint64_t secret = 0;  // so that only a host that got the ping can answer it
  bool operator==(const UplinkEcho&) const = default;
};

struct UplinkPing {
  Prefix from;
  Prefix to;
  uint8_t ttl = 0;
  uint16_t identifier = 0;
  uint64_t tag = 0;  // the first of its data, for the firewall
  UplinkEcho echo;
};

// A SYN, for a server that may answer no ping, or the reset that ends the server's wait.
struct UplinkKnock {
  Prefix from;
  Prefix to;
  uint16_t from_port = 0;
  uint16_t to_port = 0;
  uint32_t sequence = 0;
  bool reset = false;
};

struct KnockAnswer {
  bool accepted = false;
  UplinkKnock reset;  // to send in return
};

Buffer encode(const UplinkKnock& knock);
// Nothing unless it is a segment that acknowledges something.
std::optional<KnockAnswer> read_answer_to_knock(Bytes packet);

Buffer encode(const UplinkPing& ping);
// Nothing unless it is an answer to a ping.
std::optional<UplinkEcho> read_uplink_echo(Bytes packet);

}  // namespace tidemesh::admin
