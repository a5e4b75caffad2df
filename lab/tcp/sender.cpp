#include "tcp/sender.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

namespace tidemesh::lab::tcp {
namespace {

constexpr Duration kFirstTimeout = 1s;
constexpr Duration kLeastMargin = 200ms;  // of the timeout, over the round trip
constexpr Duration kLongestTimeout = 120s;
constexpr uint32_t kMostBackoffs = 15;
constexpr int kDuplicateThreshold = 3;
constexpr uint32_t kRepairsUntilNarrow = 16;

bool reports_duplicate(const Segment& ack) {
  const auto& sack = ack.sack;
  return !sack.empty() && (sack[0].first < ack.ack ||
                           (sack.size() > 1 && sack[1].first <= sack[0].first && sack[0].end <= sack[1].end));
}

}  // namespace

uint32_t Sender::in_flight() const {
  return std::ranges::count_if(sent_, [](const Sent& sent) { return !sent.sacked && !sent.lost; });
}

bool Sender::sound() const {
  return sent_.size() <= kWindow && backoffs_ <= kMostBackoffs && (!sent_.empty() || timeout_at_ == kNever);
}

Duration Sender::timeout() const {
  const Duration base =
      smoothed_rtt_ == 0s ? kFirstTimeout : smoothed_rtt_ + std::max(kLeastMargin, 4 * deviation_);
  return std::min(base * (1 << backoffs_), kLongestTimeout);
}

void Sender::on_ack(Time now, const Segment& ack) {
  if (ack.ack > next()) return;
  const bool advanced = ack.ack > unacknowledged_;
  edge_ = std::max(advanced ? 0 : edge_, ack.ack + ack.window);
  const uint32_t delivered = take_deliveries(now, ack);
  if (unacknowledged_ > round_end_) std::tie(round_, round_end_) = std::pair(round_ + 1, next());
  if (mistaken(ack, advanced)) {
    cubic_.undo();
    for (Sent& sent : sent_) sent.lost = false;
    state_ = State::open;
  } else if (state_ != State::open && unacknowledged_ >= recovery_point_) {
    if (state_ != State::loss) cubic_.window = cubic_.threshold();
    state_ = State::open;
  }
  if (ack.congestion_echo && state_ == State::open) {
    begin_repair(State::reducing);
    tell_reduced_ = true;
    ++recovery_point_;  // echoes go on until the receiver has the next segment
  }
  const bool more_lost = find_losses(now);
  if (state_ == State::recovery || state_ == State::reducing) {
    reduce(delivered, advanced && !more_lost);
  } else if (!held_ && (advanced || (reordering_seen_ && delivered > 0))) {
    cubic_.grow(now, delivered, least_rtt_);
  }
  if (!advanced) return;
  timeout_at_ = sent_.empty() ? kNever : now + timeout();
  arm_probe(now);
}

// Returns how many segments the receiver has newly got.
uint32_t Sender::take_deliveries(Time now, const Segment& ack) {
  uint32_t delivered = 0;
  std::optional<Duration> rtt;
  for (uint32_t seq = unacknowledged_; Sent & sent : sent_) {
    const auto holds = [&](const Block& block) { return block.first <= seq && seq < block.end; };
    if (!sent.sacked && (seq < ack.ack || std::ranges::any_of(ack.sack, holds))) {
      advance_rack(now, seq, sent);
      if (!rtt && !sent.repeated) rtt = now - sent.at;
      sent.sacked = true;
      sent.lost = false;
      ++delivered;
    }
    ++seq;
  }
  if (!rtt && ack.ack > unacknowledged_) rtt = Duration(1ms) * std::max(1U, stamp_of(now) - ack.echo);
  if (rtt) on_rtt(*rtt);
  for (; unacknowledged_ < ack.ack; ++unacknowledged_) sent_.pop_front();
  return delivered;
}

void Sender::advance_rack(Time now, uint32_t seq, const Sent& sent) {
  reordering_seen_ = reordering_seen_ || (seq < highest_delivered_ && !sent.repeated);
  highest_delivered_ = std::max(highest_delivered_, seq);
  // So quick an answer is to an earlier transmission.
  if (sent.repeated && now - sent.at < least_rtt_) return;
  rack_rtt_ = now - sent.at;
  rack_ = std::max(rack_, std::pair(sent.at, seq));
}

// RFC 6298, but as in Linux a falling round trip hardly raises the deviation.
void Sender::on_rtt(Duration rtt) {
  if (smoothed_rtt_ == 0s) std::tie(smoothed_rtt_, deviation_) = std::pair(rtt, rtt / 2);
  const Duration error = rtt - smoothed_rtt_;
  const Duration change = std::chrono::abs(error) - deviation_;
  deviation_ += change / (error < 0s && change > 0s ? 32 : 4);
  smoothed_rtt_ += error / 8;
  least_rtt_ = std::min(least_rtt_, rtt);
  backoffs_ = 0;
  cubic_.on_rtt(rtt, least_rtt_, round_);
}

// Every repeat of the last repair was needless, or the first transmission has arrived after all.
bool Sender::mistaken(const Segment& ack, bool advanced) {
  const bool duplicate = reports_duplicate(ack);
  if (duplicate && first_repeat_ && std::exchange(widened_in_round_, round_) != round_) {
    ++reorder_steps_;
    repairs_until_narrow_ = kRepairsUntilNarrow;
  }
  if (!first_repeat_ || needed_repeats_ == 0) return false;
  if (advanced && state_ != State::open && ack.echo < *first_repeat_) {
    needed_repeats_ = 0;
    return true;
  }
  return duplicate && --needed_repeats_ == 0;
}

// Returns whether it found any.
bool Sender::find_losses(Time now) {
  const bool sure =
      !reordering_seen_ &&
      (state_ >= State::recovery || std::ranges::count(sent_, true, &Sent::sacked) >= kDuplicateThreshold);
  const Duration patience = sure ? 0us : std::min(least_rtt_ / 4 * reorder_steps_, smoothed_rtt_);
  bool found = false;
  reorder_at_ = kNever;
  for (uint32_t seq = unacknowledged_; Sent & sent : sent_) {
    if (std::pair(sent.at, seq++) >= rack_ || sent.sacked || sent.lost) continue;
    const Time deadline = sent.at + rack_rtt_ + patience;
    if (deadline > now) {
      reorder_at_ = deadline;
    } else {
      found = sent.lost = true;
    }
  }
  if (state_ < State::recovery && std::ranges::any_of(sent_, &Sent::lost)) begin_repair(State::recovery);
  return found;
}

void Sender::begin_repair(State state) {
  if (state_ == State::open) {
    cubic_.on_loss();
    window_at_loss_ = cubic_.window;
    prr_delivered_ = prr_out_ = needed_repeats_ = 0;
    first_repeat_.reset();
    if (repairs_until_narrow_ > 0 && --repairs_until_narrow_ == 0) reorder_steps_ = 1;
  }
  state_ = state;
  recovery_point_ = next();
  probe_at_ = kNever;
}

void Sender::reduce(uint32_t delivered, bool may_gain) {
  if (delivered == 0) return;
  prr_delivered_ += delivered;
  const double flight = in_flight();
  const double room = cubic_.threshold() - flight;
  const double owed = static_cast<double>(prr_delivered_) - prr_out_;
  const double allowed = room < 0
                             ? std::ceil(cubic_.threshold() * prr_delivered_ / window_at_loss_) - prr_out_
                             : std::min(room, std::max<double>(owed, delivered) + may_gain);
  cubic_.window = flight + std::max(allowed, prr_out_ == 0 ? 1.0 : 0.0);
}

void Sender::on_timeout(Time now) {
  begin_repair(State::loss);
  cubic_.on_timeout();
  for (Sent& sent : sent_) sent.lost = sent.lost || (!sent.sacked && now - sent.at >= rack_rtt_);
  sent_.front().lost = true;
  cubic_.window = in_flight() + 1;
  backoffs_ = std::min(backoffs_ + 1, kMostBackoffs);
  timeout_at_ = now + timeout();
  reorder_at_ = kNever;
}

std::vector<Segment> Sender::poll(Time now) {
  std::vector<Segment> out;
  if (reorder_at_ <= now) {
    const State before = state_;
    find_losses(now);
    if (state_ != before) reduce(1, false);
  }
  if (probe_at_ <= now) {
    probe_at_ = kNever;
    timeout_at_ = now + timeout();
    out.push_back(send(now, has_room() ? next() : next() - 1));
  }
  if (timeout_at_ <= now) on_timeout(now);
  held_ = false;
  for (uint32_t flight = in_flight(); flight + 1 <= cubic_.window; ++flight) {
    const auto lost = std::ranges::find(sent_, true, &Sent::lost);
    held_ = lost == sent_.end() && !has_room();
    if (held_) break;
    out.push_back(send(now, unacknowledged_ + (lost - sent_.begin())));
    arm_probe(now);
  }
  return out;
}

Segment Sender::send(Time now, uint32_t seq) {
  if (seq == unacknowledged_) timeout_at_ = now + timeout();
  const bool window_reduced = seq == next() && std::exchange(tell_reduced_, false);
  if (seq == next()) {
    sent_.push_back({now});
  } else {
    Sent& sent = sent_[seq - unacknowledged_];
    sent = {.at = now, .sacked = sent.sacked, .repeated = true};
    first_repeat_ = first_repeat_.value_or(stamp_of(now));
    ++needed_repeats_;
  }
  ++prr_out_;
  return {.seq = seq, .window_reduced = window_reduced, .stamp = stamp_of(now)};
}

void Sender::arm_probe(Time now) {
  probe_at_ = kNever;
  if (state_ >= State::recovery || sent_.empty() || smoothed_rtt_ == 0s) return;
  // A lone segment may wait for a delayed acknowledgement.
  probe_at_ = std::min(timeout_at_, now + 2 * smoothed_rtt_ + (sent_.size() == 1 ? kLeastMargin : 2ms));
}

}  // namespace tidemesh::lab::tcp
