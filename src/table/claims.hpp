#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "table/claim.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

// Every claim record that nothing has superseded, found by address or by phone. This is most of a
// router's memory, so the indexes are chains of 32-bit positions and not library maps.
class Claims {
 public:
  static constexpr size_t kMaxRecords = 2'000'000;

  // A record stays where it is for as long as it stands.
  using Position = uint32_t;

  explicit Claims(std::function<RouterId(Anchor)> id_of);

  size_t size() const { return size_; }
  ClaimList at(Ipv4 address) const;
  ClaimList of(Mac phone) const;
  // Record `seq` of that log, if it is still where merge() put it.
  const Claim* find(Position position, LogId log, Mark seq) const {
    const Entry& found = entry(position);
    return found.seq == seq && found.log == log ? &found.claim : nullptr;
  }
  // A record of the claim on the address that was granted last, leaving out endings.
  const Claim* youngest(Ipv4 address) const;
  // One of `count` parts of the table, the same on every router. `count` is a power of two.
  std::vector<Claim> slice(uint32_t number, uint32_t count) const;
  // Whether that record, a copy of it or a later one is here.
  bool covers(const Claim& record) const;

  // Nothing if it was superseded already. The result is the same in whatever order records come.
  std::optional<Position> merge(const Claim& record, LogId log, Mark seq);

  void prefetch(Position position) const { __builtin_prefetch(&entry(position)); }
  void prefetch(Ipv4 address) const { __builtin_prefetch(&heads_[kByAddress][bucket(address.value)]); }

  // Frees the spent records in the next `1 / parts` of the table, and returns them.
  std::vector<Claim> sweep(Time now, size_t parts);

  template <typename Visit>
  void for_each(Visit visit) const {
    for (Position i = 0; i < end_; ++i) {
      if (entry(i).seq != 0) visit(entry(i).claim);
    }
  }

 private:
  static constexpr Position kEnd = UINT32_MAX;
  static constexpr Position kPageSize = 256;
  enum Index : uint8_t { kByAddress, kByPhone };

  struct Entry {
    Claim claim;
    LogId log;
    Mark seq = 0;                    // 0 while the entry is free
    std::array<Position, 2> next{};  // the first also chains the free entries
  };
  struct Page {
    std::unique_ptr<std::array<Entry, kPageSize>> entries;
    Time first_spent = kNever;  // or earlier
  };

  Entry& entry(Position position) const {
    return (*pages_[position / kPageSize].entries)[position % kPageSize];
  }
  size_t bucket(uint64_t key) const { return mix(key) & (heads_[0].size() - 1); }
  Position first(Index index, uint64_t key) const { return heads_[index][bucket(key)]; }
  static uint64_t key_of(Index index, const Claim& claim);
  ClaimList collect(Index index, uint64_t key) const;
  bool supersedes(const Entry& a, const Entry& b) const;
  void grow();
  Position insert(const Entry& fresh);
  void link(Position position);
  void erase(Position position);

  std::function<RouterId(Anchor)> id_of_;
  std::vector<Page> pages_;
  Position end_ = 0;
  Position free_ = kEnd;
  size_t size_ = 0;
  std::array<std::vector<Position>, 2> heads_;
  size_t sweeps_ = 0;
};

}  // namespace tidemesh::table
