#include "babel/link.hpp"

#include <utility>

#include "babel/speaker.hpp"

namespace tidemesh::babel {
namespace {

using State = Liveness::State;
using std::chrono::milliseconds;

// So many Hellos in a row carry news of a link.
constexpr int kUrgentIhus = 4;
// IHUs go by multicast, so a neighbour is told to expect far fewer than are sent.
constexpr int kIhusPerAdvertised = 3;
constexpr Duration kLongestRoundTrip = 5s;
// After a session ends, this many probes tell a neighbour that can still hear us.
constexpr unsigned kUnpromptedGreetings = 3;
constexpr unsigned kMostGreetingDoublings = 4;
// A quarter of what the Hellos take.
constexpr Duration kPairInterval = 10s;
// Marks the rxcost of a weak link, whose delivery still paces what the neighbour sends.
constexpr uint16_t kWeakMark = 0x8000;
// The time that a start is allowed.
constexpr Duration kHurry = 10s;

// RFC 8966 appendix B, with a floor for neighbours whose timers are fast but not punctual.
Duration hold_time(Centiseconds interval) { return std::max<Duration>(Duration(interval) * 7 / 2, 1s); }

}  // namespace

uint16_t stamp_of(Time time) { return std::chrono::floor<milliseconds>(time).time_since_epoch().count(); }

Link::Link(const Timing& timing, uint32_t& sessions, Duration hold, Time now)
    : timing_(timing),
      sessions_(sessions),
      hold_(hold),
      heard_(now),
      liveness_(timing),
      session_(++sessions),
      hurried_until_(now + kHurry) {
  hasten_ihus(now);
}

void Link::on_identity(Time now, Time arrived, const Identity& identity, bool compatible) {
  const Kind kind = compatible ? Kind::tidemesh : Kind::foreign;
  const bool same = kind == kind_ && identity.id == id_;
  overtaken_ = same && arrived < stamp_arrived_ + kLongestRoundTrip && newer(their_stamp_, identity.stamp);
  if (!overtaken_) {
    their_stamp_ = identity.stamp;
    stamp_arrived_ = arrived;
    liveness_.on_hello_interval(std::max<Duration>(identity.hello, kHelloInterval));
  }
  if (same) return;
  close(now);
  kind_ = kind;
  id_ = identity.id;
  their_session_ = 0;
}

std::optional<Duration> Link::sample(Time arrived, uint16_t stamp) {
  const milliseconds trip(static_cast<uint16_t>(stamp_of(arrived) - stamp));
  if (trip >= kLongestRoundTrip) return std::nullopt;
  liveness_.on_round_trip(trip);
  return trip;
}

void Link::on_probe(Time now, Time arrived, const Probe& probe) {
  if (kind_ != Kind::tidemesh || narrow() || probe.session < their_session_) return;
  if (open_ && probe.session != their_session_) fail(now);
  their_session_ = probe.session;
  echoing_ = true;
  const bool hears_us = probe.rxcost != kInfinity;
  if (hears_us) take_txcost(probe.rxcost);
  if (probe.asks) stamp_to_answer_ = probe.stamp;
  if (probe.asks) asked_at_ = arrived;
  if (probe.your_session != session_) return;

  if (!open_) begin(now, arrived);
  const auto trip = probe.answers ? sample(arrived, probe.your_stamp) : std::nullopt;
  if (trip) {
    liveness_.on_answer(now, *trip - milliseconds(probe.held));
    liveness_.on_heard_back(arrived - *trip, arrived + kIhusPerAdvertised * timing_.ihu);
  }
  if (!hears_us && !overtaken_) liveness_.give_up(now);
  follow_liveness(now);
}

void Link::on_gauge(Time now, const Gauge& gauge) {
  if (kind_ != Kind::tidemesh) return;
  const bool dropped = drops_wrapped();
  if (gauge.kind == Gauge::kQuestion) pairs_owed_.at(gauge.cargo) = true;
  // The link may be the only way, and carry calls well, so it is not taken down in haste.
  const bool vital = gauge.cargo == Gauge::kMessage;
  const int enough = vital ? FrameGauge::kBeyondDoubt : FrameGauge::kEnough;
  const bool hurry = vital ? now < hurried_until_ : gauge.cargo != Gauge::kPacket;
  if (gauge.kind == Gauge::kBare) gauges_.at(gauge.cargo).on_bare(now, enough, hurry);
  if (gauge.kind == Gauge::kLaden) gauges_.at(gauge.cargo).on_laden(now, credit_for_laden(gauge.cargo));
  if (drops_wrapped() != dropped) hasten_ihus(now);
  if (open_ && narrow()) close(now);
}

// A link that may be the only way is kept if any message crosses it, and a switch passes every wrapped packet
// or none. A link that loses over a ninth of phones' longest packets is weak, but where short frames are lost
// too, chance alone would often look like that.
double Link::credit_for_laden(Gauge::Cargo cargo) const {
  if (cargo != Gauge::kPacket) return FrameGauge::kBeyondDoubt;
  return std::clamp(3 * (1 - delivery_of(history_.rxcost())), 1.0 / 8, 1.0);
}

void Link::on_carried(Time now, bool has_ipv6) {
  if (now < pair_due_) return;
  pair_due_ = now + kPairInterval;
  pairs_owed_[Gauge::kPacket] = pairs_owed_[Gauge::kWrappedIpv4] = true;
  pairs_owed_[Gauge::kWrappedIpv6] = has_ipv6;
}

void Link::on_hello(const Hello& hello) {
  if (!hello.unicast) history_.on_hello(hello.seqno);
  if (kind_ != Kind::stock || hello.interval.count() == 0) return;
  if (!open_) hasten_ihus(heard_);
  hello_hold_ = hold_time(hello.interval);
}

void Link::on_ihu(Time now, Time arrived, const Ihu& ihu) {
  const bool hears_us = ihu.rxcost != kInfinity;
  if (kind_ == Kind::stock) {
    txcost_ = ihu.rxcost;
    ihu_expires_ = arrived + hold_time(ihu.interval);
    if (open_ && !hears_us) fail(now);
    return;
  }
  if (!open_ || overtaken_) return;
  if (hears_us) {
    take_txcost(ihu.rxcost);
    if (ihu.your_stamp) sample(arrived, *ihu.your_stamp);
    liveness_.on_heard_back(arrived, arrived + Duration(ihu.interval) * 7 / 6);
  } else {
    liveness_.give_up(now);
  }
  follow_liveness(now);
}

void Link::on_heard(Time arrived) {
  if (kind_ == Kind::tidemesh && !open_ && arrived - heard_ > 2 * liveness_.silence()) greetings_ = 0;
  if (open_ && !liveness_.hearing(arrived)) hasten_ihus(arrived);
  heard_ = std::max(heard_, arrived);
  liveness_.on_heard(arrived);
}

void Link::on_stock_restart(Time now) {
  close(now);
  kind_ = Kind::stock;
}

void Link::doubt(Time now, bool unanswered) {
  if (open_ && kind_ == Kind::tidemesh) unanswered ? liveness_.doubt(now) : liveness_.check(now);
}

void Link::on_stall(Time now, bool long_one) {
  if (long_one) hurried_until_ = now + kHurry;
  if (kind_ != Kind::tidemesh || !open_) return long_one ? close(now) : void();
  if (long_one) liveness_.give_up(now);
  liveness_.on_stall(now);
  follow_liveness(now);
}

void Link::begin(Time now, Time arrived) {
  open_ = true;
  state_ = State::working;
  liveness_.start(arrived);
  damper_.on_up(now);
}

void Link::fail(Time now) {
  if (up()) damper_.on_failure(now);
  close(now);
}

void Link::close(Time now) {
  open_ = echoing_ = weak_there_ = false;
  session_ = ++sessions_;
  txcost_ = kInfinity;
  greetings_ = 0;
  history_.skip_gap();
  hasten_ihus(now);
}

void Link::hasten_ihus(Time now) {
  ihu_due_ = urgent_ihus_ > 0 ? std::min(ihu_due_, now) : now;
  urgent_ihus_ = kUrgentIhus;
}

void Link::follow_liveness(Time now) {
  const State before = std::exchange(state_, liveness_.state());
  if (state_ == before) return;
  if (before == State::down) damper_.on_up(now);
  if (state_ != State::down) return;
  down_since_ = now;
  damper_.on_failure(now);
  history_.skip_gap();
  hasten_ihus(now);
}

void Link::poll(Time now) {
  if (kind_ == Kind::stock) {
    const bool works = txcost_ != kInfinity && now < ihu_expires_ && now < heard_ + hello_hold_;
    if (works && !open_) begin(now, now);
    if (!works && open_) fail(now);
  } else if (open_) {
    liveness_.poll(now);
    follow_liveness(now);
    if (!up() && now >= down_since_ + hold_) close(now);
  } else if (echoing_ && now - heard_ > 2 * liveness_.silence()) {
    // Our echo may have opened the other end, so it must be taken back.
    close(now);
  }
}

Time Link::due() const { return kind_ == Kind::tidemesh && open_ ? liveness_.due() : kNever; }

Time Link::ask_due() const {
  if (kind_ != Kind::tidemesh) return kNever;
  if (open_) return liveness_.probe_due();
  if (greetings_ == 0) return Time::min();
  if (greetings_ >= kUnpromptedGreetings && heard_ <= greeted_) return kNever;
  const Duration first = std::max(timing_.probe, round_trip().timeout());
  return greeted_ + RoundTrip::backed_off(first, std::min(greetings_ - 1, kMostGreetingDoublings));
}

Probe Link::take_probe(Time now) {
  const bool due = now >= ask_due();
  const Probe probe{.asks = due || !up(),
                    .answers = stamp_to_answer_.has_value(),
                    .session = session_,
                    .your_session = echoing_ ? their_session_ : 0,
                    .rxcost = marked(open_ ? rxcost(now) : history_.rxcost()),
                    .stamp = stamp_of(now),
                    .your_stamp = stamp_to_answer_.value_or(0),
                    .held = static_cast<uint16_t>(owes_answer() ? (now - asked_at_) / 1ms : 0)};
  stamp_to_answer_.reset();
  if (due && open_) liveness_.on_probe_sent(now);
  if (due && !open_) {
    greeted_ = now;
    ++greetings_;
  }
  return probe;
}

std::optional<Ihu> Link::take_ihu(Time now) {
  const bool urgent = urgent_ihus_ > 0;
  urgent_ihus_ -= urgent ? 1 : 0;
  // Regular ones fall due together, and so share a packet.
  ihu_due_ = urgent_ihus_ > 0 ? now : now + timing_.ihu - now.time_since_epoch() % timing_.ihu;
  Ihu ihu{marked(rxcost(now)), std::chrono::duration_cast<Centiseconds>(kIhusPerAdvertised * timing_.ihu)};
  const Duration held = now - stamp_arrived_;
  if (kind_ == Kind::tidemesh && held < 10 * timing_.ihu) ihu.your_stamp = their_stamp_ + held / 1ms;
  // A neighbour that has missed the news would go on sending into the void.
  return urgent || ihu.rxcost != kInfinity || open_ ? std::optional(ihu) : std::nullopt;
}

uint16_t Link::marked(uint16_t rxcost) const { return weak() ? rxcost | kWeakMark : rxcost; }

void Link::take_txcost(uint16_t marked_rxcost) {
  weak_there_ = marked_rxcost >= kWeakMark;
  txcost_ = marked_rxcost % kWeakMark;
}

uint16_t Link::rxcost(Time now) const {
  const bool hearing =
      kind_ == Kind::stock ? now < heard_ + hello_hold_ : echoing_ && (!open_ || liveness_.hearing(now));
  return hearing ? history_.rxcost() : kInfinity;
}

uint16_t Link::cost_by_hellos(Time now) const {
  return std::max(damper_.least_cost(now), link_cost(history_.rxcost(), txcost_));
}

uint16_t Link::cost(Time now) const {
  if (!up()) return kInfinity;
  return weak() || weak_there_ ? kMaxCost : cost_by_hellos(now);
}

uint16_t Link::least_cost(Time now) const {
  return up() ? std::min(cost_by_hellos(now), kPoorCost) : kInfinity;
}

}  // namespace tidemesh::babel
