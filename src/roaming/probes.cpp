#include "roaming/probes.hpp"

#include "roaming/silence.hpp"

namespace tidemesh::roaming {

void Probes::begin(Station& station, Duration how_long, Duration delay) {
  station.probe_until = context_.now + delay + how_long;
  station.longest_stall = {};
  repeat_after(station, delay, kFresh);
}

void Probes::begin_in_turn(Station& station) {
  constexpr Duration kCrowdGap = 400us;
  next_turn_ = std::max(next_turn_ + kCrowdGap, context_.now);
  begin(station, kAnswerWait, next_turn_ - context_.now);
}

// Probes make a starved router later still, so each stall must be twice the last to earn one.
void Probes::make_up_for(Station& station, Duration stall) {
  if (stall <= std::max(kStall, 2 * station.longest_stall)) return;
  station.longest_stall = stall;
  station.probed_late = context_.now;
  if (station.probe.due() > context_.now) send(station);
}

void Probes::keep_up(Station& station, Time until) {
  if (station.probe.due() == kNever) begin(station, kAnswerWait);
  station.probe_until = std::max(station.probe_until, until);
}

void Probes::repeat_after(Station& station, Duration delay, Duration interval) {
  context_.after(station.probe, delay, [=, this, &station, due = context_.now + delay] {
    if (context_.now > due + kStall) station.probed_late = context_.now;
    station.longest_stall = std::max(station.longest_stall, context_.now - due);
    repeat(station, interval);
  });
}

Time Probes::unanswered_at(const Station& station, Time deadline) const {
  const Whereabouts& where = station.where;
  const Time repeated = where.asking ? where.heard + kFirstRepeat : Time::min();
  return silent_at(context_, std::max({deadline, station.probed_late + kShortWait, repeated}));
}

void Probes::end(Station& station) {
  station.probe.cancel();
  station.probe_until = Time::min();
}

// A phone may have come back unreported since the others, so the last is as late as can still be answered.
void Probes::repeat(Station& station, Duration interval) {
  constexpr Duration kTimeToAnswer = 100ms;
  send(station);
  if (context_.now + 2 * kTimeToAnswer > station.probe_until) return;
  repeat_after(station, std::min(interval, station.probe_until - kTimeToAnswer - context_.now),
               std::min(2 * interval, kAnswerWait));
}

// A phone answers only for the address that it is using.
void Probes::send(const Station& station) {
  Addresses addresses = station.in_hand();
  const auto in_use = station.address_in_use();
  // Linux would answer for a stray address as well.
  const bool in_doubt = !addresses.empty() && context_.now < station.use.since() + kAnswerWait;
  if (in_use && !in_doubt && std::ranges::count(addresses, *in_use) == 0) addresses.push_back(*in_use);
  if (const auto fallback = station.use.fallback(); fallback && !station.has_route(*fallback))
    addresses.push_back(*fallback);
  for (const Ipv4 address : addresses) once(station, address);
}

}  // namespace tidemesh::roaming
