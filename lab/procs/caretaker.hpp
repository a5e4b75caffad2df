#pragma once

#include <thread>

#include "procs/clocks.hpp"
#include "procs/counter.hpp"
#include "procs/daemon.hpp"
#include "procs/flash.hpp"
#include "procs/mailbox.hpp"
#include "procs/usher.hpp"

namespace tidemesh::lab::procs {

// Does all that can block for one router, in order, on a thread of its own: it builds the board, starts and
// signals the daemon, serves its syncs and reads its events. So a slow start delays no frame and no other
// router. The public methods only post work, and return at once.
class Caretaker {
 public:
  struct Heard {
    Time when;
    Event event;  // without its detail
    std::string detail;
  };
  // Each is called on the caretaker's thread.
  struct Listener {
    // The board of the router's `boot`th power-up, which lasts until the `kill` with power that follows.
    std::function<void(Board&, uint32_t boot)> powered;
    std::function<void(std::vector<Heard>)> heard;
    std::function<void(TableDump)> dumped;
    std::function<void(std::string how)> crashed;
    std::function<void()> finished;
    std::function<void(std::exception_ptr)> failed;  // the lab's own fault; the thread then stops
  };
  // From time 0.
  struct Usage {
    Resources resources;
    CpuUse cpu;
    std::vector<CpuUse> seconds;
    std::optional<uint64_t> instructions;
    Duration starvation{};  // the longest that it waited for a processor in one second
    Duration starved_at{};  // the end of that second
    Duration late_start{};  // the longest from a `start` until the daemon had a process
  };

  // There is an usher if the site has a core.
  Caretaker(const Site& site, const Sandbox& sandbox, Usher* usher, std::unique_ptr<Daemon> daemon,
            Listener listener);
  ~Caretaker();

  void apply(const Step& step);
  void set_radio(bool up);
  // The job is dropped if the router has no power by then.
  void on_board(std::function<void(Board&)> job);
  void begin(Time origin);
  // Takes the last measurements, and then the daemon's table if it is to be dumped.
  void finish(bool dump);
  // Begins what the destructor waits for: the daemon's end, and the board's.
  void stop();

  // Once it has finished.
  const Usage& usage() const { return usage_; }

 private:
  void post(Mailbox::Job job);
  void run();
  void wait_for_work();
  void carry_out(const Step& step);
  void start(Disk disk);
  void ask_to_stop();
  void on_ended(const std::string& ending);
  void kill();
  void reap();
  void count_usage();
  Daemon::Wait listen();
  void hear_all();
  void note_peak();
  Time next_look() const;
  void report_crash(const std::string& how);

  const Site& site_;
  const Sandbox& sandbox_;
  Usher* usher_;
  std::unique_ptr<Daemon> daemon_;
  Listener listener_;
  Flash flash_;
  std::optional<Clocks> clock_;
  Mailbox chores_;
  Fd doorbell_;

  // The rest belongs to the thread.
  bool stopped_ = false;
  bool finished_ = false;
  bool radio_up_ = true;
  uint32_t boots_ = 0;
  std::unique_ptr<Board> board_;
  // Removing a namespace holds a lock that every router needs to change a route, for seconds if the machine
  // is busy. So a board that loses its power is only unplugged, and goes at the next such loss or at the end.
  std::unique_ptr<Board> dead_board_;
  std::optional<Process> process_;
  std::unique_lock<std::mutex> turn_to_start_;
  Fd syncs_;
  std::optional<Counter> instructions_;
  bool loaded_ = false;
  bool paused_ = false;
  bool restarting_ = false;  // the process has had SIGTERM
  Time start_at_ = kNever;

  Time began_{};
  Time counted_at_{};
  Duration waited_before_{};  // in the span that ended then
  Duration span_before_{};
  uint64_t pages_before_ = 0;
  CpuUse counted_;  // of the present process
  uint64_t counted_instructions_ = 0;
  uint64_t peak_resident_ = 0;
  Usage usage_;

  std::thread thread_;
};

}  // namespace tidemesh::lab::procs
