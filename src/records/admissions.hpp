#pragma once

#include "records/record_set.hpp"

// Which phones have accepted the terms, and until when.
namespace tidemesh::records {

// No more phones are admitted at a router that has this many records of them. A merge may bring more.
inline constexpr size_t kMostAdmissions = 750'000;
inline constexpr Seconds kLongestAdmission = 366 * 24h;

inline Name admission_of(Mac phone) { return {Kind::admission, phone.number()}; }

// For that long from now, in place of any admission that this router knows of. A length of 0 ends it. False
// if there is no room.
bool admit(RecordSet& records, Mac phone, Seconds length);
// In the past if the phone is not admitted.
Time admitted_until(const RecordSet& records, Mac phone);
Time admitted_until(const RecordSet& records, const Record& admission);

}  // namespace tidemesh::records
