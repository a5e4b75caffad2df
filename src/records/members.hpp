#pragma once

#include <set>

#include "records/record_set.hpp"

// The routers that the operator vouches for, and the district's key as it is sealed to each. A record's
// subject is its router's lasting id.
namespace tidemesh::records {

struct Member {
  PublicKey key{};
  bool revoked = false;
  std::string name;
  uint8_t recoveries = 0;  // how often it has been enrolled again after a revocation
};

Record member_record(uint32_t router, const Member& member, uint32_t version);
Member member_in(const Record& record);
std::optional<Member> find_member(const RecordSet& records, uint32_t router);
// It changes at each recovery, so that the thief's orders stay void.
uint32_t giver_id(uint32_t router, uint8_t recoveries);
std::set<uint32_t> revoked_givers(uint32_t router, const Member& member);

Record border_record(uint32_t router, bool listed, uint32_t version);
// Nothing until some router has been enrolled.
std::optional<std::set<uint32_t>> listed_borders(const RecordSet& records);

// A new key takes effect by this record, which is given after all the sealed ones and has their version.
inline constexpr Name kKeyChange{Kind::key_change};
struct DistrictKey {
  uint32_t version = 0;
  Key key{};
};

// It tells how many copies were sealed, and which givers had been revoked by then.
Record key_change_record(const DistrictKey& key, uint32_t copies, const std::set<uint32_t>& revoked);
// From that change on, only members' admissions count.
bool ends_strangers_orders(const Record& change);
// For orders that are given from then on. It is 0 if the change is to none of those keys.
uint32_t mark_of(const Record& change, const std::vector<Key>& keys);
bool is_latest_key(const RecordSet& records, const Key& key);
// The one of those keys that is, by the word of this router's operator.
std::optional<DistrictKey> latest_key_among(const RecordSet& records, const std::vector<Key>& keys);
// Nothing if `to` is no real key. `fresh` must never be used again.
std::optional<Record> sealed_key_record(const DistrictKey& key, uint32_t router, const PublicKey& to,
                                        const SecretKey& fresh);
// The router's copy of the latest key that has taken effect.
std::optional<Record> find_sealed_key(const RecordSet& records, uint32_t router);
std::optional<DistrictKey> unseal_key(const Record& sealed, const SecretKey& own);

// Those that were enrolled before the latest key took effect, and whose copies this router lacks.
std::vector<uint32_t> members_without_copy(const RecordSet& records);
bool holds_all_copies(const RecordSet& records);
// Neither its own record nor the change of key says that it is revoked.
bool is_member(const RecordSet& records, uint32_t router);
// The change says whom it shuts out, as 0.5's did not. So any router may seal the key to a member.
bool may_pass_key_on(const RecordSet& records);
// Such a copy. It has no signature, and is checked against the change.
std::optional<Record> passed_on_key(const DistrictKey& key, uint32_t router, const PublicKey& to);

}  // namespace tidemesh::records
