#pragma once

#include "access/server.hpp"
#include "leasing/conflicts.hpp"
#include "leasing/nearby.hpp"
#include "leasing/quorum.hpp"
#include "leasing/table_copy.hpp"
#include "leasing/unwitnessed.hpp"
#include "leasing/witness.hpp"
#include "ownership/endings.hpp"
#include "ownership/ownership.hpp"
#include "ownership/vacancy.hpp"

namespace tidemesh::leasing {

// Runs the ownership rules in a real router: it gives them the table, the mesh, the disk and timers.
class Leasing final : ownership::Environment {
 public:
  using Message = ownership::Message;
  // Called just before each ACK.
  using OnGranted = std::function<void(Mac phone, Ipv4 address)>;

  struct Helpers {
    Store& store;
    Quorum& quorum;
    Witness& witness;
    Conflicts& conflicts;
    access::Server& server;
    std::function<Duration(Mac phone, Ipv4 address)> challenge;  // as the Environment has it
  };

  Leasing(Context& context, table::Table& table, const table::Readiness& readiness, mesh::Mesh& mesh,
          Helpers helpers, OnGranted on_granted);

  void request(access::LeaseRequest request);
  void on_station(Mac phone, StationEvent event);
  void release(Mac phone, Ipv4 address) { ownership_.granter.on_release(*this, phone, address); }
  void decline(Mac phone, Ipv4 address) {
    ownership_.granter.on_decline(*this, phone, address, context_.now - context_.arrived);
  }
  // As at a RELEASE, but the phone's open exchange goes on.
  void set_aside(Mac phone, Ipv4 address) { ownership::release(*this, phone, address); }
  void give_way(Mac winner, Ipv4 address, Mac challenger) {
    ownership::give_way(*this, winner, address, challenger);
  }

  void on_caught_up();
  TableCopy::Found read_copy();
  void read_copy_again() { copy_.read_again(); }
  const TableCopy& copy() const { return copy_; }
  void on_ready();
  // The router has been called this much later than it asked to be.
  void on_late(Duration late);
  void on_next_hop_changed(Anchor anchor);
  // A phone at that address has come to this router.
  void on_hosted(Ipv4 address);
  void on_claim_merged(const Claim& record);
  void on_claim_freed(const Claim& record) { ownership_.lapses.on_spent(*this, record); }
  void on_message(RouterId from, const Message& message);

  const ownership::Ring& ring() const override { return ring_; }

 private:
  using Ticket = ownership::Ticket;

  RouterId self() const override { return context_.id; }
  const Settings& settings() const override { return context_.settings; }
  const ownership::Lapses& lapses() const override { return ownership_.lapses; }
  Time now() const override { return context_.now; }
  table::Stamp stamp() const override { return table_.clock().now(); }
  table::Reading reading_at(Time time) const override { return table_.clock().reading_at(time); }
  bool caught_up() const override { return readiness_.caught_up(); }
  bool ready() const override { return readiness_.ready(); }
  bool serves() const override { return readiness_.serves(); }
  bool renews() const override { return readiness_.renews(); }
  bool in_step() const override { return readiness_.settled(); }

  table::ClaimList claims_at(Ipv4 address) const override { return table_.claims().at(address); }
  table::ClaimList claims_of(Mac phone) const override { return table_.claims().of(phone); }
  size_t records() const override { return table_.claims().size(); }
  bool located(Ipv4 address) const override { return table_.location(address).known(); }
  std::vector<RouterId> nearest_first() const override;
  bool unlisted(Mac phone) const override { return helpers_.server.unlisted(phone); }
  bool saving(Ipv4 address) const override {
    return helpers_.store.saving(address) || helpers_.witness.saving(address);
  }
  bool may_promote_unseen() const override { return ring_.members().size() >= Quorum::kRouters; }
  Duration challenge(Mac phone, Ipv4 address) override { return helpers_.challenge(phone, address); }
  bool ran_out(const Claim& record) const override;
  bool quorum_in_reach() const override { return ready() && helpers_.quorum.in_reach(); }
  bool merging() const override { return readiness_.arrivals().merged() < Quorum::kRouters; }
  bool awaits_leases() const override { return readiness_.arrivals().awaited(); }
  Time witnessed_until(const Claim& claim) const override {
    return unwitnessed_.witnessed_until(claim, copy_.keeps(claim.address), now());
  }
  uint32_t random(uint32_t bound) override { return context_.random.below(bound); }

  void send(RouterId to, const Message& message) override;
  Duration timeout(RouterId to, unsigned attempt) const override;
  void wake(std::optional<Mac> phone, Duration delay) override;
  void confirm(Mac phone, Ticket ticket) override;
  void save(const Claim& record, Ticket ticket) override;
  void witness(const Claim& record, Ticket ticket) override;
  void save_loan(const Claim& loan) override;
  void forget_loan(const Claim& loan) override { helpers_.store.forget_loan(loan); }
  void note(const Claim& record) override { helpers_.store.note_soon(record); }
  void remember_router(uint32_t hardware) override { ring_.remember(hardware, context_.now); }
  void on_former_owner(uint32_t hardware) override;
  void publish(const Claim& record) override { table_.publish(record); }

  void offer(Mac phone, Ipv4 address) override { helpers_.server.offer(phone, address); }
  void ack(Mac phone, Ipv4 address, Seconds lease) override;
  void nak(Mac phone) override { helpers_.server.refuse(phone); }
  void report_shortage(ownership::Shortage shortage) override;
  void report_loans_full() override {
    context_.problem("loans_full",
                     "too many addresses are on loan to other routers, so this one lends no more");
  }
  void report_barred(Mac phone, Ipv4 address) override { helpers_.conflicts.on_use(phone, address); }

  void await_witness(const Claim& record);
  void publish_disk();
  void tell_stewards(int times);
  bool review_former_owners();
  void save_ring();
  void save_ring_soon();

  Context& context_;
  table::Table& table_;
  const table::Readiness& readiness_;
  mesh::Mesh& mesh_;
  Helpers helpers_;
  OnGranted on_granted_;
  ownership::Ring ring_;
  uint32_t agreed_size_ = 0;  // as the Store has it
  ownership::Ownership ownership_;
  Unwitnessed unwitnessed_;
  Nearby nearby_{context_, table_, mesh_, helpers_.store};
  TableCopy copy_{context_, table_, readiness_, helpers_.store};
  std::map<std::optional<Mac>, Timer> timers_;  // one for each open exchange, and the steward's
  std::vector<Message> to_self_;                // two at most for each open exchange
  Timer to_self_timer_;
  Timer disk_timer_;
  Timer lapses_timer_;
  Timer overdue_timer_;
  Timer ring_timer_;
  Timer stranger_timer_;
  Time joining_until_ = Time::min();  // it knew only a few routers, and has met others
  bool has_been_ready_ = false;
  bool has_caught_up_ = false;  // it does so again after a long pause, which loses nothing
};

}  // namespace tidemesh::leasing
