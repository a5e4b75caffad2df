#include "records/members.hpp"

#include <blake2.h>

#include "base/hpke.hpp"
#include "records/values.hpp"

namespace tidemesh::records {
namespace {

struct MemberValue {
  std::string key;
  bool revoked = false;
  std::string name;
  auto fields() { return std::tie(key, revoked, name); }
};

constexpr size_t kHashSize = 16;

// Every record of a key's starts with this, so of two keys with one version the same wins in all.
std::string hash_of(const Key& key) {
  std::array<uint8_t, kHashSize> hash{};
  blake2s(hash.data(), key.data(), nullptr, hash.size(), key.size(), 0);
  return {hash.begin(), hash.end()};
}

Buffer purpose() {
  constexpr std::string_view kText = "tidemesh district key";
  return {kText.begin(), kText.end()};
}

Buffer binding(uint32_t router, uint32_t version) { return Writer().u32(router).u32(version).take(); }

}  // namespace

Record member_record(uint32_t router, const Member& member, uint32_t version) {
  return {
      .name = {Kind::member, router},
      .version = version,
      .value = to_value(MemberValue{{member.key.begin(), member.key.end()}, member.revoked, member.name})};
}

Member member_in(const Record& record) {
  const auto value = value_of<MemberValue>(record);
  const Buffer key(value.key.begin(), value.key.end());
  return {Reader(key).array<32>(), value.revoked, value.name};
}

std::optional<Member> find_member(const RecordSet& records, uint32_t router) {
  const std::optional<Record> record = records.find({Kind::member, router});
  return record ? std::optional(member_in(*record)) : std::nullopt;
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

Record key_change_record(const DistrictKey& key) {
  return {.name = kKeyChange, .version = key.version, .value = hash_of(key.key)};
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
  const bool fits = change && sealed && sealed->version == change->version &&
                    sealed->value.starts_with(change->value.substr(0, kHashSize));
  return fits ? sealed : std::nullopt;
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

}  // namespace tidemesh::records
