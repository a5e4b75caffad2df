#pragma once

#include <map>

#include "ownership/messages.hpp"

namespace tidemesh::ownership {

class Environment;

// The leases that have run out here. A router that is unheard may have renewed them, so their addresses go to
// no other phone until the slowest news has had time to come, or a canvass has cleared them.
class Lapses {
 public:
  void on_spent(const Environment& env, const Claim& record);
  // Another router remembers it.
  void add(const Environment& env, const Lapse& lapse);
  // Of the recalled ones. A steward may have lost its disk, or have seen them run out long ago beyond a
  // split.
  void tell_stewards(Environment& env) const;
  // The address's steward may give it to that phone, without waiting for this router's news.
  void concede(const Environment& env, Ipv4 address, Mac to = {});
  // A canvass has cleared the address for that phone.
  void end(const Environment& env, Ipv4 address, Mac phone);

  std::optional<Lapse> at(const Environment& env, Ipv4 address) const;
  // For any phone, or this router has conceded it.
  bool rests(const Environment& env, Ipv4 address) const;
  bool bars(const Environment& env, Ipv4 address, Mac phone) const;
  // One of that phone's that the table no longer has. This looks through them all.
  std::optional<Ipv4> last_of(Mac phone) const;
  // The address rests for that very phone, and will until news of a new claim has crossed the fragment.
  bool kept_for(const Environment& env, Ipv4 address, Mac phone) const;

  auto fields() { return std::tie(resting_); }

 private:
  struct Rest {
    Time until;
    Mac phone;  // zeros if it was conceded with no lease known
    bool conceded = false;
    bool recalled = false;
    auto fields() { return std::tie(until, phone, conceded, recalled); }
  };

  std::map<Ipv4, Rest> resting_;  // at most one for each address of the pool
  Time next_sweep_ = Time::min();
};

}  // namespace tidemesh::ownership
