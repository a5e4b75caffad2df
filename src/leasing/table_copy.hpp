#pragma once

#include <boost/dynamic_bitset.hpp>
#include <deque>

#include "base/token_bucket.hpp"
#include "leasing/copy_entries.hpp"
#include "leasing/store.hpp"
#include "table/copy_watch.hpp"

namespace tidemesh::leasing {

// Keeps the whole table on this router's disk, a moment behind. Power may come back to any part of a
// district, and the lease files there have only the leases that their routers had a hand in.
class TableCopy {
 public:
  TableCopy(Context& context, table::Table& table, const table::Readiness& readiness, Store& store);

  using Found = table::CopyWatch::Found;
  // Only the first call counts. The lease files in reach have been heard, and the copy adds what they lacked.
  // `own_seat` is the first address of this router's arc, and it is one of `routers` in reach.
  Found read(Ipv4 own_seat, size_t routers);
  // Than its neighbours' logs, perhaps.
  bool holds_more() const { return !unread_.empty() || publish_timer_.due() != kNever; }
  // The latest stamp in the file, as it was before this router's first write.
  table::Stamp newest_found() const { return newest_found_; }
  // Another lease file has come, and its folder may have another copy.
  void read_again();
  bool reading() const { return read_timer_.due() != kNever; }
  // All that the table has on the address is synced.
  bool keeps(Ipv4 address) const;
  // The disk may be another.
  void write_afresh();
  void on_claim_merged(const Claim& record);
  // This side may be about to lose power, without the disks that have its latest leases.
  void on_router_lost();

 private:
  using Addresses = boost::dynamic_bitset<>;

  struct Taken {
    size_t dated = 0;   // records
    size_t shared = 0;  // of those, with the table
  };

  Taken take_in(Bytes file);
  void go_on_reading();
  void publish_some();
  void write_by(Time deadline);
  Time yields_until() const;
  void write();
  Buffer compose(bool replace);

  Context& context_;
  table::Table& table_;
  const table::Readiness& readiness_;
  Store& store_;
  TableFile* const file_;         // a shell may have none
  std::optional<Ipv4> own_seat_;  // once the router has been ready
  Buffer unread_ = file_ != nullptr ? file_->take() : Buffer();
  table::Stamp newest_found_ = read_newest(unread_);
  bool must_read_ = false;
  Time reading_until_;  // for a disk that hangs
  Addresses changed_;
  size_t written_ = 0;       // records in the file
  table::Stamp newest_ = 0;  // of their stamps
  size_t published_at_once_ = 0;
  bool must_replace_ = true;
  // Each write costs a page of flash. While these last, none waits for its deadline.
  TokenBucket pages_{0.2, 8};
  bool router_lost_ = false;        // since the last write
  bool replacing_ = false;          // in the last write
  std::vector<uint32_t> appended_;  // or else these addresses of the pool, in order
  Time last_write_ = Time::min();
  Time deadline_ = kNever;            // for the next write to begin
  Time resting_until_ = Time::min();  // after a failure
  std::deque<Claim> unpublished_;     // from the file, and in no log; at most as many as a file has
  Timer read_timer_;
  Timer write_timer_;
  Timer publish_timer_;
};

}  // namespace tidemesh::leasing
