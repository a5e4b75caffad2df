#pragma once

#include "linux/kernel/surroundings.hpp"

// A border may give each phone a block of its public ports. The kernel does that at the phone's first packet.
namespace tidemesh::os {

// Below those that Linux gives to the border's own sockets, which the phones that need more share with it.
inline constexpr uint16_t kFirstInBlocks = 1024;
inline constexpr uint16_t kFirstShared = 32768;
inline constexpr uint16_t kPortsInBlock = 64;
inline constexpr size_t kPortBlocks = (kFirstShared - kFirstInBlocks) / kPortsInBlock;

// The table kPortsTable, in nft's language. Loading it again takes no block from a phone.
std::string port_blocks_table(const std::string& uplink, const Surroundings& surroundings);

// A block or a shared port, and an address that is translated to it. Or one port that the border itself uses,
// which may lie in any block: `inner` is then `outer`.
struct PortUse {
  static bool in_block(uint16_t port) { return port >= kFirstInBlocks && port < kFirstShared; }
  static uint16_t first_with(uint16_t port) { return in_block(port) ? port - port % kPortsInBlock : port; }

  Ipv4 outer;
  uint16_t first_port = 0;
  Ipv4 inner;
  auto operator<=>(const PortUse&) const = default;
};

// In order, by connection tracking, so whichever NAT chose them. It walks all connections, and throws if the
// kernel refuses.
std::vector<PortUse> read_port_uses(const Pool& pool);

}  // namespace tidemesh::os
