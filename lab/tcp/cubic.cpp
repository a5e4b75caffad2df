#include "tcp/cubic.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "tcp/segment.hpp"

namespace tidemesh::lab::tcp {
namespace {

constexpr double kBeta = 0.7;
constexpr double kC = 0.4;
constexpr double kAlpha = 3 * (1 - kBeta) / (1 + kBeta);
constexpr double kLeastWindowToJudge = 16;
constexpr uint32_t kSamplesToJudge = 8;

}  // namespace

void Cubic::on_rtt(Duration rtt, Duration least_rtt, uint32_t round) {
  if (window >= threshold_ || window < kLeastWindowToJudge) return;
  if (round != round_) std::tie(round_, samples_, round_rtt_) = std::tuple(round, 0, Duration::max());
  round_rtt_ = std::min(round_rtt_, rtt);
  if (++samples_ > kSamplesToJudge && round_rtt_ > least_rtt + std::clamp<Duration>(least_rtt / 8, 4ms, 16ms))
    threshold_ = window;
}

void Cubic::grow(Time now, uint32_t acknowledged, Duration least_rtt) {
  if (window >= kWindow) return;
  if (window < threshold_) {
    window = std::min(window + acknowledged, threshold_);
    return;
  }
  if (epoch_ == kNever) {
    epoch_ = now;
    origin_ = std::max(plateau_, window);
    seconds_to_origin_ = std::cbrt((origin_ - window) / kC);
    reno_window_ = window;
  }
  reno_window_ += kAlpha * acknowledged / window;
  const double past = (now + least_rtt - epoch_) / 1.0s - seconds_to_origin_;
  const double target = std::max(origin_ + kC * past * past * past, reno_window_);
  // Until the first loss Linux grows by at least 5% a round trip.
  window += acknowledged * std::clamp((target - window) / window, plateau_ == 0 ? 0.05 : 0.0, 0.5);
}

void Cubic::on_loss() {
  window = window_before_ = std::floor(window);
  threshold_before_ = threshold_;
  plateau_ = window < plateau_ ? std::floor(window * (1 + kBeta) / 2) : window;
  threshold_ = std::max(2.0, std::floor(window * kBeta));
  epoch_ = kNever;
}

void Cubic::on_timeout() {
  plateau_ = 0;
  epoch_ = kNever;
}

void Cubic::undo() {
  window = std::max(window, window_before_);
  threshold_ = std::max(threshold_, threshold_before_);
}

}  // namespace tidemesh::lab::tcp
