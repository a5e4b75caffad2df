#include "upgrade/hold_watch.hpp"

namespace tidemesh::shell {
namespace {

constexpr Duration kEvery = 1s;
// The files are a few bytes in the cache. A disk that takes longer is not waited for until it is quick again.
constexpr Duration kPatience = 50ms;
// A router whose disk hangs could not switch.
constexpr Duration kHung = 2s;
// To end a trial, if the disk refused.
constexpr Duration kTryAgain = 10s;

}  // namespace

void HoldWatch::begin(Time now) {
  begun_ = now;
  if (!last(now).on_trial) trial_ends_ = kNever;
  const bool proven = now >= trial_ends_;
  if (proven) trial_ends_ = now + kTryAgain;
  thread_->add([this, proven] {
    if (proven) hold_.end_trial();
    const Time start = os::now();
    State state = read();
    const std::lock_guard lock(mutex_);
    state_ = std::move(state);
    slow_ = os::now() - start > kPatience;
  });
}

HoldWatch::State HoldWatch::last(Time now) const {
  const bool hung = thread_ && now - begun_ > kHung && !thread_->idle();
  const std::lock_guard lock(mutex_);
  return {state_.held, state_.found_late, hung ? admin::Staged{} : state_.staged, state_.on_trial};
}

HoldWatch::State HoldWatch::look(Time now) {
  std::unique_lock lock(mutex_);
  const bool quick = thread_ && !slow_;
  lock.unlock();
  if (quick) {
    // A reading that is under way may be from before the last change.
    thread_->wait(kPatience);
    if (thread_->idle()) begin(now);
    thread_->wait(kPatience);
  }
  return last(now);
}

HoldWatch::State HoldWatch::poll(Time now) {
  if (!thread_) thread_.emplace();
  if (now - begun_ >= kEvery && thread_->idle()) begin(now);
  return last(now);
}

}  // namespace tidemesh::shell
