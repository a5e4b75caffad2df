#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace tidemesh::babel {

// Whether a neighbour's long frames of one size arrive. A link that loses only those, as a weak radio or a
// tunnel with a small path MTU does, looks clean to Hellos and probes.
//
// The neighbour sends pairs: a padded frame, and then a bare one. Only a bare one that comes alone counts
// against the link, so neither plain loss nor a busy neighbour is taken for this fault.
class FrameGauge {
 public:
  static constexpr int kEnough = 10;
  // Tells a link that passes no long frame from one that passes one in ten.
  static constexpr int kBeyondDoubt = 80;

  // A padded frame that arrives makes up for so many that did not.
  explicit FrameGauge(int credit) : credit_(credit) {}

  void doubt(Time now) {
    if (ask_at_ == kNever && now >= trusted_until_) ask_at_ = now;
  }
  Time ask_at() const { return ask_at_; }
  void on_asked(Time now, Duration gap) {
    ask_at_ = now + (fails_ && missed_ >= kEnough ? std::max(gap, kRest) : gap);
  }

  void on_bare(Time now, int enough) {
    if (std::exchange(paired_, false)) return;
    missed_ = std::clamp(missed_ + 1, kFirstMiss, enough);
    fails_ |= missed_ == enough;
    if (ask_at_ == kNever) ask_at_ = now;
  }
  void on_padded(Time now) {
    paired_ = true;
    missed_ = std::max(missed_ - credit_, 0);
    if (missed_ > 0) return;
    fails_ = false;
    ask_at_ = kNever;
    trusted_until_ = now + kTrust;
  }

  bool fails() const { return fails_; }

 private:
  // So that one lucky frame does not end a doubt.
  static constexpr int kFirstMiss = 3;
  static constexpr Duration kTrust = 5s;
  static constexpr Duration kRest = 2s;

  int credit_;
  Time ask_at_ = kNever;
  Time trusted_until_ = Time::min();
  int missed_ = 0;
  bool paired_ = false;
  bool fails_ = false;
};

}  // namespace tidemesh::babel
