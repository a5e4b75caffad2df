#pragma once

#include <utility>

#include "babel/frame_gauge.hpp"
#include "babel/link_cost.hpp"
#include "babel/liveness.hpp"
#include "babel/wire.hpp"

namespace tidemesh::babel {

// A reading of this router's clock, for the neighbour to send back.
uint16_t stamp_of(Time time);

// Whether the link to one neighbour works both ways, and at what cost.
//
// A stock neighbour is judged by its Hellos and IHUs. With a tidemesh neighbour there is a session: each
// end picks a number, and the session is open once the other echoes it. An end that closes it picks a higher
// number, so the other end always closes it too. A session outlives an outage of its link, because opening
// one takes several frames, and a crowded channel has thousands.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): fields are grouped by the kind of neighbour
class Link {
 public:
  enum class Kind : uint8_t { stock, tidemesh, foreign };

  // `sessions` is the last session number that this router used, on any link. `hold` is how long a session
  // outlives its link.
  Link(const Timing& timing, uint32_t& sessions, Duration hold, Time now);

  // These take fresh packets only. Each may end the session, but none both ends and begins one.
  void on_identity(Time now, Time arrived, const Identity& identity, bool compatible);
  void on_probe(Time now, Time arrived, const Probe& probe);
  void on_gauge(Time now, const Gauge& gauge);
  void on_hello(const Hello& hello);
  void on_ihu(Time now, Time arrived, const Ihu& ihu);
  void on_heard(Time arrived);
  void on_stock_restart(Time now);

  // See Speaker::doubt.
  void doubt(Time now, bool unanswered);
  void on_forwarding(Time now, Time shown) { liveness_.on_forwarding(now, shown); }
  bool in_doubt() const { return open_ && kind_ == Kind::tidemesh && liveness_.in_doubt(); }
  // Nothing unless the link is up.
  Duration keepalive_gap() const { return up() && kind_ == Kind::tidemesh ? liveness_.keepalive_gap() : 0s; }
  void on_flow_stopped(Time now) { liveness_.on_flow_stopped(now); }
  void on_used() { liveness_.on_used(); }
  // After a long stall the link is down until the neighbour answers.
  void on_stall(Time now, bool long_one);
  void close(Time now);
  void poll(Time now);
  Time due() const;

  // When this end next wants to ask, and whether it owes an answer. Either is a reason for take_probe().
  Time ask_due() const;
  bool owes_answer() const { return stamp_to_answer_.has_value(); }
  Probe take_probe(Time now);

  FrameGauge& gauge(Gauge::Cargo cargo) { return gauges_.at(cargo); }
  // No table can cross the link, so it has no session.
  bool narrow() const { return fails(Gauge::kMessage); }
  bool drops_wrapped() const { return fails(Gauge::kWrappedIpv4) || fails(Gauge::kWrappedIpv6); }
  // Some of phones' packets do not cross it, so it is as dear as a link can be.
  bool weak() const { return fails(Gauge::kPacket) || drops_wrapped(); }
  bool weak_there() const { return weak_there_; }
  // Phones' packets have gone to the neighbour, which is now and then sent pairs unasked.
  void on_carried(Time now, bool has_ipv6);
  bool take_pair_owed(Gauge::Cargo cargo) { return std::exchange(pairs_owed_.at(cargo), false); }

  Time ihu_due() const { return ihu_due_; }
  // Nothing for a neighbour that has long been silent.
  std::optional<Ihu> take_ihu(Time now);

  Kind kind() const { return kind_; }
  RouterId id() const { return id_; }
  bool open() const { return open_; }
  bool up() const { return open_ && state_ != Liveness::State::down; }
  bool suspect() const { return open_ && state_ == Liveness::State::suspect; }
  bool overdue(Time now) const { return open_ && kind_ == Kind::tidemesh && liveness_.overdue(now); }
  Time heard() const { return heard_; }
  uint16_t rxcost(Time now) const;
  uint16_t txcost() const { return txcost_; }
  uint16_t cost(Time now) const;
  // What it would cost if it were poor at worst, and long frames did not matter.
  uint16_t least_cost(Time now) const;
  bool damped(Time now) const { return up() && damper_.damped(now); }
  const RoundTrip& round_trip() const { return liveness_.round_trip(); }
  Duration queue(Time now) const { return liveness_.queue(now); }

 private:
  bool fails(Gauge::Cargo cargo) const { return kind_ == Kind::tidemesh && gauges_.at(cargo).fails(); }
  void begin(Time now, Time arrived);
  void fail(Time now);
  void follow_liveness(Time now);
  void hasten_ihus(Time now);
  uint16_t cost_by_hellos(Time now) const;
  double credit_for_laden(Gauge::Cargo cargo) const;
  uint16_t marked(uint16_t rxcost) const;
  void take_txcost(uint16_t marked_rxcost);
  std::optional<Duration> sample(Time arrived, uint16_t stamp);

  const Timing& timing_;
  uint32_t& sessions_;
  Duration hold_;
  Kind kind_ = Kind::stock;
  RouterId id_;
  bool open_ = false;
  Time heard_;
  Time ihu_due_;
  int urgent_ihus_ = 0;
  HelloHistory history_;
  uint16_t txcost_ = 0xffff;
  FlapDamper damper_;

  // For a stock neighbour.
  Duration hello_hold_{};
  Time ihu_expires_;

  // For a tidemesh neighbour.
  Liveness liveness_;
  Liveness::State state_ = Liveness::State::working;  // as last acted on
  Time down_since_;
  uint32_t session_;
  uint32_t their_session_ = 0;  // the highest seen
  bool echoing_ = false;        // their_session_ was heard since ours began
  std::optional<uint16_t> stamp_to_answer_;
  Time asked_at_;
  uint16_t their_stamp_ = 0;  // the latest
  Time stamp_arrived_;
  bool overtaken_ = false;  // the packet being read was sent before one that has been read
  std::array<FrameGauge, Gauge::kCargoes.size()> gauges_;
  std::array<bool, Gauge::kCargoes.size()> pairs_owed_{};
  bool weak_there_ = false;  // the neighbour finds the link weak
  Time hurried_until_;       // a router that has started or woken may be waiting for the link
  Time pair_due_ = Time::min();
  unsigned greetings_ = 0;
  Time greeted_;
};

}  // namespace tidemesh::babel
