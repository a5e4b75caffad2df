#include "procs/ticker.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace tidemesh::lab::procs {
namespace {

constexpr Duration kTick = 200us;
constexpr int kTurns = 50;

// The thread that lends itself does not wake until `released` is set, or a minute has passed.
void run_with_first_thread_stuck(const std::atomic<bool>& released, const Ticker::Turn& turn) {
  in_new_thread([&] {
    const std::thread::id first = std::this_thread::get_id();
    const Time limit = monotonic_now() + 1min;
    Ticker ticker("test", kTick, [&](Time until) {
      sleep_until(until);
      while (std::this_thread::get_id() == first && !released && monotonic_now() < limit)
        sleep_until(monotonic_now() + kTick);
    });
    ticker.run([&](Duration late) {
      EXPECT_NE(std::this_thread::get_id(), first);
      return turn(late);
    });
  });
}

TEST(Ticker, GoesOnWhileOneThreadDoesNotWake) {
  if (allowed_cpus().size() < 2) GTEST_SKIP() << "needs two cores";
  std::atomic<bool> done = false;
  int turns = 0;
  run_with_first_thread_stuck(done, [&](Duration) { return !(done = ++turns == kTurns); });
  EXPECT_EQ(turns, kTurns);
}

TEST(Ticker, ThrowsWhatTheSecondThreadsTurnThrew) {
  if (allowed_cpus().size() < 2) GTEST_SKIP() << "needs two cores";
  std::atomic<bool> done = false;
  const auto turn = [&](Duration) -> bool {
    done = true;
    throw std::range_error("on purpose");
  };
  EXPECT_THROW(run_with_first_thread_stuck(done, turn), std::range_error);
}

TEST(Ticker, NeitherOverlapsASlowTurnNorHidesItsDelay) {
  constexpr Duration kSlow = 3ms;
  in_new_thread([&] {
    std::atomic<int> inside = 0;
    int turns = 0;
    Ticker("test", kTick).run([&](Duration late) {
      EXPECT_EQ(++inside, 1);
      EXPECT_GE(late, turns == 0 ? 0ms : kSlow - kTick);
      std::this_thread::sleep_for(kSlow);
      --inside;
      return ++turns < kTurns;
    });
    EXPECT_EQ(turns, kTurns);
  });
}

}  // namespace
}  // namespace tidemesh::lab::procs
