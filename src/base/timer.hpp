#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/time.hpp"

namespace tidemesh {

class Timer;

// Timers in order of their deadlines. Those due at the same time run in the order in which they were set.
class TimerQueue {
 public:
  Time next() const { return next_; }
  void run(Time now) {
    while (next_ <= now) run_first();
  }

 private:
  friend class Timer;
  struct Entry {
    Time due;
    uint64_t order;
    Timer* owner;

    bool before(const Entry& other) const { return due != other.due ? due < other.due : order < other.order; }
  };

  void add(Timer& timer, Time due);
  void remove(size_t place);
  void settle(size_t place, Entry entry);
  void run_first();

  Time next_ = kNever;  // so that a turn with nothing due leaves the heap cold
  uint64_t added_ = 0;
  std::vector<Entry> heap_;
};

// The timers of one router.
struct Timers {
  TimerQueue plain;
  // These conclude something from the lack of an answer, so they wait until all input from before their
  // deadline has been read.
  TimerQueue silences;

  Time next() const { return std::min(plain.next(), silences.next()); }
  void run(Time now, Time unread_since = kNever) {
    const Time heard = std::min(now, unread_since);
    while (silences.next() <= heard || plain.next() <= now) {
      silences.run(heard);
      plain.run(now);
    }
  }
};

// One pending action, which ends with its owner. The action may destroy the timer.
class Timer {
 public:
  Timer() = default;
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  Time due() const { return queue_ != nullptr ? queue_->heap_[place_].due : kNever; }
  void set(TimerQueue& queue, Time due, std::function<void()> action);
  void set(Timers& timers, Time due, std::function<void()> action) {
    set(timers.plain, due, std::move(action));
  }
  void cancel();

 private:
  friend class TimerQueue;

  TimerQueue* queue_ = nullptr;
  size_t place_ = 0;
  std::function<void()> action_;
};

}  // namespace tidemesh
