#pragma once

#include <set>

#include "records/record.hpp"

namespace tidemesh::records {

// Stands for the router that gave an order of 0.5.0's.
inline constexpr uint32_t kUnknownGiver = 0;

// Whose admissions count. A giver is a router between two revocations.
class Givers {
 public:
  explicit Givers(uint32_t self) : self_(self), own_(self) {}

  uint32_t own() const { return own_; }
  // By the other routers' lights, so this router's own may be.
  bool is_void(uint32_t giver) const {
    return revoked_.contains(giver) || (members_only_ && !enrolled_.contains(giver));
  }
  // True if that may have made more of them void.
  bool on_record(const Record& record);
  // Rises when one that was void may count again.
  uint64_t revision() const { return revision_; }

 private:
  uint32_t self_;
  uint32_t own_;
  std::set<uint32_t> enrolled_;
  std::set<uint32_t> revoked_;  // at most 256 for each member
  bool members_only_ = false;   // since a revocation, as the thief may have made up ids
  uint64_t revision_ = 0;
};

}  // namespace tidemesh::records
