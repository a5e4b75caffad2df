#pragma once

#include <atomic>

#include "world/record.hpp"

// Checks that leases outlive a real loss of power (docs/procs-engine.md).
namespace tidemesh::lab::procs {

// The district with no phone present and nothing happening, so that its routers have only their disks to
// learn from.
Scenario deserted(Scenario scenario);

// The leases that phones held when an earlier run was cut short, which every router must hold again.
class Recovery {
 public:
  // Throws BadInput if the history cannot be read, or holds no lease.
  Recovery(const Scenario& scenario, const std::string& history);

  // Takes a whole table, `elapsed` after the routers began to start. Any thread may call.
  void inspect(const TableDump& table, Duration elapsed);
  // For each lease, how many of those tables held it.
  std::vector<uint32_t> holders() const { return {holders_.begin(), holders_.end()}; }
  // From the sum of every machine's holders().
  Survival verdict(const std::vector<uint32_t>& holders) const;

 private:
  struct Owed {
    Sight ack;
    bool firm = false;
    Duration left{};          // at the cut
    std::vector<Mac> rivals;  // one of which may rightly have won the address
  };

  size_t running() const;  // the leases that had not run out by the start
  bool met(const Owed& owed, std::span<const LeaseView> leases, Duration elapsed) const;

  const Scenario& scenario_;
  Duration cut_{};
  std::vector<Owed> owed_;
  std::vector<std::atomic<uint32_t>> holders_;
};

}  // namespace tidemesh::lab::procs
