#pragma once

#include <deque>

#include "world/datagram.hpp"
#include "world/record.hpp"

namespace tidemesh::lab {

// What one shard observed, with times from the start of the warm-up.
struct Log {
  struct Opened {
    uint32_t number;  // ProbeId::series
    Series series;
  };
  struct Sent {
    ProbeId id;
    RouterIndex from;
    Ipv4 address;
    Duration t;
    bool off_prefix;
    RouterIndex exit;
  };
  struct Seen {
    ProbeId id;
    RouterIndex router;
    PhoneIndex stranger;
    Duration t;
  };
  struct Used {
    LinkIndex link;
    size_t end;  // the sender's place in LinkSpec::ends
    LinkUse use;
  };

  std::deque<Sight> sights;
  std::deque<TableEvent> table_events;
  std::deque<Notice> notices;
  std::vector<Loop> loops;
  std::vector<TableDump> tables;
  std::deque<Opened> opened;
  std::deque<Sent> sent;
  std::deque<Seen> arrived;
  std::deque<ProbeId> faded;
  std::deque<Seen> passed;  // traced probes, at each router
  std::deque<Delivery> deliveries;
  std::deque<ConnectionEvent> connections;
  std::vector<Used> used;
  std::vector<std::vector<uint32_t>> air;  // Record::air, in one log
};

// Empties the logs into the record, with times from `origin`. The result does not depend on how they were
// cut.
void merge_logs(std::vector<Log>& logs, Time origin, const Scenario& scenario, Record& record);

// Joins those for one address that overlap in time, and sorts them.
void merge_loops(std::vector<Loop>& loops);

}  // namespace tidemesh::lab
