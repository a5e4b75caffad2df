#pragma once

#include <deque>

#include "core/host.hpp"

namespace tidemesh::roaming {

// Copies of the frames that a router has just delivered. No radio says when a phone has left, so the last of
// them went to nobody, and they are sent after the phone when its handover comes. Each shell keeps one.
class ReplayBuffer {
 public:
  // Each frame counts for kOverhead more than its size.
  static constexpr size_t kMaxBytes = 256 * 1024;
  static constexpr size_t kOverhead = 64;
  static constexpr Duration kLifetime = 500ms;

  // `frame` is in whatever form the shell can send again.
  void add(Time delivered, Mac phone, Ipv4 address, Bytes frame);
  void expire(Time now);
  // Gives, oldest first, the frames that the phone may have missed, and forgets all of its frames. `heard` is
  // when this router last forwarded a packet from it.
  std::vector<Buffer> take(const Departure& departure, std::optional<Time> heard);

 private:
  struct Copy {
    Time delivered;
    Mac phone;
    Ipv4 address;
    Buffer frame;
  };

  void drop_oldest();

  std::deque<Copy> copies_;
  size_t bytes_ = 0;
};

}  // namespace tidemesh::roaming
