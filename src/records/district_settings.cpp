#include "records/district_settings.hpp"

#include <cassert>
#include <utility>

#include "base/random.hpp"
#include "records/signing.hpp"

namespace tidemesh::records {
namespace {

// Each part starts with the time and the count of parts. So of two texts with one version, the later wins in
// every part.
constexpr size_t kHeadSize = 8 + 1;
constexpr size_t kTextInPart = kLongestValue - kHeadSize;

// The text whose parts the records begin with, if it is wanted.
std::optional<DistrictSettings> joined(std::span<const Record> parts, const std::optional<PublicKey>& signer,
                                       const std::function<bool(const DistrictSettings&)>& wanted) {
  const std::string head = parts.front().value.substr(0, kHeadSize);
  const Buffer bytes(head.begin(), head.end());
  Reader in(bytes);
  const uint64_t milliseconds = in.u64();
  const uint8_t count = in.u8();
  if (count == 0 || count > parts.size() || std::cmp_greater(milliseconds, DistrictSettings::kLatest / 1ms))
    return std::nullopt;
  DistrictSettings settings{static_cast<int64_t>(milliseconds) * 1ms};
  for (uint32_t number = 0; number < count; ++number) {
    const Record& part = parts[number];
    if (part.name != Name{Kind::settings, parts.front().name.subject, number} ||
        !part.value.starts_with(head))
      return std::nullopt;
    settings.text += part.value.substr(kHeadSize);
  }
  // They may be from before this router had that key.
  const auto is_signed = [&](const Record& part) { return signer && signed_by(*signer, part); };
  return wanted(settings) && std::ranges::all_of(parts.first(count), is_signed) ? std::optional(settings)
                                                                                : std::nullopt;
}

}  // namespace

std::optional<SingleSetting> SingleSetting::of_text(Duration signed_at, const std::string& text) {
  const size_t tab = text.find('\t');
  const size_t sign = text.find('=', tab);
  if (sign == std::string::npos || text.size() > kLongestText || text.find('\n') != std::string::npos)
    return std::nullopt;
  return SingleSetting{signed_at, text.substr(0, tab), text.substr(tab + 1, sign - tab - 1),
                       text.substr(sign + 1)};
}

uint64_t SingleSetting::subject() const {
  uint64_t hash = 1;
  for (const char letter : pattern + '\t' + key) hash = mix(hash + static_cast<uint8_t>(letter));
  return hash | 1;  // never a bundle's
}

std::vector<Record> settings_records(const DistrictSettings& settings, uint64_t subject) {
  const size_t count = settings.text.size() / kTextInPart + 1;
  assert(count <= UINT8_MAX);
  const Buffer head = Writer().u64(settings.signed_at / 1ms).u8(count).take();
  std::vector<Record> parts;
  parts.reserve(count);
  for (uint32_t number = 0; number < count; ++number) {
    parts.push_back({.name = {Kind::settings, subject, number},
                     .version = static_cast<uint32_t>(settings.signed_at / 1s),
                     .value = std::string(head.begin(), head.end()) +
                              settings.text.substr(number * kTextInPart, kTextInPart)});
  }
  return parts;
}

std::optional<DistrictSettings> settings_signed_after(const RecordSet& records, Duration after) {
  const std::vector<Record> all = records.all_of(Kind::settings);
  if (all.empty() || all.front().name.subject != kSettingsOfBundle) return std::nullopt;
  return joined(all, records.context().settings.operator_key,
                [&](const DistrictSettings& settings) { return settings.signed_at > after; });
}

SingleSettings singles_in(std::span<const Record> records, const std::optional<PublicKey>& signer,
                          const std::function<bool(const SingleSetting&)>& wanted) {
  SingleSettings singles;
  for (; !records.empty(); records = records.subspan(1)) {
    const uint64_t subject = records.front().name.subject;
    SingleSetting single;
    const auto read = [&](const DistrictSettings& whole) {
      single = SingleSetting::of_text(whole.signed_at, whole.text).value_or(SingleSetting());
      return single.subject() == subject && wanted(single);
    };
    if (joined(records, signer, read)) singles[subject] = single;
  }
  return singles;
}

}  // namespace tidemesh::records
