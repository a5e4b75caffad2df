#pragma once

#include "tcp/segment.hpp"

namespace tidemesh::lab::tcp {

// The phone's end, which acknowledges as Linux does. Its members are public so that it can travel.
struct Receiver {
  static constexpr uint32_t kQuickAcks = 16;

  // Returns how many segments it lets through in order. `marked` is a router's mark of congestion.
  uint32_t on_data(Time now, const Segment& segment, bool marked = false);
  // Call it once `ack_due` has come.
  Segment acknowledge(Time now);

  Time ack_due = kNever;
  uint32_t next = 0;
  std::vector<uint32_t> ahead;  // in order, and within kWindow of `next`
  uint32_t latest = 0;
  bool latest_was_duplicate = false;
  uint32_t acknowledged = 0;
  uint32_t quick_acks = kQuickAcks;
  uint32_t echo = 0;
  bool congested = false;  // until the sender says that it has slowed down
};

}  // namespace tidemesh::lab::tcp
