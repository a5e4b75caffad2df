#pragma once

#include <deque>
#include <map>

#include "leasing/loans.hpp"
#include "table/table.hpp"

namespace tidemesh::leasing {

// Chooses addresses. Each router's id hashes to a point in the pool, and it draws from the arc that runs
// from there to the next router's point. The two sides of a split remember the same routers, so they
// draw from different arcs. When its arc is full, a router borrows from those of routers
// nearby, and in the end takes any free address.
class Allocator {
 public:
  Allocator(Context& context, const table::Table& table, const mesh::Mesh& mesh, Loans& loans);

  // The phone's own address if it has one, or else a free one, which is then set aside for a few seconds.
  std::optional<Ipv4> choose(Mac phone, std::optional<Ipv4> wish);
  void set_aside(Mac phone, Ipv4 address, Duration how_long = 5s);
  bool set_aside_for_other(Mac phone, Ipv4 address) const;
  // Another router knows of a claim on it that has not got here yet.
  void avoid(Mac phone, Ipv4 address);

  // The router that has the last word on who gets the address, so that two cannot both borrow it.
  Anchor steward(Ipv4 address);
  std::optional<RouterId> borrower(Ipv4 address) const { return loans_.borrower(address); }
  void on_borrow(RouterId from);

  // So few addresses may be free that routers are likely to choose the same one.
  bool scarce() const { return table_.claims().size() + kFew > context_.settings.pool.size(); }

  // False once one phone has tied up its share of the pool or the table.
  bool may_claim_another(Mac phone) const;
  // Whether another phone's lease on it has only just ended.
  bool resting(Mac phone, Ipv4 address) const;

 private:
  static constexpr size_t kFew = 64;

  struct Reservation {
    Mac phone;
    Time until;
  };
  struct Arc {
    uint32_t first = 0;
    uint32_t size = 0;
  };

  using Ring = std::vector<std::pair<uint32_t, RouterId>>;  // by point

  bool offered(Mac phone, Ipv4 address) const;
  std::optional<Ipv4> own_address(Mac phone, std::optional<Ipv4> wish) const;
  bool available(Mac phone, Ipv4 address) const;
  bool may_wish_for(Mac phone, Ipv4 address) const;
  bool unused(Mac phone, Ipv4 address) const;
  uint32_t point(RouterId id) const { return mix(id.value) % context_.settings.pool.size(); }
  const Ring& ring();
  Arc arc_of(Anchor anchor);
  using Test = bool (Allocator::*)(Mac phone, Ipv4 address) const;
  std::optional<Ipv4> search(Mac phone, Arc arc, uint32_t tries, Test wanted);
  std::optional<Ipv4> borrow(Mac phone);
  std::optional<Ipv4> free_address(Mac phone);

  Context& context_;
  const table::Table& table_;
  const mesh::Mesh& mesh_;
  Loans& loans_;
  std::map<Ipv4, Reservation> reserved_;      // at most kMaxReserved
  std::map<Mac, Ipv4> last_reserved_;         // likewise
  std::deque<std::pair<Mac, Ipv4>> opposed_;  // the last kMaxOpposed
  Time next_prune_ = Time::min();
  Ring ring_;
  Time ring_stale_;
  Time full_until_;
};

}  // namespace tidemesh::leasing
