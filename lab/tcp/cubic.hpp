#pragma once

#include "base/time.hpp"

namespace tidemesh::lab::tcp {

// The congestion window, in segments: CUBIC (RFC 9438), with Linux's exit from slow start when delay rises.
class Cubic {
 public:
  double window = 10;

  double threshold() const { return threshold_; }
  // `round` counts round trips.
  void on_rtt(Duration rtt, Duration least_rtt, uint32_t round);
  void grow(Time now, uint32_t acknowledged, Duration least_rtt);
  // Lowers the threshold. The sender brings the window down to it.
  void on_loss();
  void on_timeout();
  // The last loss was none.
  void undo();

  // For travel.
  static void carry(auto& pack, auto& cubic) {
    auto& [segments, threshold, window_before, threshold_before, plateau, epoch, origin, seconds_to_origin,
           reno_window, round, samples, round_rtt] = cubic;
    pack(segments, threshold, window_before, threshold_before, plateau, epoch, origin, seconds_to_origin,
         reno_window, round, samples, round_rtt);
  }

 private:
  double threshold_ = 1e9;
  double window_before_ = 0;
  double threshold_before_ = 0;

  double plateau_ = 0;  // W_max
  Time epoch_ = kNever;
  double origin_ = 0;
  double seconds_to_origin_ = 0;  // K
  double reno_window_ = 0;        // W_est

  uint32_t round_ = 0;
  uint32_t samples_ = 0;
  Duration round_rtt_ = Duration::max();
};

}  // namespace tidemesh::lab::tcp
