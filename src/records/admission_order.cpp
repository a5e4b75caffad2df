#include "records/admission_order.hpp"

#include <utility>

#include "core/messages.hpp"

namespace tidemesh::records {
namespace {

// These share a number with the millisecond, and say which of the rarer fields follow.
constexpr uint32_t kHasLength = 1;
constexpr uint32_t kHasEra = 2;
constexpr uint32_t kHasGiver = 4;
constexpr uint32_t kHasPast = 8;
constexpr int kFlagBits = 4;
constexpr size_t kGiverBytes = 3;
// The past begins with these, which are set only in files of 0.5.1.
constexpr uint32_t kHasReplaced = 1;
constexpr uint32_t kUndone = 2;
// An order with no stamp beats all up to its version, whatever their era, and so must one that follows it.
constexpr uint32_t kEveryEra = Stamp::kTrue - 1;

}  // namespace

AdmissionOrder::AdmissionOrder(const Record& from) : record(from) {
  const Buffer value(from.value.begin(), from.value.end());
  Reader in(value);
  until = from.ends - std::min(from.ends, in.varint());
  if (in.empty()) return;
  const uint32_t head = in.varint();
  millisecond = std::min(head >> kFlagBits, kUnstamped);
  if ((head & kHasLength) != 0) length = in.varint();
  if ((head & kHasGiver) != 0) giver = in.number(kGiverBytes);
  if ((head & kHasEra) != 0) era = in.varint();
  if ((head & kHasPast) != 0) {
    const uint32_t past = in.varint();
    undone = (past & kUndone) != 0;
    Replaced inside;
    if ((past & kHasReplaced) != 0) wire::get(in, inside);
    if (past != 0) replaced = inside;
    wire::get(in, followed);
    followed.resize(std::min(followed.size(), kMostFollowed));
  }
  if (!in.empty()) mark = in.u32();
}

Record AdmissionOrder::put_together() const {
  Record whole = record;
  whole.ends = std::max(record.ends, until);
  const uint32_t flags = (Seconds(length) != kUsualAdmission ? kHasLength : 0) |
                         (era != Stamp::kTrue ? kHasEra : 0) | (giver != kUnknownGiver ? kHasGiver : 0) |
                         (followed.empty() ? 0 : kHasPast);
  Writer out;
  if (!stamped() && giver == kUnknownGiver) {
    if (whole.ends != until) out.varint(whole.ends - until);
    whole.value.assign(out.bytes().begin(), out.bytes().end());
    return whole;
  }
  out.varint(whole.ends - until).varint(millisecond << kFlagBits | flags);
  if ((flags & kHasLength) != 0) out.varint(length);
  if ((flags & kHasGiver) != 0) out.number(giver, kGiverBytes);
  if ((flags & kHasEra) != 0) out.varint(era);
  if ((flags & kHasPast) != 0) wire::put(out.varint(0), followed);
  if (mark != 0) out.u32(mark);
  whole.value.assign(out.bytes().begin(), out.bytes().end());
  return whole;
}

std::vector<Record> AdmissionOrder::in_todays_form() const {
  const Replaced inside = replaced.value_or(Replaced());
  AdmissionOrder earlier = *this;
  earlier.giver = inside.giver;
  if (undone) return {earlier.put_together()};
  if (inside.giver == kUnknownGiver) return {put_together()};
  earlier.record.version = inside.version;
  earlier.millisecond = std::min(inside.millisecond, kUnstamped);
  earlier.until = inside.until;
  earlier.length = 0;
  earlier.followed.clear();
  return {put_together(), earlier.put_together()};
}

Stamp AdmissionOrder::stamp() const {
  return {Seconds(record.version) + 1ms * std::min(millisecond, kUnstamped - 1), era};
}

// Past the last second there is only the place after all of it, in which the later end wins.
void AdmissionOrder::set_time(Duration time) {
  record.version = std::min<int64_t>(time / 1s, UINT32_MAX);
  millisecond = time / 1s > UINT32_MAX ? kUnstamped : time % 1s / 1ms;
}

bool AdmissionOrder::is_below(const AdmissionOrder& other) const {
  // Of two with one stamp the shorter wins, and of two copies of one order the one whose end was moved.
  const auto place = [](const AdmissionOrder& each) {
    return std::tuple(each.record.version, each.millisecond, ~each.length, each.until, each.record.rank());
  };
  if (stamped() && other.stamped()) return place(*this) < place(other);
  const bool two_forms_of_one =
      stamped() != other.stamped() && record.version == other.record.version && until == other.until;
  return two_forms_of_one ? other.stamped() : record.rank() < other.record.rank();
}

bool AdmissionOrder::surely_follows(const AdmissionOrder& lower) const {
  if (!stamped() || !lower.stamped() || era == lower.era) return true;
  const auto every = std::ranges::find(followed, kEveryEra, &Followed::era);
  if (every != followed.end() && lower.record.version <= every->version) return true;
  const auto known = std::ranges::find(followed, lower.era, &Followed::era);
  if (known != followed.end()) return lower.record.version <= known->version;
  return followed.size() == kMostFollowed && lower.record.version <= followed.back().version;
}

void AdmissionOrder::follow(const AdmissionOrder& other) {
  std::vector<Followed> all = std::exchange(followed, {});
  all.insert(all.end(), other.followed.begin(), other.followed.end());
  if (other.stamped()) {
    all.push_back({other.record.version, other.era});
  } else if (stamped() && other.record.version != 0) {
    all.push_back({other.record.version, kEveryEra});
  }
  std::ranges::sort(all, std::greater());
  for (const Followed& each : all) {
    if (each.era != era && followed.size() < kMostFollowed &&
        std::ranges::count(followed, each.era, &Followed::era) == 0)
      followed.push_back(each);
  }
}

}  // namespace tidemesh::records
