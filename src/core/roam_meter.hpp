#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <optional>

#include "base/address.hpp"
#include "base/time.hpp"

namespace tidemesh {

// A histogram of how long roams took. A change of its steps needs a new version of the file of totals.
struct RoamTimes {
  // From 20 ms to 2 s, none is much over a quarter more than the last.
  static constexpr auto kStepsMs =
      std::to_array<uint32_t>({5,   10,  15,  20,  25,  32,  40,  50,   63,   80,   100,  125,  160,
                               200, 250, 320, 400, 500, 630, 800, 1000, 1250, 1600, 2000, 5000, 10000});
  static constexpr Duration kLongest = 1ms * kStepsMs.back();
  static constexpr uint32_t kTargetMs = 50;

  // Of roams up to each step, and then of those that were not confirmed. Most of those are off a router that
  // is dead or cut off, and are served soon by other means, so their time is unknown and is in no other
  // figure.
  std::array<uint64_t, kStepsMs.size() + 1> counts{};
  Duration sum{};

  void add(Duration time) {
    ++counts.at(std::ranges::lower_bound(kStepsMs, time, {}, [](uint32_t ms) { return Duration(1ms * ms); }) -
                kStepsMs.begin());
    if (time <= kLongest) sum += time;
  }
  uint64_t all() const { return std::accumulate(counts.begin(), counts.end(), uint64_t{0}); }
  uint64_t over(uint32_t step_ms) const {
    const auto within = std::ranges::upper_bound(kStepsMs, step_ms) - kStepsMs.begin();
    return std::accumulate(counts.begin() + within, counts.end() - 1, uint64_t{0});
  }
  // Nothing if no roam was confirmed.
  std::optional<double> percentile_ms(double share) const {
    double rank = share * over(0);
    for (size_t step = 0; step < kStepsMs.size() && rank > 0; rank -= counts[step++]) {
      const double from = step == 0 ? 0 : kStepsMs[step - 1];
      if (rank <= counts[step]) return from + (kStepsMs[step] - from) * rank / counts[step];
    }
    return std::nullopt;
  }
  // How long phones waited beyond the target, at least a step each. It ranks routers.
  uint64_t excess_ms() const {
    constexpr uint64_t kOfUnconfirmedMs = 200;  // as if it had just met the target for hard roams
    uint64_t excess = counts.back() * kOfUnconfirmedMs;
    for (size_t step = 1; step < kStepsMs.size(); ++step) {
      const uint32_t from = kStepsMs[step - 1];
      if (from >= kTargetMs) excess += over(from) * (kStepsMs[step] - from);
    }
    return excess;
  }
};

// Times each roam to this router, from the first sign of the phone until its old router confirms that it
// forwards. It needs no timer, since a roam that is overdue counts as unconfirmed whenever it is looked at.
class RoamMeter {
 public:
  // For an address that is routed here. end() or abandon() must follow at the latest when it no longer is.
  void begin(Ipv4 address, Time came) { under_way_.try_emplace(address, came); }
  void end(Ipv4 address, Time now) {
    if (const auto roam = under_way_.extract(address)) ended_.add(now - roam.mapped());
  }
  void abandon(Ipv4 address) { ended_.counts.back() += under_way_.erase(address); }
  RoamTimes times(Time now) const {
    RoamTimes times = ended_;
    for (const auto& [address, came] : under_way_) {
      if (now - came > RoamTimes::kLongest) times.add(now - came);
    }
    return times;
  }

 private:
  std::map<Ipv4, Time> under_way_;
  RoamTimes ended_;
};

}  // namespace tidemesh
