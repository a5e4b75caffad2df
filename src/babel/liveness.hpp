#pragma once

#include <optional>

#include "base/time.hpp"

namespace tidemesh::babel {

struct Timing {
  Duration hello = 100ms;    // the longest gap between multicast packets
  Duration silence = 220ms;  // before the first probe
  Duration probe = 40ms;     // between probes
  int probes = 5;            // the fewest that must go unanswered
  Duration grace{};          // more time for the last of them, while this router itself runs late

  // Slow links get slower timers, so that Hellos and probes do not fill them.
  static Timing for_rate(uint32_t kbps);
};

// A router that runs late is probably not the only one, since what makes it late is a burst of news that its
// neighbours get too. Giving them up would add to that burst, so it waits longer for them.
class Lateness {
 public:
  void on_late(Time now, Duration by);
  Duration grace(Time now) const;

 private:
  Time at_;
  Duration grace_{};  // as of `at_`
};

// Decides when a link to a tidemesh router has failed. It counts probes that were really sent, and not
// just time, so that a stall of this process is not blamed on the link.
class Liveness {
 public:
  enum class Action : uint8_t { none, probe, give_up };

  explicit Liveness(const Timing& timing) : timing_(timing) {}

  // A session has begun.
  void start(Time arrived);
  // Any fresh packet shows that we hear the neighbour.
  void on_heard(Time arrived);
  // An IHU shows that it hears us.
  void on_vouched(Time arrived);
  void on_answer(Time asked, Time arrived);
  // From now on, only the answer to a new probe will do.
  void doubt(Time now);
  // Doubts the link, and forgets the probes whose answers this process slept through.
  void on_stall(Time now);

  Action poll(Time now);
  Time due() const;
  Duration round_trip() const { return round_trip_.value_or(timing_.probe); }

 private:
  bool lapsed(Time now) const;
  void recover();
  int patience() const;

  const Timing& timing_;
  Time started_;
  Time heard_;
  Time vouched_;
  std::optional<Time> doubted_;
  std::optional<Duration> round_trip_;
  int probes_ = 0;
  Time next_step_;
  double near_misses_ = 0;  // the share of recent silences that one probe did not end
};

}  // namespace tidemesh::babel
