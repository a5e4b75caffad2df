#include "world/channel.hpp"

#include <cmath>

namespace tidemesh::lab {

Duration airtime(size_t bytes, uint32_t kbps) { return Duration((bytes * 8000 + kbps - 1) / kbps); }

Channel::Fate Channel::send(Time now, const LinkSpec& link, size_t bytes, bool unicast, Random& random) {
  if (free_at_ - now > kQueue) return {};
  Fate fate;
  bool through = false;
  while (!through && fate.attempts < (unicast ? 1 + link.retries : 1)) {
    ++fate.attempts;
    through = link.up && !random.chance(link.loss[end_]);
  }
  free_at_ = std::max(free_at_, now) + fate.attempts * airtime(bytes, link.kbps);
  if (through) {
    fate.flight = link.delay + random.between(0us, link.jitter);
    fate.arrival = free_at_ + fate.flight;
  }
  fate.faded = !through && link.up && std::pow(link.loss[end_], fate.attempts) <= 0.5;
  return fate;
}

}  // namespace tidemesh::lab
