#pragma once

#include "linux/io/job_thread.hpp"
#include "upgrade/hold.hpp"

namespace tidemesh::shell {

// Tells the event loop how the hold stands. A thread reads the files, and ends a change's trial.
class HoldWatch {
 public:
  struct State {
    bool held = false;
    bool found_late = false;
    admin::Staged staged;
    bool on_trial = false;
  };

  HoldWatch(const Hold& hold, Time now)
      : hold_(hold), state_(read()), trial_ends_(hold.on_trial() ? now + Hold::kTrial : kNever) {}

  // As the files are now, unless they are slow to read.
  State look(Time now);
  // As they were a second or so ago. It starts the thread, so capabilities must have been dropped.
  State poll(Time now);
  State last(Time now) const;

 private:
  State read() const { return {hold_.held(), hold_.found_late(), hold_.staged(), hold_.on_trial()}; }
  void begin(Time now);

  const Hold& hold_;
  mutable std::mutex mutex_;  // for the next two
  State state_;
  bool slow_ = false;
  Time begun_;
  Time trial_ends_;
  std::optional<os::JobThread> thread_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::shell
