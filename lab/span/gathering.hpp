#pragma once

#include "base/bytes.hpp"
#include "span/roster.hpp"

namespace tidemesh::lab::span {

// Brings every machine's record to machine 0 over TCP, once the run is over. Both calls throw procs::Void if
// the other side stays away.
class Gathering {
 public:
  explicit Gathering(const Roster& roster);

  // At machine 0, for each of the others.
  void collect(const std::function<void(uint32_t machine, Bytes record)>& take) const;
  // At the others. It returns once machine 0 has every record.
  void hand_in(Bytes record) const;

 private:
  const Roster& roster_;
  procs::Fd socket_;
};

}  // namespace tidemesh::lab::span
