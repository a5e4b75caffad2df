#pragma once

#include "base/bytes.hpp"
#include "records/record.hpp"

// A list of records, in memory, on the wire and on a disk. Each is written as its difference
// from the one before, so a list in order of name is the shortest.
namespace tidemesh::records {

inline constexpr size_t kLongestPacked = 36 + kLongestValue + kLongestSignature;

// What packing needs to know of the record before.
struct Preceding {
  Kind kind{};
  uint64_t subject = 0;
  Second ends = 0;
  uint32_t version = 0;
  std::string value;
};

void pack(Writer& out, Preceding& preceding, const Record& record);

class Unpacker {
 public:
  explicit Unpacker(Bytes packed) : in_(packed) {}

  // Good until the next call. Null at the end, or where the bytes are malformed.
  const Record* next();
  bool ok() const { return in_.ok(); }
  size_t bytes_left() const { return in_.size(); }
  Preceding preceding() const {
    return {record_.name.kind, record_.name.subject, record_.ends, record_.version, record_.value};
  }

 private:
  Reader in_;
  Record record_;
};

}  // namespace tidemesh::records
