#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/time.hpp"

namespace tidemesh::shell {

// A trial shows only a warm start, so an update is judged again after a boot. What the router lacks then may
// be the storm's doing. So the update yields only if what ran before it does better, between two turns of its
// own, and even then only for some hours. Each turn is one run of the daemon.
struct ColdStart {
  // Two releases take turns by these, so their numbers must last.
  enum class Turn : uint8_t { update, earlier, update_again, earlier_stays, update_stays, passed };
  // What the router has lost since the update passed its trial.
  struct Losses {
    std::vector<std::string> all;  // sorted
    bool alone = false;
    bool own_fault = false;  // no late neighbour, provider or radio explains it
  };

  Turn turn{};
  std::vector<std::string> others_losses;  // at the end of the last turn
  auto fields() { return std::tie(turn, others_losses); }

  bool earliers_turn() const { return turn == Turn::earlier || turn == Turn::earlier_stays; }
  // Nothing while this turn, which has lasted for `age`, is to go on.
  std::optional<Turn> next(const Losses& losses, Duration age, Duration trial) const;
};

}  // namespace tidemesh::shell
