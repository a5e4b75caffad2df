#pragma once

#include <memory>
#include <vector>

#include "table/clock.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

// Which router an address is at. The higher version wins, then the higher router id.
struct Location {
  Stamp version = 0;
  Anchor anchor = kSelf;
  uint16_t learnt = 0;  // seconds since this router started, wrapping

  bool known() const { return version != 0; }
};

// A location as it travels: record `seq` of its anchor's log.
struct Move {
  Ipv4 address;
  Stamp version = 0;
  Anchor anchor = kSelf;
  Mark seq = 0;

  bool is(const Location& location) const { return version == location.version && anchor == location.anchor; }
  auto operator<=>(const Move&) const = default;
};

// Eight bytes for each address of the pool, in pages that are made when first written.
class Locations {
 public:
  explicit Locations(const Pool& pool) : pages_(pool.size() / kPageSize + 1) {}

  Location get(uint32_t index) const {
    const auto& page = pages_[index / kPageSize];
    return page ? (*page)[index % kPageSize] : Location{};
  }
  void prefetch(uint32_t index) const {
    if (const auto& page = pages_[index / kPageSize]) __builtin_prefetch(&(*page)[index % kPageSize]);
  }
  void set(uint32_t index, Location location) {
    auto& page = pages_[index / kPageSize];
    if (!page) page = std::make_unique<Page>();
    (*page)[index % kPageSize] = location;
  }

 private:
  static constexpr size_t kPageSize = 512;
  using Page = std::array<Location, kPageSize>;

  std::vector<std::unique_ptr<Page>> pages_;
};

}  // namespace tidemesh::table
