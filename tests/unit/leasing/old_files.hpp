#pragma once

#include "store/log.hpp"

namespace tidemesh::roaming::test {

// Release 0.3.0 wrote no clocks, and no deadline after a lease.
inline Buffer without_deadlines(Bytes file) {
  constexpr size_t kStateAt = 18;
  constexpr uint8_t kFirm = 1;
  constexpr uint8_t kLent = 5;
  constexpr size_t kLease = 29;
  constexpr size_t kEnding = kLease + 4;
  Writer old;
  store::write_header(old);
  for (const Bytes entry : store::read(file).entries) {
    const uint32_t kind = Reader(entry).u32();
    if (kind == 0) store::write_entry(old, entry);
    if (kind > 3 && entry[kStateAt] != kLent)
      store::write_entry(old, entry.first(entry[kStateAt] > kFirm ? kEnding : kLease));
  }
  return old.take();
}

}  // namespace tidemesh::roaming::test
