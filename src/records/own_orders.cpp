#include "records/own_orders.hpp"

#include <utility>

#include "records/admission_order.hpp"

namespace tidemesh::records {
namespace {

// In one poll, so as to hold up no roam on a slow processor.
constexpr size_t kMostScanned = 4096;
constexpr size_t kMostGiven = 128;
// A router that misses the denial brings the order back, and it is denied again.
constexpr Seconds kDenialLasts = 15min;

// It has no stamp, and so loses to any order of another router's.
Record denial(uint64_t phone, uint32_t giver) {
  AdmissionOrder none({.name = {Kind::admission, phone}});
  none.giver = giver;
  return none.put_together();
}

Record renamed(const Record& order, const Name& name, Second ends) {
  AdmissionOrder parts(order);
  parts.record.name = name;
  parts.record.ends = ends;
  return parts.put_together();
}

}  // namespace

Name OwnOrders::aside(uint64_t phone) const {
  return {Kind::put_aside, phone, records_.context().id.hardware()};
}

std::optional<Record> OwnOrders::in_own_name(uint64_t phone) const {
  const uint32_t own = records_.givers().own();
  for (const Name& name : {Name{Kind::admission, phone}, Name{Kind::overruled, phone, own}}) {
    std::optional<Record> held = records_.find(name);
    if (held && held->is_admission_order() && giver_of(*held) == own) return held;
  }
  return std::nullopt;
}

// An order from before a lost disk may be its own, and to deny that would bring back what it overruled. In
// doubt the phone is not admitted, unless a disk brings that very order.
Record OwnOrders::word_against(const Record& order) const {
  if (std::optional<Record> held = in_own_name(order.name.subject)) return *std::move(held);
  AdmissionOrder ending(order);
  const Duration uptime = records_.context().now - records_.context().started;
  if (!began_empty_ || !ending.stamped() || records_.order_clock().age_of(ending.stamp()) <= uptime)
    return denial(order.name.subject, records_.givers().own());
  ending.until = 0;
  return ending.put_together();
}

void OwnOrders::put_aside(const Record& word, Second ends) {
  records_.merge(renamed(word, aside(word.name.subject), std::max(word.ends, ends)));
}

bool OwnOrders::hear(const Record& order) {
  const uint64_t phone = order.name.subject;
  if (records_.givers().is_marked(order)) give_again(phone);
  if (records_.find(aside(phone))) return records_.merge(order);
  const Record word = word_against(order);
  if (!records_.has_room(renamed(word, aside(phone), UINT32_MAX), {}) || !records_.merge(order)) return false;
  put_aside(word, in_own_name(phone).value_or(order).ends);
  return true;
}

// A file that was written whole has an overruled order after the one that beat it.
bool OwnOrders::take_word(const Record& order) {
  const Givers& givers = records_.givers();
  if (!givers.has_mark()) return records_.merge(order);
  const uint64_t phone = order.name.subject;
  if (givers.is_marked(order)) {
    if (!order.is_admission()) give_again(phone);
    return records_.merge(order);
  }
  const bool news = records_.merge(order);
  const std::optional<Record> held = in_own_name(phone);
  AdmissionOrder word(order);
  if (!held || !givers.is_marked(*held) || word.undone) return news;
  word.mark = givers.mark();
  return records_.merge(word.put_together()) || news;
}

void OwnOrders::on_given(const Record& order) {
  if (const std::optional<Record> word = records_.find(aside(order.name.subject)))
    put_aside(order, word->ends);
  // The others may hold a denial, which would void it if it waited.
  if (records_.givers().own_mark() != 0) give_again(order.name.subject);
}

void OwnOrders::withdraw_denial(uint64_t phone) {
  if (const std::optional<Record> held = in_own_name(phone); held && is_denial(*held)) records_.drop(*held);
}

void OwnOrders::on_kept(const Record& order) {
  if (!records_.givers().is_marked(order)) unchecked_ = std::min(unchecked_.value_or(order.name), order.name);
  if (records_.count(RecordSet::put_aside) == 0) return;
  // Or the order would outlast it, and then pass for this router's own.
  const std::optional<Record> word = records_.find(aside(order.name.subject));
  if (word && word->ends < order.ends) put_aside(*word, order.ends);
}

void OwnOrders::poll() {
  const Givers& givers = records_.givers();
  if (!unchecked_ || givers.own_mark() == 0) return;
  std::vector<uint64_t> phones;
  size_t scanned = 0;
  records_.scan(std::exchange(unchecked_, std::nullopt).value(), [&](const Record& record) {
    if (++scanned > kMostScanned || phones.size() == kMostGiven) {
      unchecked_ = record.name;
    } else if (record.is_admission_order() && giver_of(record) == givers.own() && !givers.is_marked(record)) {
      phones.push_back(record.name.subject);
    }
    return !unchecked_;
  });
  for (const uint64_t phone : phones) give_again(phone);
}

void OwnOrders::give_again(uint64_t phone) {
  const std::optional<Record> word = records_.find(aside(phone));
  const std::optional<Record> held = in_own_name(phone);
  if (!held || records_.givers().is_marked(*held)) return;
  AdmissionOrder order(word.value_or(*held));
  order.record.name = {Kind::admission, phone};
  order.mark = records_.givers().mark();
  // A thief may have chosen the end.
  const Second latest = records_.after(is_denial(order.record) ? kDenialLasts : kLongestAdmission);
  order.record.ends = std::min(order.record.ends, latest);
  if (word) records_.drop(*word);
  records_.merge(order.put_together());
}

}  // namespace tidemesh::records
