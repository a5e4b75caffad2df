#pragma once

#include <atomic>
#include <boost/container/flat_map.hpp>
#include <mutex>
#include <thread>

#include "procs/sandbox.hpp"

namespace tidemesh::lab::procs {

// How one daemon has fared lately, and so how the kernel is to treat it.
struct Standing {
  double waiting = 0;  // the share of its time spent waiting for a core, over about 0.3 s
  int nice = 0;

  // `usual` is the mean of `waiting` over all daemons.
  void update(double waited, double usual);
};

// Helps daemons through a burst. When every core is full, the kernel makes each daemon wait in proportion to
// its own work, so those that wait the most get more weight. That only moves the waits, which are all still
// measured.
class Usher {
 public:
  // Call on a thread that may use every core.
  Usher();

  // As many daemons start at a time as there are cores. More would take longer, since each needs much memory
  // while the kernel verifies its programs, and keeps the others from a core while they hold kernel locks.
  std::unique_lock<std::mutex> wait_for_turn(int cpu) { return std::unique_lock(turns_.at(cpu)); }
  // It must leave before it is destroyed.
  void admit(const Process& process);
  void leave(const Process& process);
  // The daemons' mean wait for a core for each wake-up, in the last round, or zero if cores were to spare.
  Duration crowded_wait() const { return crowded_wait_; }

 private:
  struct Seat {
    const Process* process;
    Time seen_at;
    CpuUse seen;
    Standing standing;
  };

  void run(const std::stop_token& stop);
  static CpuUse visit(Seat& seat, double usual);

  const std::vector<int> cpus_;
  std::vector<std::mutex> turns_;  // by core
  std::atomic<Duration> crowded_wait_{};
  std::mutex mutex_;                                            // for the seats
  std::vector<boost::container::flat_map<pid_t, Seat>> seats_;  // by their step of a round
  std::jthread thread_;
};

}  // namespace tidemesh::lab::procs
