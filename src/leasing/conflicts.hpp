#pragma once

#include "core/views.hpp"
#include "table/table.hpp"

namespace tidemesh::leasing {

// Tells the operator when two phones have one address. It decides nothing: the winner follows from the table.
class Conflicts {
 public:
  Conflicts(Context& context, const table::Table& table) : context_(context), table_(table) {}

  void on_claims_changed(Ipv4 address);
  // The phone uses or names an address. That is a conflict if another wins it, even if this one has no claim.
  void on_use(Mac phone, Ipv4 address);

  std::vector<ConflictView> view() const;

 private:
  struct Report {
    Mac winner;
    Time since;
    std::optional<table::Claim::Name> lost;  // the loser's claim, once that is known
  };

  void report(Ipv4 address, Mac winner, Mac loser);

  Context& context_;
  const table::Table& table_;
  std::map<std::pair<Ipv4, Mac>, Report> reports_;  // by loser; at most kMaxConflicts
};

}  // namespace tidemesh::leasing
