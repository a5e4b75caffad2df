#include "linux/uplink_verdict.hpp"

namespace tidemesh::os {
namespace {

constexpr uint32_t kMisses = 4;
constexpr uint32_t kMostMisses = 32;
// After a failure, so that a flapping upstream does not draw the traffic back each time.
constexpr uint32_t kSuccessesToReturn = 8;

}  // namespace

// The median, because one long gap is an outage and not a habit.
uint32_t UplinkVerdict::patience() const {
  auto sorted = gaps_;
  std::ranges::sort(sorted);
  return std::clamp(2 * sorted[sorted.size() / 2] + 1, kMisses, kMostMisses);
}

void UplinkVerdict::on_round(bool routed) {
  const bool missing = silent_ >= patience();
  silent_ = routed ? std::min(silent_ + 1, kMostMisses) : 0;
  since_echo_ = std::min(since_echo_ + 1, kMostMisses);
  if (routed && !missing) return;
  if (state_ == Upstream::working) successes_needed_ = kSuccessesToReturn;
  successes_ = 0;
  state_ = routed ? Upstream::doubtful : Upstream::down;
}

void UplinkVerdict::on_echo() {
  if (since_echo_ == 0) return;
  std::shift_left(gaps_.begin(), gaps_.end(), 1);
  gaps_.back() = since_echo_;
  since_echo_ = 0;
  on_proof();
}

void UplinkVerdict::on_proof() {
  if (silent_ == 0) return;
  silent_ = 0;
  if (state_ != Upstream::working && ++successes_ >= successes_needed_) state_ = Upstream::working;
}

}  // namespace tidemesh::os
