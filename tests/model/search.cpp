#include "model/search.hpp"

#include <fmt/format.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "model/steps.hpp"

namespace tidemesh::model {
namespace {

struct Trail {
  Step step;
  std::shared_ptr<const Trail> before;
};

struct Item {
  World world;
  std::shared_ptr<const Trail> trail;
};

// Depth first. A thread hands over the bottom of its stack whenever another has run dry.
class Search {
 public:
  Search(const Bounds& bounds, unsigned threads, uint64_t most_states)
      : bounds_(bounds), threads_(threads), most_states_(most_states), seen_(most_states + most_states / 4) {
    shared_.push_back({first_world(bounds)});
  }

  void work();
  Result result();

 private:
  bool first_visit(uint64_t hash);
  bool fetch(std::vector<Item>& stack);
  void report(const char* fault, const Trail* trail);

  const Bounds& bounds_;
  const unsigned threads_;
  const uint64_t most_states_;
  std::vector<std::atomic<uint64_t>> seen_;
  std::atomic<uint64_t> states_ = 0;
  std::atomic<uint64_t> with_two_leases_ = 0;
  std::atomic<unsigned> idle_ = 0;
  std::atomic<bool> over_ = false;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Item> shared_;
  Result result_;
};

bool Search::first_visit(uint64_t hash) {
  hash |= hash == 0 ? 1 : 0;
  for (size_t place = hash % seen_.size();; place = (place + 1) % seen_.size()) {
    uint64_t held = seen_[place].load(std::memory_order_relaxed);
    if (held == 0 && seen_[place].compare_exchange_strong(held, hash)) return true;
    if (held == hash) return false;
  }
}

bool Search::fetch(std::vector<Item>& stack) {
  std::unique_lock lock(mutex_);
  if (++idle_ == threads_ && shared_.empty()) over_ = true;
  changed_.notify_all();
  changed_.wait(lock, [&] { return over_ || !shared_.empty(); });
  if (over_) return false;
  --idle_;
  stack.push_back(std::move(shared_.back()));
  shared_.pop_back();
  return true;
}

void Search::report(const char* fault, const Trail* trail) {
  const std::lock_guard lock(mutex_);
  if (over_.exchange(true)) return;
  changed_.notify_all();
  result_.fault = fault;
  for (; trail != nullptr; trail = trail->before.get())
    result_.trace.push_back(
        fmt::format(fmt::runtime(trail->step.what), trail->step.first, trail->step.second));
  std::ranges::reverse(result_.trace);
}

void Search::work() {
  std::vector<Item> stack;
  while (!over_ && (!stack.empty() || fetch(stack))) {
    const Item item = std::move(stack.back());
    stack.pop_back();
    if (const char* fault = fault_in(item.world)) return report(fault, item.trail.get());
    if (++states_ > most_states_) return report("", nullptr);
    if (std::ranges::count_if(item.world.phones,
                              [](const Phone& phone) { return phone.lease.has_value(); }) >= 2)
      ++with_two_leases_;
    for_each_step(item.world, bounds_, [&](const Step& step, World& next) {
      if (next.fault != nullptr || first_visit(next.hash()))
        stack.push_back({std::move(next), std::make_shared<Trail>(Trail{step, item.trail})});
    });
    if (idle_ == 0 || stack.size() < 2) continue;
    const std::lock_guard lock(mutex_);
    shared_.push_back(std::move(stack.front()));
    stack.erase(stack.begin());
    changed_.notify_one();
  }
}

Result Search::result() {
  if (states_ > most_states_) throw std::length_error(fmt::format("more than {} states", most_states_));
  result_.states = states_;
  result_.with_two_leases = with_two_leases_;
  return result_;
}

}  // namespace

Result search(const Bounds& bounds, unsigned threads, uint64_t most_states) {
  Search shared(bounds, threads, most_states);
  {
    std::vector<std::jthread> workers;
    workers.reserve(threads);
    for (unsigned i = 0; i < threads; ++i) workers.emplace_back([&] { shared.work(); });
  }
  return shared.result();
}

}  // namespace tidemesh::model
