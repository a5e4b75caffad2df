#pragma once

#include <optional>

#include "base/round_trip.hpp"

namespace tidemesh::babel {

inline constexpr Duration kHelloInterval = 200ms;

struct Timing {
  Duration hello = kHelloInterval;  // the longest gap between multicast packets
  Duration probe = 40ms;            // between probes
  Duration ihu = 2s;                // between the IHUs for one neighbour
  int missed_hellos = 2;            // before the first probe
  Duration grace{};                 // more time for an answer, while this router itself runs late
  Duration queue{};                 // the longest that the radio's answers have lately waited for the air

  // Slow or crowded radios get slower timers, so that Hellos and probes do not fill them.
  static Timing of(uint32_t kbps, size_t neighbours);
};

// The greatest of recent times. Each falls by one part in `fading` of the time that has passed since.
class Peak {
 public:
  explicit Peak(int fading) : fading_(fading) {}

  void add(Time now, Duration time);
  Duration at(Time now) const;

 private:
  int fading_;
  Time added_;
  Duration peak_{};  // as of `added_`
};

// A router that runs late is probably not the only one, since what makes it late is a burst of news that its
// neighbours get too. Giving them up would add to that burst, so it waits longer for them.
class Lateness {
 public:
  void on_late(Time now, Duration by);
  Duration grace(Time now) const { return grace_.at(now); }

 private:
  Peak grace_{5};
};

// Whether the link of a session works now. It counts probes that were really sent, and not just time, so that
// neither a stall of this process nor a spent budget is blamed on the link.
class Liveness {
 public:
  enum class State : uint8_t { working, suspect, down };

  explicit Liveness(const Timing& timing) : timing_(timing) {}

  // A session has begun.
  void start(Time arrived);
  // Any fresh packet shows that we hear the neighbour.
  void on_heard(Time arrived);
  // An IHU or the answer to a probe shows that it still heard us at `since`, and will say so again by
  // `until`.
  void on_heard_back(Time since, Time until);
  void on_hello_interval(Duration interval) { their_hello_ = interval; }
  void on_round_trip(Duration trip);
  // The round trip was a probe's. An IHU's says less, since it may have come in a long frame.
  void on_answer(Time now, Duration trip);
  // Its kernel answers probes and phones' packets, and last showed at that time that it forwards.
  void on_forwarding(Time now, Time shown);
  // Something that should have been answered was not.
  void doubt(Time now);
  // That was phones' packets, so the link may have failed a moment ago.
  void on_flow_stopped(Time now);
  // Something relies on the link, and nothing would show if it had failed. It is probed unless it was heard
  // lately.
  void check(Time now);
  // A message has gone to the neighbour, so one missing Hello is now worth a probe.
  void on_used() { used_ = true; }
  // This process slept, perhaps through answers. From now on only a new one will do.
  void on_stall(Time now);
  void give_up(Time now);

  void poll(Time now);
  Time due() const;
  Time probe_due() const;
  void on_probe_sent(Time now);

  // How long the neighbour may go unheard by chance.
  Duration silence() const;
  State state() const { return state_; }
  bool in_doubt() const { return check_ && state_ != State::down; }
  // How often a kernel that only receives should say so.
  Duration keepalive_gap() const;
  // A doubt has outlasted a round trip.
  bool overdue(Time now) const;
  bool hearing(Time now) const;
  const RoundTrip& round_trip() const { return round_trip_; }
  Duration queue(Time now) const { return queue_.at(now); }

 private:
  // A doubt about the link, and the probes that are to settle it.
  struct Check {
    Time began;
    Time doubted;            // earlier, if a stall made the check begin again
    Time answerable;         // a packet that came sooner was already on its way, and shows nothing
    Time excused;            // when the neighbour's kernel last showed that the link works
    bool both_ways = false;  // hearing the neighbour does not end it
    int probes = 0;
    Time first_probe;
    Time next_probe;
    Time suspect_at = kNever;
    Time down_at = kNever;
  };

  Time silent_at() const;
  Check& begin(Time now, bool both_ways);
  void recover();
  Duration grace() const;
  Duration least_trip() const { return round_trip_.measured() ? least_trip_ : 0s; }
  int extra_probes() const;
  int patience(Time now) const;

  const Timing& timing_;
  State state_ = State::working;
  Time heard_;
  bool used_ = false;  // since then
  bool kernel_answers_ = false;
  Duration their_hello_ = kHelloInterval;
  Time lapses_;  // unless the neighbour shows again that it hears us
  std::optional<Check> check_;
  RoundTrip round_trip_{15ms};
  Duration least_trip_ = Duration::max();
  Peak queue_{500};
  double near_misses_ = 0;  // the share of recent checks that one probe did not end
};

}  // namespace tidemesh::babel
