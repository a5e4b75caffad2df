#pragma once

#include <map>
#include <span>

#include "table/claim.hpp"

namespace tidemesh::leasing {

// A claim enters the table before its witness has saved it. This knows how much of its time is on two disks,
// so that a phone is told little more.
class Unwitnessed {
 public:
  // No disk says which of its claims were witnessed.
  void on_disk_read(std::span<const table::Claim> disk);
  // This router's disk may be the only one that has the record. `before` is how long the phone's lease is
  // known to last without it.
  void add(const table::Claim& record, Time before, Time now);
  void on_witnessed(const table::Claim& record);
  // When the claim lapses by two disks, or `now` if that is unknown. Another router's is on two once it is
  // `copied` to this one's.
  Time witnessed_until(const table::Claim& claim, bool copied, Time now) const;

 private:
  struct Entry {
    table::Stamp renewed = 0;  // of the last record that was added
    Time lapses;               // of that record
    Time witnessed_until;
  };

  std::map<std::pair<Ipv4, Mac>, Entry> entries_;  // one at most for each claim of the table
  table::Stamp newest_on_disk_ = 0;                // at the start
  Time next_sweep_ = Time::min();
};

}  // namespace tidemesh::leasing
