#include "mesh/pacer.hpp"

#include <cmath>

#include "mesh/wire.hpp"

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
constexpr Duration kFullQueue = 60ms;
constexpr double kLeastOnDoubt = 0.85;
constexpr double kLeast = 1.0 / 8;
constexpr double kMost = 1e5;

constexpr double kLeastRise = 1.02;
constexpr Duration kHold = 2s;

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
  const Duration usual = pace.round_trips.empty() ? 0us : pace.round_trips.front();
  const int missing = pace.unanswered - usual / kInterval - 2;
  if (missing > 0) {
    share = std::max(std::ldexp(std::min(share, pace.phones), -missing), kLeast);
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
  const double control = links_.spent(neighbour);
  pace.seen_at = now;
  pace.phones = (pace.phones + passed / seconds / bytes_per_second(neighbour)) / 2;
  pace.control += ((control - std::exchange(pace.control_seen, control)) / seconds - pace.control) / 4;
  if (traffic.dropped != before.dropped) {
    pace.dropped_at = now;
    context_.count("mesh.paced_bytes_dropped", traffic.dropped - before.dropped);
  }
  apply(neighbour, pace);

  const bool busy =
      pace.dropped_at == now || pace.phones > std::min(pace.capacity, 1.0) / 2 || pace.unanswered > 0;
  busy_ = busy_ || busy;
  pace.unechoed += passed;
  const bool enough = pace.unechoed >= (pace.round_trips.empty() ? 1 : kBytesPerEcho);
  if (!busy && (!enough || now < pace.echoed_at + kQuietInterval)) return;
  pace.echoed_at = now;
  pace.unechoed = 0;
  ++pace.unanswered;
  links_.send(neighbour, begin(Message::echo).u32(stamp_of(now)).bytes());
}

bool Pacer::on_echo(NeighbourId neighbour, Reader& in) {
  const uint32_t stamp = in.u32();
  if (in.ok()) links_.send(neighbour, begin(Message::echoed).u32(stamp).bytes());
  return in.ok();
}

bool Pacer::on_echoed(NeighbourId neighbour, Reader& in) {
  const Duration round_trip = 1us * (stamp_of(context_.now) - in.u32());
  if (!in.ok()) return false;
  Pace& pace = paces_.at(neighbour);
  pace.round_trips.push_front(round_trip);
  if (pace.round_trips.size() > 1) adjust(pace, context_.now - round_trip);
  pace.unanswered = (pace.echoed_at - context_.now + round_trip) / kInterval;
  apply(neighbour, pace);
  return true;
}

void Pacer::adjust(Pace& pace, Time sent) {
  const Time now = context_.now;
  const Duration empty = std::ranges::min(pace.round_trips);
  const Duration latest = pace.round_trips[0] - empty;
  const Duration before = pace.round_trips[1] - empty;
  const Duration queue = std::min(latest, before);
  if (queue > kLongQueue) {
    const bool draining = latest + kShortQueue < before;
    const double carried = std::min(pace.capacity, (pace.phones + pace.control) / kFullest);
    const double cut =
        queue > kFullQueue ? std::max(carried * 0.7, kLeast) : std::max(carried * 0.9, kLeastOnDoubt);
    // With so little going out, the queue is on the way back.
    if (sent < pace.cut_at || draining || carried < kLeast || cut >= pace.capacity) return;
    if (now > pace.held_until) pace.ceiling = pace.capacity;
    pace.capacity = std::max(cut, pace.capacity / 2);
    pace.cut_at = now;
    pace.held_until = now + kHold;
    context_.count("mesh.pace_cuts");
  } else if (now > pace.held_until &&
             (pace.capacity < kLeastOnDoubt || (latest < kShortQueue && pace.dropped_at >= sent))) {
    // Well past the ceiling, the link is far faster than was thought.
    const double rise = std::clamp(pace.capacity / pace.ceiling - 0.5, kLeastRise, 2.0);
    pace.capacity = std::min(pace.capacity * rise, kMost);
  }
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
