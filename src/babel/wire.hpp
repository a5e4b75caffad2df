#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"
#include "core/feasibility.hpp"

// The packet format of RFC 8966 §4, RFC 8967 §6 and RFC 9229, and tidemesh's experimental TLVs.
namespace tidemesh::babel {

inline constexpr uint16_t kPort = 6696;
inline constexpr Ipv6 kAllRouters{{0xff, 0x02, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 6}};
inline constexpr size_t kMaxPacket = 1500 - 40 - 8;
// Fits the least MTU that IPv6 allows. Packets are filled no further, so they cross any tunnel.
inline constexpr size_t kSafePacket = 1280 - 40 - 8;
// The headers of the longest message's TLVs, and a Hello.
inline constexpr size_t kMessageOverhead = 18;
inline constexpr size_t kHeaderSize = 4;
inline constexpr size_t kMaxIndex = 32;

// Of tidemesh's own TLVs and of the messages in them. New fields and messages need no new version, since a
// router skips those that it does not know.
inline constexpr uint8_t kWireVersion = 7;

using Centiseconds = std::chrono::duration<uint16_t, std::centi>;
inline constexpr Centiseconds kNoRefresh{0xffff};

struct AckRequest {
  uint16_t opaque = 0;
  Centiseconds interval{};
};

struct Ack {
  uint16_t opaque = 0;
};

struct Hello {
  bool unicast = false;
  uint16_t seqno = 0;
  Centiseconds interval{};
};

struct Ihu {
  uint16_t rxcost = 0;
  Centiseconds interval{};
  std::optional<Ipv6> about;  // nothing means whoever receives it
  // The receiver's last Identity::stamp, plus the time since it came.
  std::optional<uint16_t> your_stamp;
};

// An Update TLV together with the parser state that applies to it.
struct Update {
  std::optional<Prefix> prefix;  // nothing retracts every route
  RouterId origin;
  Distance distance;
  Centiseconds interval{};
  std::optional<Ipv6> next_hop;  // only if the packet names one
};

struct RouteRequest {
  std::optional<Prefix> prefix;  // nothing asks for every route
};

struct SeqnoRequest {
  Prefix prefix;
  RouterId origin;
  uint16_t seqno = 0;
  uint8_t hop_count = 0;
};

struct PacketCounter {
  uint32_t value = 0;
  Bytes index;
};

struct ChallengeRequest {
  Bytes nonce;
};

struct ChallengeReply {
  Bytes nonce;
};

// Marks the sender as a tidemesh router. Routers whose tags or versions differ stay apart.
struct Identity {
  RouterId id;
  uint32_t tag = 0;      // a hash of the pools and the route mode
  uint8_t version = 0;   // of the wire format
  uint16_t stamp = 0;    // milliseconds
  Centiseconds hello{};  // the true interval; Hellos give a longer one, for stock routers
};

// Opens a session between two tidemesh routers, and later checks that it still works.
struct Probe {
  bool asks = false;
  bool answers = false;
  uint32_t session = 0;       // the sender's; it only grows
  uint32_t your_session = 0;  // or 0 if the sender knows none
  uint16_t rxcost = 0;
  uint16_t stamp = 0;  // milliseconds
  uint16_t your_stamp = 0;
  uint16_t held = 0;  // milliseconds since that arrived
};

// Tells a router that must stay apart that the district has been ordered to switch to a staged change. Every
// later wire format must keep this as it is.
struct Switched {
  uint32_t change = 0;
};

// A record that the operator has signed, which counts whatever the packet's MAC. This too must stay as it is.
struct Handed {
  Bytes record;
};

// The sender hears that router's Hellos, and has no link with it. An IHU cannot say so before the handshake.
struct Heard {
  Ipv6 about;
};

// Finds out whether the link passes all that it must carry. See FrameGauge.
struct Gauge {
  enum Kind : uint8_t { kQuestion, kBare, kLaden };
  // The longest message, a phone's longest packet, and a wrapped one of each family.
  enum Cargo : uint8_t { kMessage, kPacket, kWrappedIpv4, kWrappedIpv6 };
  static constexpr std::array kCargoes{kMessage, kPacket, kWrappedIpv4, kWrappedIpv6};

  Kind kind = kQuestion;
  Cargo cargo = kMessage;
};

struct Message {
  Bytes bytes;
};

using Tlv =
    std::variant<AckRequest, Ack, Hello, Ihu, Update, RouteRequest, SeqnoRequest, PacketCounter,
                 ChallengeRequest, ChallengeReply, Identity, Probe, Switched, Handed, Heard, Gauge, Message>;

// A packet's parts, found without reading its body. They point into the packet.
struct Envelope {
  Bytes covered;  // the header and body, which the MACs cover
  Bytes body;
  Bytes trailer;
};

std::optional<Envelope> open_envelope(Bytes packet);
bool has_mac(Bytes trailer, Bytes mac);

// A packet's TLVs, less those that a receiver must ignore. They point into the packet and into this.
class Body {
 public:
  // False, and with no TLVs, if any is malformed. It uses the last packet's room again.
  bool parse(Bytes body);
  const std::vector<Tlv>& tlvs() const { return tlvs_; }

 private:
  std::vector<Tlv> tlvs_;
  Buffer joined_;  // all messages, since acting on one may make the shell read over the packet
};

template <class T>
const T* find(const std::vector<Tlv>& tlvs) {
  for (const Tlv& tlv : tlvs) {
    if (const T* found = std::get_if<T>(&tlv)) return found;
  }
  return nullptr;
}

void write_header(Writer& out, size_t body_size);
void write_mac(Writer& out, Bytes mac);
// Fills `out` up to that size.
void write_padding(Writer& out, size_t size);
void write_message(Writer& out, Bytes message);
// An Update that is not a retraction takes its origin from the last of these in its packet.
void write_router_id(Writer& out, RouterId id);
void write(Writer& out, const AckRequest& request);
void write(Writer& out, const Ack& ack);
void write(Writer& out, const Hello& hello);
void write(Writer& out, const Ihu& ihu);
void write(Writer& out, const Update& update);
void write(Writer& out, const RouteRequest& request);
void write(Writer& out, const SeqnoRequest& request);
void write(Writer& out, const PacketCounter& counter);
void write(Writer& out, const ChallengeRequest& request);
void write(Writer& out, const ChallengeReply& reply);
void write(Writer& out, const Identity& identity);
void write(Writer& out, const Probe& probe);
void write(Writer& out, const Switched& switched);
void write(Writer& out, const Handed& handed);
void write(Writer& out, const Heard& heard);
void write(Writer& out, const Gauge& gauge);

}  // namespace tidemesh::babel
