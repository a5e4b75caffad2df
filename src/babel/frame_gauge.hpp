#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace tidemesh::babel {

// Whether a neighbour's frames with one kind of cargo arrive. A weak radio or a narrow tunnel may lose only
// long frames, and a switch only those with an IP option. Such a link looks clean to Hellos and probes.
//
// The neighbour sends pairs: a laden frame, and then a bare one. Only a bare one that comes alone counts
// against the link, so neither plain loss nor a busy neighbour is taken for this fault.
class FrameGauge {
 public:
  static constexpr int kEnough = 10;
  // Tells a link that passes no long frame from one that passes one in ten.
  static constexpr int kBeyondDoubt = 80;

  void doubt(Time now) {
    if (ask_at_ == kNever && now >= trusted_until_) ask_at_ = now;
  }
  Time ask_at() const { return ask_at_; }
  void on_asked(Time now, Duration gap) {
    ask_at_ = now + (fails_ && missed_ >= kEnough ? std::max(gap, kRest) : gap);
  }

  // In a `hurry`, each pair is asked for as the last one fails, and kEnough will do once time is up.
  void on_bare(Time now, int enough, bool hurry) {
    if (std::exchange(paired_, false)) return;
    if (missed_ == 0) first_missed_ = now;
    if (hurry && now >= first_missed_ + kLongestHurry) enough = kEnough;
    missed_ = std::min<double>(missed_ + 1, enough);
    fails_ |= missed_ == enough;
    if (ask_at_ == kNever || (hurry && !fails_)) ask_at_ = now;
  }
  // It makes up for `credit` that did not arrive.
  void on_laden(Time now, double credit) {
    // Plain loss, or a change of order, strikes either frame as often.
    const bool bare_lost = std::exchange(paired_, true);
    missed_ = std::max(missed_ - credit - (bare_lost ? 1 : 0), 0.0);
    if (fails_ && missed_ < kMending) ask_at_ = now;
    if (missed_ > 0) return;
    fails_ = false;
    ask_at_ = kNever;
    trusted_until_ = now + kTrust;
  }

  bool fails() const { return fails_; }

 private:
  static constexpr int kMending = kEnough - 2;
  static constexpr Duration kTrust = 5s;
  static constexpr Duration kRest = 2s;
  static constexpr Duration kLongestHurry = 1500ms;

  Time ask_at_ = kNever;
  Time trusted_until_ = Time::min();
  Time first_missed_;
  double missed_ = 0;
  bool paired_ = false;
  bool fails_ = false;
};

}  // namespace tidemesh::babel
