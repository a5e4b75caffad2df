#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/jump_limit.hpp"
#include "core/context.hpp"

namespace tidemesh::table {

using Stamp = uint32_t;
using Ticks = std::chrono::duration<int64_t, std::ratio<1, 4>>;

// The limit is years beyond any reading that a clock takes from another.
constexpr bool plausible(Stamp stamp) { return stamp > 0 && stamp < 0xf000'0000; }

// Names a stretch in which some router's clock has run without a stop or a jump. Within one, the difference
// of two stamps is time that really passed. Stamps of two eras say nothing about each other.
using Era = uint32_t;
inline constexpr int kEraBits = 24;
// Lease files use the next one to say that a record has no deadline.
inline constexpr Era kLastEra = (1 << kEraBits) - 2;

struct Reading {
  Era era = 0;  // 0 for no reading
  Stamp stamp = 0;
  bool operator==(const Reading&) const = default;
};

// A logical clock that runs at the speed of monotonic time and jumps forward to any later reading that
// it hears, whose era it then takes. It starts at 1 and lasts 27 years. It passes over a reading that would
// use up its range.
class Clock {
 public:
  static constexpr size_t kMaxFormerEras = 16;

  // One that the district has left, or that a disk names. It is kept running, since a disk that was off has
  // deadlines in it. It may be far behind the true one, and is never ahead.
  struct FormerEra {
    Stamp left = 0;  // by the clock that took its place, so that all routers drop the same one first
    Era era = 0;
    Time epoch;
    auto operator<=>(const FormerEra&) const = default;
  };

  explicit Clock(const Context& context)
      : context_(context), epoch_(context.started - Ticks(1)), era_(new_era(1)) {}

  Stamp now() const { return std::chrono::floor<Ticks>(context_.now - epoch_).count(); }
  Stamp ago(Duration age) const {
    return std::max<int64_t>(0, now() - std::chrono::floor<Ticks>(age).count());
  }
  Stamp after(Stamp earlier) const { return std::max(now(), earlier + 1); }
  Duration since(Stamp stamp) const { return Ticks(int64_t{now()} - stamp); }
  Era era() const { return era_; }
  Reading reading_at(Time time) const {
    return {era_, static_cast<Stamp>(std::chrono::ceil<Ticks>(time - epoch_).count())};
  }
  Time time_of(Stamp stamp) const { return epoch_ + Ticks(stamp); }
  // Nothing if its era is unknown here.
  std::optional<Time> time_of(Reading reading) const {
    if (reading.era == era_) return time_of(reading.stamp);
    const auto former = std::ranges::find(former_, reading.era, &FormerEra::era);
    return former == former_.end() ? std::nullopt : std::optional(former->epoch + Ticks(reading.stamp));
  }
  const std::vector<FormerEra>& former_eras() const { return former_; }
  // False if it is no news.
  bool remember(const FormerEra& former) {
    if (former.era == era_) return false;
    if (const auto known = std::ranges::find(former_, former.era, &FormerEra::era); known != former_.end()) {
      if (former.epoch >= known->epoch - kWorthCorrecting) return false;
      known->epoch = former.epoch;
      return true;
    }
    if (former_.size() == kMaxFormerEras) {
      if (former < former_.front()) return false;
      former_.erase(former_.begin());
    }
    former_.insert(std::ranges::upper_bound(former_, former), former);
    return true;
  }
  // Those that a disk should name, with the present one if another disk may have deadlines in it.
  std::vector<FormerEra> eras_to_save() const {
    std::vector<FormerEra> eras = former_;
    if (shared_ && used_) eras.push_back(from_disk(era_, epoch_));
    return eras;
  }
  // Routers that start together pass through many brief eras, which must not push out that of their disks.
  FormerEra from_disk(Era era, Time epoch) const {
    return {static_cast<Stamp>(now() + Ticks(1h).count()), era, epoch};
  }
  // Records are dated by that era, so it is dropped after the others that the next `ahead` brings.
  void keep(Era era, Duration ahead) {
    const auto known = std::ranges::find(former_, era, &FormerEra::era);
    if (known == former_.end()) return;
    known->left = from_disk(era, {}).left + std::chrono::floor<Ticks>(ahead).count();
    std::ranges::sort(former_);
  }
  // The table has had a claim, so some disk may have a deadline by this clock.
  void on_used() { used_ = true; }

  // Two clocks that nearly agree each seem ahead at times, so between them the higher era stands.
  void observe(Reading heard) {
    const Stamp own = now();
    if (!limit_.allows(context_.now, own, heard.stamp)) return;
    const int64_t lead = int64_t{heard.stamp} - own;
    if (lead > 1 || (lead >= -1 && heard.era > era_)) enter(heard);
    shared_ = shared_ || heard.era == era_;
    epoch_ = std::min<Time>(epoch_, context_.now - Ticks(heard.stamp));
  }
  // From its own reading on the disk. Nothing says how long it has lain there, so a jump to it begins an era.
  void resume(Stamp stamp) {
    if (stamp <= now() || stamp > kMostFromADisk) return;
    enter({new_era(stamp), stamp});
    epoch_ = context_.now - Ticks(stamp);
  }
  // From a saved record, whose stamp may be another router's.
  void resume_above(Stamp stamp) {
    if (limit_.allows(context_.now, now(), stamp)) resume(stamp);
  }

 private:
  static constexpr Duration kWorthCorrecting = 1s;
  // Two years above what a new router takes from another, and two below the end.
  static constexpr Stamp kMostFromADisk = 0xe000'0000;

  // An era that was this router's alone is only on its own disk, which is dated again.
  void enter(Reading first) {
    const Era left = std::exchange(era_, first.era);
    if (left != era_ && std::exchange(shared_, false) && used_) remember({first.stamp, left, epoch_});
  }
  Era new_era(Stamp first) const { return 1 + mix(mix(context_.id.value) + first) % kLastEra; }

  const Context& context_;
  Time epoch_;
  Era era_;
  JumpLimit limit_{Ticks(1)};
  bool shared_ = false;  // another router has been heard in this era
  bool used_ = false;
  std::vector<FormerEra> former_;  // in order; at most kMaxFormerEras
};

// What a disk says of the time, apart from its records. A clock that began again at 1 would rank new leases
// below dead ones.
struct SavedClocks {
  Stamp stamp = 0;
  std::vector<Clock::FormerEra> eras;  // at most kMaxFormerEras and one
};

}  // namespace tidemesh::table
