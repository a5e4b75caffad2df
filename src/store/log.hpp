#pragma once

#include <vector>

#include "base/bytes.hpp"

// The store's file: a header, then checksummed entries that mean nothing at this level.
namespace tidemesh::store {

inline constexpr size_t kMaxEntry = 255;

struct Contents {
  std::vector<Bytes> entries;  // every intact entry, in order; views into the file
  size_t damaged_bytes = 0;    // skipped; intact entries beyond the damage are still found
  size_t torn_bytes = 0;       // of those, the start of a last entry, as a power cut leaves it
  bool newer_format = false;   // written by a later release, so it must not be overwritten
};

void write_header(Writer& file);
void write_entry(Writer& file, Bytes entry);
Contents read(Bytes file);

}  // namespace tidemesh::store
