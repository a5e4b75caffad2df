#pragma once

#include <algorithm>

#include "core/context.hpp"

namespace tidemesh::table {

using Stamp = uint32_t;
using Ticks = std::chrono::duration<int64_t, std::ratio<1, 4>>;

// The limit is far beyond any true reading, and so far from wrapping that nothing can push a stamp over.
constexpr bool plausible(Stamp stamp) { return stamp > 0 && stamp < 0xf000'0000; }

// A logical clock that runs at the speed of monotonic time and jumps forward to any later reading that
// it hears. It only orders records: lifetimes never depend on it. It starts at 1 and lasts 30 years.
class Clock {
 public:
  explicit Clock(const Context& context) : context_(context), epoch_(context.started - Ticks(1)) {}

  Stamp now() const { return std::chrono::floor<Ticks>(context_.now - epoch_).count(); }
  Stamp ago(Duration age) const {
    return std::max<int64_t>(0, now() - std::chrono::floor<Ticks>(age).count());
  }
  Stamp after(Stamp earlier) const { return std::max(now(), earlier + 1); }
  Duration since(Stamp stamp) const { return Ticks(int64_t{now()} - stamp); }
  void observe(Stamp reading) { epoch_ = std::min<Time>(epoch_, context_.now - Ticks(reading)); }

 private:
  const Context& context_;
  Time epoch_;
};

}  // namespace tidemesh::table
