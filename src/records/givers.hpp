#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/settings.hpp"
#include "records/record.hpp"

namespace tidemesh::records {

// Stands for the router that gave an order of 0.5.0's.
inline constexpr uint32_t kUnknownGiver = 0;

// Whose admissions count. A giver is a router between two revocations.
class Givers {
 public:
  explicit Givers(uint32_t self, const Settings& settings) : self_(self), own_(self), settings_(settings) {}

  uint32_t own() const { return own_; }
  // By the other routers' lights, so this router's own may be.
  bool is_void(uint32_t giver) const {
    return revoked_.contains(giver) || (members_only_ && !enrolled_.contains(giver));
  }
  // Orders bear a mark that is made from the last revocation's key. It is 0 before any.
  uint32_t mark() const { return mark_; }
  // For new orders. It is 0 while the old key is still in use, since a thief could overhear the mark and tell
  // a router that lacks the new one.
  uint32_t own_mark() const { return settings_.outgoing_keys == 0 ? mark_ : 0; }
  bool is_marked(const Record& order) const;
  bool has_mark() const { return mark_ != 0; }
  // True if the mark has changed.
  bool follow_key();
  // True if that may have made more of them void.
  bool on_record(const Record& record);
  // Only a member can tell its orders from a thief's in its name. So from a revocation on, one that lacks the
  // mark admits nobody while its giver is away.
  bool is_suspended(const Record& order) const;
  void on_order(const Record& order);
  // `routers` gives the ids of those in reach. It is called only if some giver has orders with no mark.
  void follow_reach(const std::function<std::set<uint32_t>()>& routers);
  const std::set<uint32_t>& away() const { return away_; }
  // Rises when one that was void may count again, or the mark changes.
  uint64_t revision() const { return revision_; }

 private:
  uint32_t self_;
  uint32_t own_;
  const Settings& settings_;
  Record change_;
  std::optional<std::vector<Key>> keys_;  // from which the mark was made
  uint32_t mark_ = 0;
  std::map<uint32_t, uint32_t> enrolled_;  // each with its router
  std::set<uint32_t> unvouched_;           // of those, the ones that have had an admission without the mark
  std::set<uint32_t> away_;                // of those
  std::set<uint32_t> revoked_;             // at most 256 for each member
  bool members_only_ = false;              // since a revocation, as the thief may have made up ids
  uint64_t revision_ = 0;
};

}  // namespace tidemesh::records
