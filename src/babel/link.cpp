#include "babel/link.hpp"

#include "babel/speaker.hpp"

namespace tidemesh::babel {
namespace {

constexpr Duration kUrgentIhuTime = 1s;
constexpr Duration kLongestRoundTrip = 5s;
// After a failure, this many probes tell a neighbour that can still hear us.
constexpr int kUnpromptedGreetings = 3;

uint16_t stamp_of(Time time) {
  return std::chrono::floor<std::chrono::milliseconds>(time).time_since_epoch().count();
}

// RFC 8966 appendix B, with a floor for neighbours whose timers are fast but not punctual.
Duration hold_time(Centiseconds interval) { return std::max<Duration>(Duration(interval) * 7 / 2, 1s); }

}  // namespace

Link::Link(const Timing& timing, uint32_t& sessions, Time now)
    : timing_(timing),
      sessions_(sessions),
      heard_(now),
      ihu_urgent_until_(now + kUrgentIhuTime),
      liveness_(timing),
      session_(++sessions) {}

void Link::on_identity(Time now, RouterId id, bool compatible) {
  const Kind kind = compatible ? Kind::tidemesh : Kind::foreign;
  if (kind == kind_ && id == id_) return;
  close(now);
  kind_ = kind;
  id_ = id;
  their_session_ = 0;
}

void Link::on_probe(Time now, Time arrived, const Probe& probe) {
  if (kind_ != Kind::tidemesh || probe.session < their_session_) return;
  if (up_ && probe.session != their_session_) fail(now);
  their_session_ = probe.session;
  echoing_ = true;
  txcost_ = probe.rxcost;
  if (probe.asks) stamp_to_answer_ = probe.stamp;
  if (probe.your_session != session_) return;

  if (!up_) open(now, arrived);
  const std::chrono::milliseconds age(static_cast<uint16_t>(stamp_of(arrived) - probe.your_stamp));
  if (probe.answers && age < kLongestRoundTrip) liveness_.on_answer(arrived - age, arrived);
}

void Link::on_hello(Time arrived, const Hello& hello) {
  if (!hello.unicast) history_.on_hello(hello.seqno);
  if (kind_ != Kind::stock || hello.interval.count() == 0) return;
  if (!up_) ihu_urgent_until_ = arrived + 2 * timing_.hello;
  hello_hold_ = hold_time(hello.interval);
}

void Link::on_ihu(Time now, Time arrived, const Ihu& ihu) {
  const bool hears_us = ihu.rxcost != kInfinity;
  if (kind_ == Kind::stock) {
    txcost_ = ihu.rxcost;
    ihu_expires_ = arrived + hold_time(ihu.interval);
    if (up_ && !hears_us) fail(now);
  } else if (up_ && hears_us) {
    txcost_ = ihu.rxcost;
    liveness_.on_vouched(arrived);
  } else if (up_) {
    // It may be older than this session, so ask.
    liveness_.doubt(now);
  }
}

void Link::on_heard(Time arrived) {
  if (!up_ && kind_ == Kind::tidemesh && arrived - heard_ > 5 * timing_.hello) greetings_ = 0;
  heard_ = std::max(heard_, arrived);
  liveness_.on_heard(arrived);
}

void Link::on_stock_restart(Time now) {
  close(now);
  kind_ = Kind::stock;
}

void Link::open(Time now, Time arrived) {
  up_ = true;
  liveness_.start(arrived);
  damper_.on_up(now);
}

void Link::fail(Time now) {
  damper_.on_failure(now);
  close(now);
}

void Link::close(Time now) {
  up_ = echoing_ = false;
  session_ = ++sessions_;
  txcost_ = kInfinity;
  greetings_ = 0;
  history_.skip_gap();
  ihu_urgent_until_ = now + kUrgentIhuTime;
}

void Link::poll(Time now) {
  if (kind_ == Kind::stock) {
    const bool works = txcost_ != kInfinity && now < ihu_expires_ && now < heard_ + hello_hold_;
    if (works && !up_) open(now, now);
    if (!works && up_) fail(now);
  } else if (up_) {
    const Liveness::Action action = liveness_.poll(now);
    if (action == Liveness::Action::probe) ask_ = true;
    if (action == Liveness::Action::give_up) fail(now);
  }
  if (kind_ == Kind::tidemesh && !up_) poll_closed(now);
}

void Link::poll_closed(Time now) {
  // Our echo may have brought the other end up, so it must be taken back.
  if (echoing_ && now - heard_ > 5 * timing_.hello) close(now);
  if (now < due()) return;
  ask_ = true;
  greeted_ = now;
  greetings_ = std::min(greetings_ + 1, 12);
}

// Timers of seconds need no wake-up of their own, since a Hello is always due sooner.
Time Link::due() const {
  if (kind_ != Kind::tidemesh) return kNever;
  if (up_) return liveness_.due();
  if (greetings_ == 0) return Time::min();
  if (greetings_ < kUnpromptedGreetings) return greeted_ + timing_.probe;
  return heard_ > greeted_ ? greeted_ + timing_.probe * greetings_ : kNever;
}

std::optional<Probe> Link::take_probe(Time now) {
  if (!ask_ && !stamp_to_answer_) return std::nullopt;
  const Probe probe{.asks = ask_ || !up_,
                    .answers = stamp_to_answer_.has_value(),
                    .session = session_,
                    .your_session = echoing_ ? their_session_ : 0,
                    .rxcost = history_.rxcost(),
                    .stamp = stamp_of(now),
                    .your_stamp = stamp_to_answer_.value_or(0)};
  ask_ = false;
  stamp_to_answer_.reset();
  return probe;
}

uint16_t Link::rxcost(Time now) const {
  const bool hearing = kind_ == Kind::stock ? now < heard_ + hello_hold_ : echoing_;
  return hearing ? history_.rxcost() : kInfinity;
}

uint16_t Link::cost(Time now) const {
  if (!up_) return kInfinity;
  return damper_.damped(now) ? kMaxCost : link_cost(history_.rxcost(), txcost_);
}

}  // namespace tidemesh::babel
