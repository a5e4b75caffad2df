#include "records/record_set.hpp"

#include <fmt/format.h>

#include <utility>

#include "core/sealed.hpp"
#include "records/signing.hpp"

namespace tidemesh::records {
namespace {

// Every router forgets a slot's records at one reading of the clock, so their sums stay equal.
constexpr Second kSlotSeconds = 128;
constexpr size_t kExpiringSlots = 512;
// Far beyond any true reading, and so far from wrapping that no end can.
constexpr Duration kLastReading = Seconds(0xf000'0000);
// A shorter jump may be the drift of a long split, and is not worth sending every record again.
constexpr Duration kWorthRedating = 1min;

RecordSet::Share share_of(const Record& record) {
  if (record.withdrawn()) return RecordSet::withdrawn;
  switch (record.name.kind) {
    case Kind::switch_terms:
    case Kind::switch_order:
      return RecordSet::switches;
    case Kind::ban:
      return RecordSet::bans;
    case Kind::border:
    case Kind::member:
    case Kind::sealed_key:
    case Kind::key_change:
      return RecordSet::members;
    case Kind::admission:
      return RecordSet::admissions;
  }
  return RecordSet::unknown;
}

size_t bytes_of(const Record& record) { return record.value.size() + record.signature.size(); }

bool well_formed(const Record& record) {
  return record.value.size() <= kLongestValue && record.signature.size() <= kLongestSignature &&
         (!record.void_from || (*record.void_from <= record.name.number && record.withdrawn()));
}

auto rank(const Record& record) {
  return std::tie(record.version, record.ends, record.value, record.signature);
}

bool beats(const Record& record, const std::optional<Record>& old) {
  if (!old) return true;
  if (!record.void_from) return !old->void_from && rank(record) > rank(*old);
  return !old->void_from || old->name < record.name || rank(record) > rank(*old);
}

// A CRC is linear, so the changes of two records could cancel if it were not mixed.
uint32_t fingerprint(Record record) {
  record.own = false;
  return mix(mix(record.name.subject) + checksum(pack_alone(record)));
}

}  // namespace

size_t RecordSet::slot_of(const Record& record) {
  if (record.expires()) return (record.ends - 1) / kSlotSeconds % kExpiringSlots;
  return kExpiringSlots + mix(record.name.subject + record.name.number) % (kSlots - kExpiringSlots);
}

// The jump is time for which all of this fragment was off. It came before this daemon chose any end, so those
// ends move with the clock.
void RecordSet::hear_clock(Duration reading) {
  const Duration jump = reading - clock();
  if (jump > 0s && reading < kLastReading) {
    epoch_ = context_.now - reading;
    if (jump >= kWorthRedating) {
      records_.revise(UINT32_MAX, [&](Record& record) {
        if (!record.own) return true;
        account(record, -1);
        record.ends += std::chrono::ceil<Seconds>(jump).count();
        account(record, 1);
        for (Watcher* watcher : watchers_) watcher->on_record(record);
        return true;
      });
    }
  }
  poll();
}

Second RecordSet::after(Seconds length) {
  hear_clock(1s);
  return std::chrono::ceil<Seconds>(clock() + length).count();
}

void RecordSet::poll() {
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

bool RecordSet::is_news(const Record& record) const { return beats(record, find(record.first_name())); }

// A signature is slow to check, and each neighbour sends the same record.
bool RecordSet::hear(const Record& record) {
  const std::optional<PublicKey>& signer = context_.settings.operator_key;
  if (signer && needs_signature(record) && is_news(record) && !signed_by(*signer, record)) {
    context_.problem("records.unsigned", "ignoring an order that the operator has not signed");
    return false;
  }
  return merge(record);
}

bool RecordSet::merge(const Record& record) {
  if (drafts_) {
    drafts_->push_back(record);
    return true;
  }
  if (!well_formed(record) || (record.expires() && record.ends <= horizon_)) return false;
  return record.void_from ? take_span(record) : take(record);
}

bool RecordSet::merge(Bytes packed) {
  Unpacker in(packed);
  while (const Record* next = in.next()) {
    Record record = *next;
    record.own = false;
    hear(record);
  }
  return in.ok();
}

bool RecordSet::take(const Record& record) {
  const std::optional<Record> old = find(record.name);
  if (!beats(record, old)) return false;
  const Share share = share_of(record);
  Amount others = used_[share];
  if (old && share_of(*old) == share) others = {others.records - 1, others.bytes - bytes_of(*old)};
  if (share != withdrawn &&
      (others.records >= kMost[share].records || others.bytes + bytes_of(record) > kMost[share].bytes)) {
    constexpr std::array kNames{"",           "switches",         "bans",
                                "admissions", "enrolled routers", "records of a later release"};
    context_.problem("records.full", fmt::format("this router has no room for more {}", kNames[share]));
    return false;
  }
  if (old) remove(*old);
  return keep(record, old.has_value());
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
    if (!other.void_from) continue;
    span.void_from = std::min(span.void_from, other.void_from);
    span.name = std::max(span.name, other.name);
    span.version = std::max(span.version, other.version);
  }
  if (span != given) span.signature.clear();
  return keep(std::move(span), !replaced.empty());
}

bool RecordSet::keep(Record record, bool replaces) {
  if (record.withdrawn() && count(withdrawn) == kMost[withdrawn].records) {
    const auto age = [](const Record& each) {
      return std::tuple(!each.withdrawn(), each.version, each.name);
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
  records_.put(record);
  account(record, 1);
  for (Watcher* watcher : watchers_) watcher->on_record(record);
  return true;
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
  } else {
    lasting_counts_[record.name.kind] += sign;
    ++lasting_revision_;
  }
  const uint32_t change = sign * fingerprint(record);
  sums_.resize(kSlots);
  sums_[slot_of(record)] += change;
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
