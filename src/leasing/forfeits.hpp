#pragma once

#include <map>
#include <set>

#include "ownership/environment.hpp"
#include "table/table.hpp"

namespace tidemesh::leasing {

// Releases a lease that would beat a running one, if this router has reason to think it over: its phone has
// since started afresh here, or the wall clock says so. That frees no address, and the phone's next request
// would undo it.
class Forfeits {
 public:
  static constexpr size_t kMaxPhones = 4096;
  static constexpr size_t kMaxWaiting = 4096;

  Forfeits(Context& context, const table::Table& table, ownership::Environment& env)
      : context_(context), table_(table), env_(env) {}

  void on_request(const access::LeaseRequest& request);
  void on_ack(Mac phone, Ipv4 address);
  void review(Ipv4 address);
  // At once, since the phone is here and about to be judged. If it is barred, no location says where it is.
  void review_rivals(Mac phone);

 private:
  struct FreshStart {
    Time began;
    std::optional<Ipv4> given;
  };

  bool replaced(const table::Claim& lease) const;
  std::optional<Mac> forfeited_by(Ipv4 address, bool loser_is_here = false) const;

  Context& context_;
  const table::Table& table_;
  ownership::Environment& env_;
  std::map<Mac, FreshStart> began_afresh_;  // at most kMaxPhones; the oldest go first
  std::set<Ipv4> waiting_;                  // at most kMaxWaiting, until the table has finished its merge
  Time prune_at_ = context_.now;
  Timer timer_;
};

}  // namespace tidemesh::leasing
