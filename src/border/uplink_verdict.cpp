#include "border/uplink_verdict.hpp"

namespace tidemesh::os {
namespace {

constexpr uint32_t kMisses = 4;
constexpr uint32_t kSilence = 12;
constexpr uint32_t kMostMisses = 32;
// After a failure, so that a flapping upstream does not draw the traffic back each time.
constexpr uint32_t kProbation = 8;

}  // namespace

// The median, because one long gap is an outage and not a habit.
uint32_t UplinkVerdict::patience() const {
  if (gaps_.empty()) return kMisses;
  std::vector<uint32_t> sorted(gaps_.begin(), gaps_.end());
  std::ranges::sort(sorted);
  return std::clamp(2 * sorted[(sorted.size() - 1) / 2] + 1, kMisses, kMostMisses);
}

void UplinkVerdict::on_round(bool routed, bool pinged) {
  const auto count = [](uint32_t rounds) { return std::min(rounds + 1, kMostMisses); };
  const bool missing = unproven_ >= (pinged ? patience() : kMostMisses);
  routed_ = routed ? count(routed_) : 0;
  unproven_ = routed ? count(unproven_) : 0;
  if (unheard_) unheard_ = count(*unheard_);
  since_echo_ = routed && since_echo_ ? std::optional(count(*since_echo_)) : std::nullopt;
  alive_ = routed && !missing && alive_ != 0 ? count(alive_) : 0;
  if (routed && !missing && state_ != Upstream::down) return;
  if (state_ == Upstream::working) probation_ = kProbation;
  // With a route it is in use at once, as a last resort, since phones' replies can prove no uplink that is
  // not.
  state_ = routed ? Upstream::doubtful : Upstream::down;
}

void UplinkVerdict::on_echo() {
  unheard_ = 0;
  if (since_echo_ == 0U) return;
  if (since_echo_) gaps_.push_back(*since_echo_);
  since_echo_ = 0;
  on_proof();
}

void UplinkVerdict::on_proof() {
  if (unheard_) unheard_ = 0;
  if (unproven_ == 0) return;
  unproven_ = 0;
  alive_ = std::max(alive_, 1U);
  if (alive_ >= probation_) state_ = Upstream::working;
}

bool UplinkVerdict::silent() const { return state_ == Upstream::doubtful && unheard_ > kSilence; }

bool UplinkVerdict::on_trial() const { return state_ != Upstream::working && routed_ < kMostMisses; }

}  // namespace tidemesh::os
