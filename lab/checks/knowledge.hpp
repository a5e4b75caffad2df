#pragma once

#include "checks/inquiry.hpp"

// Which routers must know of an ACK, and from when. It follows from the scenario and the ACK alone.
namespace tidemesh::lab {

// Routers count a lease from a slightly different moment than its phone, and in whole seconds.
inline constexpr Duration kRounding = 1s;

struct Duty {
  RouterIndex router = 0;
  RouterIndex source = 0;  // one that it could learn from
  Duration due{};
  Duration until{};  // the router is killed
};

// Its router cannot have taken itself to be alone.
bool has_neighbour(const Inquiry& inquiry, const Sight& ack);

// Those that fall due by `until`, in order.
std::vector<Duty> duties(const Inquiry& inquiry, const Sight& ack, Duration until);

// When a router said that it took what an ACK granted, or something newer.
class Uptake {
 public:
  Uptake(const Inquiry& inquiry, const Sight& ack);

  // In the life that the router has at `t`, or kLost.
  Duration at(RouterIndex router, Duration t) const;
  // By `t` it had taken exactly what the ACK granted, and has not said that that is over.
  bool said_by(RouterIndex router, Duration t) const;

 private:
  const Inquiry& inquiry_;
  const Sight& ack_;
  PhoneIndex phone_;
  const TableEvent* grant_ = nullptr;
};

// The router gave that ACK, has said that it took it, or must have by `t`, all in its present life.
bool knows(const Inquiry& inquiry, RouterIndex router, const Sight& ack, Duration t);

// The hold is in force at `t`, and the router knows one of its ACKs that has not run out.
bool knows(const Inquiry& inquiry, RouterIndex router, const Hold& hold, Duration t, bool firm_only = false);

// For each router: it must know the hold at `t`, by an ACK that has not run out.
std::vector<bool> must_know(const Inquiry& inquiry, const Hold& hold, Duration t);

}  // namespace tidemesh::lab
