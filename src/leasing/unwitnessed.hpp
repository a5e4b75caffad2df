#pragma once

#include <map>
#include <span>

#include "table/claim.hpp"

namespace tidemesh::leasing {

// A claim enters the table before its witness has saved it. This keeps those of this router's that are on one
// disk only, so that no phone is told their time.
class Unwitnessed {
 public:
  // No disk says which of its claims were witnessed.
  void on_disk_read(std::span<const table::Claim> disk);
  // `before` is how long the phone's lease lasts without that record.
  void add(const table::Claim& record, Time before, Time now);
  void on_witnessed(const table::Claim& record);
  // When the claim lapses, without the renewals that are kept here. One that an earlier run may have written
  // counts until `stopgap` at most.
  Time witnessed_until(const table::Claim& claim, Time stopgap) const;

 private:
  struct Entry {
    table::Stamp renewed = 0;  // of the last record that has no witness
    Time lapses;               // of that record
    Time witnessed_until;
  };

  std::map<std::pair<Ipv4, Mac>, Entry> entries_;  // one at most for each claim of the table
  table::Stamp newest_on_disk_ = 0;                // at the start
  Time next_sweep_ = Time::min();
};

}  // namespace tidemesh::leasing
