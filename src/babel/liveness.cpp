#include "babel/liveness.hpp"

#include <algorithm>

#include "babel/airtime.hpp"
#include "base/random.hpp"

namespace tidemesh::babel {
namespace {

constexpr uint32_t kFullSpeedKbps = 250;
// Hellos take at most one part in this many of a channel that all their senders share.
constexpr int kHelloShare = 10;
constexpr Duration kLongestHelloInterval = 500ms;
// Each Hello that is lost on its way to each neighbour would draw a probe, so a crowd must miss more of them.
constexpr int kNeighboursPerMissedHello = 20;
constexpr int kNeighboursPerIhuInterval = 16;
constexpr Duration kHelloSlack = 20ms;
constexpr Duration kFirstLapse = 7s;

constexpr int kSuspectProbes = 2;
// Retries and the stamps' rounding add this much to a round trip on a free channel.
constexpr Duration kUsualJitter = 4ms;
constexpr Duration kShortTrip = 10ms;
constexpr Duration kLongestQueue = 12ms;
// On a busy channel, checks take air that phones need. A false suspicion there moves traffic to longer paths,
// which fills the channel further.
constexpr int kQueuesBeforeSuspicion = 8;
constexpr int kQueuesBetweenChecks = 32;
constexpr Duration kHeardLately = 40ms;
constexpr int kLeastProbes = 5;
constexpr double kMostExtraProbes = 9;
// A neighbour that has stopped hearing us says so. One that is heard and does not answer is more likely
// losing our probes, or its answers, to a full queue.
constexpr int kProbesWhileHeard = 50;
// The last probe goes at least this long after the first, and so outlasts a fade.
constexpr Duration kLongestFade = 160ms;
// For a link that is down. Later its Hellos show that it is back.
constexpr int kProbesWhileDown = 4;
// With so many links in doubt that the budget has no probes for them all.
constexpr Duration kLongestDoubt = 3s;

// A neighbour may well be several times later.
constexpr int kGracePerLateness = 8;
constexpr Duration kLongestGrace = 900ms;
// This still gives one up within a second. If it has restarted unheard, it has forgotten its feasibility
// distances, and packets that are sent to it can loop until then.
constexpr Duration kMostGraceForProbes = 550ms;

// A daemon whose kernel answers for it is probed this seldom, and for this long. Its locations and routes
// wait meanwhile, so it must still be given up in time for a roam to go round it.
constexpr Duration kBetweenExcuses = 200ms;
constexpr Duration kLongestExcuse = 400ms;

// A call has a packet every 20 ms, and so draws no keepalive.
constexpr Duration kLeastKeepaliveGap = 22ms;
constexpr Duration kLongestKeepaliveGap = 500ms;

}  // namespace

Timing Timing::of(uint32_t kbps, size_t neighbours) {
  Timing timing;
  const Duration all_hellos = std::chrono::ceil<Duration>(frame_time(kbps, 0) * (neighbours + 1));
  timing.hello = std::clamp(all_hellos * kHelloShare, kHelloInterval, kLongestHelloInterval);
  timing.probe = timing.probe * kFullSpeedKbps / std::clamp(kbps, kFullSpeedKbps / 5, kFullSpeedKbps);
  timing.missed_hellos += neighbours / kNeighboursPerMissedHello;
  timing.ihu *= 1 + neighbours / kNeighboursPerIhuInterval;
  return timing;
}

void Peak::add(Time now, Duration time) {
  peak_ = std::max(at(now), time);
  added_ = now;
}

Duration Peak::at(Time now) const { return std::max(peak_ - (now - added_) / fading_, Duration{}); }

void Lateness::on_late(Time now, Duration by) {
  grace_.add(now, std::min(kGracePerLateness * by, kLongestGrace));
}

Duration Liveness::silence() const { return their_hello_ * timing_.missed_hellos + kHelloSlack; }

Time Liveness::silent_at() const { return heard_ + silence() - (used_ ? their_hello_ : 0s); }

void Liveness::start(Time arrived) {
  state_ = State::working;
  heard_ = arrived;
  lapses_ = arrived + kFirstLapse + 3 * timing_.ihu;
  check_.reset();
}

void Liveness::on_heard(Time arrived) {
  const bool returned = !hearing(arrived);
  heard_ = std::max(heard_, arrived);
  used_ = false;
  if (returned) {
    check_.reset();
    begin(arrived, true);
  } else if (check_ && !check_->both_ways && arrived >= check_->answerable) {
    recover();
  }
}

void Liveness::on_heard_back(Time since, Time until) {
  lapses_ = std::max(lapses_, until);
  near_misses_ *= 0.99;
  if (check_ && since >= std::chrono::floor<std::chrono::milliseconds>(check_->began)) recover();
}

// One answer that waited through the neighbour's pause must not slow every timer for a minute.
void Liveness::on_round_trip(Duration trip) {
  least_trip_ = std::min(least_trip_, trip);
  round_trip_.sample(round_trip_.measured() ? std::min(trip, round_trip_.timeout(1)) : trip);
}

void Liveness::on_answer(Time now, Duration trip) {
  queue_.add(now, std::min(trip - least_trip_ - kUsualJitter, kLongestQueue));
}

void Liveness::on_forwarding(Time now, Time shown) {
  kernel_answers_ = true;
  if (!in_doubt() || shown < std::max(check_->began, check_->excused) ||
      now > check_->doubted + kLongestExcuse + timing_.grace) {
    return;
  }
  check_ = {.began = check_->began,
            .doubted = check_->doubted,
            .excused = now + 1us,
            .both_ways = check_->both_ways,
            .next_probe = check_->probes > 0 ? now + kBetweenExcuses : check_->next_probe};
}

void Liveness::doubt(Time now) {
  Check& check = begin(now, false);
  if (check.probes == 0) check.next_probe = std::min(check.next_probe, now);
}

void Liveness::on_flow_stopped(Time now) {
  if (check_ && check_->began == now) check_->answerable = now + least_trip() / 2;
}

void Liveness::check(Time now) {
  if (now >= heard_ + kHeardLately + kQueuesBetweenChecks * timing_.queue) doubt(now);
}

void Liveness::on_stall(Time now) {
  // A router that keeps stalling must still give up a neighbour that is never heard.
  const Time doubted = check_ ? check_->doubted : now;
  check_.reset();
  begin(now, true).doubted = doubted;
}

void Liveness::give_up(Time now) {
  if (state_ == State::down) return;
  state_ = State::down;
  // An answer that is on its way still counts.
  const Time began = check_ ? check_->began : heard_;
  check_ = {.began = began, .both_ways = true, .next_probe = now + timing_.probe};
}

Liveness::Check& Liveness::begin(Time now, bool both_ways) {
  if (!check_) check_ = {.began = now, .doubted = now, .next_probe = now};
  check_->both_ways |= both_ways;
  return *check_;
}

void Liveness::recover() {
  if (check_->probes > 0 && state_ != State::down) {
    near_misses_ += ((check_->probes > 1 ? 1 : 0) - near_misses_) / 8;
  }
  state_ = State::working;
  check_.reset();
}

// A kernel is seldom late, though it shares its processor with the daemon.
Duration Liveness::grace() const {
  return kernel_answers_ ? timing_.grace / kGracePerLateness : std::min(timing_.grace, kMostGraceForProbes);
}

Duration Liveness::keepalive_gap() const {
  const Duration least = kLeastKeepaliveGap * timing_.probe.count() / Timing{}.probe.count();
  return std::min(std::max(least, least_trip() / 2) + kQueuesBetweenChecks * timing_.queue,
                  kLongestKeepaliveGap);
}

// A link that is congested or has no retries shows it by near misses, long before it fails five probes.
int Liveness::extra_probes() const { return static_cast<int>(std::min(near_misses_ * 24, kMostExtraProbes)); }

int Liveness::patience(Time now) const {
  if (heard_ > check_->began && now < heard_ + 2 * silence()) return kProbesWhileHeard;
  return kLeastProbes + extra_probes();
}

bool Liveness::hearing(Time now) const {
  return state_ != State::down || (heard_ >= check_->began && now < heard_ + silence());
}

bool Liveness::overdue(Time now) const {
  return in_doubt() && check_->excused == Time{} && now > check_->began + round_trip_.timeout();
}

void Liveness::on_probe_sent(Time now) {
  if (!check_ || now < check_->next_probe) return;
  Check& check = *check_;
  if (++check.probes == 1) check.first_probe = now;
  if (state_ == State::down) {
    const Duration gap = RoundTrip::backed_off(std::max(round_trip_.timeout(), timing_.probe), check.probes);
    check.next_probe = check.probes < kProbesWhileDown ? now + gap : kNever;
    return;
  }
  // Several probes are out at once, so the odd slow answer need not be waited for.
  const Duration timeout = std::min(round_trip_.timeout(), 2 * round_trip_.smoothed() + timing_.probe);
  // At a fixed spacing, every probe may meet a steady flow's queue just as it is full.
  const Duration mean_gap = std::max(timing_.probe, timeout / 8);
  const Duration gap = Random(now.time_since_epoch().count()).between(mean_gap * 3 / 4, mean_gap * 5 / 4);
  // On a trunk the second follows the first as closely as on any link.
  const Duration way = std::max(least_trip() - kShortTrip, Duration{});
  const Duration answer = round_trip_.smoothed() - way + kUsualJitter + timing_.queue;
  check.next_probe = now + (check.probes < kSuspectProbes ? std::min(answer, gap) : gap);
  if (check.probes >= kSuspectProbes + extra_probes() / 2 && state_ == State::working) {
    check.suspect_at =
        std::min(check.suspect_at, now + timeout + grace() + kQueuesBeforeSuspicion * timing_.queue);
  }
  if (check.probes >= patience(now) && now >= check.first_probe + kLongestFade) {
    check.next_probe = kNever;
    check.down_at = now + std::max(timeout, timing_.probe) + grace();
  }
}

void Liveness::poll(Time now) {
  if (state_ == State::down) return;
  if (now >= silent_at()) begin(now, false);
  if (now >= lapses_) begin(now, true);
  if (!check_) return;
  if (now >= check_->suspect_at) {
    check_->suspect_at = kNever;
    check_->both_ways = true;
    state_ = State::suspect;
  }
  if (now >= check_->down_at && check_->probes < patience(now)) {
    check_->down_at = kNever;
    check_->next_probe = now;
  }
  const Time hopeless = std::max(heard_, check_->doubted) + kLongestDoubt + timing_.grace;
  if (now >= std::min(check_->down_at, hopeless)) give_up(now);
}

// Timers of seconds need no wake-up of their own, since a Hello is always due sooner.
Time Liveness::due() const {
  if (state_ == State::down) return kNever;
  return check_ ? std::min(check_->suspect_at, check_->down_at) : silent_at();
}

Time Liveness::probe_due() const { return check_ ? check_->next_probe : kNever; }

}  // namespace tidemesh::babel
