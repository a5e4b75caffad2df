#pragma once

#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace tidemesh::lab {

Duration airtime(size_t bytes, uint32_t kbps);

// One direction of one link.
class Channel {
 public:
  static constexpr Duration kQueue = 100ms;

  struct Fate {
    uint32_t attempts = 0;  // none if the queue was full
    Time arrival = kNever;
    bool faded = false;  // lost by chance, on a link that delivers most frames
    Duration flight{};   // the delay and jitter, which `arrival` includes
  };

  // `end` is the sender's place in LinkSpec::ends.
  explicit Channel(size_t end) : end_(end) {}

  size_t end() const { return end_; }
  Time free_at() const { return free_at_; }
  Fate send(Time now, const LinkSpec& link, size_t bytes, bool unicast, Random& random);

 private:
  size_t end_;
  Time free_at_;
};

}  // namespace tidemesh::lab
