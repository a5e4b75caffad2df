#pragma once

#include "checks/inquiry.hpp"

// Which routers must know of an ACK, and from when. It follows from the scenario and the ACK alone.
namespace tidemesh::lab {

struct Duty {
  RouterIndex router = 0;
  RouterIndex source = 0;  // one that it could learn from
  Duration due{};
  Duration until{};  // the router is killed
};

// Those that fall due by `until`, in order.
std::vector<Duty> duties(const Inquiry& inquiry, const Sight& ack, Duration until);

// For each router: it must hold the lease at `t`, by an ACK that has not run out. Its granter must
// once the ACK is `granter_has` old.
std::vector<bool> must_hold(const Inquiry& inquiry, const Hold& hold, Duration t, bool firm_only = false,
                            Duration granter_has = 0s);

// When a router said that it took what an ACK granted, or something newer.
class Uptake {
 public:
  Uptake(const Inquiry& inquiry, const Sight& ack);

  // In the life that the router has at `t`, or kLost.
  Duration at(RouterIndex router, Duration t) const;
  // It had taken exactly what the ACK granted.
  bool said_by(RouterIndex router, Duration t) const;

 private:
  const Inquiry& inquiry_;
  Ipv4 address_;
  PhoneIndex phone_;
  bool firm_;
  uint32_t stamp_ = 0;
  uint32_t slack_ = 0;  // by which the acknowledged record may be older than that
  Duration published_ = kLongAgo;
};

// The router must hold the lease at `t`, or has said that it does.
bool holds_or_must(const Inquiry& inquiry, const Hold& hold, RouterIndex router, Duration t,
                   bool firm_only = false);

}  // namespace tidemesh::lab
