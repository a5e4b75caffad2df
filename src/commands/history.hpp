#pragma once

#include <deque>

#include "admin/inquiry.hpp"
#include "commands/replies.hpp"
#include "history/recorder.hpp"
#include "linux/io/worker.hpp"
#include "router/router.hpp"

namespace tidemesh::shell {

// Records which phone held each address and when, and answers from that record. A thread does its reading and
// writing.
class History {
 public:
  // `reach` is as in Recorder::Source.
  History(os::EventLoop& loop, std::string folder, std::chrono::days retention, const Pool& pool,
          Router& router, std::function<Recorder::Reach()> reach);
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

  struct Question;
  // An address that has a route and no lease.
  struct Stranger {
    Time ask_at;
    std::shared_ptr<const admin::Inquiry::Result> asked;
  };

  void name_strangers(Time now);
  Answer answer(const std::shared_ptr<Question>& question);
  void search(const std::shared_ptr<Question>& question);
  void write(HistoryFiles::Batch batch);
  void start_next();

  const std::chrono::days retention_;
  const Pool pool_;
  Router& router_;
  HistoryFiles files_;  // the thread's
  Recorder recorder_;
  std::map<Ipv4, Stranger> strangers_;  // at most kMostStrangers
  bool ready_ = false;
  Time tidy_at_;
  std::string error_;
  std::deque<Job> jobs_;  // at most kMostJobs
  Time busy_since_;
  os::Worker worker_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::shell
