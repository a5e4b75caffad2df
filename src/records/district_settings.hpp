#pragma once

#include "records/record_set.hpp"

// What the operator has set for many routers at once: in a bundle, or by `tidemeshctl set`.
namespace tidemesh::records {

// One key, for the routers whose names match a pattern. Each such pair is a subject of its own, so orders
// from the two sides of a split both hold.
struct SingleSetting {
  static constexpr size_t kMost = 4096;
  static constexpr size_t kLongestText = 3000;

  Duration signed_at{};
  std::string pattern;
  std::string key;
  std::string value;  // as in tidemesh.toml, or empty if it has been taken back

  std::string text() const { return pattern + '\t' + key + '=' + value; }
  static std::optional<SingleSetting> of_text(Duration signed_at, const std::string& text);
  uint64_t subject() const;
  bool operator==(const SingleSetting&) const = default;
};
using SingleSettings = std::map<uint64_t, SingleSetting>;  // by subject

struct DistrictSettings {
  static constexpr Seconds kLatest{UINT32_MAX};  // by a record's version

  Duration signed_at{};  // from 1970, or 0 if there are none
  std::string text;      // a bundle's, as in tidemesh.toml
  SingleSettings singles;
};

// A subject has one text, in as many numbered parts as it needs.
inline constexpr uint64_t kSettingsOfBundle = 0;

// For the operator to sign.
std::vector<Record> settings_records(const DistrictSettings& settings, uint64_t subject = kSettingsOfBundle);
// Nothing unless all the parts are here, signed by this router's operator later than `after`.
std::optional<DistrictSettings> settings_signed_after(const RecordSet& records, Duration after);
// Those whose parts are all among the records, which are in order of name. A signature is slow to check, so
// that is done only for those that are wanted.
SingleSettings singles_in(std::span<const Record> records, const std::optional<PublicKey>& signer,
                          const std::function<bool(const SingleSetting&)>& wanted);

}  // namespace tidemesh::records
