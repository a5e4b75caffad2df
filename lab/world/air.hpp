#pragma once

#include <deque>

#include "world/letter.hpp"
#include "world/transmitter.hpp"

namespace tidemesh::lab {

// The half-duplex channel that all links share if the scenario has `channel_kbps` (docs/lab.md).
//
// Neighbours hear each other at once, so one site keeps the whole district's air. Frames reach that site a
// lookahead late, and their arrivals are brought forward by as much.
class Air {
 public:
  static constexpr Duration kPreamble = 120us;
  static constexpr Duration kAcknowledgement = 60us;

  explicit Air(Site& site);

  void on(letters::Transmission& transmission);
  void on(letters::AirFree& free);
  // Once, at the end.
  void log_use();

 private:
  struct Waiting {
    Time since;
    Buffer frame;
  };
  // The frame that a radio has begun to send, with its fate on each of its links.
  struct Sending {
    Buffer frame;
    std::vector<Channel::Fate> fates;
    uint32_t attempts_left = 0;
  };
  struct Node {
    Transmitter links;
    std::vector<uint32_t> control_us;
    std::deque<Waiting> queue;  // holds no more than was offered in Channel::kQueue
    Sending sending;
    Time busy_until;
    Time control_until;
    Time last_sent;
    Time reminder;  // the latest AirFree that was posted for a frame that waits for its link
  };

  void try_to_send(RouterIndex router);
  void drop_overdue(Node& node) const;
  bool take_next(RouterIndex router);
  void attempt(RouterIndex router);
  void occupy(Node& node, Time until, bool control) const;

  Site& site_;
  std::vector<Node> nodes_;
  Time now_;  // never goes back, though in real time letters can come late
  std::vector<RouterIndex> contenders_;
};

}  // namespace tidemesh::lab
