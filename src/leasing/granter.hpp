#pragma once

#include "access/server.hpp"
#include "leasing/allocator.hpp"
#include "leasing/conflicts.hpp"
#include "leasing/witness.hpp"

namespace tidemesh::leasing {

// Takes a phone's request to an answer: confirmation by ten routers if the lease is to become firm, then
// this router's disk, then a witness's, and only then the table and the ACK.
class Granter {
 public:
  // Called just before each ACK.
  using OnGranted = std::function<void(Mac phone, Ipv4 address)>;

  struct Helpers {
    Allocator& allocator;
    Quorum& quorum;
    Store& store;
    Witness& witness;
    Conflicts& conflicts;
  };

  Granter(Context& context, table::Table& table, const table::Readiness& readiness, Helpers helpers,
          access::Server& server, OnGranted on_granted);

  std::optional<Ipv4> offer(Mac phone, std::optional<Ipv4> wish);
  // `asked` is when its frame arrived, which after a pause is long ago.
  void request(const access::LeaseRequest& request, Time asked);
  void on_ready();
  void release(Mac phone, Ipv4 address);
  void decline(Mac phone, Ipv4 address);

 private:
  // Each step finds its exchange again by this, in case the phone has begun another.
  struct Ticket {
    Mac phone;
    uint32_t number = 0;
  };
  struct Exchange {
    access::LeaseRequest request;
    uint32_t number = 0;
    Ipv4 address;
    Time asked;                            // most recently
    std::optional<Claim::State> renewing;  // the lease that its record rests on
    bool held = false;                     // until this router is ready
    Timer deadline;
    Timer again;  // judges it afresh
  };
  enum class Verdict : uint8_t { proceed, wait, hold, refuse };

  Exchange* find(Ticket ticket);
  bool overtaken(const Exchange& exchange) const;
  Verdict judge(const Exchange& exchange);
  Verdict judge_new_claim(const Exchange& exchange, const table::Standing& standing) const;
  Exchange* resume(Ticket ticket);
  void refuse(const access::LeaseRequest& request);
  void publish_unacknowledged(Mac phone, Ipv4 address);
  void begin(Ticket ticket);
  void on_outcome(Ticket ticket, Quorum::Outcome outcome);
  Claim renewing(const Claim& claim, Claim record) const;
  Claim record_for(Exchange& exchange, const table::Standing& standing, bool firm) const;
  bool goes_on(Ticket ticket, bool succeeded);
  void give_up(const Exchange& exchange);
  void save(Ticket ticket, const Claim& record);
  void keep_place(const Claim& record);
  void acknowledge(Ticket ticket, Claim record);
  Seconds length(Claim::State state) const;

  Context& context_;
  table::Table& table_;
  const table::Readiness& readiness_;
  Helpers helpers_;
  access::Server& server_;
  OnGranted on_granted_;
  std::map<Mac, Exchange> exchanges_;  // at most kMaxExchanges
  uint32_t next_number_ = 0;
};

}  // namespace tidemesh::leasing
