#pragma once

#include <functional>
#include <memory>

#include "procs/board.hpp"
#include "procs/options.hpp"
#include "procs/sandbox.hpp"

namespace tidemesh::lab::procs {

// How to start and observe one router's routing program. Its caretaker's thread makes every call.
class Daemon {
 public:
  // Takes an event and its time on CLOCK_MONOTONIC.
  using Report = std::function<void(Time, const Event&)>;
  struct Wait {
    int fd = -1;
    Duration limit = 1s;
    bool can_wait = false;  // it says so little that its socket has room for a second more
  };

  virtual ~Daemon() = default;

  // Comes before every start.
  virtual Command prepare(Board& board) = 0;
  // Reports what the running program has said, and tells what to wait for before the next call.
  virtual Wait listen(const Process& process, const Report& report) = 0;
  // Whether it is still at the heavy work of its start, as far as listen() has heard.
  virtual bool loading() const { return false; }
  // Nothing if the program has no table of leases. Throws if it does not answer. The events behind
  // the table are then waiting for listen().
  virtual std::optional<TableDump> dump() = 0;
};

// `sample` is Record::sample.
std::unique_ptr<Daemon> make_tidemeshd(const Site& site, const ProcsOptions& options, uint32_t sample);

// tidemeshd lies beside the lab's own program, or in the sbin next to it. Throws BadInput if it is missing.
fs::path find_program(const std::string& name);

}  // namespace tidemesh::lab::procs
