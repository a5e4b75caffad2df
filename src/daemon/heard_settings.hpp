#pragma once

#include "linux/io/disk.hpp"
#include "records/district_settings.hpp"
#include "upgrade/condition.hpp"

namespace tidemesh::shell {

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

  std::function<Json()> status;  // the daemon's

 private:
  void read(const records::RecordSet& records);
  void begin_trial(Time now);
  void end_trial(Time now);

  os::Disk& disk_;
  const std::string copies_;
  records::DistrictSettings latest_;
  records::SingleSettings saved_;
  records::SingleSettings untried_;  // they take the place of those that are saved while there is a `before_`
  std::optional<Condition> before_;
  int failed_trials_ = 0;
  Time step_at_ = kNever;  // a trial's beginning or end
  Time steady_at_;         // until then, the router may be recovering from its start or from a trial
  std::pair<uint64_t, std::optional<PublicKey>> looked_at_;  // the records' revision, and the operator's key
};

records::DistrictSettings saved_district_settings(const std::string& copies);

}  // namespace tidemesh::shell
