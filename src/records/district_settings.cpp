#include "records/district_settings.hpp"

#include <cassert>
#include <utility>

#include "records/signing.hpp"

namespace tidemesh::records {
namespace {

// Each part starts with the time and the count of parts. So of two texts with one version, the later wins in
// every part.
constexpr size_t kHeadSize = 8 + 1;
constexpr size_t kTextInPart = kLongestValue - kHeadSize;

Name part_named(uint32_t number) { return {Kind::settings, kSettingsOfBundle, number}; }

}  // namespace

std::vector<Record> settings_records(const DistrictSettings& settings) {
  const size_t count = settings.text.size() / kTextInPart + 1;
  assert(count <= UINT8_MAX);
  const Buffer head = Writer().u64(settings.signed_at / 1ms).u8(count).take();
  std::vector<Record> parts;
  parts.reserve(count);
  for (uint32_t number = 0; number < count; ++number) {
    parts.push_back({.name = part_named(number),
                     .version = static_cast<uint32_t>(settings.signed_at / 1s),
                     .value = std::string(head.begin(), head.end()) +
                              settings.text.substr(number * kTextInPart, kTextInPart)});
  }
  return parts;
}

std::optional<DistrictSettings> settings_signed_after(const RecordSet& records, Duration after) {
  const std::optional<PublicKey>& signer = records.context().settings.operator_key;
  const std::string head = records.find(part_named(0)).value_or(Record()).value.substr(0, kHeadSize);
  const Buffer bytes(head.begin(), head.end());
  Reader in(bytes);
  const uint64_t milliseconds = in.u64();
  const uint8_t count = in.u8();
  if (!signer || count == 0 || std::cmp_greater(milliseconds, DistrictSettings::kLatest / 1ms))
    return std::nullopt;
  DistrictSettings settings{static_cast<int64_t>(milliseconds) * 1ms};
  if (settings.signed_at <= after) return std::nullopt;
  std::vector<Record> parts;
  for (uint32_t number = 0; number < count; ++number) {
    parts.push_back(records.find(part_named(number)).value_or(Record()));
    if (!parts.back().value.starts_with(head)) return std::nullopt;
    settings.text += parts.back().value.substr(kHeadSize);
  }
  // They may be from before this router had that key.
  const auto is_signed = [&](const Record& part) { return signed_by(*signer, part); };
  return std::ranges::all_of(parts, is_signed) ? std::optional(settings) : std::nullopt;
}

}  // namespace tidemesh::records
