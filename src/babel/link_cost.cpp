#include "babel/link_cost.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tidemesh::babel {
namespace {

constexpr double kWindow = 256;  // Hellos
constexpr double kRecentWindow = 32;
constexpr double kSuddenSigmas = 4.5;
constexpr double kLeastSuddenChange = 0.1;
constexpr double kLatestWindow = 64;
constexpr double kNearlyDead = 0.3;
constexpr double kCollapseSigmas = 4;
constexpr double kEnoughSamples = 128;
constexpr int kLongestGap = 16;
constexpr double kSigmas = 3;
constexpr double kLeastChange = 0.05;
constexpr double kResidualWeight = 10;

constexpr Duration kFirstDamping = 10s;
constexpr Duration kFlapMemory = 60s;

// The chance that a unicast frame is lost after four tries.
double residual_loss(double delivery) {
  const double twice = (1 - delivery) * (1 - delivery);
  return twice * twice;
}

}  // namespace

double delivery_of(uint16_t rxcost) { return 256.0 / std::max<uint16_t>(rxcost, 256); }

// Retries hide moderate loss, so the root of ETX keeps paths short. Loss that retries do not hide is dear.
uint16_t link_cost(uint16_t rxcost, uint16_t txcost) {
  const double in = delivery_of(rxcost);
  const double out = delivery_of(txcost);
  const double penalty = 1 + kResidualWeight * (residual_loss(in) + residual_loss(out));
  const double cost = kMinCost * penalty / std::sqrt(in * out);
  // A link that is worse than poor loses so many packets that no call survives it, however short the path.
  const double excess = std::max(cost * cost / (kPoorCost * kPoorCost), 1.0);
  return std::lround(std::min<double>(cost * excess * excess, kMaxCost));
}

void HelloHistory::on_hello(uint16_t seqno) {
  const int gap = static_cast<int16_t>(seqno - expected_.value_or(seqno));
  if (gap < 0 && gap >= -kLongestGap) {
    // Only late: take back the loss that was counted for it.
    estimate_ = std::min(1.0, estimate_ + 1 / samples_);
    recent_ = std::min(1.0, recent_ + 1 / kRecentWindow);
    latest_ |= 1U << (-gap - 1);
    return;
  }
  for (int lost = std::min(gap, kLongestGap); lost > 0; --lost) sample(false);
  sample(true);
  expected_ = seqno + 1;

  const auto sigma = [&](double samples) { return std::sqrt(estimate_ * (1 - estimate_) / samples); };
  // The averages of a young link sink together, so they would take a minute to show that it has all but died.
  const double latest = std::popcount(latest_) / kLatestWindow;
  const bool collapsed =
      latest < kNearlyDead &&
      reported_ - latest >
          kCollapseSigmas * std::sqrt(reported_ * (1 - reported_) / kLatestWindow) + kLeastChange;
  if (collapsed) recent_ = latest;
  const bool sudden = collapsed || (samples_ >= kEnoughSamples &&
                                    std::abs(recent_ - estimate_) >
                                        kSuddenSigmas * sigma(2 * kRecentWindow) + kLeastSuddenChange);
  if (sudden) {
    estimate_ = recent_;
    samples_ = kFirstSamples;
  }
  const bool moved = std::abs(estimate_ - reported_) > kSigmas * sigma(samples_) + kLeastChange;
  // The first guess may stand unless it flatters the link, which catch-up would then overfill.
  if (samples_ < kEnoughSamples && reported_ - estimate_ > kLeastChange) rough_ = true;
  if (!sudden && !moved && !(rough_ && samples_ >= kEnoughSamples)) return;
  reported_ = estimate_;
  rough_ = samples_ < kEnoughSamples;
}

void HelloHistory::sample(bool arrived) {
  latest_ = latest_ << 1 | (arrived ? 1 : 0);
  samples_ = std::min(samples_ + 1, kWindow);
  estimate_ += ((arrived ? 1 : 0) - estimate_) / samples_;
  recent_ += ((arrived ? 1 : 0) - recent_) / kRecentWindow;
}

uint16_t HelloHistory::rxcost() const { return std::lround(256 / std::max(reported_, 0.01)); }

void FlapDamper::on_failure(Time now) {
  failures_ = now < forgiven_at_ ? std::min(failures_ + 1, 5) : 1;
  forgiven_at_ = now + kFlapMemory;
}

void FlapDamper::on_up(Time now) {
  if (failures_ < 2 || now >= forgiven_at_) return;
  damped_until_ = now + kFirstDamping * (1 << (failures_ - 2));
  forgiven_at_ = damped_until_ + kFlapMemory;
}

}  // namespace tidemesh::babel
