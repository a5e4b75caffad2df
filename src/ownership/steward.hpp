#pragma once

#include "ownership/canvass.hpp"

namespace tidemesh::ownership {

// Hands out this router's addresses, to its own phones and to other routers'. An address that it has lent
// goes to no other phone until the claim comes back by the flood, the loan is given back, or minutes have
// passed.
class Steward {
 public:
  static constexpr size_t kMaxLoans = 4096;

  // A loan that an earlier run saved.
  void recall(const Claim& loan) { loans_.push_back({.claim = loan}); }
  // `restarted`: others knew an earlier run of this router, whose last loans a lost disk would have
  // forgotten.
  void on_caught_up(Environment& env, bool restarted);
  // Its last run may have had the only disk with a renewal, and an old disk looks like any other.
  void on_started(const Environment& env);
  // Another router may have stood in for this one, which must take its arc back as after a start.
  void on_paused(Environment& env);
  // The same goes for one that is back from across a split, though in a large pool it goes on drawing
  // from its own arc.
  void on_rejoined(Environment& env, RouterId other);
  // The two have never met, so it may know of a router that has this one's arc too. No phone waits for that.
  // False if it is not to be asked.
  bool on_met(Environment& env, RouterId stranger);
  // Also for when the router becomes ready.
  void on_timeout(Environment& env);

  void on_message(Environment& env, RouterId from, const Borrow& borrow);
  void on_message(Environment& env, RouterId from, const GiveBack& give_back);
  void on_message(Environment& env, RouterId from, const Unused& unused);
  void on_message(Environment& env, RouterId from, const Introduce& introduce);
  void on_message(Environment& env, RouterId from, const Welcome& welcome);
  void on_message(Environment& env, RouterId from, const AskQuiet& question, Lapses& lapses) const;
  void on_message(Environment& env, RouterId from, const Quiet& answer, Lapses& lapses);
  // Even if the disk failed, or its arc would be of no use to anyone.
  void on_saved(Environment& env, const Claim& loan);
  void on_claim_merged(Environment& env, const Claim& record);

  bool open() const { return open_; }
  auto fields() {
    return std::tie(loans_, introductions_, canvasses_, repeated_, open_, rejoined_, met_, merging_until_,
                    wary_until_, abstains_until_);
  }

 private:
  struct Lent {
    Claim claim;
    RouterId borrower;  // none, if an earlier run or another router lent it
    Ticket ticket = 0;
    Loan::Verdict verdict = Loan::Verdict::later;
    bool saved = true;
    Time overdue = Time::min();      // from when its borrower is asked about it
    std::optional<Canvass> canvass;  // the loan is neither saved nor told until this is over
    bool resting = false;            // when the canvass began
    void tell(Environment& env) const;
    auto fields() { return std::tie(claim, borrower, ticket, verdict, saved, overdue, canvass, resting); }
  };
  struct Introduction {
    RouterId to;
    std::optional<uint32_t> offset = 0;  // nothing once it has answered in full
    auto fields() { return std::tie(to, offset); }
  };

  // For another phone.
  bool reserved(const Environment& env, Ipv4 address, Mac phone) const;
  template <typename Counts>
  bool reserved(const Environment& env, Ipv4 address, Mac phone, Counts counts) const;
  bool may_lend(const Environment& env, Ipv4 address, const Borrow& borrow) const;
  std::optional<Ipv4> draw(Environment& env, const Borrow& borrow, Grade grade) const;
  void recall_a_loan(Environment& env, std::optional<Ipv4> address) const;
  void recall_overdue(Environment& env);
  bool make_room(Environment& env, size_t more);
  void lend(Environment& env, RouterId to, const Borrow& borrow, Ipv4 address);
  void ask_again(Environment& env, Lent& lent, bool in_use);
  void end_canvass(Environment& env, Lent& lent, bool cleared);
  void save(Environment& env, const Lent& lent);
  template <typename Over>
  void end_loans(Environment& env, Over over);
  void introduce(Environment& env, bool again);
  bool awaits_stand_in(Environment& env, const Borrow& borrow);

  std::vector<Lent> loans_;                  // at most kMaxLoans
  std::vector<Introduction> introductions_;  // until it is open; at most one for each router
  uint32_t canvasses_ = 0;
  bool repeated_ = false;  // the wait doubles only once, since this router hands out nothing meanwhile
  bool open_ = false;
  bool rejoined_ = false;  // it is open, but has yet to hear which addresses a stand-in lent
  bool met_ = false;       // it is open, but has yet to hear from a stranger
  Time merging_until_ = Time::min();
  Time wary_until_ = Time::min();
  Time abstains_until_ = Time::min();  // from canvasses of resting addresses
};

}  // namespace tidemesh::ownership
