#pragma once

#include <boost/container/flat_map.hpp>

#include "access/lease_request.hpp"
#include "ownership/borrower.hpp"
#include "ownership/confirmation.hpp"

namespace tidemesh::ownership {

using access::LeaseRequest;

// The one writer of claims. It takes a phone's request to an answer: a loan from the address's steward and a
// confirmation by ten routers, if it needs them; then this router's disk, the table, a witness's disk, and
// the ACK. The table may change during any step, so each judges the request afresh.
class Granter {
 public:
  static constexpr size_t kMaxExchanges = 1024;
  // From the phone's last request.
  static constexpr Duration kExchangeLife = 16s;

  // False if too many exchanges are open.
  bool on_request(Environment& env, const LeaseRequest& request);
  // `waited` is how long it lay unread.
  void on_decline(Environment& env, Mac phone, Ipv4 address, Duration waited = {});
  void on_release(Environment& env, Mac phone, Ipv4 address);
  void on_disconnected(Environment& env, Mac phone);
  void on_ready(Environment& env);
  // A stand-in knows nothing of the loans that were waiting here.
  void on_paused(Environment& env);

  void on_message(Environment& env, RouterId from, const Loan& loan);
  void on_message(Environment& env, RouterId from, const Recall& recall);
  void on_confirmed(Environment& env, Mac phone, Ticket ticket, bool by_ten);
  void on_saved(Environment& env, const Claim& record, Ticket ticket, bool saved);
  void on_witnessed(Environment& env, const Claim& record, Ticket ticket, bool kept);
  void on_timeout(Environment& env, Mac phone);
  // Ends the phone's exchange with no answer.
  void abandon(Environment& env, Mac phone);

  bool busy(Mac phone) const { return exchanges_.contains(phone); }
  auto fields() {
    return std::tie(exchanges_, unsaved_, next_ticket_, late_confirmation_, late_ticket_, full_until_);
  }

 private:
  struct Exchange {
    LeaseRequest request;
    Ticket ticket = 0;
    Time asked;  // most recently
    Borrower borrower;
    Confirmation confirmation;
    Time awaited = kNever;                // since when a steward has said neither yes nor no
    Time offered = kNever;                // when its last request got an offer
    Time began = kNever;                  // when this router could first have answered
    Duration patience = Duration::max();  // from then, for a steward and for ten routers
    std::optional<Ipv4> had;              // by a lease that has run out here
    bool wish_refused = false;
    bool put_off = false;  // by the steward's last answer
    bool saving = false;
    Duration saving_took{};  // if that was so long that the claim no longer covered the lease
    // If the phone is reconnecting: when the lease that it had ends, and when to tell it only that.
    Time held_until = Time::min();
    Time save_overdue = kNever;
    bool vouched = false;  // that lease is running, or a disk has its renewal
    auto fields() {
      return std::tie(request, ticket, asked, borrower, confirmation, awaited, offered, began, patience, had,
                      wish_refused, put_off, saving, saving_took, held_until, save_overdue, vouched);
    }
  };

  Exchange* find(Environment& env, Mac phone, std::optional<Ticket> ticket = std::nullopt);
  bool make_room(Environment& env, Mac phone);
  void advance(Environment& env, Exchange& exchange);
  static std::optional<Ipv4> address_for(Environment& env, Exchange& exchange);
  static bool needs_loan(const Environment& env, const Exchange& exchange, Ipv4 address,
                         const table::Standing& standing);
  bool awaits_ten(Environment& env, Exchange& exchange);
  void borrow(Environment& env, Exchange& exchange, std::optional<Ipv4> address);
  void refuse(Environment& env, Exchange& exchange, const table::Standing& standing);
  void write(Environment& env, Exchange& exchange, Ipv4 address, const table::Standing& standing);
  void await_save(Environment& env, Exchange& exchange);
  void acknowledge(Environment& env, Exchange& exchange, const Claim& record);

  // At most kMaxExchanges. Unlike Boost's own, the standard vector has no exception in its move.
  boost::container::flat_map<Mac, Exchange, std::less<>, std::vector<std::pair<Mac, Exchange>>> exchanges_;
  std::map<Ticket, Borrower::Spent> unsaved_;  // by exchange; one at most for each save that is under way
  Ticket next_ticket_ = 0;
  Confirmation late_confirmation_;  // which its exchange could not wait for
  Ticket late_ticket_ = 0;
  Time full_until_ = Time::min();
};

}  // namespace tidemesh::ownership
