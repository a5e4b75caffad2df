#pragma once

#include "access/lease_request.hpp"
#include "ownership/lapses.hpp"
#include "ownership/searches.hpp"

namespace tidemesh::ownership {

// The longest that news may take to cross a fragment and come back. Safety rests on no shorter time.
inline constexpr Duration kLongestTransit = 3min;

// A phone is waiting, and repeats its own request as often. A late answer to an earlier try still counts.
inline constexpr Duration kLongestRetry = 1s;

// Once a link is back, the routes across it are everywhere within this time.
inline constexpr Duration kRoutesSpread = 1s;

// Each rule that safety needs. The model's tests take them away one at a time, and must then find a fault.
enum class Safeguard : uint8_t {
  reservation,      // a steward lends an address to one phone at a time
  saved_loan,       // a loan is on the steward's disk before the borrower hears of it
  unused_only,      // a borrower gives up no loan that it has used, or may yet
  no_consent,       // a steward that does not answer has lent nothing
  introduction,     // a router that starts takes its arc over from those before it
  wariness,         // a router that has restarted uses its own arc last
  consultation,     // a renewal that may cross the end of its lease goes through the steward
  fresh_nonce,      // a DISCOVER makes a claim that no earlier DECLINE names
  generation_zero,  // a stand-in backs no address
  last_look,        // the winner is judged again just before the ACK
  given_back,       // a loan whose claim cannot be saved is given back
  dated_answer,     // a confirmation that has aged is asked for again
  owner_first,      // a stand-in is asked only once the route to the owner has had time to come
  absent_last,      // absent routers' addresses go last, and only after minutes
  saved_outcome,    // a recalled claim that has lost to a running one is saved as doubted
  dated_grant,      // a claim says how long its lease is, and so when it was granted
  dated_decline,    // a DECLINE ends no renewal that was asked for after it
  long_rest,        // an address whose lease has run out rests for minutes
  canvass,          // or until every router has said that it is over
  kept_word,        // and none that has said so renews it
  kept_lapse,       // a steward learns of its resting addresses again after a start
  kept_rank,        // a router that is still starting renews a recalled claim as a recalled one
  remembered_end,   // an address whose lease was given up goes only to a phone that is using it
  brief_word,       // a phone is told no more than a tentative lease's length of what one disk has
  late_rest,        // a recalled lease's address rests that long from when it is found to be over
  abstention,       // and for that long a router that has started calls no lease over
};

// Why a new phone gets no address.
enum class Shortage : uint8_t {
  full,
  owners_absent,  // of the free addresses
  resting,        // their leases may have been renewed by a router that is unheard
  on_loan,
};

// All that the ownership rules know of their router, and all that they do to it. The router and the model
// each provide one. No method calls back.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual RouterId self() const = 0;
  virtual const Settings& settings() const = 0;
  virtual const Ring& ring() const = 0;
  virtual const Lapses& lapses() const = 0;
  virtual Time now() const = 0;
  virtual Stamp stamp() const = 0;
  virtual table::Reading reading_at(Time time) const = 0;
  virtual bool caught_up() const = 0;
  virtual bool ready() const = 0;
  // A router that is not ready lends and refuses nothing. But it may go on serving as it did before, with
  // other routers' addresses, and one that is slow to start renews the leases that it knows.
  virtual bool serves() const { return ready(); }
  virtual bool renews() const { return serves(); }
  // No neighbour has news that this router has yet to pull.
  virtual bool in_step() const { return true; }
  virtual bool keeps(Safeguard /*safeguard*/) const { return true; }

  virtual table::ClaimList claims_at(Ipv4 address) const = 0;
  virtual table::ClaimList claims_of(Mac phone) const = 0;
  virtual size_t records() const = 0;
  virtual bool located(Ipv4 address) const = 0;
  virtual std::vector<RouterId> nearest_first() const = 0;  // the other routers in reach
  virtual bool unlisted(Mac phone) const = 0;               // by an access point that lists others
  virtual bool saving(Ipv4 address) const = 0;              // a record of it is on its way to the disk
  // The district has ten routers, so a lease that is tentative here may have been made firm beyond a split.
  virtual bool may_promote_unseen() const = 0;
  // By the wall clock, which may be wrong. So that frees no address.
  virtual bool ran_out(const Claim& /*record*/) const { return false; }
  // How long to wait while the router of the phone that bars this one is asked. Zero if there is no need.
  virtual Duration challenge(Mac /*phone*/, Ipv4 /*address*/) { return 0s; }
  virtual bool quorum_in_reach() const = 0;
  // Its fragment has only just come to have ten routers, and the others' leases are still on their way.
  virtual bool merging() const = 0;
  // Some router has come into reach, and its leases have not.
  virtual bool awaits_leases() const { return false; }
  // When the claim lapses, without the renewals that may be on one disk only.
  virtual Time witnessed_until(const Claim& claim) const { return claim.lapses(); }
  virtual uint32_t random(uint32_t bound) = 0;

  // A message may be lost, repeated or delayed for any time. One to self() is only delayed.
  virtual void send(RouterId to, const Message& message) = 0;
  virtual Duration timeout(RouterId to, unsigned attempt) const = 0;
  // Each call replaces the last for that phone. No phone means the steward.
  virtual void wake(std::optional<Mac> phone, Duration delay) = 0;
  // These three are answered by the Granter's on_confirmed, on_saved and on_witnessed.
  virtual void confirm(Mac phone, Ticket ticket) = 0;
  virtual void save(const Claim& record, Ticket ticket) = 0;
  virtual void witness(const Claim& record, Ticket ticket) = 0;
  // The first is answered by Steward::on_saved.
  virtual void save_loan(const Claim& loan) = 0;
  virtual void forget_loan(const Claim& loan) = 0;
  // Saves a record in a moment, though nothing waits for that.
  virtual void note(const Claim& record) = 0;
  virtual void remember_router(uint32_t hardware) = 0;
  virtual void on_former_owner(uint32_t hardware) = 0;  // of this router's arc, if the router is new
  virtual void publish(const Claim& record) = 0;

  virtual void offer(Mac phone, Ipv4 address) = 0;
  virtual void ack(Mac phone, Ipv4 address, Seconds lease) = 0;
  virtual void nak(Mac phone) = 0;
  virtual void report_shortage(Shortage shortage) = 0;
  virtual void report_loans_full() = 0;
  virtual void report_barred(Mac phone, Ipv4 address) = 0;

  Duration since(Stamp earlier) const { return table::Ticks(int64_t{stamp()} - earlier); }
  table::Standing standing(Mac phone, Ipv4 address) const { return {claims_at(address), phone, now()}; }

  Searches searches;
};

}  // namespace tidemesh::ownership
