#include "babel/liveness.hpp"

#include <algorithm>

namespace tidemesh::babel {
namespace {

constexpr uint32_t kFullSpeedKbps = 250;
constexpr Duration kVouchLifetime = 7s;
constexpr Duration kNearMissFade = 10s;
constexpr int kMostProbes = 12;

}  // namespace

Timing Timing::for_rate(uint32_t kbps) {
  const uint32_t rate = std::clamp(kbps, kFullSpeedKbps / 5, kFullSpeedKbps);
  Timing timing;
  for (Duration* timer : {&timing.hello, &timing.silence, &timing.probe}) {
    *timer = *timer * kFullSpeedKbps / rate;
  }
  return timing;
}

void Liveness::start(Time arrived) {
  heard_ = vouched_ = arrived;
  doubted_.reset();
  probes_ = 0;
}

void Liveness::on_heard(Time arrived) {
  heard_ = std::max(heard_, arrived);
  if (!doubted_ && probes_ > 0) recover(arrived);
}

void Liveness::on_answer(Time asked, Time arrived) {
  const Duration sample = arrived - asked;
  // Quick to rise and slow to fall, since a queue that was full may soon be full again.
  round_trip_ = round_trip_ ? std::max((*round_trip_ * 3 + sample) / 4, (*round_trip_ + sample) / 2) : sample;
  if (doubted_ && asked < std::chrono::floor<std::chrono::milliseconds>(*doubted_)) return;
  vouched_ = arrived;
  doubted_.reset();
  recover(arrived);
}

void Liveness::doubt(Time now) {
  if (!doubted_) doubted_ = now;
}

void Liveness::on_stall(Time now) {
  doubted_ = now;
  probes_ = 0;
}

void Liveness::recover(Time now) {
  if (probes_ > near_miss_ - (now - near_miss_at_) / kNearMissFade) {
    near_miss_ = probes_;
    near_miss_at_ = now;
  }
  probes_ = 0;
}

// A link that is congested or has no retries shows it by near misses, long before it fails five probes.
int Liveness::patience(Time now) const {
  const int near_miss = near_miss_ - (now - near_miss_at_) / kNearMissFade;
  return std::min(timing_.probes + 2 * std::max(near_miss - 1, 0), kMostProbes);
}

Liveness::Action Liveness::poll(Time now) {
  if (now >= vouched_ + kVouchLifetime) doubt(now);
  if (now < due()) return Action::none;
  const int limit = patience(now);
  if (probes_ >= limit) return Action::give_up;
  ++probes_;
  next_step_ = now + std::max(timing_.probe, probes_ < limit ? round_trip() / 4 : round_trip() * 3 / 2);
  return Action::probe;
}

Time Liveness::due() const {
  if (probes_ > 0) return next_step_;
  return doubted_.value_or(heard_ + timing_.silence);
}

}  // namespace tidemesh::babel
