#include "world/conductor.hpp"

#include <fmt/format.h>

#include "world/shard.hpp"

namespace tidemesh::lab {
namespace {

constexpr Duration kBeat = 250ms;
constexpr Duration kStartLimit = 90s;
// Routers that are still starting leave islands, which would lend the same addresses to residents.
constexpr Duration kStartPatience = 60s;
constexpr Duration kConvergencePerRouter = 4ms;
constexpr Duration kAdmissionPatience = 10s;
constexpr Duration kQuiet = 2s;
constexpr Duration kCalmingLimit = 30s;
// Long enough for every shard to hear of time 0 before the first sampled roam's probes are due.
constexpr Duration kNotice = 250ms;
constexpr auto kProgressInterval = 5s;

}  // namespace

Conductor::Conductor(Site& site)
    : site_(site),
      routers_(std::ranges::count(site.shard().plan().scenario.routers, true, &RouterSpec::up)),
      residents_(site.shard().plan().residents) {
  site_.post(Time{}, letters::Beat{});
}

Duration Conductor::admission_span(const Plan& plan) {
  return std::max<Duration>(1s, Duration(1s) * plan.residents / plan.options.admit_per_s);
}

void Conductor::on(letters::Progress progress) {
  last_busy_ = site_.shard().now();
  if (progress == letters::Progress::ready) {
    ++ready_;
    last_ready_ = last_busy_;
  }
  if (progress != letters::Progress::served) return;
  ++served_;
  last_served_ = last_busy_;
}

void Conductor::on(letters::Beat beat) {
  if (stage_done()) enter(Stage{static_cast<uint8_t>(static_cast<uint8_t>(stage_) + 1)});
  if (site_.shard().plan().options.progress) show_progress();
  site_.post(site_.shard().now() + kBeat, beat);
}

bool Conductor::stage_done() const {
  const Plan& plan = site_.shard().plan();
  const Time now = site_.shard().now();
  switch (stage_) {
    case Stage::starting:
      return ready_ >= routers_ || now >= std::max(entered_ + kStartLimit, last_ready_ + kStartPatience);
    case Stage::converging:
      return now - entered_ >= plan.options.settle + kConvergencePerRouter * routers_;
    case Stage::admitting:
      return served_ >= residents_ ||
             now >= std::max(last_served_, entered_ + admission_span(plan)) + kAdmissionPatience;
    case Stage::calming:
      return now - last_busy_ >= kQuiet || now - entered_ >= kCalmingLimit;
    default:
      return false;
  }
}

void Conductor::enter(Stage stage) {
  stage_ = stage;
  entered_ = site_.shard().now();
  if (stage == Stage::admitting) site_.broadcast(letters::Admit{});
  if (stage == Stage::running) site_.broadcast(letters::Begin{entered_ + kNotice});
}

void Conductor::show_progress() {
  const auto wall = std::chrono::steady_clock::now();
  if (wall - shown_ < kProgressInterval) return;
  shown_ = wall;
  const Shard& shard = site_.shard();
  if (stage_ == Stage::running) {
    fmt::print(stderr, "{} s of {}\n", std::max<int64_t>(0, shard.elapsed() / 1s), shard.plan().end() / 1s);
  } else {
    fmt::print(stderr, "warm-up, {} s: {} of {} routers ready, {} of {} residents served\n",
               (shard.now() - Time{}) / 1s, ready_, routers_, served_, residents_);
  }
}

}  // namespace tidemesh::lab
