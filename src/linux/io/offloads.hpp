#pragma once

#include <cstdint>

namespace tidemesh::os {

// The kernel's virtio_net_hdr, whose own header is not valid C++. With PACKET_VNET_HDR it comes before each
// frame, and says what work was left to the hardware. Without it, a packet whose checksum was never finished
// could not be sent again.
struct Offloads {
  uint8_t flags;
  uint8_t gso_type;
  uint16_t header_length;
  uint16_t gso_size;
  uint16_t checksum_start;
  uint16_t checksum_offset;
};

}  // namespace tidemesh::os
