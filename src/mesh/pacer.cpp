#include "mesh/pacer.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidemesh::mesh {
namespace {

constexpr Duration kInterval = 50ms;

// A link with less to carry is timed only now and then, to know its delay with no queue.
constexpr Duration kQuietInterval = 250ms;
constexpr uint32_t kBytesPerEcho = 10000;
constexpr size_t kMostUnanswered = 64;
constexpr size_t kFewUnanswered = 3;
constexpr size_t kChoked = 16;
constexpr Duration kLongTrip = 1s;
// With less than this share going to phones there is no pace to find, and echoes would only fill the air.
constexpr double kIdle = 0.001;
// Two crystals differ by less than one part in this many.
constexpr int kClockDrift = 5000;

// About one full frame at 2 Mbit/s.
constexpr Duration kTarget = 5ms;
// Jitter looks like a queue. Only a longer wait takes the pace below this share of the configured rate.
constexpr double kLeastOnDoubt = 0.85;
constexpr Duration kLongQueue = 20ms;
constexpr Duration kFullQueue = 50ms;
// Only a full queue takes it below this one. But a link of under kVerySlowKbps, whose every frame looks like
// a queue, is paced by the rules for a light load at any share.
constexpr double kLightShare = 1.0 / 8;
constexpr double kVerySlowKbps = 250;
// In bytes a second. The routers' own messages would fill a slower link.
constexpr double kSlowestLink = 2000;
// A link that has slowed fails this soon after it comes back, or after a cut. One that only faded does not.
constexpr Duration kRelapse = 3s;
constexpr double kFrameBytes = 1500;
constexpr double kMost = 1e5;

constexpr double kGain = 0.005;
constexpr double kLowRise = 4;
constexpr double kLowFall = 6;
constexpr Duration kPrompt = 1500us;
// So many echoes in a row seldom find a full link free.
constexpr int kSurelyFaster = 4;
constexpr int kMostDoublings = 7;
// Flows that want more soon use a higher pace, so one that is this far above them shows nothing.
constexpr double kMostAboveUse = 8;
constexpr double kMostRise = kGain * (1 << kMostDoublings);
// Each change of pace is a system call. A link that is not busy needs no exact one.
constexpr double kFineStep = 0.01;
constexpr double kCoarseStep = 0.1;

// A clean hop costs 32. The toll rises fast and falls slowly, in each second, or routes would swing.
constexpr double kMostToll = 207;
constexpr double kTollRise = 60;
constexpr double kTollFall = 1;
constexpr int kTollStep = 16;
// A few downloads wait less than this, and moving their routes costs them more than it gains.
constexpr Duration kTolledWait = 300ms;
constexpr double kCatchingUp = 0.1;

uint32_t stamp_of(Time time) { return time.time_since_epoch() / 1us; }

}  // namespace

void Pacer::restore(const Preserved& preserved) {
  for (const Preserved::Pace& pace : preserved.paces) earlier_.push_back({pace});
}

void Pacer::add(NeighbourId neighbour, RouterId id) {
  const NextHop hop = speaker_.next_hop(neighbour);
  Pace& pace = paces_[neighbour] = {.id = id, .hop = hop, .seen = context_.host.forwarding().traffic(hop)};
  pace.light = light_share();
  pace.up_at = pace.seen_at = pace.cut_at = pace.echoed_at = context_.now;
  const auto same_link = [&](const Earlier& each) {
    return each.interface == hop.interface && id.continues(each.neighbour);
  };
  if (const auto found = std::ranges::find_if(earlier_, same_link); found != earlier_.end()) {
    // The configured rate would at once overfill a very slow link again.
    if (found->capacity > pace.capacity || (found->capacity > 0 && found->capacity < pace.light))
      pace.capacity = std::min<double>(found->capacity, kMost);
    pace.base = found->base;
    earlier_.erase(found);
  }
  apply(neighbour, pace);
}

void Pacer::remove(NeighbourId neighbour) {
  if (earlier_.size() >= babel::kMaxNeighbours) earlier_.erase(earlier_.begin());
  Pace& pace = paces_.at(neighbour);
  pace.heard_at = speaker_.heard(neighbour);
  if (pace.stifled()) {
    // Packets still follow their trails, and would keep the queue too full for the link to come back.
    context_.host.forwarding().pace(pace.hop, std::lround(1e9 / kSlowestLink));
    if (pace.cut_at > context_.now - kRelapse)
      pace.capacity = std::max(std::min(pace.capacity, pace.light) / 2, pace.least());
  }
  earlier_.push_back({pace.preserved(), pace.base});
  paces_.erase(neighbour);
}

// Echoes would otherwise take much of a thin link.
Duration Pacer::usual_interval() const { return std::max(kInterval, links_.least_gap()); }

// A link that has no queue while its pace holds phones back has room for them, and the pace rises only with
// each.
Duration Pacer::interval(const Pace& pace) const {
  const bool rising = pace.prompt_echoes > 0 && pace.limited_at > context_.now - usual_interval() - kInterval;
  if (rising) return kInterval;
  return std::max({usual_interval(), pace.least_gap,
                   pace.capacity < pace.light ? pace.frame_time(pace.capacity) / 2 : Duration{}});
}

// On a long link an echo is always on its way, and a daemon that is late has said nothing else either.
bool Pacer::misses_answer(NeighbourId neighbour, const Pace& pace) const {
  if (pace.unanswered.empty()) return false;
  const Duration trip = std::max(links_.round_trip(neighbour).smoothed(), pace.trip);
  return pace.wait > kFullQueue || pace.heard_at > pace.unanswered.front().stamped + trip + kLongQueue;
}

// What the configured rate comes to after retries.
double Pacer::bytes_per_second(NeighbourId neighbour) const {
  return context_.settings.link_kbps * 125.0 * std::max(speaker_.delivery(neighbour), 0.25);
}

double Pacer::light_share() const {
  return std::max(kLightShare, kVerySlowKbps / context_.settings.link_kbps);
}

void Pacer::Pace::follow_backlog(const Echoed& echoed, bool lost) {
  if (wait <= kFullQueue) backlog = {.first = echoed};
  backlog.overflowed |= lost;
  const Echoed& first = backlog.first;
  const uint32_t span_us = echoed.arrived + echoed.kept - first.arrived - first.kept;
  if (backlog.overflowed && span_us != 0)
    backlog.delivered = 1e6 * (echoed.received - first.received) / span_us;
}

double Pacer::Pace::least() const { return std::min(light, kSlowestLink / bytes_per_second); }

Duration Pacer::Pace::frame_time(double share) const {
  return 1us * std::lround(1e6 * kFrameBytes / (std::max(share, least()) * bytes_per_second));
}

// A daemon that speaks would answer too, so the echoes are not reaching it. Before the first answer, the link
// may only be long.
bool Pacer::Pace::stifled() const {
  const Duration patience = least_echo_trip == Duration::max() ? kLongTrip : 3 * kInterval;
  return unanswered.size() > kFewUnanswered &&
         heard_at > std::max(base.at, unanswered.front().stamped) + patience;
}

// On a very slow link an echo waits for half a frame even with no queue.
Duration Pacer::Pace::aim() const {
  if (capacity < light) return std::max(kLongQueue, frame_time(phones) / 2);
  return capacity < kLeastOnDoubt ? kLongQueue : kTarget;
}

void Pacer::apply(NeighbourId neighbour, Pace& pace) {
  pace.bytes_per_second = bytes_per_second(neighbour);
  pace.light = light_share();
  if (!pace.unanswered.empty()) pace.heard_at = speaker_.heard(neighbour);
  double share = std::max({pace.capacity - pace.control, pace.capacity / 4, pace.least()});
  // A queue that overflows drops the echoes too. But silence after a short wait is only a late daemon.
  if (pace.stifled() || (pace.wait > kFullQueue && pace.unanswered.size() > 3 && !pace.plateau.lossless())) {
    // Even a light load may be more than this link carries.
    const double least = std::max(std::min(share, pace.light) / (pace.stifled() ? 4 : 1), pace.least());
    share = std::max(std::ldexp(share, 3 - static_cast<int>(pace.unanswered.size())), least);
  }
  const double wanted = std::max(1e9 / (share * pace.bytes_per_second), 1.0);
  const double step = pace.limited_at > context_.now - kQuietInterval ? kFineStep : kCoarseStep;
  if (std::abs(wanted - pace.ns_per_byte) < step * wanted) return;
  pace.ns_per_byte = wanted;
  context_.host.forwarding().pace(pace.hop, std::lround(wanted));
  context_.host.forwarding().preserve_pace(neighbour, pace.preserved());
}

void Pacer::measure(Pace& pace, const Traffic& traffic) const {
  const Duration span = context_.now - pace.seen_at;
  const uint32_t sent = traffic.passed - pace.seen.passed;
  const Duration in_radio = pace.base.at > context_.now - 2 * kQuietInterval ? pace.wait : 0s;
  const double allowed = span / 1ns / pace.ns_per_byte;
  pace.allowed += allowed;
  pace.meter.add({.span = span,
                  .allowed = allowed,
                  .sent = sent,
                  .dropped = traffic.dropped - pace.seen.dropped,
                  .waited = (traffic.waited - pace.seen.waited) / 100.0 + sent * 1e-6 * (in_radio / 1us),
                  .share = traffic.share - pace.seen.share});
}

void Pacer::look(NeighbourId neighbour, Pace& pace) {
  const Time now = context_.now;
  const double seconds = std::chrono::duration<double>(now - pace.seen_at).count();
  if (seconds == 0) return;
  const Traffic traffic = context_.host.forwarding().traffic(pace.hop);
  measure(pace, traffic);
  const Traffic before = std::exchange(pace.seen, traffic);
  const uint32_t passed = traffic.passed - before.passed;
  const auto follow = [&](double& share, double& seen, double spent) {
    share += ((spent - std::exchange(seen, spent)) / seconds - share) / 4;
  };
  pace.seen_at = now;
  pace.least_trip = std::min(pace.least_trip, links_.round_trip(neighbour).smoothed());
  const double latest = passed / seconds / bytes_per_second(neighbour);
  pace.phones = (pace.phones + latest) / 2;
  follow(pace.control, pace.control_seen, links_.spent(neighbour));
  follow(pace.bulk, pace.bulk_seen, links_.spent_on_bulk(neighbour));
  // A catch-up soon ends, and must not move routes.
  const bool slow = 10ms * (traffic.waited - before.waited) > kTolledWait * passed;
  const bool overloaded = (slow || traffic.dropped - before.dropped > passed / 20) && pace.bulk < kCatchingUp;
  pace.toll = std::clamp(pace.toll + seconds * (overloaded ? kTollRise : -kTollFall), 0.0, kMostToll);
  speaker_.set_toll(neighbour, 2 * toll(neighbour));  // Babel's costs are twice the mesh's
  context_.count("mesh.paced_bytes_dropped", traffic.dropped - before.dropped);
  pace.least_gap = links_.least_gap(neighbour);
  const bool loaded = std::max(pace.phones, latest) > std::min(pace.capacity, 1.0) / 2;
  // Any burst waits a little. Only a pace that is nearly all used, or that drops, holds phones back.
  const bool used = std::max(pace.phones, latest) + pace.control > 0.8 * pace.capacity;
  if ((traffic.queued != before.queued && used) || traffic.dropped != before.dropped) pace.limited_at = now;
  if (pace.stifled() && pace.unanswered.size() >= kChoked && now >= pace.cut_at + kQuietInterval)
    choke(neighbour, pace);
  apply(neighbour, pace);

  const bool missed = misses_answer(neighbour, pace);
  const bool busy = loaded || traffic.dropped != before.dropped || (missed && pace.phones > kIdle) ||
                    pace.least_gap > usual_interval();
  busy_ = busy_ || busy;
  pace.unechoed += passed;
  const bool enough = pace.unechoed >= kBytesPerEcho || (!pace.base.delay && pace.unechoed > 0);
  if (!busy && (!enough || now < pace.echoed_at + kQuietInterval)) return;
  // More echoes would only be more work for a daemon that is late.
  if (pace.unanswered.size() <= kFewUnanswered || now < pace.heard_at + kQuietInterval) echo(neighbour, pace);
}

// A link that had only faded would be down by now, so this one's queue drops every echo.
void Pacer::choke(NeighbourId neighbour, Pace& pace) {
  pace.capacity = std::max(std::min(pace.capacity, pace.light) / 2, pace.least());
  pace.cut_at = context_.now;
  links_.on_full_queue(neighbour, context_.now, pace.control);
  context_.count("mesh.pace_cuts");
}

void Pacer::echo(NeighbourId neighbour, Pace& pace) {
  if (pace.unechoed > 0 && !links_.thin(neighbour)) speaker_.on_carried(neighbour);
  pace.echoed_at = context_.now;
  pace.unechoed = 0;
  if (pace.unanswered.size() == kMostUnanswered) pace.unanswered.erase(pace.unanswered.begin());
  pace.unanswered.push_back({context_.now, std::nullopt, pace.allowed, pace.seen.passed});
  links_.send(neighbour, encode(Echo{stamp_of(context_.now)}));
  echoed_ = true;
}

void Pacer::on_sent(Time left) {
  if (!std::exchange(echoed_, false)) return;
  for (auto& [neighbour, pace] : paces_) {
    if (!pace.unanswered.empty() && !pace.unanswered.back().left) pace.unanswered.back().left = left;
  }
}

void Pacer::on_echo(NeighbourId neighbour, const Echo& echo) {
  const uint32_t arrived = stamp_of(context_.arrived);
  const uint32_t received = context_.host.forwarding().traffic(speaker_.next_hop(neighbour)).received;
  links_.send(neighbour, encode(Echoed{echo.sent, arrived, stamp_of(context_.now) - arrived, received}));
}

void Pacer::on_echoed(NeighbourId neighbour, const Echoed& echoed) {
  const Time sent = context_.now - 1us * (stamp_of(context_.now) - echoed.sent);
  Pace& pace = paces_.at(neighbour);
  if (sent < pace.up_at) return;
  Duration held = 0s;
  size_t missing = 0;
  std::optional<SentEcho> asked;
  if (const auto echo = std::ranges::find(pace.unanswered, sent, &SentEcho::stamped);
      echo != pace.unanswered.end()) {
    asked = *echo;
    held = echo->left.value_or(sent) - sent;
    missing = echo - pace.unanswered.begin();
    pace.unanswered.erase(pace.unanswered.begin(), echo + 1);
  }
  const bool lost = missing > 0;
  Duration wait = wait_of(pace, echoed, lost);
  if (asked) wait = less_own_delay(pace, {sent, asked->allowed, asked->passed, echoed.received, wait});
  pace.follow_backlog(echoed, lost);
  // A queue that drops echoes is full. If there was one already when the link was first timed, most of it
  // shows only in round trips. It shows in every one, unlike a stall or a queue on the way back, so one
  // alone shows nothing.
  const bool first = pace.least_echo_trip == Duration::max();
  const Duration trip = context_.arrived - sent - 1us * echoed.kept - std::max(wait, held);
  pace.least_echo_trip = std::min(pace.least_echo_trip, trip);
  pace.trip = trip;
  const bool overflows = lost && !first && pace.least_echo_trip - kFullQueue > pace.least_trip;
  // The daemon's own delay is no queue. But it may have come after the echo left, so a wait that it could
  // account for shows nothing.
  const Duration aim = pace.aim();
  if (overflows) {
    pace.wait = kFullQueue + kTarget;
    adjust(pace, sent, std::max(wait - held, pace.wait), missing);
  } else if (wait <= aim) {
    adjust(pace, sent, wait, missing);
  } else if (wait - held > aim) {
    adjust(pace, sent, wait - held, missing);
  }
  // No pace can empty a queue that the routers' own messages keep full.
  if (lost && trip + wait - kFullQueue > pace.least_trip && pace.phones < pace.control)
    links_.on_full_queue(neighbour, sent, pace.control);
  apply(neighbour, pace);
}

// The neighbour's kernel dates the arrival, so neither a late daemon nor a queue on the way back counts.
Duration Pacer::wait_of(Pace& pace, const Echoed& echoed, bool lost) const {
  Base& base = pace.base;
  const uint32_t delay = echoed.arrived - echoed.sent;
  const Duration drift = (context_.now - std::exchange(base.at, context_.now)) / kClockDrift;
  const Duration over = std::max(1us * static_cast<int32_t>(delay - base.delay.value_or(delay)) - drift, 0us);
  const bool steady = std::chrono::abs(over - base.over) < kTarget;
  if (std::max(over, base.over) <= kFullQueue)
    base.step += (std::chrono::abs(over - base.over) - base.step) / 16;
  const bool draining = over + kTarget < std::exchange(base.over, over);
  base.delay = delay - over / 1us;
  base.excused = std::min(base.excused, over);
  // A delay that outlasts so light a load is the link's own, unless a queue overflows.
  if (pace.carried() <= pace.light) {
    // So few frames pass in one look that `phones` often reads far too low.
    const double load = pace.limited_at > context_.now - kQuietInterval ? pace.capacity : pace.phones;
    if (lost && over > kFullQueue) {
      base.excused = 0s;
    } else if (!draining && over <= std::max(kFullQueue, pace.frame_time(load))) {
      base.excused += (over - base.excused) / (steady && over > kFullQueue ? 1 : 4);
    }
  }
  return over - base.excused;
}

Duration Pacer::less_own_delay(Pace& pace, const Plateau::Sample& sample) const {
  // Even jitter spans three of its usual steps.
  const Duration jitter = std::clamp<Duration>(3 * pace.base.step - Plateau::kLevel, 0s, kFullQueue / 2);
  if (pace.wait <= kFullQueue && !pace.plateau.begun()) pace.unqueued = pace.capacity;
  const bool is_long = sample.wait > kFullQueue - (pace.plateau.begun() ? jitter : 0s);
  if (is_long && !pace.plateau.add(sample, jitter)) return sample.wait;
  pace.plateau = {};
  if (!is_long) return sample.wait;
  pace.base.excused = pace.base.over;
  pace.capacity = std::max(pace.capacity, pace.unqueued);
  return 0s;
}

void Pacer::adjust(Pace& pace, Time sent, Duration wait, size_t lost) {
  const Duration before = std::exchange(pace.wait, wait);
  const double carried = pace.carried();
  if (wait > kFullQueue && before <= kFullQueue && carried > pace.light) pace.ceiling = carried;
  // Only a queue that overflows both drops a run of echoes and holds up the next, so that needs no second
  // sign.
  const bool overflows = lost >= kFewUnanswered && wait > kFullQueue;
  if (overflows || std::min(wait, before) > kFullQueue) {
    const bool draining = !overflows && wait + kLongQueue / 2 < before;
    // Phones that send less than the routers, or under one frame in that time, are not keeping up the queue.
    const bool blameless = carried <= pace.light && (pace.phones < pace.control ||
                                                     (wait <= pace.frame_time(pace.phones) && lost == 0));
    // The first echo after a cut meets the queue at its longest, so only the second shows whether it drains.
    if (sent < pace.cut_at + interval(pace) || draining || blameless) return;
    // Behind a long queue, or one that drops echoes, the next cut is far off.
    const double steepest = wait > kQuietInterval || pace.backlog.overflowed ? 8 : 2;
    // After a cut the router's own queue takes in little, while the link still carries as much as before.
    const double fits =
        0.7 * std::max(carried, pace.backlog.delivered / pace.bytes_per_second + pace.control);
    pace.capacity = std::max({std::min(fits, pace.capacity), pace.capacity / steepest, pace.least()});
    pace.ceiling = carried;
    pace.cut_at = context_.now;
    pace.prompt_echoes = 0;
    return context_.count("mesh.pace_cuts");
  }
  // A pace that holds nothing back has not been put to the test.
  if (pace.limited_at < sent - interval(pace) && wait < kLongQueue) return;
  const bool low = pace.capacity < std::max(kLeastOnDoubt, pace.light);
  double error = 1 - 1.0 * wait / pace.aim();
  // A token bucket shows no wait until it is well overdrawn, so the pace creeps up to the configured rate and
  // past the one that last failed, and gathers speed only beyond them.
  const bool near_ceiling = pace.capacity > 0.7 * pace.ceiling && pace.capacity < 1.2 * pace.ceiling;
  const int most_doublings = pace.capacity < 1.2 || near_ceiling ? 2 : kMostDoublings;
  pace.prompt_echoes = wait < kPrompt ? std::min(pace.prompt_echoes + 1, kSurelyFaster + most_doublings) : 0;
  // A link that is this slow is faulty or shared, and its rate changes quickly.
  if (low && error < 0) error *= kLowFall;
  if (pace.capacity < kLeastOnDoubt && error > 0) error = kLowRise;
  const double gain = std::ldexp(kGain, std::max(pace.prompt_echoes - kSurelyFaster, 0));
  // A link that was found to be fast has no configured rate to fall back on.
  const double most_fall = low || pace.capacity > 2 ? 20 : 4;
  // Echoes that pass between two frames have not tried the pace.
  const double most_rise =
      kMostRise *
      (pace.capacity < pace.light ? std::min(1.0 * kInterval / pace.frame_time(pace.capacity), 1.0) : 1);
  const double least = pace.capacity < pace.light || pace.base.over > kFullQueue ? pace.least() : pace.light;
  const double most = std::max(pace.capacity, std::clamp(kMostAboveUse * carried, 1.0, kMost));
  pace.capacity =
      std::clamp(pace.capacity * (1 + std::min(gain * std::max(error, -most_fall), most_rise)), least, most);
}

uint16_t Pacer::toll(NeighbourId neighbour) const {
  return static_cast<int>(paces_.at(neighbour).toll) / kTollStep * kTollStep;
}

Time Pacer::poll() {
  if (look_at_ <= context_.now) {
    Duration gap = usual_interval();
    for (const auto& [neighbour, pace] : paces_) gap = std::min(gap, interval(pace));
    look_at_ = context_.now + gap;
    busy_ = false;
    for (auto& [neighbour, pace] : paces_) {
      if (interval(pace) == gap || context_.now >= pace.seen_at + interval(pace)) {
        look(neighbour, pace);
      } else {
        busy_ = true;
      }
    }
  }
  // A quiet router looks when it is awake anyway.
  return busy_ ? look_at_ : kNever;
}

}  // namespace tidemesh::mesh
