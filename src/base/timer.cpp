#include "base/timer.hpp"

#include <utility>

namespace tidemesh {

void Timer::set(TimerQueue& queue, Time due, std::function<void()> action) {
  cancel();
  action_ = std::move(action);
  queue_ = &queue;
  queue.add(*this, due);
}

void Timer::cancel() {
  if (queue_ == nullptr) return;
  std::exchange(queue_, nullptr)->remove(place_);
  action_ = nullptr;
}

void TimerQueue::add(Timer& timer, Time due) {
  heap_.emplace_back();
  settle(heap_.size() - 1, {due, added_++, &timer});
}

void TimerQueue::remove(size_t place) {
  const Entry last = heap_.back();
  heap_.pop_back();
  if (place < heap_.size()) settle(place, last);
  if (heap_.empty()) next_ = kNever;
}

// Puts the entry in the gap at `place`, or as far above or below it as its order asks.
void TimerQueue::settle(size_t place, Entry entry) {
  const auto put = [this](size_t at, const Entry& moved) {
    heap_[at] = moved;
    moved.owner->place_ = at;
  };
  for (; place > 0 && entry.before(heap_[(place - 1) / 2]); place = (place - 1) / 2)
    put(place, heap_[(place - 1) / 2]);
  for (size_t child = 2 * place + 1; child < heap_.size(); child = 2 * place + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].before(heap_[child])) ++child;
    if (!heap_[child].before(entry)) break;
    put(std::exchange(place, child), heap_[child]);
  }
  put(place, entry);
  next_ = heap_.front().due;
}

void TimerQueue::run_first() {
  Timer& timer = *heap_.front().owner;
  const std::function<void()> action = std::move(timer.action_);
  timer.cancel();
  action();
}

}  // namespace tidemesh
