#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "world/datagram.hpp"
#include "world/transmitter.hpp"

namespace tidemesh::lab {

class Site;

// A router's mesh side: its outgoing links, and a watch for probes that come round again.
class Radio {
 public:
  explicit Radio(Site& site);

  void transmit(Bytes frame);
  void on_crossing(LinkIndex link, Packet packet, const Datagram& datagram);
  // Once, at the end.
  void log_use();

 private:
  struct Crossing {
    Time at;
    uint16_t version = 0;  // of its stamp
    bool repeated = false;
  };

  Site& site_;
  std::optional<Transmitter> links_;  // unless the Air has them
  // When each probe last came over each link. One is forgotten after one to two turns.
  boost::unordered_flat_map<uint64_t, Crossing> crossings_;
  boost::unordered_flat_map<uint64_t, Crossing> older_crossings_;
  Time turn_at_;
  std::map<Ipv4, size_t> loops_;  // the latest for each address, in the shard's log
};

}  // namespace tidemesh::lab
