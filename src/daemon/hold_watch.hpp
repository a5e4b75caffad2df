#pragma once

#include "daemon/hold.hpp"
#include "linux/io/job_thread.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::shell {

// Tells the event loop how the hold stands. A thread reads the files, and ends a change's trial.
class HoldWatch {
 public:
  struct State {
    bool held = false;
    admin::Staged staged;
    std::vector<Key> keys;  // of that change
  };

  explicit HoldWatch(const Hold& hold) : hold_(hold), staging_(hold.staging()), state_(read()) {}

  // As the files are now, unless they are slow to read.
  State look();
  // As they were a second or so ago. It starts the thread, so capabilities must have been dropped.
  State poll(Time now);

 private:
  State read();
  void begin(Time now);
  State last(Time now) const;

  const Hold& hold_;
  Staging staging_;
  mutable std::mutex mutex_;  // for the next two
  State state_;
  bool slow_ = false;
  Time begun_;
  Time trial_ends_ = state_.held ? kNever : os::now() + Hold::kTrial;
  std::optional<os::JobThread> thread_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::shell
