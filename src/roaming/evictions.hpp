#pragma once

#include <map>

#include "core/context.hpp"

namespace tidemesh::roaming {

// Makes a phone ask for a lease, in the only way that phones heed: by deauthenticating it. Phones shun an
// access point that does so again and again, so it is repeated only for one that has come back and does not
// ask.
class Evictions {
 public:
  explicit Evictions(Context& context) : context_(context) {}

  // `heard` is when the phone last showed itself.
  void evict(Mac phone, Time heard);
  // The phone has asked for a lease as a phone does that has just connected.
  void on_asking(Mac phone) { entries_[phone].asked = context_.now; }
  // It had no address when it asked, and has one now, perhaps from another router.
  void on_configured(Mac phone) { entries_[phone].asked = Time::min(); }
  // It has connected anew, so it is not waiting for the answer to a request from `before`.
  void forget_request(Mac phone, Time before);
  // Waiting this much longer would add to the time that the phone has been given to ask again.
  bool prolongs_wait(Mac phone, Duration longer) const;
  void forget(Mac phone) { entries_.erase(phone); }

 private:
  struct Entry {
    Time asked = Time::min();
    Time evicted = Time::min();
    unsigned times = 0;
  };

  Context& context_;
  std::map<Mac, Entry> entries_;  // at most one for each station
};

// Spaces out the times that one phone is thrown off to learn whether it is here. Only those count that it
// came back from, so the gaps grow for two sleeping clones, and not for a phone that keeps leaving.
class Recalls {
 public:
  Time due() const { return last_ + gap_; }
  void on_thrown_off(Time now);
  void on_associated(Time now);

 private:
  Time last_ = Time::min();
  Duration gap_{};
};

}  // namespace tidemesh::roaming
