#pragma once

#include "daemon/setting_trials.hpp"
#include "linux/io/disk.hpp"

namespace tidemesh::shell {

struct Config;

// The latest of the district's settings that have come whole and are for this router. They are also saved in
// the folder `copies`, since a start needs them before it has read any record, and even if the state's disk
// is late. Those that could cut it off are saved only once they have passed a trial.
class HeardSettings {
 public:
  // This reads the files, and the rest never waits for them.
  HeardSettings(os::Disk& disk, const std::string& copies);

  // Says whether latest() has changed. A trial lasts longer if this is called seldom.
  bool poll(const records::RecordSet& records);
  const records::DistrictSettings& latest() const { return latest_; }

  // What has become of the order of so many values that was signed then, as `set` tells it.
  Json fate_of(Duration signed_at, size_t count, const Config& config) const;

  std::function<Json()> status;  // as Condition wants it

 private:
  void read(const records::RecordSet& records);

  os::Disk& disk_;
  const std::string copies_;
  records::DistrictSettings latest_;
  records::SingleSettings saved_;
  SettingTrials trials_{os::now()};
  Time step_at_ = kNever;
  std::pair<uint64_t, std::optional<PublicKey>> looked_at_;  // the records' revision, and the operator's key
};

records::DistrictSettings saved_district_settings(const std::string& copies);

}  // namespace tidemesh::shell
