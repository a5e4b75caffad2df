#include "babel/liveness.hpp"

#include <algorithm>

#include "base/random.hpp"

namespace tidemesh::babel {
namespace {

constexpr uint32_t kFullSpeedKbps = 250;
constexpr Duration kVouchLifetime = 7s;
constexpr double kMostExtraProbes = 9;
constexpr int kLapseProbes = 50;

// A neighbour may well be several times later.
constexpr int kGracePerLateness = 8;
constexpr Duration kLongestGrace = 900ms;
constexpr int kGraceFading = 5;  // seconds, for each second of it
// This still gives one up within a second. If it has restarted unheard, it has forgotten its feasibility
// distances, and packets that are sent to it can loop until then.
constexpr Duration kMostGraceForProbes = 550ms;

}  // namespace

Timing Timing::for_rate(uint32_t kbps) {
  const uint32_t rate = std::clamp(kbps, kFullSpeedKbps / 5, kFullSpeedKbps);
  Timing timing;
  for (Duration* timer : {&timing.hello, &timing.silence, &timing.probe}) {
    *timer = *timer * kFullSpeedKbps / rate;
  }
  return timing;
}

void Lateness::on_late(Time now, Duration by) {
  grace_ = std::max(grace(now), std::min(kGracePerLateness * by, kLongestGrace));
  at_ = now;
}

Duration Lateness::grace(Time now) const { return std::max(grace_ - (now - at_) / kGraceFading, Duration{}); }

void Liveness::start(Time arrived) {
  started_ = heard_ = vouched_ = arrived;
  doubted_.reset();
  probes_ = 0;
}

void Liveness::on_heard(Time arrived) {
  heard_ = std::max(heard_, arrived);
  if (!doubted_ && !lapsed(arrived)) recover();
}

void Liveness::on_vouched(Time arrived) {
  vouched_ = arrived;
  near_misses_ *= 0.97;
  if (!doubted_) recover();
}

void Liveness::on_answer(Time asked, Time arrived) {
  // A probe from before this session may have waited through the neighbour's pause.
  const Duration sample = asked < started_ ? std::min(arrived - asked, timing_.silence) : arrived - asked;
  // Quick to rise and slow to fall, since a queue that was full may soon be full again.
  round_trip_ = round_trip_ ? std::max((*round_trip_ * 3 + sample) / 4, (*round_trip_ + sample) / 2) : sample;
  if (doubted_ && asked < std::chrono::floor<std::chrono::milliseconds>(*doubted_)) return;
  vouched_ = arrived;
  doubted_.reset();
  recover();
}

void Liveness::doubt(Time now) {
  if (!doubted_) doubted_ = now;
}

void Liveness::on_stall(Time now) {
  doubted_ = now;
  probes_ = 0;
}

bool Liveness::lapsed(Time now) const { return now >= vouched_ + kVouchLifetime; }

void Liveness::recover() {
  if (probes_ > 0) near_misses_ += ((probes_ > 1 ? 1 : 0) - near_misses_) / 8;
  probes_ = 0;
}

// A link that is congested or has no retries shows it by near misses, long before it fails five probes.
int Liveness::patience() const {
  return timing_.probes + static_cast<int>(std::min(near_misses_ * 24, kMostExtraProbes));
}

Liveness::Action Liveness::poll(Time now) {
  if (now < due()) return Action::none;
  // A neighbour that has stopped hearing us says so. One that is heard and says nothing is more likely
  // losing its IHUs, and our probes, to a full queue.
  const int limit =
      lapsed(now) && !doubted_ && now < heard_ + timing_.silence * 2 ? kLapseProbes : patience();
  if (probes_ >= limit) return Action::give_up;
  ++probes_;
  // At a fixed spacing, every probe may meet a steady flow's queue just as it is full.
  Random jitter(now.time_since_epoch().count());
  next_step_ = now + (probes_ < limit ? jitter.between(timing_.probe * 3 / 4, timing_.probe * 5 / 4)
                                      : std::max(timing_.probe, round_trip() * 5 / 4) +
                                            std::min(timing_.grace, kMostGraceForProbes));
  return Action::probe;
}

Time Liveness::due() const {
  if (probes_ > 0) return next_step_;
  return doubted_.value_or(std::min(heard_ + timing_.silence, vouched_ + kVouchLifetime));
}

}  // namespace tidemesh::babel
