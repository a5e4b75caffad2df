#pragma once

#include <functional>

#include "model/world.hpp"

namespace tidemesh::model {

// One router's turn. It is that router's Environment, and puts the changed router back in the world when it
// ends.
class Turn final : public ownership::Environment {
 public:
  Turn(World& world, const Bounds& bounds, Index index);
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn() override;

  Router& router() { return *router_; }
  ownership::Ownership& rules() { return router_->ownership; }

  void begin(Pending pending);
  void write(const Claim& record);
  void learn(const Claim& record);
  void hear_clock_of(const Router& other);
  // Its routes become what the links really are.
  void update_routes();

  RouterId self() const override { return router_->id; }
  const Settings& settings() const override;
  const ownership::Ring& ring() const override { return router_->ring; }
  const ownership::Lapses& lapses() const override { return router_->ownership.lapses; }
  Time now() const override { return world_.now; }
  table::Stamp stamp() const override;
  table::Reading reading_at(Time time) const override { return recalled({.until = time}).deadline; }
  bool caught_up() const override { return true; }
  bool ready() const override { return router_->ready; }
  bool renews() const override { return true; }
  // No invariant rests on the second, and the search reaches a stand-in sooner without it.
  bool keeps(Safeguard safeguard) const override {
    return bounds_.without != safeguard && safeguard != Safeguard::owner_first;
  }

  table::ClaimList claims_at(Ipv4 address) const override;
  table::ClaimList claims_of(Mac phone) const override;
  size_t records() const override { return router_->table.size(); }
  bool located(Ipv4 /*address*/) const override { return false; }
  std::vector<RouterId> nearest_first() const override { return ring().predecessors(self(), 2 * kRouters); }
  bool unlisted(Mac /*phone*/) const override { return bounds_.unlisted; }
  bool saving(Ipv4 address) const override;
  bool may_promote_unseen() const override { return false; }
  bool quorum_in_reach() const override { return ready() && !nearest_first().empty(); }
  bool merging() const override { return false; }
  Time witnessed_until(const Claim& claim) const override;
  uint32_t random(uint32_t bound) override;

  void send(RouterId to, const ownership::Message& message) override;
  Duration timeout(RouterId /*to*/, unsigned /*attempt*/) const override { return 0s; }
  void wake(std::optional<Mac> /*phone*/, Duration /*delay*/) override {}
  void confirm(Mac phone, Ticket ticket) override;
  void save(const Claim& record, Ticket ticket) override;
  void witness(const Claim& record, Ticket ticket) override;
  void save_loan(const Claim& loan) override;
  void forget_loan(const Claim& loan) override;
  void note(const Claim& record) override { write(record); }
  void remember_router(uint32_t hardware) override { router_->ring.remember(hardware, now()); }
  void on_former_owner(uint32_t hardware) override {
    if (!router_->restarted) router_->ring.on_former_owner(hardware, now());
  }
  void publish(const Claim& record) override;

  void offer(Mac phone, Ipv4 address) override;
  void ack(Mac phone, Ipv4 address, Seconds lease) override;
  void nak(Mac phone) override;
  void report_shortage(ownership::Shortage /*shortage*/) override {}
  void report_loans_full() override {}
  void report_barred(Mac /*phone*/, Ipv4 /*address*/) override {}

 private:
  void note_loan(const ownership::Loan& loan);
  bool changes_the_winner(const Claim& record) const;
  Phone* listening(Mac phone);
  bool has_company() const;

  World& world_;
  const Bounds& bounds_;
  Index index_;
  std::shared_ptr<Router> router_;
  std::vector<std::function<void()>> at_once_;

 public:
  // The question that the steward is answering, and who asked it.
  std::optional<std::pair<RouterId, ownership::Borrow>> borrow;
};

}  // namespace tidemesh::model
