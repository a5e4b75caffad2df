#pragma once

#include <map>

#include "mesh/mesh.hpp"

namespace tidemesh::leasing {

// A router that has filled its arc and is still busy borrows a few addresses at a time, before it needs
// them. For a few seconds it has the last word on those, so its phones do not wait for a distant lender.
class Loans {
 public:
  static constexpr size_t kAddresses = 8;  // in one loan

  Loans(Context& context, mesh::Mesh& mesh) : context_(context), mesh_(mesh) {}

  // Whether the stock is low, it has been drawn on lately, and no loan is on its way.
  bool wanted();
  void ask(Anchor lender);
  std::optional<Ipv4> take();
  bool borrowed(Ipv4 address) const;

  void lend(RouterId borrower, std::span<const Ipv4> addresses);
  std::optional<RouterId> borrower(Ipv4 address) const;

  void on_lent(Reader& in);

 private:
  struct Borrowed {
    Time until;
    bool taken = false;
  };
  struct Lent {
    Time until;
    RouterId borrower;
  };

  Context& context_;
  mesh::Mesh& mesh_;
  // Each holds at most kMaxAddresses.
  std::map<Ipv4, Borrowed> borrowed_;
  std::map<Ipv4, Lent> lent_;
  Time last_need_ = Time::min();
  Time asked_ = Time::min();
};

}  // namespace tidemesh::leasing
