#pragma once

#include "commands/json.hpp"
#include "linux/io/disk.hpp"
#include "records/district_settings.hpp"

namespace tidemesh::shell {

// The latest of the district's settings that have come whole. They are also saved in the folder `copies`,
// since a start needs them before it has read any record, and even if the state's disk is late.
class HeardSettings {
 public:
  // This reads the file, and the rest never waits for it.
  HeardSettings(os::Disk& disk, const std::string& copies);

  // Says whether later ones have come.
  bool poll(const records::RecordSet& records);
  const records::DistrictSettings& latest() const { return latest_; }

  std::function<Json()> status;  // the daemon's

 private:
  os::Disk& disk_;
  const std::string path_;
  records::DistrictSettings latest_;
  std::pair<uint64_t, std::optional<PublicKey>> looked_at_;  // the records' revision, and the operator's key
};

records::DistrictSettings saved_district_settings(const std::string& copies);

}  // namespace tidemesh::shell
