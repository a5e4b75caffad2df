#pragma once

#include <functional>
#include <set>

#include "table/packed_claims.hpp"

namespace tidemesh::table {

// Every claim record that nothing has superseded, found by address or by phone. An address nearly always has
// one, which is packed. Any others, and those that do not fit, are *extra*.
class Claims {
 public:
  static constexpr size_t kMaxRecords = 2'000'000;

  Claims(const Pool& pool, Time now, std::function<RouterId(Anchor)> id_of);

  size_t size() const { return size_; }
  ClaimList at(Ipv4 address) const;
  // Without those that have come ahead of any log.
  ClaimList logged_at(Ipv4 address) const;
  ClaimList of(Mac phone) const;
  // Record `seq` of that log, if it stands. For one that does not, the answer may be a later record of the
  // same log and address. Passing that on early as well does no harm.
  std::optional<Claim> find(Ipv4 address, LogId log, Mark seq) const;
  // The router from whose log that record came, if it came by one.
  std::optional<Anchor> origin(const Claim& record) const;
  // A record of the claim on the address that was granted last, leaving out endings.
  std::optional<Claim> youngest(Ipv4 address) const;
  // One of `count` parts of the table, the same on every router: every count-th group of 64 addresses.
  std::vector<Claim> slice(uint32_t number, uint32_t count) const;
  bool covers(const Claim& record) const { return table::covers(at(record.address), record); }

  // False if it was superseded already. The result is the same in whatever order records come. The address
  // must be in the pool.
  bool merge(const Claim& record, LogId log, Mark seq);

  // Gives the copy of that record which is held its `until`.
  void set_life(const Claim& record);

  void prefetch(Ipv4 address, Depth depth) const {
    packed_.prefetch(pool_.index(address), depth);
    if (depth == Depth::group) extras_.prefetch(pool_.index(address), depth);
  }
  void prefetch(Mac phone) const { packed_.prefetch(phone); }

  // Frees the spent records in the next `1 / parts` of the table, and returns them. `parts` must not vary.
  std::vector<Claim> sweep(Time now, size_t parts);

  // By groups of 64 addresses, in order.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (size_t group = 0; group < groups(); ++group) for_each(group, 1, visit);
  }

 private:
  using Extras = SparseArray<std::vector<Logged>>;
  static constexpr size_t kGroupsPerBlock = 8;

  size_t groups() const { return pool_.size() / Extras::kGroupSize + 1; }
  template <typename Visit>
  void for_each(size_t first_group, size_t count, Visit& visit) const {
    packed_.for_each(first_group * Extras::kGroupSize, (first_group + count) * Extras::kGroupSize,
                     std::ref(visit));
    extras_.for_each(first_group, count, [&](uint32_t /*index*/, const std::vector<Logged>& records) {
      for (const Logged& record : records) visit(record.claim);
    });
  }
  std::span<const Logged> extras_at(uint32_t index) const;
  Claim share_life(Claim record);
  void sweep_by(uint32_t index, Time until);
  bool replaces(const Logged& a, const Logged& b) const;
  template <typename Unwanted>
  void erase_extras(uint32_t index, Unwanted unwanted);
  void free_spent(uint32_t index, Time now);

  Pool pool_;
  std::function<RouterId(Anchor)> id_of_;
  PackedClaims packed_;
  Extras extras_;
  std::multiset<std::pair<Mac, Ipv4>> extra_phones_;
  size_t size_ = 0;
  std::vector<Time> first_spent_;  // or earlier, for each block of groups
  size_t sweeps_ = 0;
};

}  // namespace tidemesh::table
