#pragma once

#include "linux/kernel/netlink.hpp"

namespace tidemesh::os {

// An 802.11s radio searches for a path to a peer that it has not used for 5 s, even if no node forwards. Two
// searches at once, as at a roam, hold packets for up to half a second.
class MeshPoints {
 public:
  // False for any other kind of interface, and for one whose own forwarding is on.
  bool searches_needlessly(int link);
  // The opposite of iw's mesh_nolearn. Gives 0 or an errno.
  int set_searching(int link, bool searches);

 private:
  std::optional<Request> request(uint8_t command, int link);

  Netlink netlink_{0, NETLINK_GENERIC};
};

}  // namespace tidemesh::os
