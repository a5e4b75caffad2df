#include "mesh/pacer.hpp"

#include <cmath>
#include <utility>

namespace tidemesh::mesh {
namespace {

constexpr Duration kInterval = 50ms;
// Retries are random, so a link that is kept quite full still builds a queue.
constexpr double kFullest = 0.95;

// A link with less to carry is timed only now and then, to know its round trip with no queue.
constexpr Duration kQuietInterval = 250ms;
constexpr uint32_t kBytesPerEcho = 4000;

constexpr Duration kShortQueue = 8ms;
constexpr Duration kLongQueue = 20ms;
// Jitter or a late daemon can look like a long queue. Only a full one is believed against the configuration.
constexpr Duration kFullQueue = 50ms;
constexpr double kLeastOnDoubt = 0.85;
constexpr double kLeast = 1.0 / 8;
constexpr double kMost = 1e5;

// With less than this share going to phones there is no pace to find, and echoes would only fill the air.
constexpr double kIdle = 0.001;

constexpr double kLeastRise = 1.02;
constexpr Duration kHold = 2s;

// A clean hop costs 32. The toll rises fast and falls slowly, in each second, or routes would swing.
constexpr double kMostToll = 207;
constexpr double kTollRise = 60;
constexpr double kTollFall = 1;
constexpr int kTollStep = 16;
constexpr double kCatchingUp = 0.1;

uint32_t stamp_of(Time time) { return time.time_since_epoch() / 1us; }

}  // namespace

void Pacer::add(NeighbourId neighbour) {
  const NextHop hop = speaker_.next_hop(neighbour);
  Pace& pace = paces_[neighbour] = {.hop = hop, .seen = context_.host.forwarding().traffic(hop)};
  pace.seen_at = pace.dropped_at = pace.cut_at = pace.held_until = pace.echoed_at = context_.now;
  apply(neighbour, pace);
}

// What the configured rate comes to after retries.
double Pacer::bytes_per_second(NeighbourId neighbour) const {
  return context_.settings.link_kbps * 125.0 * std::max(speaker_.delivery(neighbour), 0.25);
}

void Pacer::apply(NeighbourId neighbour, Pace& pace) {
  double share = std::max(pace.capacity * kFullest - pace.control, pace.capacity / 4);
  // A queue that overflows drops the echoes too, so silence calls for a brake until one gets through.
  const int missing = pace.unanswered - pace.round_trip / kInterval - 2;
  if (missing > 0) {
    share = std::max(std::ldexp(std::min(share, pace.phones), -2 * missing), kLeast);
    pace.held_until = context_.now + kHold;
  }
  context_.host.forwarding().pace(pace.hop, 1e9 / (share * bytes_per_second(neighbour)));
}

void Pacer::look(NeighbourId neighbour, Pace& pace) {
  const Time now = context_.now;
  const double seconds = std::chrono::duration<double>(now - pace.seen_at).count();
  if (seconds == 0) return;
  const Traffic traffic = context_.host.forwarding().traffic(pace.hop);
  const Traffic before = std::exchange(pace.seen, traffic);
  const uint32_t passed = traffic.passed - before.passed;
  const auto follow = [&](double& share, double& seen, double spent) {
    share += ((spent - std::exchange(seen, spent)) / seconds - share) / 4;
  };
  pace.seen_at = now;
  const double latest = passed / seconds / bytes_per_second(neighbour);
  pace.phones = (pace.phones + latest) / 2;
  follow(pace.control, pace.control_seen, links_.spent(neighbour));
  follow(pace.bulk, pace.bulk_seen, links_.spent_on_bulk(neighbour));
  // A catch-up soon ends, and must not move routes.
  const bool overloaded = traffic.dropped - before.dropped > passed / 20 && pace.bulk < kCatchingUp;
  pace.toll = std::clamp(pace.toll + seconds * (overloaded ? kTollRise : -kTollFall), 0.0, kMostToll);
  speaker_.set_toll(neighbour, 2 * toll(neighbour));  // Babel's costs are twice the mesh's
  if (traffic.dropped != before.dropped) {
    pace.dropped_at = now;
    context_.count("mesh.paced_bytes_dropped", traffic.dropped - before.dropped);
  }
  apply(neighbour, pace);

  const bool busy = pace.dropped_at == now ||
                    std::max(pace.phones, latest) > std::min(pace.capacity, 1.0) / 2 ||
                    (pace.unanswered > 0 && pace.phones > kIdle);
  busy_ = busy_ || busy;
  pace.unechoed += passed;
  const bool enough = pace.unechoed >= kBytesPerEcho || (pace.round_trip == 0us && pace.unechoed > 0);
  if (!busy && (!enough || now < pace.echoed_at + kQuietInterval)) return;
  pace.echoed_at = now;
  pace.unechoed = 0;
  ++pace.unanswered;
  links_.send(neighbour, encode(Echo{stamp_of(now), traffic.queue}));
}

void Pacer::on_echo(NeighbourId neighbour, const Echo& echo) {
  links_.send(neighbour, encode(Echoed{echo.stamp, echo.queue}));
}

void Pacer::on_echoed(NeighbourId neighbour, const Echoed& echoed) {
  const Duration round_trip = 1us * (stamp_of(context_.now) - echoed.stamp);
  Pace& pace = paces_.at(neighbour);
  pace.round_trip = std::max(round_trip, 1us);
  adjust(pace, context_.now - round_trip, echoed.queue);
  pace.unanswered = (pace.echoed_at - context_.now + round_trip) / kInterval;
  apply(neighbour, pace);
}

void Pacer::adjust(Pace& pace, Time sent, Duration reckoned) {
  const Time now = context_.now;
  pace.empty_trip = std::min(pace.empty_trip, pace.round_trip);
  const Duration wait = pace.round_trip - pace.empty_trip;
  const double carried = std::min(pace.capacity, (pace.phones + pace.control) / kFullest);
  // With so little going out, a delay is the link's own, or is on the way back.
  const bool idle = carried <= kLeast;
  if (idle) pace.empty_trip += wait / 4;
  // At the right pace, the real queue is the one that the kernel reckons.
  const Duration latest = wait - reckoned;
  const Duration before = std::exchange(pace.excess, latest);
  const Duration queue = std::min(latest, before);
  if (queue > kLongQueue) {
    const bool draining = latest + kShortQueue < before;
    const double cut =
        queue > kFullQueue ? std::max(carried * 0.7, kLeast) : std::max(carried * 0.9, kLeastOnDoubt);
    if (sent < pace.cut_at || draining || idle || cut >= pace.capacity) return;
    if (now > pace.held_until) pace.ceiling = pace.capacity;
    pace.capacity = std::max(cut, pace.capacity / 2);
    pace.cut_at = now;
    pace.held_until = now + kHold;
    context_.count("mesh.pace_cuts");
  } else if (now > pace.held_until &&
             (pace.capacity < kLeastOnDoubt ||
              (wait < std::max(kShortQueue, reckoned / 2) && pace.dropped_at >= sent))) {
    // Well past the ceiling, the link is far faster than was thought.
    const double rise = std::clamp(pace.capacity / pace.ceiling - 0.5, kLeastRise, 2.0);
    pace.capacity = std::min(pace.capacity * rise, kMost);
  }
}

uint16_t Pacer::toll(NeighbourId neighbour) const {
  return static_cast<int>(paces_.at(neighbour).toll) / kTollStep * kTollStep;
}

Time Pacer::poll() {
  if (look_at_ <= context_.now) {
    look_at_ = context_.now + kInterval;
    busy_ = false;
    for (auto& [neighbour, pace] : paces_) look(neighbour, pace);
  }
  // A quiet router looks when it is awake anyway.
  return busy_ ? look_at_ : kNever;
}

}  // namespace tidemesh::mesh
