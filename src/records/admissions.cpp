#include "records/admissions.hpp"

#include "records/admission_order.hpp"

namespace tidemesh::records {
namespace {

using Order = AdmissionOrder;

// It outlasts and outranks both.
Record in_place_of(Order winner, const Record& one, const Record& other) {
  winner.record.ends = std::max(one.ends, other.ends);
  const Record whole = winner.put_together();
  if (whole.rank() < std::max(one.rank(), other.rank()) && whole.ends < UINT32_MAX) ++winner.record.ends;
  return winner.put_together();
}

// With a stamp above the loser's, it wins at routers that cannot compare the two.
Record put_after(const Order& loser, const Order& winner, const Stamp& stamp) {
  Order order = winner;
  order.era = stamp.era;
  order.set_time(std::max(stamp.time, loser.stamp().time + 1ms));
  order.follow(winner);
  order.follow(loser);
  return in_place_of(order, winner.record, loser.record);
}

// Its stamp shows how much of its length is left, by whichever clock its end was chosen.
Duration shortfall(const RecordSet& records, const Order& order) {
  const Duration age = records.order_clock().age_of(order.stamp());
  if (!order.stamped() || order.until == 0 || age < -OrderClock::kSlack) return 0s;
  return records.clock() - age + Seconds(order.length) - Seconds(order.until);
}

}  // namespace

bool admit(RecordSet& records, Mac phone, Seconds length) {
  const std::optional<Record> found = records.find(admission_of(phone));
  if (!found && records.count(RecordSet::admissions) >= kMostAdmissions) return false;
  Order order({.name = admission_of(phone), .ends = records.after(kOrderRemembered), .dated = true});
  order.until = length > 0s ? records.after(length) : 0;
  order.length = length.count();
  order.giver = records.givers().own();
  order.mark = records.givers().own_mark();
  order.era = records.stamp().era;
  order.set_time(std::max(records.stamp().time, found ? Order(*found).stamp().time + 1ms : 1s));
  if (found) {
    const Order old(*found);
    order.follow(old);
    // An admission of any length may have been given beyond a split.
    if (order.until < old.until && records.long_kept() < kMostLongKept)
      order.record.ends = RecordSet::end_in_slot_of(found->ends, records.after(kLongestAdmission));
    order.record.ends = std::max(order.record.ends, found->ends + 1);
  }
  return records.give(order.put_together());
}

Record later_admission(const OrderClock& clock, const Record& held, const Record& heard) {
  if (held.rank() == heard.rank()) return held;
  Order lower(held);
  Order higher(heard);
  const bool held_is_lower = lower.is_below(higher);
  if (!held_is_lower) std::swap(lower, higher);
  if (!higher.surely_follows(lower)) {
    const std::optional<Duration> lower_at = clock.reading_at(lower.stamp());
    const std::optional<Duration> higher_at = clock.reading_at(higher.stamp());
    const bool comparable = lower_at && higher_at;
    if (comparable && *lower_at > *higher_at) return put_after(higher, lower, {*lower_at, clock.now().era});
    // Routers whose clock was ahead may never have met the other. They leave the choice to those that have.
    if (!comparable && !held_is_lower) return held;
    const bool given_since = higher_at > clock.last_undated() + OrderClock::kSlack;
    if (!comparable && !given_since && lower.until == 0) return put_after(higher, lower, {});
  }
  const Order before = higher;
  if (higher.stamped() && lower.stamped()) higher.follow(lower);
  const bool as_it_is = higher.followed == before.followed && higher.record.ends >= lower.record.ends &&
                        higher.record.rank() >= lower.record.rank();
  return as_it_is ? higher.record : in_place_of(higher, held, heard);
}

bool is_dated(const RecordSet& records, const Record& record) {
  const Order order(record);
  return order.stamped() && records.order_clock().reading_at(order.stamp()) &&
         std::chrono::abs(shortfall(records, order)) < kWorthRedating;
}

std::optional<Record> redated_order(const RecordSet& records, const Record& record, const Jump& jump) {
  Order order(record);
  const Duration owed = shortfall(records, order);
  Duration move = owed < jump.last - OrderClock::kSlack ? owed : jump.last;
  // No clock can show such an order to be older than this router knows it to be.
  if (record.dated) move = std::max(move, jump.beyond_drift);
  if (move < kWorthRedating) return std::nullopt;
  const auto seconds = static_cast<Second>(std::chrono::ceil<Seconds>(move).count());
  if (record.ends > UINT32_MAX - seconds) return std::nullopt;
  order.record.ends += seconds;
  if (order.until != 0) order.until += seconds;
  return order.put_together();
}

uint32_t giver_of(const Record& order) { return Order(order).giver; }

bool is_denial(const Record& order) { return order.version == 0 && Order(order).until == 0; }

bool is_long_kept(const Record& admission) {
  return Seconds(admission.ends - Order(admission).until) > kOrderRemembered;
}

Time admitted_until(const RecordSet& records, Mac phone) {
  const std::optional<Record> record = records.find(admission_of(phone));
  return record ? admitted_until(records, *record) : Time::min();
}

Time admitted_until(const RecordSet& records, const Record& admission) {
  const Second until = Order(admission).until;
  const std::optional<Time> epoch = records.epoch();
  return epoch && until != 0 && !records.givers().is_suspended(admission) ? *epoch + Seconds(until)
                                                                          : Time::min();
}

}  // namespace tidemesh::records
