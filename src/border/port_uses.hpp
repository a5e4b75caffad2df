#pragma once

#include "border/port_blocks.hpp"

// What the kernel knows of who uses a border's public ports.
namespace tidemesh::os {

struct PortUse {
  enum class Kind : uint8_t {
    address,  // the border has `outer`, deals its blocks there, and notes any other use of them
    block,    // the kernel has dealt the block from `port` on to `inner`, which has lately sent a packet
    port      // any other use of one port; `inner` is `outer` for the border itself, or if it is not known
  };

  Kind kind{};
  Ipv4 outer;
  uint16_t port = 0;
  Ipv4 inner;
  uint64_t table = 0;  // for an address; one that is made anew has lost those notes
  auto operator<=>(const PortUse&) const = default;
};

struct PortUses {
  std::vector<PortUse> all;  // in order
  size_t phones_without_block = 0;
};

// It walks all connections, and throws if the kernel refuses.
PortUses read_port_uses(const Pool& pool);

}  // namespace tidemesh::os
