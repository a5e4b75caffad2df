#include "babel/airtime.hpp"

namespace tidemesh::babel {
namespace {

// Ethernet, IPv6, UDP, and Babel with one MAC.
constexpr size_t kFrameOverhead = 100;
// Waiting for the channel, the preamble and the acknowledgement.
constexpr Duration kFrameTime = 180us;

// Multiples of the fair share. The highest lets a router with six neighbours serve several catch-ups at once.
constexpr double kHighestLevel = 64;
// The channel may be much slower than it is said to be.
constexpr double kLowestLevel = 0.25;
// For queues to drain, before a cut is judged.
constexpr Duration kCutSpacing = 300ms;
// The more routers there are, the more harm it does when they all overshoot, and the later that shows. This
// is multiplied by the square of their number.
constexpr std::chrono::duration<double> kRecovery = 4ms;

// Silence from so many neighbours, or from over half of them, says more about the channel than about them.
constexpr size_t kFewestSilent = 3;
constexpr size_t kManySilent = 5;
// A router in a crowd asks seldom, and so must remember longer.
constexpr Duration kRememberedPerRouter = 60ms;

}  // namespace

std::chrono::duration<double> frame_time(uint32_t kbps, size_t bytes) {
  return kFrameTime + 8.0ms * (bytes + kFrameOverhead) / kbps;
}

void Airtime::configure(uint32_t kbps, size_t neighbours) {
  kbps_ = kbps;
  routers_ = neighbours + 1;
}

double Airtime::level(Time now) const {
  if (cut_to_ == 0) return kHighestLevel;
  const double rounds = (now - cut_at_) / (kRecovery * routers_ * routers_);
  return std::min(cut_to_ * (1 + rounds * rounds), kHighestLevel);
}

bool Airtime::congested(Time now) const { return level(now) < kHighestLevel / 4; }

void Airtime::spend(Time now, Use use, size_t bytes, double frames) {
  const double seconds = frames * frame_time(kbps_, bytes).count();
  buckets_.at(static_cast<size_t>(use)).spend(now, seconds * routers_ / level(now));
}

bool Airtime::on_unanswered(Time now, uint8_t neighbour) {
  if (now < cut_at_ + kCutSpacing) return false;
  std::erase_if(unanswered_, [&](const auto& entry) {
    return entry.first == neighbour || now - entry.second > kRememberedPerRouter * routers_;
  });
  unanswered_.emplace_back(neighbour, now);
  if (unanswered_.size() < std::clamp((routers_ + 1) / 2, kFewestSilent, kManySilent)) return false;
  unanswered_.clear();
  cut_to_ = std::clamp(level(now) / 2, kLowestLevel, 1.0);
  cut_at_ = now;
  return true;
}

}  // namespace tidemesh::babel
