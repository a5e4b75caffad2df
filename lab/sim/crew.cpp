#include "sim/crew.hpp"

#include <atomic>
#include <chrono>
#include <thread>
#include <vector>

namespace tidemesh::lab {
namespace {

// Most waits are over sooner than a sleeping thread can be woken.
constexpr std::chrono::microseconds kWatchfulness{200};

class Crew {
 public:
  Crew(uint32_t tasks, const std::function<void(uint32_t)>& task, const std::function<bool()>& plan)
      : task_(task), plan_(plan), claims_(tasks), undone_(tasks) {}

  void work(uint32_t first_task) {
    for (uint32_t round = 1; !over_; round = await_round_after(round)) {
      uint32_t done = 0;
      for (uint32_t offset = 0; offset < claims_.size(); ++offset) {
        const uint32_t index = (first_task + offset) % claims_.size();
        if (!claim(index, round)) continue;
        task_(index);
        ++done;
      }
      if (done == 0 || undone_.fetch_sub(done) != done) continue;
      undone_ = claims_.size();
      over_ = !plan_();
      ++round_;
      round_.notify_all();
    }
  }

 private:
  struct alignas(64) Claim {
    std::atomic<uint32_t> round = 0;  // the last in which the task was begun
  };

  bool claim(uint32_t index, uint32_t round) {
    uint32_t previous = round - 1;
    std::atomic<uint32_t>& last = claims_[index].round;
    return last.load(std::memory_order_relaxed) == previous && last.compare_exchange_strong(previous, round);
  }

  uint32_t await_round_after(uint32_t round) {
    if (round_ != round) return round_;
    const auto until = std::chrono::steady_clock::now() + kWatchfulness;
    while (round_ == round && std::chrono::steady_clock::now() < until) std::this_thread::yield();
    round_.wait(round);
    return round_;
  }

  const std::function<void(uint32_t)>& task_;
  const std::function<bool()>& plan_;
  std::vector<Claim> claims_;
  std::atomic<uint32_t> undone_;
  std::atomic<uint32_t> round_ = 1;
  std::atomic<bool> over_ = false;
};

}  // namespace

void work_in_rounds(uint32_t threads, uint32_t tasks, const std::function<void(uint32_t)>& task,
                    const std::function<bool()>& plan) {
  Crew crew(tasks, task, plan);
  std::vector<std::jthread> helpers;
  for (uint32_t thread = 1; thread < threads; ++thread) {
    helpers.emplace_back([&crew, first = thread * tasks / threads] { crew.work(first); });
  }
  crew.work(0);
}

}  // namespace tidemesh::lab
