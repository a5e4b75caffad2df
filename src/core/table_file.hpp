#pragma once

#include "base/bytes.hpp"

namespace tidemesh {

// The file that has a copy of the whole table. No phone waits for it, so the core asks how it stands, and is
// not told.
class TableFile {
 public:
  enum class State : uint8_t {
    sound,  // the last write is synced
    busy,
    spoilt,  // that failed, or found another file
  };

  virtual ~TableFile() = default;
  virtual State state() = 0;
  // The file as it was at the start, or one that has taken its place since. Each is given once.
  virtual Buffer take() = 0;
  // Reads it afresh, for take(), since a late disk may have brought another. Not while it is busy.
  virtual void read_again() {}
  // Appends, or atomically replaces it. Not while it is busy.
  virtual void write(Bytes bytes, bool replace) = 0;
};

}  // namespace tidemesh
