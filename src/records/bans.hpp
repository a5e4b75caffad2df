#pragma once

#include "records/record_set.hpp"

// Each ban has a name of its own, and an unban voids the names that its router has seen. It also leaves a
// pardon, which lifts any other ban of that phone that was surely given before it.
namespace tidemesh::records {

// No more phones are banned at a router that knows of this many. A merge may bring more.
inline constexpr size_t kMostBannedPhones = 1024;
inline constexpr size_t kLongestNote = 63;

// The value of a ban's record.
struct Ban {
  Mac phone;
  std::string note;
  Stamp given;

  auto fields() { return std::tie(phone, note, given); }
};

// These go by the district's clock, unless they are `given` by the operator's.
void ban(RecordSet& records, Mac phone, const std::string& note, std::optional<Stamp> given = {});
void unban(RecordSet& records, Mac phone, std::optional<Stamp> given = {});

// What tidemeshctl has asked a router to draft.
struct BanRequest {
  Mac phone;
  bool lifts = false;
  Stamp given;
};
// The router may be hostile, so of the records that it says are `known`, only the signed ones count.
bool was_asked_for(const Record& draft, const BanRequest& request, const std::vector<Record>& known,
                   const PublicKey& signer);

// For the day when the pardon is forgotten. An unban does this too, but not for a pardon of another era's.
void void_pardoned_bans(RecordSet& records);
// Each with its latest note.
std::map<Mac, std::string> banned_phones(const RecordSet& records);

}  // namespace tidemesh::records
