#include "procs/ticker.hpp"

#include <pthread.h>
#include <sched.h>

#include <thread>

namespace tidemesh::lab::procs {
namespace {

constexpr Duration kOverdue = 1ms;

clockid_t clock_of(pthread_t thread) {
  clockid_t clock{};
  pthread_getcpuclockid(thread, &clock);
  return clock;
}

void leave_cpu(int cpu) {
  const std::vector<int> all = allowed_cpus();
  std::vector<int> others = all;
  std::erase(others, cpu);
  allow_cpus(others.empty() ? all : others);
  allow_cpus(all);
}

}  // namespace

void Ticker::run(const Turn& turn) {
  std::unique_lock lock(mutex_);
  over_ = false;
  due_ = monotonic_now();
  leader_ = 0;
  clocks_ = {clock_of(pthread_self())};
  std::jthread second;
  if (allowed_cpus().size() > 1) {
    second = std::jthread([&] { take_turns(1, turn); });
    clocks_.push_back(clock_of(second.native_handle()));
  }
  lock.unlock();
  take_turns(0, turn);
  second = {};
  if (error_) std::rethrow_exception(std::exchange(error_, {}));
}

Duration Ticker::cpu_used() const {
  Duration used{};
  for (const clockid_t clock : clocks_) used += cpu_time(clock);
  return used;
}

void Ticker::take_turns(size_t self, const Turn& turn) {
  run_before_daemons(name_);
  while (!over_) {
    const bool leading = leader_ == self;
    if (!leading && sched_getcpu() == leaders_cpu_) leave_cpu(leaders_cpu_);
    sleep_(leading ? due_.load() : monotonic_now() + kOverdue);
    if (monotonic_now() >= due_.load() + (leader_ == self ? 0ms : kOverdue)) attempt(self, turn);
  }
}

void Ticker::attempt(size_t self, const Turn& turn) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  // A real-time thread that tried again at once could keep the other from its core.
  if (!lock) return sleep_(monotonic_now() + tick_.load());
  const Time woke = monotonic_now();
  if (over_ || woke < due_.load()) return;
  leader_ = self;
  leaders_cpu_ = sched_getcpu();
  try {
    over_ = !turn(woke - due_.exchange(woke + tick_.load()));
  } catch (...) {
    error_ = std::current_exception();
    over_ = true;
  }
}

}  // namespace tidemesh::lab::procs
