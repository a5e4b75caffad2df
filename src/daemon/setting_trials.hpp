#pragma once

#include "records/district_settings.hpp"
#include "upgrade/condition.hpp"

namespace tidemesh::shell {

// Tries the values from `set` that could cut a router off. The values of one order are tried together, and
// with no other order's. They pass only if what they could break works from the trial's start to its end.
class SettingTrials {
 public:
  static constexpr Duration kLength = 10s;

  struct Order {
    records::SingleSettings values;
    Time due;  // for its next trial
    int failures = 0;
    std::string setback;  // a sentence on its last trial
  };

  explicit SettingTrials(Time now) : steady_at_(now + kLength) {}

  // In place of any other value of that subject.
  void add(const records::SingleSetting& single, Time now);
  void remove(uint64_t subject, Time now);
  Time due() const;
  // Once that is due. Gives the values that have passed. `status` is as Condition wants it.
  records::SingleSettings step(Time now, const Json& status);

  // Those that have not passed, by the time of their signature.
  const std::map<Duration, Order>& orders() const { return orders_; }
  const records::SingleSetting* find(uint64_t subject) const;
  records::SingleSettings on_trial() const;
  std::string fault() const;

 private:
  struct Trial {
    Duration order;
    Condition before;
    bool could_tell = false;  // at its start
    Time ends;
  };

  void end_trial(Time now);

  std::map<Duration, Order> orders_;  // they have at most SingleSetting::kMost values in all
  std::optional<Trial> trial_;
  Time steady_at_;  // until then, the router may be recovering from its start or from a trial
};

}  // namespace tidemesh::shell
