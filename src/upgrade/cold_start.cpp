#include "upgrade/cold_start.hpp"

#include <algorithm>

namespace tidemesh::shell {
namespace {

// In trials' lengths, which are minutes as a rule.
constexpr int kTry = 3;
constexpr int kForOthersToBoot = 10;
constexpr int kBetweenTries = 60;
constexpr int kLongestStay = 360;

bool fewer(const std::vector<std::string>& these, const std::vector<std::string>& those) {
  return these != those && std::ranges::includes(those, these);
}

}  // namespace

std::optional<ColdStart::Turn> ColdStart::next(const Losses& losses, Duration age, Duration trial) const {
  const auto after = [&](int trials, Turn then) {
    return age >= trials * std::clamp<Duration>(trial, 10s, 1min) ? std::optional(then) : std::nullopt;
  };
  if (losses.all.empty() && !earliers_turn()) return Turn::passed;
  switch (turn) {
    case Turn::update:
      return after(losses.own_fault ? kTry : kForOthersToBoot, Turn::earlier);
    case Turn::earlier:
      // Neighbours with the same trouble need time to see that they too are better off.
      return fewer(losses.all, others_losses) ? after(1, Turn::update_again)
                                              : after(kTry, Turn::update_stays);
    case Turn::earlier_stays:
      return after(kLongestStay, Turn::update_again);
    case Turn::update_again:
      if (fewer(others_losses, losses.all)) return after(kTry, Turn::earlier_stays);
      [[fallthrough]];
    default:
      // A later update can mend whatever else is wrong, but cannot reach a router that is alone.
      return losses.alone ? after(kBetweenTries, Turn::earlier) : after(kTry, Turn::passed);
  }
}

}  // namespace tidemesh::shell
