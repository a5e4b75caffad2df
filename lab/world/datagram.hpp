#pragma once

#include "scenario/scenario.hpp"
#include "world/wire.hpp"

namespace tidemesh::lab {

// Names one Probe of the Record.
struct ProbeId {
  PhoneIndex phone = 0;
  uint32_t series = 0;  // counts that phone's series
  uint32_t number = 0;
};

// Where the internet host sees a packet come from. On real daemons the border has translated it.
struct Outside {
  RouterIndex uplink = kNone;
  Ipv4 address;
  uint16_t port = 0;

  bool operator==(const Outside&) const = default;
};

// The internet host's, for probes that are on a Connection.
inline constexpr uint16_t kConnectionPort = 7358;

// What every probe carries.
struct Datagram {
  ProbeId id;
  bool upstream = false;
  bool traced = false;          // the routers that it passes are recorded
  PhoneIndex receiver = kNone;  // kNone is the internet host
  uint8_t replays = 0;
  uint16_t port = 0;          // the phone's, if it is on a Connection
  uint16_t outside_port = 0;  // what stands for that in its header
  bool overdue = false;       // a verdict may hang on it, so no link loses it by chance
};

inline uint16_t ephemeral_port(uint32_t count) { return 49152 + count % 16384; }

// The UDP payload is padded to `bytes`.
Buffer datagram_frame(const Packet& header, const Datagram& datagram, size_t bytes);
// A probe that is sent on after a roam starts a new journey, and may cross a link again with no loop.
void count_replay(Buffer& frame);
std::optional<Datagram> parse_datagram(const Packet& packet);

}  // namespace tidemesh::lab
