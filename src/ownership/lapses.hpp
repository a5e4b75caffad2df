#pragma once

#include <map>

#include "ownership/messages.hpp"

namespace tidemesh::ownership {

class Environment;

// The leases that have run out here. A router that is unheard may have renewed them, so their addresses go to
// no other phone until the slowest news has had time to come.
class Lapses {
 public:
  void on_spent(const Environment& env, const Claim& record);
  // Another router remembers it.
  void add(const Environment& env, const Lapse& lapse);

  std::optional<Lapse> at(const Environment& env, Ipv4 address) const;
  bool bars(const Environment& env, Ipv4 address, Mac phone) const;

  auto fields() { return std::tie(resting_); }

 private:
  struct Rest {
    Time until;
    Mac phone;
    auto fields() { return std::tie(until, phone); }
  };

  std::map<Ipv4, Rest> resting_;  // at most one for each address of the pool
  Time next_sweep_ = Time::min();
};

}  // namespace tidemesh::ownership
