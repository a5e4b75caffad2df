#include "sim/frame.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>

#include <boost/endian/conversion.hpp>

namespace tidemesh::lab {

void Frame::arrive(uint32_t interface) {
  ifindex = ingress_ifindex = interface;
  pkt_type = bytes.at(0) % 2 != 0 ? PACKET_MULTICAST : PACKET_HOST;
  read_type();
}

void Frame::read_type() {
  const uint16_t type = bytes.at(ETH_HLEN - 2) << 8 | bytes.at(ETH_HLEN - 1);
  protocol = boost::endian::native_to_big<uint16_t>(type < ETH_P_802_3_MIN ? ETH_P_802_2 : type);
}

}  // namespace tidemesh::lab
