#pragma once

#include <algorithm>

#include "core/context.hpp"

namespace tidemesh::table {

using Stamp = uint32_t;
using Ticks = std::chrono::duration<int64_t, std::ratio<1, 4>>;

// The limit is far beyond any true reading, and so far from wrapping that nothing can push a stamp over.
constexpr bool plausible(Stamp stamp) { return stamp > 0 && stamp < 0xf000'0000; }

// Names a stretch in which some router's clock has run without a stop or a jump. Within one, the difference
// of two stamps is time that really passed. Stamps of two eras say nothing about each other.
using Era = uint32_t;
inline constexpr int kEraBits = 24;

struct Reading {
  Era era = 0;  // 0 for no reading
  Stamp stamp = 0;
  bool operator==(const Reading&) const = default;
};

// A logical clock that runs at the speed of monotonic time and jumps forward to any later reading that
// it hears, whose era it then takes. It starts at 1 and lasts 30 years.
class Clock {
 public:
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

  // Two clocks that nearly agree each seem ahead at times, so between them the higher era stands.
  void observe(Reading heard) {
    const int64_t lead = int64_t{heard.stamp} - now();
    if (lead > 1 || (lead >= -1 && heard.era > era_)) era_ = heard.era;
    epoch_ = std::min<Time>(epoch_, context_.now - Ticks(heard.stamp));
  }
  // From a stamp on the disk. Nothing says how long it has lain there, so a jump to it begins an era.
  void resume(Stamp stamp) {
    if (stamp <= now()) return;
    era_ = new_era(stamp);
    observe({era_, stamp});
  }

 private:
  Era new_era(Stamp first) const { return 1 + mix(mix(context_.id.value) + first) % ((1 << kEraBits) - 1); }

  const Context& context_;
  Time epoch_;
  Era era_;
};

}  // namespace tidemesh::table
