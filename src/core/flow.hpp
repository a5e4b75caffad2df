#pragma once

#include <array>
#include <optional>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace tidemesh {

// A border's name, which outlasts its restarts: RouterId::hardware().
using ExitId = uint32_t;

// Of a connection in IPv4, but for its phone's address.
struct TcpEnds {
  Ipv4 peer;
  uint32_t ports = 0;  // the phone's, above the peer's
  auto operator<=>(const TcpEnds&) const = default;
};

// The same in IPv6, but for its phone's subnet.
struct TcpEnds6 {
  Ipv6 peer;
  uint64_t interface = 0;  // the rest of the phone's address
  uint32_t ports = 0;
  bool operator==(const TcpEnds6&) const = default;
};

struct TcpConnection {
  Ipv4 phone;
  TcpEnds ends;
  auto operator<=>(const TcpConnection&) const = default;
};

// What a border's NAT knows of a connection. It is `half_open` from the SYN-ACK until that is acknowledged.
enum class NatState : uint8_t { none, half_open, open };

// One of a phone's connections to the internet (docs/exits.md).
struct Flow {
  // `waiting` is for an exit that is lost or unknown. The phone's next packet of an `ended` flow is refused.
  enum class State : uint8_t { open, waiting, ended };

  uint32_t fingerprint = 0;  // as bpf::fingerprint_of makes it
  std::optional<ExitId> exit;
  Duration idle{};
  State state = State::open;
  bool closing = false;  // by a reset, or a FIN each way
  bool opening = false;  // only its SYN has been seen, or its first datagrams and no answer
  bool half_closed = false;
  std::optional<TcpEnds> ends{};
  bool closed_by_peer = false;  // if it is half closed
  std::optional<TcpEnds6> ends6{};

  bool v4() const { return (fingerprint & 1) != 0; }
  bool tcp() const { return (fingerprint & 2) != 0; }
  bool can_be_prodded() const { return (ends || ends6) && !closing; }
  // The fingerprint of an overflow, which stands for all the flows of a kind that found no room.
  uint32_t kind() const { return fingerprint % 4; }
  bool overflow() const { return fingerprint == kind(); }
  bool operator==(const Flow&) const = default;
};

// A call that a phone brings is heard this soon, and then makes no such pause for so long, unanswered. A new
// connection waits for its handshake.
inline constexpr Duration kCallResumes = 500ms;
inline constexpr Duration kCallPause = 250ms;
inline constexpr Duration kCallProven = 1s;

// A router has a set of flows for each phone that it hosts. A border has another for each that it lets out.
enum class FlowSide : uint8_t { hosted, let_out };

struct ExitChoice {
  std::array<std::optional<ExitId>, 2> best;  // for a new connection: IPv6, then IPv4
  bool wraps = false;                         // or else every packet follows the default route
  bool holds = false;                         // no guess is sent for an unsure packet
  std::optional<ExitId> last{};               // for IPv4 flows with no exit, in place of the default route
  bool translates = false;                    // as a border, this router has a NAT
  bool operator==(const ExitChoice&) const = default;
};

// Where new TCP connections go. Each phone has one lot, by its address. An empty one means the best exit.
struct ExitLots {
  using Family = std::array<std::optional<ExitId>, 32>;
  std::array<Family, 2> of;  // IPv6, then IPv4
  bool operator==(const ExitLots&) const = default;
};

// A phone's packet whose flow was not in its set, and may have begun elsewhere. Or else a border's reset for
// a segment, which the phone has not been given.
struct UnsurePacket {
  Ipv4 address;  // the phone's, for IPv6 too; or this router's outbound address
  uint32_t fingerprint = 0;
  std::optional<ExitId> guess;  // where it has been sent
  Bytes bytes;                  // in the shell's own form, for Host::send_again
  Time arrived;                 // in the kernel
  std::optional<TcpEnds> ends{};
  bool refusal = false;  // it is such a reset, from `guess`
};

// The UnsurePackets that the core has not been given.
struct UnsureBacklog {
  bool waiting = false;
  bool lost = false;  // for lack of room, since it last asked
};

}  // namespace tidemesh
