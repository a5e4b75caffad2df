#pragma once

#include "world/channel.hpp"
#include "world/record.hpp"

namespace tidemesh::lab {

class Site;

// One router's outgoing links: what becomes of each frame on them, and how much they carried.
class Transmitter {
 public:
  struct Outlet {
    RouterIndex to;
    LinkIndex link;
    Channel channel;
    LinkUse use;
  };

  // `site` posts the frames that arrive, and its shard keeps the log.
  Transmitter(Site& site, RouterIndex router);

  std::span<Outlet> outlets() { return outlets_; }
  // All for a multicast frame, and otherwise one or none.
  std::span<Outlet> outlets_for(Bytes frame);

  // Spends the link's time on the frame, and draws its fate.
  Channel::Fate launch(Outlet& outlet, Bytes frame);
  // Counts the frame, and delivers it or logs its loss.
  void settle(Outlet& outlet, Bytes frame, const Channel::Fate& fate);
  // Once, at the end.
  void log_use();

 private:
  Site& site_;
  Random random_;
  std::vector<Outlet> outlets_;
};

// Anything but phones' traffic.
bool is_control(Bytes frame);

}  // namespace tidemesh::lab
