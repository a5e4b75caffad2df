#include "ownership/steward.hpp"

#include <map>

#include "ownership/vacancy.hpp"

namespace tidemesh::ownership {
namespace {

// An arc is handed out twice only if its old steward has heard of none of this many newcomers and one more.
constexpr size_t kPredecessors = 3;
constexpr size_t kPage = 40;
constexpr size_t kSecondChoices = 64;
// Nearly every loan has been used or given back by then.
constexpr Duration kUsualLoan = 20s;
constexpr Duration kSlowDisk = 1s;
// For a canvass that decides only whether a lease may be firm at once.
constexpr Duration kWorthBacking = 500ms;

bool fulfils(const Claim& record, const Claim& loan) {
  return record.address == loan.address && record.phone == loan.phone && record.nonce == loan.nonce &&
         record.renewed >= loan.renewed;
}

bool fulfilled(const Environment& env, const Claim& loan) {
  return std::ranges::any_of(env.claims_at(loan.address),
                             [&](const Claim& record) { return fulfils(record, loan); });
}

// If the borrower is cut off, its claim is not heard of for as long as it runs. A tight pool cannot wait for
// that.
Claim loan_of(const Environment& env, const Reservation& reservation) {
  const Duration lease = tight(env) ? 0s : env.settings().lease;
  return {.until = env.now() + lease + kLongestTransit,
          .address = reservation.address,
          .generation = reservation.stamp,
          .renewed = reservation.stamp,
          .ended_at = reservation.borrower,
          .phone = reservation.phone,
          .state = Claim::State::lent,
          .nonce = reservation.nonce};
}

Reservation reservation_of(const Claim& record, uint32_t borrower) {
  return {record.address, record.phone, record.nonce, record.renewed, borrower};
}

Reservation reservation_of(const Claim& loan) { return reservation_of(loan, loan.ended_at); }

bool far_side(const Environment& env, const Claim& loan) {
  return env.ring().absent(reservation_of(loan).borrower, env.now());
}

}  // namespace

template <typename Over>
void Steward::end_loans(Environment& env, Over over) {
  std::erase_if(loans_, [&](const Lent& lent) {
    if (lent.claim.until > env.now() && !over(lent)) return false;
    env.forget_loan(lent.claim);
    return true;
  });
}

void Steward::on_claim_merged(Environment& env, const Claim& record) {
  end_loans(env, [&](const Lent& lent) { return fulfils(record, lent.claim); });
}

void Steward::on_message(Environment& env, RouterId from, const GiveBack& give_back) {
  end_loans(env, [&](const Lent& lent) { return lent.borrower == from && lent.ticket == give_back.ticket; });
}

void Steward::on_message(Environment& env, RouterId /*from*/, const Unused& unused) {
  end_loans(env, [&](const Lent& lent) { return reservation_of(lent.claim) == unused.loan; });
}

template <typename Counts>
bool Steward::reserved(const Environment& env, Ipv4 address, Mac phone, Counts counts) const {
  return env.keeps(Safeguard::reservation) && std::ranges::any_of(loans_, [&](const Lent& lent) {
           const Claim& loan = lent.claim;
           return loan.address == address && loan.phone != phone && loan.until > env.now() && counts(loan);
         });
}

bool Steward::reserved(const Environment& env, Ipv4 address, Mac phone) const {
  return reserved(env, address, phone, [](const Claim& /*loan*/) { return true; });
}

// A loan that a split has left behind must not hold up a phone that the far side has served. If the loan is
// used, there are two leases whatever this steward says.
bool Steward::may_lend(const Environment& env, Ipv4 address, const Borrow& borrow) const {
  const Mac phone = borrow.phone;
  const table::Standing standing = env.standing(phone, address);
  const auto this_side = [&](const Claim& loan) { return !far_side(env, loan); };
  const auto later = [&](const Claim& loan) {
    return loan.renewed >= standing.own->renewed && this_side(loan);
  };
  if (standing.wins()) return borrow.in_use || !reserved(env, address, phone, later);
  if (borrow.in_use) {
    return !reserved(env, address, phone, this_side) && may_keep(env, address, phone) &&
           !Canvass::is_early(env, address, phone);
  }
  return !reserved(env, address, phone) && may_be_vacant(env, address, phone);
}

std::optional<Ipv4> Steward::draw(Environment& env, const Borrow& borrow, Grade grade) const {
  const Mac phone = borrow.phone;
  // A phone that walks on in the middle of an exchange must not tie up a second address.
  for (const Lent& lent : loans_) {
    const Ipv4 address = lent.claim.address;
    if (lent.claim.phone == phone && env.ring().owner(address) == env.self() && may_draw(env, address) &&
        may_lend(env, address, borrow))
      return address;
  }
  if (grade == Grade::unused && env.now() < wary_until_) return std::nullopt;
  const Ring::Arc arc = arc_of(env, env.self(), grade);
  const uint32_t start = arc.size > 0 ? env.random(arc.size) : 0;
  const auto find = [&](size_t most) {
    return env.searches.find(env, {arc, start, grade}, most, [&](Ipv4 address) {
      return vacant(env, address, phone, grade) && !reserved(env, address, phone);
    });
  };
  // A phone is there on credit, and this router may have lost the only record of its lease.
  const auto in_use = [&](Ipv4 address) {
    return env.now() < wary_until_ && env.located(address) && env.claims_at(address).empty();
  };
  const std::vector<Ipv4> first = find(1);
  if (first.empty()) return std::nullopt;
  if (!in_use(first.front())) return first.front();
  const std::vector<Ipv4> others = find(kSecondChoices);
  const auto unused = std::ranges::find_if_not(others, in_use);
  return unused != others.end() ? *unused : first.front();
}

void Steward::on_message(Environment& env, RouterId from, const Borrow& borrow) {
  const auto same = [&](const Lent& lent) { return lent.borrower == from && lent.ticket == borrow.ticket; };
  if (const auto lent = std::ranges::find_if(loans_, same); lent != loans_.end())
    return ask_again(env, *lent, borrow.in_use);
  end_loans(env, [](const Lent& /*lent*/) { return false; });
  if (borrow.address && !env.ring().contains(*borrow.address)) return;
  const bool mine = !borrow.address || env.ring().steward(*borrow.address, env.now()) == env.self();
  recall_overdue(env);
  if (!env.ready() || !open_ || !mine || awaits_stand_in(env, borrow) || !make_room(env, 1))
    return env.send(from, Loan{borrow.ticket, Loan::Verdict::later});
  Loan refusal{borrow.ticket, Loan::Verdict::refused};
  if (borrow.address) {
    if (reserved(env, *borrow.address, borrow.phone)) recall_a_loan(env, borrow.address);
    if (may_lend(env, *borrow.address, borrow)) return lend(env, from, borrow, *borrow.address);
  } else {
    // Routers may remember different absent seats, and so grade an address differently.
    for (const Grade grade : {borrow.grade, Grade::spent, Grade::resting, Grade::absent}) {
      const auto address = draw(env, borrow, grade);
      if (address && grade <= borrow.grade && !borrow.enquiry) return lend(env, from, borrow, *address);
      if (address) refusal.left = std::min(refusal.left, grade);
    }
  }
  env.send(from, refusal);
  if (!borrow.address && refusal.left == Grade::none && tight(env)) recall_a_loan(env, std::nullopt);
}

// One for each refusal, so that a crowd at a full pool only doubles its traffic.
void Steward::recall_a_loan(Environment& env, std::optional<Ipv4> address) const {
  std::vector<std::pair<RouterId, Recall>> open;
  for (const Lent& lent : loans_) {
    const Reservation loan = reservation_of(lent.claim);
    const auto borrower = env.ring().running(loan.borrower);
    if (borrower && address.value_or(loan.address) == loan.address)
      open.emplace_back(*borrower, Recall{loan});
  }
  if (open.empty()) return;
  const auto& [borrower, recall] = open[env.random(open.size())];
  env.send(borrower, recall);
}

// A GiveBack may be lost, and a borrower may crash. Two are recalled for each that is asked for, so loans
// that nobody will use cannot pile up.
void Steward::recall_overdue(Environment& env) {
  const auto borrower = [&](const Lent& lent) {
    return env.ring().running(reservation_of(lent.claim).borrower);
  };
  const auto due = [&](const Lent& lent) {
    return lent.overdue <= env.now() && borrower(lent) ? lent.overdue : kNever;
  };
  for (int recalled = 0; recalled < 2; ++recalled) {
    const auto oldest = std::ranges::min_element(loans_, {}, due);
    if (oldest == loans_.end() || due(*oldest) == kNever) return;
    oldest->overdue = env.now() + kUsualLoan;
    env.send(*borrower(*oldest), Recall{reservation_of(oldest->claim)});
  }
}

// Of the loans that one borrower has had of an address for one phone, the latest keeps it just as well. A
// recall cannot end the others once the phone has its lease.
bool Steward::make_room(Environment& env, size_t more) {
  if (loans_.size() + more <= kMaxLoans) return true;
  const auto name = [](const Lent& lent) {
    return std::tuple(lent.claim.address, lent.claim.phone, reservation_of(lent.claim).borrower);
  };
  std::map<std::tuple<Ipv4, Mac, uint32_t>, Stamp> latest;
  for (const Lent& lent : loans_) latest[name(lent)] = std::max(latest[name(lent)], lent.claim.renewed);
  end_loans(env, [&](const Lent& lent) { return lent.claim.renewed < latest.at(name(lent)); });
  if (loans_.size() + more <= kMaxLoans) return true;
  env.report_loans_full();
  return false;
}

void Steward::Lent::tell(Environment& env) const {
  if (saved) env.send(borrower, Loan{ticket, verdict, claim.address, claim.renewed});
}

void Steward::lend(Environment& env, RouterId to, const Borrow& borrow, Ipv4 address) {
  Stamp stamp = env.stamp();
  for (const Claim& record : env.claims_at(address)) stamp = std::max(stamp, record.renewed + 1);
  for (const Lent& lent : loans_) {
    if (lent.claim.address == address) stamp = std::max(stamp, lent.claim.renewed + 1);
  }
  // An absent owner may have given the address to another phone, unless it is the one that offered it.
  const auto offered = [&](const Lent& lent) {
    return lent.claim.address == address && lent.verdict == Loan::Verdict::backed &&
           lent.claim.phone == borrow.phone;
  };
  // Likewise a phone that gave it up may have it again. That lease must win.
  const bool contested =
      !env.standing(borrow.phone, address).own &&
      std::ranges::any_of(env.claims_at(address), [&](const Claim& record) {
        return record.given_up() && record.phone != borrow.phone && record.until > env.now();
      });
  const bool rival =
      contested || reserved(env, address, borrow.phone, std::bind_front(far_side, std::cref(env)));
  const bool resting = env.lapses().bars(env, address, borrow.phone);
  const bool sure = !rival && !resting && !env.ring().shared_since(address);
  const bool backed = sure || std::ranges::any_of(loans_, offered) || !env.keeps(Safeguard::generation_zero);
  Lent& lent = loans_.emplace_back(
      Lent{.claim = loan_of(env, {address, borrow.phone, borrow.nonce, stamp, to.hardware()}),
           .borrower = to,
           .ticket = borrow.ticket,
           .verdict = backed ? Loan::Verdict::backed : Loan::Verdict::lent,
           .saved = false,
           .overdue = env.now() + kUsualLoan,
           .resting = resting});
  if (backed || rival || !Canvass::can_clear(env, address, borrow.phone)) return save(env, lent);
  if (!env.keeps(Safeguard::canvass)) return end_canvass(env, lent, true);
  lent.canvass.emplace(env, AskQuiet{++canvasses_, address, borrow.phone, resting});
}

// The borrower's repeats drive the canvass, which so needs no timer.
void Steward::ask_again(Environment& env, Lent& lent, bool in_use) {
  // A loan stands though its save fails, and a phone that is using the address cannot wait to learn that.
  lent.saved |= in_use && !lent.canvass && env.now() >= lent.overdue - kUsualLoan + kSlowDisk;
  if (!lent.canvass) return lent.tell(env);
  if (lent.canvass->hopeless(env, lent.resting ? table::kRest : kWorthBacking))
    return end_canvass(env, lent, false);
  lent.canvass->ask_again(env);
}

void Steward::on_message(Environment& env, RouterId from, const AskQuiet& question, Lapses& lapses) const {
  if (!env.ready() || !env.in_step() || !env.ring().contains(question.address)) return;
  const bool unsure =
      reserved(env, question.address, question.phone) || (question.resting && env.now() < abstains_until_);
  const Duration quiet = unsure ? 0s : Canvass::quiet_for(env, question);
  if (quiet > 0s) lapses.concede(env, question.address, question.phone);
  env.send(from, Quiet{question.number, quiet});
}

void Steward::on_message(Environment& env, RouterId from, const Quiet& answer, Lapses& lapses) {
  const auto lent = std::ranges::find_if(
      loans_, [&](const Lent& each) { return each.canvass && each.canvass->number() == answer.number; });
  if (lent == loans_.end()) return;
  Canvass& canvass = lent->canvass.value();
  if (!canvass.take(env, from, answer)) return end_canvass(env, *lent, false);
  if (!canvass.done()) return;
  if (lent->resting) lapses.end(env, lent->claim.address, lent->claim.phone);
  end_canvass(env, *lent, true);
}

void Steward::end_canvass(Environment& env, Lent& lent, bool cleared) {
  lent.canvass.reset();
  if (cleared) lent.verdict = Loan::Verdict::backed;
  // A phone that wins the address is lent it with no canvass too.
  if (cleared || !lent.resting || env.standing(lent.claim.phone, lent.claim.address).wins())
    return save(env, lent);
  env.send(lent.borrower, Loan{lent.ticket, Loan::Verdict::refused});
  loans_.erase(loans_.begin() + (&lent - loans_.data()));
}

void Steward::save(Environment& env, const Lent& lent) {
  // This router's own claim is on this disk before its ACK.
  if (lent.borrower == env.self() || !env.keeps(Safeguard::saved_loan)) return on_saved(env, lent.claim);
  env.save_loan(lent.claim);
}

void Steward::on_saved(Environment& env, const Claim& loan) {
  const auto lent = std::ranges::find(loans_, loan, &Lent::claim);
  if (lent == loans_.end()) return env.forget_loan(loan);
  lent->saved = true;
  lent->tell(env);
}

void Steward::on_caught_up(Environment& env, bool restarted) {
  if (restarted && env.keeps(Safeguard::wariness)) wary_until_ = env.now() + kLongestTransit;
  end_loans(env, [&](const Lent& lent) { return fulfilled(env, lent.claim); });
  introduce(env, false);
}

void Steward::on_started(const Environment& env) {
  if (env.keeps(Safeguard::abstention)) abstains_until_ = env.now() + env.settings().tentative_lease();
}

// Its routes are stale until its neighbours have been heard again.
void Steward::on_paused(Environment& env) {
  open_ = repeated_ = false;
  introductions_ = {};
  env.wake(std::nullopt, kLongestRetry);
}

// In a large district every router would ask at once, and the answers would fill the link that has healed. So
// there it asks only when a phone names an address.
void Steward::on_rejoined(Environment& env, RouterId other) {
  // The gap keeps a stream of returning routers from holding phones up for ever.
  if (env.now() - 2 * kRoutesSpread > merging_until_) merging_until_ = env.now() + kRoutesSpread;
  if (std::ranges::count(env.ring().predecessors(env.self(), kPredecessors), other) == 0) return;
  rejoined_ = true;
  repeated_ = false;
  std::erase_if(introductions_, [&](const Introduction& each) { return each.to == other; });
  if (!small(env)) return;
  open_ = false;
  env.wake(std::nullopt, 0s);
}

bool Steward::on_met(Environment& env, RouterId stranger) {
  if (!open_ || std::ranges::count(env.ring().predecessors(env.self(), kPredecessors), stranger) == 0)
    return false;
  met_ = true;
  introductions_ = {};
  env.wake(std::nullopt, 0s);
  return true;
}

// Until a stand-in has a route to this router, it lends the addresses that phones name, and those of absent
// routers.
bool Steward::awaits_stand_in(Environment& env, const Borrow& borrow) {
  if (borrow.address ? env.standing(borrow.phone, *borrow.address).wins() : borrow.grade != Grade::absent)
    return false;
  if (env.now() < merging_until_) return true;
  introduce(env, false);
  return rejoined_;
}

void Steward::on_timeout(Environment& env) { introduce(env, true); }

// The predecessors are worked out afresh each time, so one that dies is not waited for.
void Steward::introduce(Environment& env, bool again) {
  if (open_ && !rejoined_ && !met_) return;
  std::optional<Duration> wait;
  for (const RouterId to :
       env.ring().predecessors(env.self(), env.keeps(Safeguard::introduction) ? kPredecessors : 0)) {
    const auto known = std::ranges::find(introductions_, to, &Introduction::to);
    const bool first = known == introductions_.end();
    const auto offset = (first ? introductions_.emplace_back(Introduction{to}) : *known).offset;
    if (!offset) continue;
    if (first || again) env.send(to, Introduce{*offset});
    wait = std::max(wait.value_or(0s), std::min(env.timeout(to, repeated_ ? 1 : 0), kLongestRetry));
  }
  repeated_ = repeated_ || again;
  if (wait) return env.wake(std::nullopt, *wait);
  open_ = env.ready();
  if (!open_) return;
  rejoined_ = met_ = false;
  introductions_ = {};
}

void Steward::on_message(Environment& env, RouterId from, const Introduce& introduce) {
  const Ring& ring = env.ring();
  if (!env.caught_up() || !ring.in_reach(from)) return;
  Ring::Arc arc = ring.owned_by(from);
  arc.size += ring.stood_in_for_by(from, env.now()).size;
  Welcome welcome{
      .offset = introduce.offset, .successor = ring.successor(from), .former_owner = ring.former_owner(from)};
  uint32_t offset = introduce.offset;
  for (; offset < arc.size && welcome.reserved.size() + welcome.lapses.size() < kPage; ++offset) {
    const Ipv4 address = ring.at(arc, offset);
    const auto add = [&](const Reservation& reservation) {
      if (welcome.reserved.size() < kPage + kPage / 4) welcome.reserved.push_back(reservation);
    };
    if (const auto lapse = env.lapses().at(env, address)) welcome.lapses.push_back(*lapse);
    // An older claim has reached the newcomer by the flood.
    const auto winner = table::winner(env.claims_at(address), env.now());
    if (winner && env.since(winner->renewed) < kLongestTransit)
      add(reservation_of(*winner, env.self().hardware()));
    for (const Lent& lent : loans_) {
      if (lent.claim.address == address && lent.claim.until > env.now()) add(reservation_of(lent.claim));
    }
  }
  if (offset < arc.size) welcome.next = offset;
  env.send(from, welcome);
}

void Steward::on_message(Environment& env, RouterId from, const Welcome& welcome) {
  const auto asked = std::ranges::find(introductions_, from, &Introduction::to);
  if (asked == introductions_.end() || asked->offset != welcome.offset) return;
  if (!make_room(env, welcome.reserved.size())) return;
  for (const Reservation& reservation : welcome.reserved) {
    const Claim loan = loan_of(env, reservation);
    const auto same = [&](const Lent& lent) { return reservation_of(lent.claim) == reservation; };
    if (env.ring().contains(loan.address) && table::plausible(loan.renewed) && !fulfilled(env, loan) &&
        std::ranges::none_of(loans_, same))
      loans_.push_back({.claim = loan});
  }
  if (welcome.former_owner) env.on_former_owner(*welcome.former_owner);
  env.remember_router(welcome.successor);
  asked->offset = welcome.next;
  if (welcome.next) env.send(from, Introduce{*welcome.next});
  introduce(env, false);
}

}  // namespace tidemesh::ownership
