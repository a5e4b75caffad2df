#include "procs/lag.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace tidemesh::lab::procs {
namespace {

void limit(Lag& lag, const char* what, Duration measured, Duration allowed) {
  if (measured <= allowed || !lag.void_because.empty()) return;
  lag.void_because =
      fmt::format("{} {:.1f} ms, and the limit is {} ms", what, measured / 1.0ms, allowed / 1ms);
}

}  // namespace

void judge(const Span& span, Lag& lag) {
  // Late letters make the lab late too, so they are the cause to name.
  const std::string otherwise = std::exchange(lag.void_because, {});
  limit(lag, "1% of the frames from other machines came late by", span.late_p99, kMaxUsualLag);
  limit(lag, "a frame from another machine came late by", span.late_max, kMaxStall);
  limit(lag, "the clock may have been out by", span.clock_error, kMaxClockError);
  if (lag.void_because.empty()) lag.void_because = otherwise;
}

void LagMeter::frame(Duration late) {
  ++buckets_[std::clamp<int64_t>(late / kBucket, 0, buckets_.size() - 1)];
  tick(late);
}

void LagMeter::add(const LagMeter& other) {
  for (size_t i = 0; i < buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
  tick(other.max_);
}

uint64_t LagMeter::frames() const { return std::accumulate(buckets_.begin(), buckets_.end(), uint64_t{0}); }

Duration LagMeter::p99() const {
  uint64_t spare = frames() / 100;
  for (size_t i = buckets_.size(); i > 0; --i) {
    if (buckets_[i - 1] > spare) return i == buckets_.size() ? max_ : std::min<Duration>(max_, kBucket * i);
    spare -= buckets_[i - 1];
  }
  return {};
}

Lag LagMeter::verdict(Duration cpu_wait, Duration starvation) const {
  Lag lag{.p99 = p99(), .max = max_};
  limit(lag, "the lab carried 1% of the frames late by", lag.p99, kMaxUsualLag);
  limit(lag, "the lab stalled for", lag.max, kMaxStall);
  limit(lag, "the machine was too busy: on waking, daemons waited on average", cpu_wait, kMaxCpuWait);
  limit(lag, "the machine was too busy: in one second, a daemon waited for a core for", starvation,
        kMaxStarvation);
  return lag;
}

}  // namespace tidemesh::lab::procs
