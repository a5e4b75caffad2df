#pragma once

#include <functional>
#include <map>

#include "records/packing.hpp"

namespace tidemesh::records {

// A map from names to records, kept as packed blocks.
class PackedRecords {
 public:
  // Visits those from that name on, in order, until `visit` returns false. It must not change the map.
  void scan(const Name& from, const std::function<bool(const Record&)>& visit) const;
  void put(const Record& record) { splice(record.name, &record); }
  void erase(const Name& name) { splice(name, nullptr); }
  // Shows `keep` each record that expires by then. It may change the end, and must not use the map.
  void revise(Second ending_by, const std::function<bool(Record&)>& keep);

 private:
  static constexpr Second kNoEnd = UINT32_MAX;

  struct Block {
    Buffer packed;
    Second earliest = kNoEnd;  // none of its records ends before this
  };
  // No record of a block is below its key.
  using Blocks = std::map<Name, Block>;
  class Builder;

  void splice(const Name& name, const Record* replacement);

  Blocks blocks_;
};

}  // namespace tidemesh::records
