#include "records/members.hpp"

#include <blake2.h>

#include <utility>

#include "base/hpke.hpp"
#include "records/signing.hpp"
#include "records/values.hpp"

namespace tidemesh::records {
namespace {

struct MemberValue {
  std::string key;
  bool revoked = false;
  std::string name;
  uint8_t recoveries = 0;
  auto fields() { return std::tie(key, revoked, name, recoveries); }
};

constexpr size_t kHashSize = 16;

// Every record of a key's starts with this, so of two keys with one version the same wins in all.
std::string hash_of(Bytes key) {
  std::array<uint8_t, kHashSize> hash{};
  blake2s(hash.data(), key.data(), nullptr, hash.size(), key.size(), 0);
  return {hash.begin(), hash.end()};
}

Buffer purpose() {
  constexpr std::string_view kText = "tidemesh district key";
  return {kText.begin(), kText.end()};
}

Buffer binding(uint32_t router, uint32_t version) { return Writer().u32(router).u32(version).take(); }

// A Bloom filter, since any number of routers may have been revoked, and a change must fit a Hello. With 50
// of them, it wrongly bars one member in 900, which then needs the copy that the operator sealed.
constexpr size_t kFilterBytes = 96;
constexpr uint64_t kBitsForEach = 6;

size_t bit_of(uint32_t giver, uint32_t version, uint64_t turn) {
  return mix(mix(uint64_t{version} << 32 | giver) + turn) % (8 * kFilterBytes);
}

// What follows the hash in a change's value, unless 0.5.0 gave it.
struct Extent {
  uint32_t copies = 0;
  std::string revoked;  // that filter of their ids as givers; 0.5.1 had a shorter hash
  // Earlier releases left admissions in unknown names alone, and their files must open whole.
  bool ends_strangers_orders = false;
  auto fields() { return std::tie(copies, revoked, ends_strangers_orders); }
};

std::optional<Extent> extent_of(const Record& change) {
  if (change.value.size() <= kHashSize) return std::nullopt;
  return value_of<Extent>({.value = change.value.substr(kHashSize)});
}

// Empty if the change has none.
std::string filter_of(const Record& change) {
  const std::string filter = extent_of(change).value_or(Extent()).revoked;
  return filter.size() == kFilterBytes ? filter : "";
}

bool fits(const Record& sealed, const Record& change) {
  return sealed.version == change.version && sealed.value.starts_with(change.value.substr(0, kHashSize));
}

}  // namespace

Record member_record(uint32_t router, const Member& member, uint32_t version) {
  return {.name = {Kind::member, router},
          .version = version,
          .value = to_value(MemberValue{
              {member.key.begin(), member.key.end()}, member.revoked, member.name, member.recoveries})};
}

Member member_in(const Record& record) {
  const auto value = value_of<MemberValue>(record);
  const Buffer key(value.key.begin(), value.key.end());
  return {Reader(key).array<32>(), value.revoked, value.name, value.recoveries};
}

std::optional<Member> find_member(const RecordSet& records, uint32_t router) {
  const std::optional<Record> record = records.find({Kind::member, router});
  return record ? std::optional(member_in(*record)) : std::nullopt;
}

uint32_t giver_id(uint32_t router, uint8_t recoveries) {
  constexpr uint32_t kStep = 0x9e'3779;  // far from the ids of one batch of routers
  return (router + recoveries * kStep) & 0xff'ffff;
}

std::set<uint32_t> revoked_givers(uint32_t router, const Member& member) {
  std::set<uint32_t> givers;
  for (int each = 0; each < member.recoveries + (member.revoked ? 1 : 0); ++each)
    givers.insert(giver_id(router, each));
  return givers;
}

Record border_record(uint32_t router, bool listed, uint32_t version) {
  return {.name = {Kind::border, router}, .version = version, .value = listed ? "\1" : ""};
}

std::optional<std::set<uint32_t>> listed_borders(const RecordSet& records) {
  std::optional<std::set<uint32_t>> listed;
  records.scan({Kind::member}, [&](const Record& first) {
    if (first.name.kind == Kind::member) listed.emplace();
    return false;
  });
  if (!listed) return listed;
  for (const Record& record : records.all_of(Kind::border)) listed->insert(record.name.subject);
  return listed;
}

Record key_change_record(const DistrictKey& key, uint32_t copies, const std::set<uint32_t>& revoked) {
  std::array<uint8_t, kFilterBytes> filter{};
  for (const uint32_t giver : revoked) {
    for (uint64_t turn = 0; turn < kBitsForEach; ++turn) {
      const size_t bit = bit_of(giver, key.version, turn);
      filter.at(bit / 8) |= 1 << bit % 8;
    }
  }
  return {.name = kKeyChange,
          .version = key.version,
          .value = hash_of(key.key) + to_value(Extent{copies, {filter.begin(), filter.end()}, true})};
}

bool ends_strangers_orders(const Record& change) {
  return extent_of(change).value_or(Extent()).ends_strangers_orders;
}

uint32_t mark_of(const Record& change, const std::vector<Key>& keys) {
  for (const Key& key : keys) {
    if (!change.value.starts_with(hash_of(key))) continue;
    const std::string hash = hash_of(Writer().put(purpose()).put(key).bytes());
    return std::max(1U, Reader(Buffer(hash.begin(), hash.end())).u32());
  }
  return 0;
}

bool is_latest_key(const RecordSet& records, const Key& key) {
  const std::optional<Record> change = records.find(kKeyChange);
  return change && change->value.starts_with(hash_of(key));
}

std::optional<DistrictKey> latest_key_among(const RecordSet& records, const std::vector<Key>& keys) {
  const std::optional<Record> change = records.find(kKeyChange);
  const std::optional<PublicKey>& signer = records.context().settings.operator_key;
  if (!change || !signer) return std::nullopt;
  for (const Key& key : keys) {
    if (is_latest_key(records, key) && signed_by(*signer, *change)) return DistrictKey{change->version, key};
  }
  return std::nullopt;
}

std::optional<Record> sealed_key_record(const DistrictKey& key, uint32_t router, const PublicKey& to,
                                        const SecretKey& fresh) {
  const std::optional<Buffer> sealed =
      hpke::seal(to, fresh, purpose(), binding(router, key.version), key.key);
  if (!sealed) return std::nullopt;
  return Record{.name = {Kind::sealed_key, router},
                .version = key.version,
                .value = hash_of(key.key) + std::string(sealed->begin(), sealed->end())};
}

std::optional<Record> find_sealed_key(const RecordSet& records, uint32_t router) {
  const std::optional<Record> change = records.find(kKeyChange);
  const std::optional<Record> sealed = records.find({Kind::sealed_key, router});
  return change && sealed && fits(*sealed, *change) ? sealed : std::nullopt;
}

std::optional<DistrictKey> unseal_key(const Record& sealed, const SecretKey& own) {
  const Buffer value(sealed.value.begin(), sealed.value.end());
  Reader in(value);
  in.take(kHashSize);
  const std::optional<Buffer> key =
      hpke::open(own, purpose(), binding(sealed.name.subject, sealed.version), in.rest());
  if (!key || key->size() != sizeof(Key)) return std::nullopt;
  return DistrictKey{sealed.version, Reader(*key).array<32>()};
}

std::vector<uint32_t> members_without_copy(const RecordSet& records) {
  std::vector<uint32_t> routers;
  const std::optional<Record> change = records.find(kKeyChange);
  if (!change) return routers;
  for (const Record& member : records.all_of(Kind::member)) {
    if (member.version <= change->version && !member_in(member).revoked &&
        !find_sealed_key(records, member.name.subject))
      routers.push_back(member.name.subject);
  }
  return routers;
}

bool holds_all_copies(const RecordSet& records) {
  const std::optional<Record> change = records.find(kKeyChange);
  const std::optional<Extent> extent = change ? extent_of(*change) : std::nullopt;
  if (!change || !extent) return members_without_copy(records).empty();
  // A later command that was interrupted has replaced some.
  const auto counts = [&](const Record& sealed) {
    return sealed.version > change->version || fits(sealed, *change);
  };
  return std::cmp_greater_equal(std::ranges::count_if(records.all_of(Kind::sealed_key), counts),
                                extent->copies);
}

bool may_pass_key_on(const RecordSet& records) {
  const std::optional<Record> change = records.find(kKeyChange);
  return change && !filter_of(*change).empty();
}

bool is_member(const RecordSet& records, uint32_t router) {
  const std::optional<Member> member = find_member(records, router);
  if (!member || member->revoked) return false;
  const Record change = records.find(kKeyChange).value_or(Record());
  const std::string filter = filter_of(change);
  if (filter.empty()) return true;
  for (uint64_t turn = 0; turn < kBitsForEach; ++turn) {
    const size_t bit = bit_of(giver_id(router, member->recoveries), change.version, turn);
    if ((static_cast<uint8_t>(filter[bit / 8]) >> bit % 8 & 1) == 0) return true;
  }
  return false;
}

// The secret that seals it depends on all that is sealed, so it is never used for anything else.
std::optional<Record> passed_on_key(const DistrictKey& key, uint32_t router, const PublicKey& to) {
  const Buffer text = Writer().put(purpose()).put(binding(router, key.version)).put(to).take();
  SecretKey fresh;
  blake2s(fresh.bytes.data(), text.data(), key.key.data(), fresh.bytes.size(), text.size(), key.key.size());
  return sealed_key_record(key, router, to, fresh);
}

}  // namespace tidemesh::records
