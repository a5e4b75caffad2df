#pragma once

#include "records/record_set.hpp"

// Which phones have accepted the terms, and until when.
namespace tidemesh::records {

// No more phones are admitted at a router that has this many records of them. A merge may bring more.
inline constexpr size_t kMostAdmissions = 750'000;
inline constexpr Seconds kLongestAdmission = 366 * 24h;
inline constexpr Seconds kUsualAdmission = 24h;
// However short an admission is, it overrules earlier ones that come to light within this time.
inline constexpr Seconds kOrderRemembered = 24h;
// An order that ends or shortens an admission does so for kLongestAdmission, unless this many do already.
inline constexpr size_t kMostLongKept = 32'768;
// A shorter jump of the clock may be the drift of a long split, and is not worth sending records again.
inline constexpr Duration kWorthRedating = 5s;

inline Name admission_of(Mac phone) { return {Kind::admission, phone.number()}; }

// For that long from now, in place of any earlier admission. A length of 0 ends it. False if there is no
// room.
bool admit(RecordSet& records, Mac phone, Seconds length);
// The later of two orders for one phone, in a record that outlasts and outranks the other.
Record later_admission(const OrderClock& clock, const Record& held, const Record& heard);

// It ends when it should, by an age that this router knows exactly.
bool is_dated(const RecordSet& records, const Record& record);
// Of the clock by which records end.
struct Jump {
  Duration last{};
  Duration beyond_drift{};  // with the earlier ones that have moved nothing yet
};
// The record as it should be after the jump, if it was dated by a clock that was behind.
std::optional<Record> redated_order(const RecordSet& records, const Record& record, const Jump& jump);

uint32_t giver_of(const Record& order);
// It says only that its giver has given no order for that phone.
bool is_denial(const Record& order);
bool is_long_kept(const Record& admission);

// In the past if the phone is not admitted.
Time admitted_until(const RecordSet& records, Mac phone);
Time admitted_until(const RecordSet& records, const Record& admission);

}  // namespace tidemesh::records
