#include "records/record_set.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/chore.hpp"
#include "core/sealed.hpp"
#include "records/admission_order.hpp"
#include "records/members.hpp"
#include "records/signing.hpp"

namespace tidemesh::records {
namespace {

// Every router forgets a slot's records at one reading of the clock, so their sums stay equal.
constexpr Second kSlotSeconds = 128;
constexpr size_t kExpiringSlots = 512;

RecordSet::Share share_of(const Record& record) {
  if (record.withdrawn()) return RecordSet::withdrawn;
  switch (record.name.kind) {
    case Kind::switch_terms:
    case Kind::switch_order:
      return RecordSet::switches;
    case Kind::ban:
      return RecordSet::bans;
    case Kind::settings:
    case Kind::border:
    case Kind::member:
    case Kind::sealed_key:
    case Kind::key_change:
    case Kind::exposed_key:
      return RecordSet::members;
    case Kind::pardon:
      return record.expires() ? RecordSet::unknown : RecordSet::pardons;
    case Kind::admission:
      return RecordSet::admissions;
    case Kind::overruled:
      return RecordSet::overruled;
    case Kind::put_aside:
      return RecordSet::put_aside;
  }
  return RecordSet::unknown;
}

size_t bytes_of(const Record& record) { return record.value.size() + record.signature.size(); }

bool forgets_oldest(const Record& record) {
  return record.withdrawn() || (record.name.kind == Kind::pardon && !record.expires());
}

// The one span has all of the other's names and more. Its version must stay, or its signature would be void.
bool covers_as_signed(const Record& wide, const Record& narrow) {
  return wide.void_from && !wide.signature.empty() && wide.first_name() <= narrow.first_name() &&
         narrow.name <= wide.name && (wide.name != narrow.name || wide.void_from != narrow.void_from);
}

}  // namespace

// A CRC is linear, so the changes of two records could cancel if it were not mixed.
uint32_t RecordSet::sum_of(Record record) {
  if (record.is_private()) return 0;
  record.dated = false;
  return mix(mix(record.name.subject) + checksum(pack_alone(record)));
}

size_t RecordSet::slot_of(const Record& record) {
  if (record.expires()) return (record.ends - 1) / kSlotSeconds % kExpiringSlots;
  return kExpiringSlots + mix(record.name.subject + record.name.number) % (kSlots - kExpiringSlots);
}

uint32_t RecordSet::lasting_sum() const {
  uint32_t total = 0;
  for (size_t slot = kExpiringSlots; slot < kSlots; ++slot) total += sum(slot);
  return total;
}

Second RecordSet::end_in_slot_of(Second like, Second earliest) {
  return earliest + (like - earliest) % (kSlotSeconds * kExpiringSlots);
}

// The jump is time for which all of this fragment was off, so what was ordered here since is dated too early.
void RecordSet::hear_clock(Duration reading, const Stamp& stamp, std::span<const OtherEra> eras) {
  const Duration jump = reading - clock();
  if (reading >= kLastReading || (jump > 0s && !jumps_.allows(context_.now, clock() / 1s, reading / 1s)))
    return;
  order_clock_.hear(stamp, eras);
  if (jump > 0s) {
    epoch_ = context_.now - reading;
    if (!drift_.try_spend(context_.now, jump / 1.0s)) beyond_drift_ += jump;
    if (std::max(jump, beyond_drift_) >= kWorthRedating) redate_orders(jump);
  }
  forget_ended();
}

void RecordSet::redate_orders(Duration last_jump) {
  const Jump jump{last_jump, std::exchange(beyond_drift_, 0s)};
  std::vector<uint64_t> phones;
  std::vector<Name> own;
  records_.revise(UINT32_MAX, [&](Record& record) {
    if (!record.is_admission_order() && !record.is_private()) return true;
    if (const std::optional<Record> moved = redated_order(*this, record, jump)) {
      account(record, -1);
      record = *moved;
      if (!record.is_admission()) phones.push_back(record.name.subject);
      if (count(put_aside) > 0 && is_in_own_name(record)) own.push_back(record.name);
      account(record, 1);
      for (Watcher* watcher : watchers_) watcher->on_record(record);
    }
    record.dated = record.dated || is_dated(*this, record);
    return true;
  });
  for (const Name& name : own) own_orders_.on_kept(find(name).value());
  for (const uint64_t phone : phones) retry_overruled(phone);
}

Second RecordSet::after(Seconds length) {
  hear_clock(1s);
  return std::chrono::ceil<Seconds>(clock() + length).count();
}

void RecordSet::poll() {
  forget_ended();
  follow_key();
  own_orders_.poll();
  if (take_chore(context_.now, look_for_givers_at_, 1s)) givers_.follow_reach(routers_in_reach);
}

void RecordSet::follow_key() {
  if (!givers_.follow_key()) return;
  own_orders_.look_at_all();
  records_.scan({Kind::admission}, [this](const Record& record) {
    givers_.on_order(record);
    return record.name.kind == Kind::admission;
  });
}

void RecordSet::forget_ended() {
  if (clock() < Seconds(horizon_) + Seconds(kSlotSeconds)) return;
  horizon_ = clock() / Seconds(kSlotSeconds) * kSlotSeconds;
  records_.revise(horizon_, [this](const Record& record) {
    account(record, -1);
    return false;
  });
}

void RecordSet::post(const Name& name, std::string value) {
  merge({.name = name, .version = next_version(), .value = std::move(value)});
}

std::vector<Record> RecordSet::draft(const std::function<void()>& give_order) try {
  drafts_.emplace();
  give_order();
  return std::exchange(drafts_, std::nullopt).value();
} catch (...) {
  drafts_.reset();
  throw;
}

void RecordSet::rely_on(const Name& name) {
  for (Watcher* watcher : watchers_) watcher->on_relied_on(name);
}

bool RecordSet::beats(const Record& record, const std::optional<Record>& old) const {
  if (!old) return true;
  if (record.is_private()) return AdmissionOrder(*old).is_below(AdmissionOrder(record));
  if (record.void_from.has_value() != old->void_from.has_value()) return record.void_from.has_value();
  // A record that is signed anew keeps its version, and so its place among the others.
  const std::optional<PublicKey>& signer = context_.settings.operator_key;
  if (signer && signed_twice(record, *old)) {
    if (signed_by(*signer, *old)) return false;
    if (signed_by(*signer, record)) return true;
  }
  if (covers_as_signed(*old, record)) return false;
  return old->name < record.name || covers_as_signed(record, *old) || record.rank() > old->rank();
}

bool RecordSet::is_news(const Record& record) const { return beats(record, find(record.first_name())); }

// A signature is slow to check, and each neighbour sends the same record.
bool RecordSet::hear(Record record) {
  record.dated = false;
  // Only a file has either.
  if (record.is_private() || (record.is_admission_order() && AdmissionOrder(record).replaced)) return false;
  if (is_in_own_name(record)) return own_orders_.hear(record);
  const std::optional<PublicKey>& signer = context_.settings.operator_key;
  // Never settings, or `enrol` would later sign those that any router had made up.
  const bool on_trust = !signer && context_.settings.unsigned_orders && record.name.kind != Kind::settings;
  if (needs_signature(record) && !on_trust && is_news(record) && !(signer && signed_by(*signer, record))) {
    ++refusals_;
    context_.problem("records.unsigned", signer ? "ignoring an order that the operator has not signed"
                                                : "ignoring an order, since this router has no operator_key");
    return false;
  }
  return merge(record);
}

bool RecordSet::is_in_own_name(const Record& record) const {
  return record.is_admission_order() && givers_.own() != kUnknownGiver && giver_of(record) == givers_.own();
}

bool RecordSet::give(const Record& order) {
  if (!is_in_own_name(order)) return merge(order);
  const uint64_t refusals = refusals_;
  own_orders_.withdraw_denial(order.name.subject);
  const bool news = own_orders_.take_word(order);
  if (refusals_ == refusals) own_orders_.on_given(order);
  return news;
}

bool RecordSet::merge(const Record& record) {
  if (drafts_) {
    drafts_->push_back(record);
    return true;
  }
  if (!record.well_formed() || (record.expires() && record.ends <= horizon_)) return false;
  if (record.is_private() && (!record.expires() || record.name.number != context_.id.hardware()))
    return false;
  if (!record.is_admission_order())
    return record.void_from ? take_span(record) : take(record, find(record.name));
  const bool news = take_order(record);
  if (news) retry_overruled(record.name.subject);
  return news;
}

bool RecordSet::merge(Bytes packed) {
  Unpacker in(packed);
  while (const Record* next = in.next()) load(*next, false);
  return in.ok();
}

void RecordSet::load(Record record, bool is_own_word) {
  record.dated = false;
  if (is_own_word) {
    own_orders_.take_word(record);
  } else {
    needs_signature(record) ? hear(std::move(record)) : merge(record);
  }
}

// An overruled order is also tried as its phone's admission, since what beat it may be void here.
bool RecordSet::take_order(Record order) {
  if (order.is_admission() && order.name.number != 0) return false;
  const AdmissionOrder parts(order);
  bool news = false;
  if (parts.replaced) {
    for (const Record& each : parts.in_todays_form()) news |= take_order(each);
    return news;
  }
  if (!counts(parts.giver)) {
    ++refusals_;
    return false;
  }
  if (!make_way_for(order, parts.giver)) return false;
  const bool lost_before = order.name.kind == Kind::overruled;
  if (lost_before) {
    news = take_overruled(order);
    order.name = {Kind::admission, order.name.subject};
  }
  const std::optional<Record> old = find(order.name);
  if (!old || !old->is_admission()) return take(order, old) || news;
  const AdmissionOrder held(*old);
  if (lost_before && parts.is_below(held) && held.surely_follows(parts) && order.ends <= old->ends)
    return news;
  const Record later = later_admission(order_clock_, *old, order);
  if (held.giver != parts.giver) {
    const bool wins = giver_of(later) == parts.giver;
    const uint64_t refusals = refusals_;
    news |= take_overruled(wins ? *old : order);
    // Or a thief could fill that room, and then end admissions for good.
    if (wins && refusals_ != refusals && !is_denial(*old)) return news;
  }
  return take(later, old) || news;
}

// An order with the mark voids its giver's others for that phone, whatever their stamps. False if it is void.
bool RecordSet::make_way_for(const Record& order, uint32_t giver) {
  if (!givers_.has_mark()) return true;
  const bool marked = givers_.is_marked(order);
  const uint64_t phone = order.name.subject;
  for (const Name& name : {Name{Kind::admission, phone}, Name{Kind::overruled, phone, giver}}) {
    const std::optional<Record> held = find(name);
    if (!held || !held->is_admission_order() || giver_of(*held) != giver ||
        givers_.is_marked(*held) == marked)
      continue;
    if (!marked) return false;
    drop(*held);
  }
  return true;
}

bool RecordSet::take_overruled(Record order) {
  order.name = {Kind::overruled, order.name.subject, giver_of(order)};
  if (order.name.number == kUnknownGiver) return false;
  const std::optional<Record> old = find(order.name);
  return take(old && old->expires() ? later_admission(order_clock_, *old, order) : order, old);
}

bool RecordSet::has_room(const Record& record, const std::optional<Record>& old) {
  const Share share = share_of(record);
  Amount others = used_[share];
  if (old && share_of(*old) == share) others = {others.records - 1, others.bytes - bytes_of(*old)};
  Amount most = kMost[share];
  // An order that is given again must not fail for the size of its mark.
  if (record.is_admission_order() && givers_.is_marked(record)) most.bytes += most.records * sizeof(uint32_t);
  if (!forgets_oldest(record) &&
      (others.records >= most.records || others.bytes + bytes_of(record) > most.bytes)) {
    constexpr std::array kNames{"",
                                "switches",
                                "bans",
                                "admissions",
                                "enrolled routers",
                                "",
                                "overruled admissions",
                                "admissions in its name",
                                "records of a later release"};
    ++refusals_;
    context_.problem("records.full", fmt::format("this router has no room for more {}", kNames[share]));
    return false;
  }
  return true;
}

bool RecordSet::take(const Record& record, const std::optional<Record>& old) {
  if (!beats(record, old) || !has_room(record, old)) return false;
  if (old) remove(*old);
  if (!keep(record, old.has_value())) return false;
  if (givers_.on_record(record)) drop_void_orders();
  if (record.name == kKeyChange) follow_key();
  givers_.on_order(record);
  if (is_in_own_name(record)) own_orders_.on_kept(record);
  return true;
}

// Spans that touch become one, so however many names are void, they take no more room.
bool RecordSet::take_span(Record span) {
  if (!is_news(span)) return false;
  const Record given = span;
  const uint32_t first = given.first_name().number;
  std::vector<Record> replaced;
  scan({span.name.kind, span.name.subject, std::max(first, 1U) - 1}, [&](const Record& other) {
    const uint32_t others_first = other.first_name().number;
    if (other.name.kind != span.name.kind || other.name.subject != span.name.subject ||
        others_first > uint64_t{given.name.number} + 1)
      return false;
    const bool overlaps = other.name.number >= first && others_first <= given.name.number;
    // A signature is good only for the span that was signed.
    if (overlaps || (other.void_from && other.signature.empty() && given.signature.empty()))
      replaced.push_back(other);
    return true;
  });
  for (const Record& other : replaced) {
    remove(other);
    if (!other.void_from || covers_as_signed(given, other)) continue;
    span.void_from = std::min(span.void_from, other.void_from);
    span.name = std::max(span.name, other.name);
    span.version = std::max(span.version, other.version);
  }
  if (span != given) span.signature.clear();
  return keep(std::move(span), !replaced.empty());
}

bool RecordSet::keep(Record record, bool replaces) {
  const Share share = share_of(record);
  if (forgets_oldest(record) && count(share) == kMost[share].records) {
    const auto age = [share](const Record& each) {
      return std::tuple(share_of(each) != share, each.version, each.name);
    };
    const Record oldest = std::ranges::min(lasting(), {}, age);
    if (age(record) < age(oldest)) {
      if (!replaces) return false;
      record.version = next_version();  // other routers still have what it withdraws
    }
    remove(oldest);
  }
  // Or any router could use up the versions of the operator's orders.
  if (needs_signature(record)) highest_version_ = std::max(highest_version_, record.version);
  if (record.is_admission()) {
    const AdmissionOrder order(record);
    if (order.stamped()) order_clock_.on_order(order.stamp());
  }
  Record kept = record;
  kept.dated = record.dated || (record.is_admission_order() && is_dated(*this, record));
  records_.put(kept);
  account(record, 1);
  for (Watcher* watcher : watchers_) watcher->on_record(record);
  return true;
}

// Every router does this for itself.
void RecordSet::drop_void_orders() {
  std::vector<uint64_t> phones;
  records_.revise(UINT32_MAX, [&](const Record& record) {
    if (!record.is_admission_order() || counts(giver_of(record))) return true;
    account(record, -1);
    if (record.is_admission()) phones.push_back(record.name.subject);
    for (Watcher* watcher : watchers_) watcher->on_dropped(record.name);
    return false;
  });
  for (const uint64_t phone : phones) retry_overruled(phone);
}

// A phone's admission must beat and outlast each of them.
void RecordSet::retry_overruled(uint64_t phone) {
  constexpr int kMostRounds = 8;  // two do, unless the orders are made up
  bool news = count(overruled) > 0;
  for (int round = 0; round < kMostRounds && std::exchange(news, false); ++round) {
    std::vector<Record> orders;
    scan({Kind::overruled, phone}, [&](const Record& record) {
      const bool its = record.name.kind == Kind::overruled && record.name.subject == phone;
      if (its && record.expires()) orders.push_back(record);
      return its;
    });
    for (const Record& order : orders) news |= take_order(order);
  }
}

void RecordSet::drop(const Record& record) {
  remove(record);
  for (Watcher* watcher : watchers_) watcher->on_dropped(record.name);
}

void RecordSet::remove(const Record& record) {
  records_.erase(record.name);
  account(record, -1);
}

void RecordSet::account(const Record& record, int sign) {
  Amount& used = used_[share_of(record)];
  used.records += sign;
  used.bytes += sign * bytes_of(record);
  if (record.expires()) {
    expiring_ += sign;
    if (record.is_admission() && is_long_kept(record)) long_kept_ += sign;
  } else {
    lasting_counts_[record.name.kind] += sign;
    ++lasting_revision_;
  }
  const uint32_t change = sign * sum_of(record);
  slot_sums_.resize(kSlots);
  slot_sums_[slot_of(record)] += change;
  sum_ += change;
}

std::optional<Record> RecordSet::find(const Name& name) const {
  std::optional<Record> found;
  scan(name, [&](const Record& record) {
    if (record.first_name() <= name) found = record;
    return false;
  });
  return found;
}

std::vector<Record> RecordSet::all_of(Kind kind) const {
  std::vector<Record> found;
  scan({kind}, [&](const Record& record) {
    if (record.name.kind == kind && !record.withdrawn()) found.push_back(record);
    return record.name.kind == kind;
  });
  return found;
}

std::vector<Record> RecordSet::lasting() const {
  std::vector<Record> found;
  for (const auto& [kind, count] : lasting_counts_) {
    scan({kind}, [&found, all = found.size() + count](const Record& record) {
      if (found.size() < all && !record.expires()) found.push_back(record);
      return found.size() < all;
    });
  }
  return found;
}

}  // namespace tidemesh::records
