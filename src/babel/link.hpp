#pragma once

#include "babel/link_cost.hpp"
#include "babel/liveness.hpp"
#include "babel/wire.hpp"

namespace tidemesh::babel {

// Whether the link to one neighbour works both ways, and at what cost.
//
// A stock neighbour is judged by its Hellos and IHUs. With a tidemesh neighbour there is a session: each
// end picks a number, and is up once the other echoes it. An end that gives up picks a higher number, so
// the other end always goes down too, however brief the outage.
class Link {
 public:
  enum class Kind : uint8_t { stock, tidemesh, foreign };

  // `sessions` is the last session number that this router used, on any link.
  Link(const Timing& timing, uint32_t& sessions, Time now);

  // These take fresh packets only. Each may end the session, but none both ends and begins one.
  void on_identity(Time now, RouterId id, bool compatible);
  void on_probe(Time now, Time arrived, const Probe& probe);
  void on_hello(Time arrived, const Hello& hello);
  void on_ihu(Time now, Time arrived, const Ihu& ihu);
  void on_heard(Time arrived);
  void on_stock_restart(Time now);

  void on_stall(Time now) { liveness_.on_stall(now); }
  void close(Time now);
  void poll(Time now);
  Time due() const;

  // The probe to send now, if any.
  std::optional<Probe> take_probe(Time now);
  // Whether the next multicast packet should carry this neighbour's IHU, though no round of them is due.
  bool ihu_urgent(Time now) const { return now < ihu_urgent_until_; }

  Kind kind() const { return kind_; }
  RouterId id() const { return id_; }
  bool up() const { return up_; }
  Time heard() const { return heard_; }
  uint16_t rxcost(Time now) const;
  uint16_t txcost() const { return txcost_; }
  uint16_t cost(Time now) const;
  bool damped(Time now) const { return up_ && damper_.damped(now); }
  Duration round_trip() const { return liveness_.round_trip(); }

 private:
  void open(Time now, Time arrived);
  void fail(Time now);
  void poll_closed(Time now);

  const Timing& timing_;
  uint32_t& sessions_;
  Kind kind_ = Kind::stock;
  RouterId id_;
  bool up_ = false;
  Time heard_;
  Time ihu_urgent_until_;
  HelloHistory history_;
  uint16_t txcost_ = 0xffff;
  FlapDamper damper_;

  // For a stock neighbour.
  Duration hello_hold_{};
  Time ihu_expires_;

  // For a tidemesh neighbour.
  Liveness liveness_;
  uint32_t session_;
  uint32_t their_session_ = 0;  // the highest seen
  bool echoing_ = false;        // their_session_ was heard since ours began
  bool ask_ = false;
  std::optional<uint16_t> stamp_to_answer_;
  int greetings_ = 0;
  Time greeted_;
};

}  // namespace tidemesh::babel
