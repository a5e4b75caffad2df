#pragma once

#include "procs/options.hpp"
#include "span/courier.hpp"
#include "span/gathering.hpp"
#include "world/log.hpp"

namespace tidemesh::lab::span {

// What one machine has to tell of a run, or several once they are joined.
struct Share {
  std::vector<Log> logs;
  std::vector<std::pair<RouterIndex, Resources>> resources;
  std::vector<std::string> crashes;
  std::vector<uint32_t> holders;  // procs::Recovery's
  Lag lag;
  Span span;
};

// This machine, as one of several that run a district (docs/procs-engine.md).
class Party {
 public:
  // Throws BadInput if the addresses are bad, or its own cannot be had.
  Party(const Scenario& scenario, const RunOptions& options, const ProcsOptions& procs);

  Courier& courier() { return courier_; }
  // Machine 0 gets all the shares joined, with the worst of each figure, and the others get nothing.
  std::optional<Share> pool(Share own, const Plan& plan);

 private:
  Roster roster_;
  Courier courier_;
  Gathering gathering_;
};

}  // namespace tidemesh::lab::span
