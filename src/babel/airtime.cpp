#include "babel/airtime.hpp"

#include <utility>

namespace tidemesh::babel {
namespace {

// Ethernet, IPv6, UDP, and Babel with one MAC.
constexpr size_t kFrameOverhead = 100;
// Waiting for the channel, the preamble and the acknowledgement.
constexpr Duration kFrameTime = 180us;

// The channel may be much slower than it is said to be.
constexpr double kLowestLevel = 0.25;
// For queues to drain, and for the Hellos that they lost to be missed, before a cut is judged.
constexpr Duration kCutSpacing = 700ms;
// Both are divided by the square of the number of routers, as the harm grows when they all overshoot. The
// first is the rise in a second of Hellos. The second is the level for when many fall silent at once.
constexpr double kRise = 700;
constexpr double kLevelInSilence = 2000;
constexpr Duration kLongestRise = 100ms;  // for one Hello

// A full channel loses Hellos, and everyone on it sees that alike. This is Page's CUSUM test for that.
constexpr double kToleratedLoss = 0.15;
constexpr double kMostExcess = 8;
// A longer gap is one link's outage.
constexpr int kLongestGap = 2;
constexpr double kHellosAveraged = 256;
// The usual loss must not learn an overload, so it rises slowly. This is the time for it to rise by 1.
constexpr Duration kUsualLossRise = 100s;

// With fewer neighbours, a bad link or two looks like a bad channel.
constexpr size_t kFewestNeighbours = 3;
// Silence from so many neighbours says more about the channel than about them.
constexpr size_t kManyOverdue = 8;

}  // namespace

std::chrono::duration<double> frame_time(uint32_t kbps, size_t bytes) {
  return kFrameTime + 8.0ms * (bytes + kFrameOverhead) / kbps;
}

void Airtime::configure(uint32_t kbps, size_t neighbours) {
  kbps_ = kbps;
  routers_ = neighbours + 1;
}

double Airtime::price(size_t bytes, double frames) const {
  return frames * frame_time(kbps_, bytes).count() * routers_ / level_;
}

void Airtime::spend(Time now, Use use, size_t bytes, double frames) {
  // In a merge a rooftop serves every neighbour at once, and the budgets of their links are limit enough.
  if (use == Use::bulk && level_ == kHighestLevel) return;
  buckets_.at(static_cast<size_t>(use)).spend(now, price(bytes, frames));
}

bool Airtime::on_hello(Time now, int missed) {
  const double lost = std::clamp(missed, 0, kLongestGap);
  const double surprise = lost - (lost + 1) * usual_loss_;
  const Duration waited = std::min<Duration>(now - std::exchange(last_hello_, now), 1s);
  loss_ += (lost - (lost + 1) * loss_) / kHellosAveraged;
  usual_loss_ = std::min(loss_, usual_loss_ + 1.0 * waited / kUsualLossRise);
  if (now < cut_at_ + kCutSpacing) return false;
  excess_ =
      neighbours() > kFewestNeighbours ? std::max(excess_ + surprise - (lost + 1) * kToleratedLoss, 0.0) : 0;
  const double rise = kRise * std::min(waited, kLongestRise) / 1s / (routers_ * routers_);
  if (excess_ < kMostExcess / 2) level_ = std::min(level_ * (1 + rise), kHighestLevel);
  if (excess_ < kMostExcess) return false;
  level_ = std::clamp(level_ / 2, kLowestLevel, 1.0);
  excess_ = 0;
  cut_at_ = now;
  return true;
}

bool Airtime::on_overdue(size_t links, size_t up) {
  jammed_ = links >= kManyOverdue && links > up * 3 / 4;
  const double level = std::max(kLevelInSilence / (routers_ * routers_), 1.0);
  if (links < kManyOverdue || level_ <= level) return false;
  level_ = level;
  return true;
}

}  // namespace tidemesh::babel
