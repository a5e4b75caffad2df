#pragma once

#include <functional>

#include "base/time.hpp"
#include "upgrade/starts.hpp"

namespace tidemesh::shell {

// Decides from its starts whether an update or a switch goes back. They differ only in their terms, and in
// the files that lead back, whose names earlier releases have fixed. All of this waits for files.
class Trial {
 public:
  struct Terms {
    Duration longest;
    size_t most_crashes;            // in one boot
    size_t most_starts = SIZE_MAX;  // with no orderly stop between
  };
  using WayBack = std::function<void(const std::string& why)>;
  enum class Start : uint8_t { counted, uncounted, went_back };

  Trial(Starts starts, Terms terms, WayBack way_back)
      : starts_(std::move(starts)), terms_(terms), way_back_(std::move(way_back)) {}

  bool untried() const { return starts_.reserved(); }
  Start start() const;
  // The daemon has thrown, which is one more crash unless it is `hopeless`. Says whether it went back.
  bool fail(const std::string& why, bool hopeless) const;
  // It was told to stop, which is no reason to go back.
  void note_stop() const;

 private:
  Starts starts_;
  Terms terms_;
  WayBack way_back_;
};

// Ends this process, or any that it becomes, unless it comes to a verdict soon after that time.
void expect_verdict(Duration within);
void note_verdict();

}  // namespace tidemesh::shell
