#pragma once

#include "base/bytes.hpp"
#include "scenario/scenario.hpp"
#include "world/wire.hpp"

namespace tidemesh::lab {

struct Sight;

// A router's three interfaces. Only an uplink router has a `wire`, to the internet host.
enum class Port : uint8_t { radio, access, wire };

// The addresses that an engine must give to the routers' interfaces. The access side has the gateway's.
constexpr Mac numbered_mac(uint8_t family, uint32_t index) {
  return {{0x02, 0x6c, family, static_cast<uint8_t>(index >> 16), static_cast<uint8_t>(index >> 8),
           static_cast<uint8_t>(index)}};
}
constexpr uint32_t number_of(Mac mac) { return mac.number() & 0xffffff; }
constexpr Mac radio_mac(RouterIndex router) { return numbered_mac(1, router); }
constexpr Mac wire_mac(RouterIndex router) { return numbered_mac(2, router); }
// Modified EUI-64, as the kernel derives it.
constexpr Ipv6 link_local(Mac mac) {
  const auto& b = mac.bytes;
  return {{0xfe, 0x80, 0, 0, 0, 0, 0, 0, static_cast<uint8_t>(b[0] ^ 2), b[1], b[2], 0xff, 0xfe, b[3], b[4],
           b[5]}};
}
constexpr RouterIndex router_of(const Ipv6& radio_link_local) {
  const auto& b = radio_link_local.bytes;
  return b[13] << 16 | b[14] << 8 | b[15];
}
constexpr RouterIndex router_of(RouterId id) { return id.value >> 40; }

inline Mac phone_mac(const Scenario& scenario, PhoneIndex phone) {
  const PhoneIndex original = scenario.phones[phone].mac_of;
  return numbered_mac(3, original == kNone ? phone : original);
}

// Every provider's gateway. It answers pings, but no ARP or neighbour solicitation, so an uplink needs a
// permanent neighbour entry for it. Probes "from a place in the mesh" also have the internet host's address,
// and enter at that router's radio, so reverse path filters must be off.
inline constexpr Mac kInternetMac = numbered_mac(4, 1);

// One end of a download that is real, and not the model. Segments begin at their TCP header.
class Socket {
 public:
  enum class End : uint8_t { phone, host };
  // How often it is asked for segments when none has come.
  static constexpr Duration kLook = 1ms;
  // The phone sends a keepalive after each such silence.
  static constexpr Seconds kKeepalive = 5s;

  virtual ~Socket() = default;
  virtual void give(const Packet& packet) = 0;
  virtual std::vector<Buffer> take() = 0;
  // The phone's: gives up its connection, if it has one, and begins another from that port.
  virtual void connect_from(uint16_t port) = 0;
  // The phone's: how many more bytes have come in order, or nothing once it has been reset.
  virtual std::optional<uint32_t> read() = 0;
};

// What runs the routers. Each call comes from inside World::advance, on the thread of the router's shard, and
// may call the World back. `now` is when the thing was due.
class Engine {
 public:
  virtual ~Engine() = default;

  // The router's first start in the warm-up comes as a `start` step with an empty disk. After that come the
  // scenario's steps that name it: kill, start, pause, resume, clock, disk, slow and provider.
  virtual void apply(Time now, RouterIndex router, const Step& step) = 0;
  // A `bounce` begins or ends.
  virtual void set_radio(Time now, RouterIndex router, bool up) = 0;
  // Time 0 of the scenario: the disk as it is now is the "old" disk.
  virtual void begin(Time now, RouterIndex router) = 0;
  // The run is over, and the router is running: call World::dump.
  virtual void end(Time now, RouterIndex router) = 0;

  // One whole Ethernet frame. None comes while the router has no power.
  virtual void receive(Time now, RouterIndex router, Port port, Bytes frame) = 0;
  // What hostapd reports. It also comes while the daemon is paused, or dead with the power on.
  virtual void station(Time now, RouterIndex router, Mac phone, bool connected) = 0;

  // Each line of the history, as it happens.
  virtual void saw(const Sight& /*sight*/) {}

  // Of that one of Plan::downloads. Null leaves it to the model.
  virtual Socket* socket(uint32_t /*download*/, Socket::End /*end*/) { return nullptr; }

  // Answers World::wake_at.
  virtual void wake(Time /*now*/, RouterIndex /*router*/, uint32_t /*token*/) {}
};

}  // namespace tidemesh::lab
