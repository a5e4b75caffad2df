#pragma once

#include <algorithm>
#include <deque>

#include "tcp/cubic.hpp"
#include "tcp/segment.hpp"

namespace tidemesh::lab::tcp {

// The end that always has more to send. As in Linux, it finds losses by RACK and tail loss
// probes (RFC 8985), slows down by PRR (RFC 6937), and undoes that if timestamps or D-SACK show a mistake.
class Sender {
 public:
  void on_ack(Time now, const Segment& ack);
  // Runs the timer that is due, if any, and returns all that may be sent now.
  std::vector<Segment> poll(Time now);
  Time next_due() const { return std::min({timeout_at_, probe_at_, reorder_at_}); }
  uint32_t next() const { return unacknowledged_ + static_cast<uint32_t>(sent_.size()); }
  // Whether one that has come from another machine is safe to run.
  bool sound() const;

  // For travel. The binding names every member, so a new one cannot be forgotten.
  static void carry(auto& pack, auto& sender) {
    auto& [unacknowledged, edge, held, sent, cubic, state, tell_reduced, round, round_end, smoothed_rtt,
           deviation, least_rtt, backoffs, timeout_at, probe_at, reorder_at, rack, rack_rtt,
           highest_delivered, reordering_seen, reorder_steps, widened_in_round, repairs_until_narrow,
           recovery_point, window_at_loss, prr_delivered, prr_out, first_repeat, needed_repeats] = sender;
    pack(unacknowledged, edge, held, sent, cubic, state, tell_reduced, round, round_end, smoothed_rtt,
         deviation, least_rtt, backoffs, timeout_at, probe_at, reorder_at, rack, rack_rtt, highest_delivered,
         reordering_seen, reorder_steps, widened_in_round, repairs_until_narrow, recovery_point,
         window_at_loss, prr_delivered, prr_out, first_repeat, needed_repeats);
  }

 private:
  enum class State : uint8_t { open, reducing, recovery, loss };
  struct Sent {
    Time at;  // of its latest transmission
    bool sacked = false;
    bool lost = false;  // and not yet sent again
    bool repeated = false;
  };

  uint32_t in_flight() const;
  bool has_room() const { return sent_.size() < kWindow && next() < edge_; }
  Duration timeout() const;
  uint32_t take_deliveries(Time now, const Segment& ack);
  void advance_rack(Time now, uint32_t seq, const Sent& sent);
  void on_rtt(Duration rtt);
  bool mistaken(const Segment& ack, bool advanced);
  bool find_losses(Time now);
  void begin_repair(State state);
  void reduce(uint32_t delivered, bool may_gain);
  void on_timeout(Time now);
  Segment send(Time now, uint32_t seq);
  void arm_probe(Time now);

  uint32_t unacknowledged_ = 0;
  uint32_t edge_ = kFirstWindow;  // of the receiver's window
  bool held_ = false;             // by that, and so the congestion window does not grow
  std::deque<Sent> sent_;         // from there on, and kWindow at most
  Cubic cubic_;
  State state_ = State::open;
  bool tell_reduced_ = false;
  uint32_t round_ = 0;
  uint32_t round_end_ = 0;

  Duration smoothed_rtt_{};
  Duration deviation_{};
  Duration least_rtt_ = 1h;
  uint32_t backoffs_ = 0;
  Time timeout_at_ = kNever;
  Time probe_at_ = kNever;
  Time reorder_at_ = kNever;

  // RACK: of the delivered segments, the one that was sent last.
  std::pair<Time, uint32_t> rack_;
  Duration rack_rtt_{};
  uint32_t highest_delivered_ = 0;
  bool reordering_seen_ = false;
  uint32_t reorder_steps_ = 1;
  uint32_t widened_in_round_ = 0;
  uint32_t repairs_until_narrow_ = 0;

  // Of the present or last repair.
  uint32_t recovery_point_ = 0;
  double window_at_loss_ = 0;
  uint32_t prr_delivered_ = 0;
  uint32_t prr_out_ = 0;
  std::optional<uint32_t> first_repeat_;  // its timestamp
  uint32_t needed_repeats_ = 0;           // not yet reported as duplicates
};

}  // namespace tidemesh::lab::tcp
