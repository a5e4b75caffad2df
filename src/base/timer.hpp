#pragma once

#include <functional>
#include <map>

#include "base/time.hpp"

namespace tidemesh {

class Timer;

// The timers of one router. Those due at the same time run in the order in which they were set.
class Timers {
 public:
  Time next() const { return queue_.empty() ? kNever : queue_.begin()->first; }
  void run(Time now);

 private:
  friend class Timer;
  struct Entry {
    Timer* owner;
    std::function<void()> action;
  };
  using Queue = std::multimap<Time, Entry>;

  Queue queue_;
};

// One pending action, which ends with its owner. The action may destroy the timer.
class Timer {
 public:
  Timer() = default;
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  Time due() const { return timers_ != nullptr ? entry_->first : kNever; }
  void set(Timers& timers, Time due, std::function<void()> action) {
    cancel();
    timers_ = &timers;
    entry_ = timers.queue_.emplace(due, Timers::Entry{this, std::move(action)});
  }
  void cancel() {
    if (timers_ != nullptr) timers_->queue_.erase(entry_);
    timers_ = nullptr;
  }

 private:
  Timers* timers_ = nullptr;
  Timers::Queue::iterator entry_;
};

inline void Timers::run(Time now) {
  while (next() <= now) {
    const Entry entry = std::move(queue_.begin()->second);
    entry.owner->cancel();
    entry.action();
  }
}

}  // namespace tidemesh
