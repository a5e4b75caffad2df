#pragma once

#include "records/record_set.hpp"

// Versions cannot order the two sides of a split. So each ban has a name of its own, and an unban voids the
// names that its router had seen.
namespace tidemesh::records {

// No more phones are banned at a router that knows of this many. A merge may bring more.
inline constexpr size_t kMostBannedPhones = 1024;
inline constexpr size_t kLongestNote = 63;

// The value of a ban's record.
struct Ban {
  Mac phone;
  std::string note;

  auto fields() { return std::tie(phone, note); }
};

// A phone that is banned gets only a new note.
void ban(RecordSet& records, Mac phone, const std::string& note);
void unban(RecordSet& records, Mac phone);
// Each with its latest note.
std::map<Mac, std::string> banned_phones(const RecordSet& records);

}  // namespace tidemesh::records
