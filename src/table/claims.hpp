#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "table/claim.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

// Every claim record that nothing has superseded, found by address or by phone. This is most of a
// router's memory, so the indexes are chains of 32-bit positions and not library maps.
class Claims {
 public:
  static constexpr size_t kMaxRecords = 2'000'000;

  explicit Claims(std::function<RouterId(Anchor)> id_of);

  size_t size() const { return entries_.size() - free_.size(); }
  ClaimList at(Ipv4 address) const;
  ClaimList of(Mac phone) const;
  const Claim* find(Ipv4 address, LogId log, Mark seq) const;
  // A record of the claim on the address that was granted last, live or not.
  const Claim* youngest(Ipv4 address) const;
  // One of `count` parts of the table, the same on every router. `count` is a power of two.
  std::vector<Claim> slice(uint32_t number, uint32_t count) const;
  // Whether that record, a copy of it or a later one is here.
  bool covers(const Claim& record) const;

  // False if it was superseded already. The result is the same in whatever order records come.
  bool merge(const Claim& record, LogId log, Mark seq);

  // Frees the spent records in the next `1 / parts` of the table, and returns them.
  std::vector<Claim> sweep(Time now, size_t parts);

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Entry& entry : entries_) {
      if (entry.seq != 0) visit(entry.claim);
    }
  }

 private:
  static constexpr uint32_t kEnd = UINT32_MAX;
  enum Index : uint8_t { kByAddress, kByPhone };

  struct Entry {
    Claim claim;
    LogId log;
    Mark seq = 0;  // 0 while the entry is free
    std::array<uint32_t, 2> next{};
  };

  size_t bucket(uint64_t key) const { return mix(key) & (heads_[0].size() - 1); }
  uint32_t first(Index index, uint64_t key) const { return heads_[index][bucket(key)]; }
  static uint64_t key_of(Index index, const Claim& claim);
  ClaimList collect(Index index, uint64_t key) const;
  bool supersedes(const Entry& a, const Entry& b) const;
  void insert(const Entry& entry);
  void link(uint32_t position);
  void erase(uint32_t position);

  std::function<RouterId(Anchor)> id_of_;
  std::deque<Entry> entries_;
  std::vector<uint32_t> free_;
  std::array<std::vector<uint32_t>, 2> heads_;
  size_t swept_ = 0;
};

}  // namespace tidemesh::table
