#pragma once

#include "records/record_set.hpp"

// What phones get at every router, by the operator's word. docs/updates.md says which keys those are.
namespace tidemesh::records {

struct DistrictSettings {
  static constexpr Seconds kLatest{UINT32_MAX};  // by a record's version

  Duration signed_at{};  // from 1970, or 0 if there are none
  std::string text;      // as in tidemesh.toml
};

// A subject has one such text, in as many numbered parts as it needs. Subjects other than this one are kept
// and passed on, and are left for settings that are given singly or to some routers.
inline constexpr uint64_t kSettingsOfBundle = 0;

// For the operator to sign.
std::vector<Record> settings_records(const DistrictSettings& settings);
// Nothing unless all the parts are here, signed by this router's operator later than `after`.
std::optional<DistrictSettings> settings_signed_after(const RecordSet& records, Duration after);

}  // namespace tidemesh::records
