#include "mesh/load_meter.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace tidemesh::mesh {
namespace {

constexpr int kOverloadedPermille = 50;
constexpr int kFullPercent = 90;
// Any burst waits, so a wait shows a full link only if it is busy too.
constexpr int kBusyPercent = 50;
constexpr int kLongWaitMs = 20;
constexpr Duration kRoomMemory = 500ms;
// In phones that always want more.
constexpr double kFullCrowd = 0.75;
constexpr double kLargestCrowd = 1000;

template <typename Number>
Number ratio(double part, double whole, Number most = std::numeric_limits<Number>::max()) {
  return whole > 0 ? static_cast<Number>(std::min<double>(std::round(part / whole), most)) : 0;
}

}  // namespace

LinkLoad::State LinkLoad::state() const {
  if (dropped_permille >= kOverloadedPermille) return State::overloaded;
  return percent >= (wait_ms >= kLongWaitMs ? kBusyPercent : kFullPercent) ? State::full : State::clear;
}

LoadMeter::Sample LoadMeter::Sample::operator+(const Sample& other) const {
  return {span + other.span,       allowed + other.allowed, sent + other.sent,
          dropped + other.dropped, waited + other.waited,   share + other.share};
}

void LoadMeter::add(const Sample& sample) {
  total_ = total_ + sample;
  this_window_ = this_window_ + sample;
  if (this_window_.span >= kWindow) last_window_ = std::exchange(this_window_, {});
  if (sample.span <= 0s) return;
  const double weight = pace_ > 0 ? 1.0 * sample.span / (sample.span + kRoomMemory) : 1;
  const auto follow = [&](double& kbps, double bytes) {
    kbps += weight * (8000 * bytes / (sample.span / 1us) - kbps);
  };
  follow(pace_, sample.allowed);
  follow(sent_, sample.sent);
  // The kernel adds a silence to the share only at the next packet.
  follow(share_, std::clamp<double>(sample.share, sample.allowed - sample.sent, sample.allowed));
}

Room LoadMeter::room() const {
  if (pace_ <= 0) return {};
  const double crowd = sent_ / std::max(share_, pace_ / kLargestCrowd);
  return {ratio<uint32_t>(pace_, crowd + 1), crowd >= kFullCrowd};
}

LinkLoad LoadMeter::lately() const {
  const auto [span, allowed, sent, dropped, waited, share] = last_window_ + this_window_;
  return {.kbps = ratio<uint32_t>(8000.0 * sent, span / 1us),
          .percent = ratio<uint8_t>(100.0 * sent, allowed, 100),
          .wait_ms = ratio<uint16_t>(1000 * waited, sent),
          .dropped_permille = ratio<uint16_t>(1000.0 * dropped, sent + dropped)};
}

}  // namespace tidemesh::mesh
