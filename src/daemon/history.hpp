#pragma once

#include <deque>

#include "daemon/recorder.hpp"
#include "daemon/replies.hpp"
#include "linux/io/worker.hpp"
#include "router/router.hpp"

namespace tidemesh::shell {

// Records which phone held each address and when, and answers from that record. A thread does its reading and
// writing.
class History {
 public:
  // `trouble` is as in Recorder::Source.
  History(os::EventLoop& loop, std::string folder, std::chrono::days retention, const Pool& pool,
          const Router& router, std::function<std::string()> trouble);
  // Writes what is left.
  ~History();

  void on_event(const Event& event);
  Time poll(Time now);
  // With no time, it is the present.
  Reply ask(Ipv4 address, std::optional<WallTime> time);
  std::string error() const;

 private:
  struct Job {
    os::Worker::Job work;
    os::Worker::Done done;
  };

  void write(HistoryFiles::Batch batch);
  void start_next();

  const std::chrono::days retention_;
  const Pool pool_;
  HistoryFiles files_;  // the thread's
  Recorder recorder_;
  bool ready_ = false;
  Time tidy_at_;
  std::string error_;
  std::deque<Job> jobs_;  // at most kMostJobs
  Time busy_since_;
  os::Worker worker_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::shell
