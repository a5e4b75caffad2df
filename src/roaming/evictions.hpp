#pragma once

#include "core/context.hpp"

namespace tidemesh::roaming {

// Deauthenticates one phone, which is the only question that every phone answers. Phones shun an access point
// that does so again and again, so the gaps grow.
class Evictions {
 public:
  Evictions(Context& context, Mac phone) : context_(context), phone_(phone) {}

  // To make it ask for a lease. That is repeated only if it has been `heard` since, and does not ask.
  void evict(Time heard);
  // It has only just come, perhaps in the middle of a DHCP exchange, and has yet to repeat its request.
  bool may_be_asking() const;
  // It has asked for a lease as a phone does that has just connected.
  void on_asking() { asked_ = context_.now; }
  // It is not waiting for the answer to a request from `before`.
  void forget_request(Time before) { asked_ = asked_ < before ? Time::min() : asked_; }
  // Waiting this much longer would add to the time that the phone has been given to ask again.
  bool prolongs_wait(Duration longer) const;
  void start_afresh();
  // It speaks DHCP, and yet is back without asking. So it has most likely been served beyond a split
  // meanwhile, which is believed a few times.
  void on_back_with_lease();

  // To learn whether it is here, when no router can tell.
  void recall();
  // It has shown that it is here, which answers a recall that has not yet gone out.
  void on_here();
  void on_associated(Time arrived) { associated_ = arrived; }

 private:
  Context& context_;
  Mac phone_;
  Time asked_ = Time::min();
  Time evicted_ = Time::min();
  Duration gap_{};
  Time associated_ = Time::min();
  uint8_t gaps_waived_ = 0;
  bool recalling_ = false;
};

}  // namespace tidemesh::roaming
