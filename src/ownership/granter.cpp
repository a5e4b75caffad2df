#include "ownership/granter.hpp"

#include <cassert>

#include "ownership/endings.hpp"
#include "ownership/vacancy.hpp"

namespace tidemesh::ownership {
namespace {

using Kind = LeaseRequest::Kind;
using table::Standing;

constexpr size_t kMaxAddressesOfPhone = 8;
constexpr size_t kMaxRecordsOfPhone = 64;
constexpr size_t kMaxRecords = 1'000'000;
// No phone gets to another router and is heard there in less.
constexpr Duration kQuickestRoam = 100ms;
// A rapid commit that has waited longer gets an offer instead (RFC 4039 §3).
constexpr Duration kPrompt = 250ms;
// Searching a whole pool is slow, so a failure is believed for this long.
constexpr Duration kFullFor = 500ms;
// A steward may be in reach and never answer: it is stopping, or keeps crashing. After this long a phone that
// wins its address is renewed as if the steward were absent.
constexpr Duration kWinnersPatience = 2s;
// One whose lease is unknown or has run out here then gets only a tentative one, so it waits as long as a
// reconnection can.
constexpr Duration kLapsesPatience = 3s;
// A wish waits for a stand-in too, and still leaves time to find another address.
constexpr Duration kWishPatience = 4s;
// A phone waits this long for a merge to end.
constexpr Duration kWorthAFirmLease = 500ms;
constexpr Duration kLookAgain = 100ms;
// Some phones gather offers for a second before they take one up.
constexpr Duration kTimeToAccept = 2s;
// A phone that reconnects gives its lease up after 5 s, and may have waited for a steward already.
constexpr Duration kLongestSave = 2500ms;
constexpr Duration kLongestFirstSave = 3500ms;
constexpr Duration kLongestReconnection = 4s;
constexpr Duration kShortestWait = 1s;

Seconds length(const Environment& env, bool firm) {
  return firm ? env.settings().lease : env.settings().tentative_lease();
}

// What its phone may be told now.
Seconds lease_of(const Environment& env, const Claim& record) {
  return std::min(length(env, record.firm()), std::chrono::floor<Seconds>(record.lapses() - env.now()));
}

// The same, but for time that is on one disk only. Little of that is told, since the address is kept for no
// longer if that disk is lost.
Seconds safe_lease_of(const Environment& env, const Claim& record) {
  const Time witnessed = env.witnessed_until(record);
  if (witnessed >= record.lapses() || !env.keeps(Safeguard::brief_word)) return lease_of(env, record);
  const auto left = std::chrono::floor<Seconds>(witnessed - table::kMargin - env.now());
  return std::min(lease_of(env, record), std::max(left, env.settings().tentative_lease()));
}

// False once one phone has tied up its share of the pool or the table.
bool may_claim_another(const Environment& env, Mac phone) {
  const table::ClaimList records = env.claims_of(phone);
  std::vector<Ipv4> tied_up;
  for (const Claim& record : records) {
    const bool ties_up = record.live(env.now()) || record.state == Claim::State::declined;
    if (ties_up && std::ranges::count(tied_up, record.address) == 0) tied_up.push_back(record.address);
  }
  return tied_up.size() < kMaxAddressesOfPhone && records.size() < kMaxRecordsOfPhone &&
         env.records() < kMaxRecords;
}

bool quarantines(const Environment& env, const Claim& record) {
  return record.state == Claim::State::declined && record.until > env.now();
}

// The steward may not have heard of it yet.
bool declined(const Environment& env, Ipv4 address) {
  return std::ranges::any_of(env.claims_at(address),
                             [&](const Claim& record) { return quarantines(env, record); });
}

// Another phone that names the address may be the very one that was using it.
bool declined_by(const Environment& env, Mac phone, Ipv4 address) {
  return std::ranges::any_of(env.claims_at(address), [&](const Claim& record) {
    return record.phone == phone && quarantines(env, record);
  });
}

// Even in its claim's margin, since the phone counts from an ACK that may have been late.
bool renews_firm(const Environment& env, const Standing& standing) {
  return standing.own && standing.own->firm() && !env.ran_out(*standing.own);
}

// A claim that may have ended, unknown to this router or to the disk that recalled it, is not continued.
uint16_t nonce_for(Environment& env, const LeaseRequest& request, const std::optional<Claim>& own) {
  const bool fresh = (request.has_no_lease() || (own && own->recalled())) &&
                     env.keeps(Safeguard::fresh_nonce) && may_claim_another(env, request.phone);
  return own && !fresh ? own->nonce : env.random(1 << Claim::kNonceBits);
}

// How long a phone can wait before it loses its lease. One that renews has half of that at most, whatever the
// table says of renewals that it never heard of.
Duration time_in_hand(const Environment& env, const LeaseRequest& request, const Standing& standing) {
  if (request.kind != Kind::renewing || !standing.own) return kLongestReconnection + kShortestWait;
  return std::min<Duration>(standing.lapses - table::kMargin - env.now(),
                            length(env, standing.own->firm()) / 2);
}

// For a steward and for ten routers. Haste cannot save a lease that is in its last second.
Duration patience_of(const Environment& env, const LeaseRequest& request, const Standing& standing) {
  const bool has_deadline =
      request.kind == Kind::init_reboot || (request.kind == Kind::renewing && standing.own);
  const Duration time = time_in_hand(env, request, standing);
  return has_deadline && time > kShortestWait ? time * 3 / 5 : Duration::max();
}

// A phone that takes any address would otherwise lose its own to a lease that has been released.
Duration challenge_rivals(Environment& env, const LeaseRequest& request) {
  if (!request.takes_any()) return env.challenge(request.phone, request.address.value());
  Duration wait{};
  for (const Claim& record : env.claims_of(request.phone)) {
    if (record.live(env.now()) && !record.yields())
      wait = std::max(wait, env.challenge(request.phone, record.address));
  }
  return wait;
}

// Orders a renewal and a DECLINE at two routers by when they came, and not by when they were read. One that
// has waited gets a lower stamp than anything that came after it.
Stamp stamp_of_arrival(const Environment& env, Duration waited) {
  if (waited <= kQuickestRoam) return env.stamp();
  return std::max<int64_t>(1, env.stamp() - std::chrono::ceil<table::Ticks>(waited).count() - 1);
}

}  // namespace

Granter::Exchange* Granter::find(Environment& env, Mac phone, std::optional<Ticket> ticket) {
  const auto found = exchanges_.find(phone);
  if (found == exchanges_.end() || found->second.ticket != ticket.value_or(found->second.ticket))
    return nullptr;
  if (env.now() < found->second.asked + kExchangeLife) return &found->second;
  abandon(env, phone);
  return nullptr;
}

void Granter::abandon(Environment& env, Mac phone) {
  const auto found = exchanges_.find(phone);
  if (found == exchanges_.end()) return;
  found->second.borrower.give_back(env);
  exchanges_.erase(found);
}

// A flood of made-up phones must not keep out a renewal. An offer that is dropped can still be taken up.
bool Granter::make_room(Environment& env, Mac phone) {
  const auto worth = [&](const auto& entry) {
    const LeaseRequest& request = entry.second.request;
    return std::tuple(request.kind != Kind::discover, !env.unlisted(request.phone), request.kind,
                      entry.second.asked);
  };
  const auto least = std::ranges::min_element(exchanges_, {}, worth);
  if (least->second.request.kind != Kind::discover && env.claims_of(phone).empty()) return false;
  abandon(env, least->first);
  return true;
}

bool Granter::on_request(Environment& env, const LeaseRequest& request) {
  Exchange* exchange = find(env, request.phone);
  const auto continues = [&](const Exchange& open) {
    const LeaseRequest& last = open.request;
    const bool same = last.transaction == request.transaction;
    // On a slow disk, a phone that starts a new transaction at each try would never be answered.
    if (!same && !open.saving) return false;
    if (last.takes_any() && request.kind == Kind::selecting) return same;
    return last.kind == request.kind && (request.takes_any() || last.address == request.address);
  };
  if (exchange == nullptr || !continues(*exchange)) {
    // Some phones start a new transaction at each try.
    const bool again = exchange != nullptr && exchange->request.address == request.address;
    const Time awaited = again ? exchange->awaited : kNever;
    const bool put_off = again && exchange->put_off;
    const Time began = again && exchange->request.kind == request.kind ? exchange->began : kNever;
    abandon(env, request.phone);
    if (exchanges_.size() >= kMaxExchanges && !make_room(env, request.phone)) return false;
    exchange = &exchanges_[request.phone];
    exchange->request = request;
    exchange->ticket = ++next_ticket_;
    exchange->awaited = awaited;
    exchange->put_off = put_off;
    exchange->began = began;
    if (request.takes_any()) exchange->had = env.lapses().last_of(request.phone);
    env.wake(request.phone, kExchangeLife);
  }
  exchange->asked = env.now();
  exchange->offered = kNever;
  if (!request.takes_any()) exchange->request = request;
  advance(env, *exchange);
  return true;
}

void Granter::on_disconnected(Environment& env, Mac phone) {
  const Exchange* exchange = find(env, phone);
  if (exchange != nullptr && exchange->request.has_no_lease()) abandon(env, phone);
}

void Granter::on_ready(Environment& env) {
  std::vector<Mac> phones;
  for (const auto& [phone, exchange] : exchanges_) phones.push_back(phone);
  for (const Mac phone : phones) on_timeout(env, phone);
}

void Granter::on_paused(Environment& env) {
  for (auto& [phone, exchange] : exchanges_) {
    exchange.borrower.give_back(env);
    exchange.awaited = exchange.began = kNever;
    env.wake(phone, 0s);
  }
}

void Granter::on_timeout(Environment& env, Mac phone) {
  Exchange* exchange = find(env, phone);
  if (exchange == nullptr) return;
  env.wake(phone, exchange->asked + kExchangeLife - env.now());
  exchange->borrower.on_timeout(env);
  advance(env, *exchange);
}

void Granter::on_message(Environment& env, RouterId from, const Loan& loan) {
  for (auto& [phone, exchange] : exchanges_) exchange.borrower.on_other_answer(from, loan);
  const auto asked = std::ranges::find_if(
      exchanges_, [&](const auto& entry) { return entry.second.borrower.awaits(from, loan.ticket); });
  Exchange* exchange = asked == exchanges_.end() ? nullptr : find(env, asked->first);
  if (exchange == nullptr) return;
  exchange->borrower.on_loan(env, from, loan);
  // A long search would otherwise end with a stale confirmation, and then wait for another.
  if (loan.verdict == Loan::Verdict::refused && exchange->request.takes_any())
    exchange->confirmation.fresh(env, exchange->request.phone, exchange->ticket);
  exchange->put_off = loan.verdict == Loan::Verdict::later;
  if (!exchange->put_off) exchange->awaited = kNever;
  advance(env, *exchange);
}

// A claim that an earlier run saved is in the table by the time that this one is ready.
void Granter::on_message(Environment& env, RouterId from, const Recall& recall) {
  const Reservation& loan = recall.loan;
  if (!env.ready() || !env.ring().contains(loan.address)) return;
  const auto follows = [&](const Claim& record) {
    return record.phone == loan.phone && record.renewed >= loan.stamp &&
           (record.nonce == loan.nonce || !record.ended());
  };
  // An offer promises nothing (RFC 2131 §4.3.1), and another phone is waiting.
  if (const Exchange* exchange = find(env, loan.phone);
      exchange != nullptr && exchange->offered <= env.now() - kTimeToAccept)
    abandon(env, loan.phone);
  const auto open = exchanges_.find(loan.phone);
  const bool used = (open != exchanges_.end() && open->second.borrower.may_use(loan.nonce)) ||
                    env.saving(loan.address) || std::ranges::any_of(env.claims_at(loan.address), follows);
  if (!used || !env.keeps(Safeguard::unused_only)) env.send(from, Unused{loan});
}

void Granter::on_confirmed(Environment& env, Mac phone, Ticket ticket, bool by_ten) {
  if (ticket == late_ticket_ && late_confirmation_.awaited()) late_confirmation_.on_answer(env, by_ten);
  Exchange* exchange = find(env, phone, ticket);
  if (exchange == nullptr) return;
  exchange->confirmation.on_answer(env, by_ten);
  advance(env, *exchange);
}

// A phone that takes any address gets one that it has, or else the one that it wishes for or had last.
std::optional<Ipv4> Granter::address_for(Environment& env, Exchange& exchange) {
  const LeaseRequest& request = exchange.request;
  if (!request.takes_any()) return request.address;
  table::ClaimList records = env.claims_of(request.phone);
  // A decline ends only the claims that its router knows, and another may have been on its way.
  const auto has = [&](Ipv4 address) {
    return env.standing(request.phone, address).wins() && !declined_by(env, request.phone, address);
  };
  if (exchange.awaited <= env.now() - kWishPatience) exchange.wish_refused = true;
  const auto usable = [&](Ipv4 address) {
    return has(address) || (!exchange.wish_refused && may_be_vacant(env, address, request.phone));
  };
  std::ranges::sort(records, std::greater{}, [&](const Claim& record) {
    return std::tuple(record.address == request.address, record.renewed, record.address);
  });
  for (const Claim& record : records) {
    if (has(record.address)) return record.address;
  }
  if (const auto& loan = exchange.borrower.loan();
      loan && !env.standing(request.phone, loan->address).barred() && !declined(env, loan->address))
    return loan->address;
  if (request.address && usable(*request.address)) return request.address;
  // That is only a courtesy, and not worth a lease that no owner backs.
  for (const Claim& record : records) {
    if (env.ring().owner_in_reach(record.address) && usable(record.address)) return record.address;
  }
  if (exchange.had && env.ring().owner_in_reach(*exchange.had) && usable(*exchange.had)) return exchange.had;
  return std::nullopt;
}

// Most renewals need no steward: their news has a third of a lease in which to reach it.
bool Granter::needs_loan(const Environment& env, const Exchange& exchange, Ipv4 address,
                         const Standing& standing) {
  const Mac phone = exchange.request.phone;
  // Its renewal at another router may be as slow to come as the steward's answer.
  const Duration patience = exchange.request.kind == Kind::renewing ? kWishPatience : kLapsesPatience;
  if (!standing.own) {
    // A steward that stays silent is as good as absent, and the phone's lease may be beyond a split.
    const bool may_have_it = !exchange.request.has_no_lease() && !exchange.put_off && env.ready() &&
                             !env.lapses().rests(env, address) && env.claims_at(address).empty();
    return exchange.awaited > env.now() - patience ||
           !(may_have_it || env.lapses().kept_for(env, address, phone));
  }
  if (exchange.awaited <= env.now() - std::min(kWinnersPatience, exchange.patience)) return false;
  const Claim& own = *standing.own;
  const bool promotes = own.generation == 0 && !exchange.confirmation.by_fewer() &&
                        !exchange.borrower.put_off() && env.ring().owner_in_reach(own.address);
  const bool may_have_ended = standing.lapses - env.now() < length(env, own.firm()) / 3;
  return promotes || (may_have_ended && env.keeps(Safeguard::consultation));
}

// A tentative lease is better than none.
bool Granter::awaits_ten(Environment& env, Exchange& exchange) {
  const Mac phone = exchange.request.phone;
  if (exchange.confirmation.fresh(env, phone, exchange.ticket)) return false;
  if (exchange.patience == Duration::max()) return true;
  // If every ballot outlasted its phone's patience, no lease would ever be promoted.
  if (late_confirmation_.good(env)) {
    exchange.confirmation = late_confirmation_;
    return false;
  }
  if (const Duration left = exchange.began + exchange.patience - env.now(); left > 0s) {
    env.wake(phone, std::min(left, kExchangeLife));
    return true;
  }
  if (!late_confirmation_.awaited()) {
    late_confirmation_ = exchange.confirmation;
    late_ticket_ = exchange.ticket;
  }
  return false;
}

void Granter::advance(Environment& env, Exchange& exchange) {
  if (!env.renews()) return;
  if (exchange.saving) return await_save(env, exchange);
  const LeaseRequest& request = exchange.request;
  // The lease that is being saved for an earlier request will do for this one too.
  const auto earlier = [&](const auto& entry) { return entry.second.phone == request.phone; };
  if (request.takes_any() && std::ranges::any_of(unsaved_, earlier)) return;
  if (const Duration wait = env.ready() ? challenge_rivals(env, request) : 0s; wait > 0s)
    return env.wake(request.phone, wait);
  exchange.borrower.expire(env);
  const auto address = address_for(env, exchange);
  if (const auto& loan = exchange.borrower.loan(); loan && loan->address != address)
    exchange.borrower.reject(env);
  const Standing standing(address ? env.claims_at(*address) : table::ClaimList{}, request.phone, env.now());
  if (!env.serves() && (!standing.wins() || standing.own->doubted)) return;
  if (standing.barred()) return refuse(env, exchange, standing);
  if (request.kind == Kind::init_reboot && !standing.own && declined_by(env, request.phone, *address))
    return refuse(env, exchange, standing);
  if (!standing.own && !may_claim_another(env, request.phone)) return abandon(env, request.phone);

  exchange.began = std::min(exchange.began, env.now() - request.waited);
  if (exchange.patience == Duration::max()) exchange.patience = patience_of(env, request, standing);
  const bool firm = renews_firm(env, standing);
  if (!firm) exchange.confirmation.ask(env, request.phone, exchange.ticket);
  if (!exchange.borrower.loan() && (!address || needs_loan(env, exchange, *address, standing)))
    return borrow(env, exchange, address);
  if (!firm && env.quorum_in_reach() && env.merging() && env.now() < exchange.began + kWorthAFirmLease)
    return env.wake(request.phone, kLookAgain);
  // With neither a claim nor a loan, the lease is tentative whatever ten routers say.
  if (!firm && (standing.own || exchange.borrower.loan()) && awaits_ten(env, exchange)) return;
  // A phone that has walked on meanwhile would be left with a claim that it never heard of, and the district
  // could not tell which of its addresses it uses. One that is still here takes up an offer at once.
  const bool late = request.kind == Kind::commit && request.by_dhcp() && !standing.own &&
                    env.now() > exchange.asked + kPrompt;
  if (request.kind != Kind::discover && !late) return write(env, exchange, *address, standing);
  exchange.offered = std::min(exchange.offered, env.now());
  env.offer(request.phone, *address);
}

// A refusal of an address that the phone may have is no reason for a NAK: the table will show who is right.
void Granter::borrow(Environment& env, Exchange& exchange, std::optional<Ipv4> address) {
  const LeaseRequest& request = exchange.request;
  const auto own = address ? env.standing(request.phone, *address).own : std::nullopt;
  if (address && !own && request.has_no_lease() && exchange.borrower.refused(*address)) {
    if (!request.takes_any()) return refuse(env, exchange, env.standing(request.phone, *address));
    exchange.wish_refused = true;
    address.reset();
  }
  if (address && !exchange.borrower.refused(*address))
    exchange.awaited = std::min(exchange.awaited, env.now());
  if (exchange.borrower.waiting_for(address)) return;
  // The owner may be back already, and lending the address, while the route to it is on its way.
  if (address && !own && !env.ring().owner_in_reach(*address) &&
      exchange.awaited > env.now() - kRoutesSpread && env.keeps(Safeguard::owner_first))
    return env.wake(request.phone, kRoutesSpread / 4);
  const Borrow wanted{.ticket = ++next_ticket_,
                      .phone = request.phone,
                      .nonce = nonce_for(env, request, own),
                      .address = address,
                      .in_use = !request.has_no_lease()};
  if (address) return exchange.borrower.ask_steward(env, wanted);
  // The pool may seem full to the others only because its last address is on loan for this phone.
  if (env.now() < full_until_ && !exchange.borrower.unanswered())
    return env.wake(request.phone, full_until_ - env.now());
  if (exchange.borrower.ask_anyone(env, wanted)) return;
  full_until_ = env.now() + kFullFor;
  env.report_shortage(shortage(env, request.phone));
}

// A lease that may be firm is refused only on the word of ten routers. With fewer the phone gets no answer,
// and goes on to DISCOVER. One that is tentative here may have been promoted across a split.
void Granter::refuse(Environment& env, Exchange& exchange, const Standing& standing) {
  if (!env.ready()) return;
  const LeaseRequest request = exchange.request;
  if (!request.has_no_lease()) env.report_barred(request.phone, *request.address);
  // A rival that is in its margin may have run out before this lease was granted.
  if (standing.own && standing.barred()) {
    const Duration left = env.standing(standing.rival->phone, *request.address).lapses - env.now();
    if (left <= table::kMargin) return env.wake(request.phone, left);
  }
  const bool may_be_firm = (standing.own && standing.own->firm()) ||
                           (!request.has_no_lease() && (!standing.own || env.may_promote_unseen()));
  // Its lease may be on its way. Only between two that are known, of which the winner is firm, would that be
  // no news.
  const bool decided = standing.own && standing.rival && standing.rival->firm();
  if (may_be_firm && !decided && env.quorum_in_reach() && (env.merging() || env.awaits_leases()))
    return env.wake(request.phone, kLookAgain);
  if (may_be_firm && !exchange.confirmation.fresh(env, request.phone, exchange.ticket)) return;
  const bool allowed = !may_be_firm || exchange.confirmation.by_ten(env);
  abandon(env, request.phone);
  if (!allowed) return;
  revoke(env, request.phone, *request.address);
  env.nak(request.phone);
}

void Granter::write(Environment& env, Exchange& exchange, Ipv4 address, const Standing& standing) {
  const LeaseRequest& request = exchange.request;
  const auto& loan = exchange.borrower.loan();
  assert(!standing.barred() && (!loan || loan->address == address));
  const Duration waited = request.has_no_lease() ? 0s : request.waited + (env.now() - exchange.asked);
  Claim record{.address = address,
               .generation = standing.own ? standing.own->generation : 0,
               .renewed = loan ? std::max(env.stamp(), loan->stamp) : stamp_of_arrival(env, waited),
               .phone = request.phone,
               .nonce = loan ? exchange.borrower.nonce() : nonce_for(env, request, standing.own)};
  if (record.generation == 0 && loan && loan->verdict == Loan::Verdict::backed)
    record.generation = loan->stamp;
  for (const Claim& known : env.claims_at(address)) {
    if (known.phone == request.phone) record.renewed = std::max(record.renewed, known.renewed + 1);
  }
  // A made-up MAC address never renews, so a tight pool gets its address back soon.
  const bool unproven =
      request.rationed || (request.has_no_lease() && tight(env) && env.unlisted(request.phone));
  // A phone that names an address which no owner backs starts tentatively, in case another has it nearby.
  const bool on_trust = record.generation == 0 && !exchange.borrower.drawn() &&
                        (!standing.own || exchange.borrower.refused(address));
  const bool firm = renews_firm(env, standing) ||
                    (exchange.confirmation.by_ten(env) && !env.merging() && !on_trust && !unproven);
  record.state = firm ? Claim::State::firm : Claim::State::tentative;
  if (env.keeps(Safeguard::dated_grant)) record.length = length(env, firm);
  record.until = table::until_for(env.now(), length(env, firm) + exchange.saving_took);
  // Its rival may be on a disk that is still to be heard.
  if (!env.serves() && standing.own->recalled() && env.keeps(Safeguard::kept_rank))
    record.deadline = env.reading_at(record.until);
  if (request.kind == Kind::init_reboot && exchange.save_overdue == kNever) {
    exchange.save_overdue = env.now() + std::clamp(exchange.began + kLongestReconnection - env.now(),
                                                   kShortestWait, kLongestSave);
    if (standing.own && !standing.own->yields())
      exchange.held_until = standing.own->lapses() - table::kMargin;
    exchange.vouched = standing.own && standing.own->running();
  }
  if (loan) unsaved_[exchange.ticket] = exchange.borrower.spend();
  exchange.borrower.give_back(env);
  exchange.saving = true;
  env.save(record, exchange.ticket);
  await_save(env, exchange);
}

// The time that a lease had left needs no second disk. A recalled one may yet be found to be over, so it
// waits for a first as long as its phone can. The renewal is published all the same.
void Granter::await_save(Environment& env, Exchange& exchange) {
  const LeaseRequest request = exchange.request;
  if (exchange.held_until < env.now() + 1s) return;
  const Time due = exchange.vouched ? exchange.save_overdue
                                    : std::max(exchange.save_overdue, exchange.began + kLongestFirstSave);
  if (env.now() < due) return env.wake(request.phone, due - env.now());
  const Standing standing = env.standing(request.phone, *request.address);
  if (!standing.wins() || standing.lapses < exchange.held_until) return;
  const Seconds left = std::min(std::chrono::floor<Seconds>(exchange.held_until - env.now()),
                                safe_lease_of(env, *standing.own));
  if (left < 1s) return;
  abandon(env, request.phone);
  env.ack(request.phone, *request.address, left);
}

// A saved claim is a lease, whether or not its phone ever hears of it.
void Granter::on_saved(Environment& env, const Claim& record, Ticket ticket, bool saved) {
  if (saved) env.publish(record);
  const auto loan = unsaved_.extract(ticket);
  if (loan && !saved && env.keeps(Safeguard::given_back))
    env.send(loan.mapped().lender, GiveBack{loan.mapped().ticket});
  if (Exchange* exchange = find(env, record.phone, ticket)) {
    if (!saved) return abandon(env, record.phone);
    env.witness(record, ticket);
    exchange->vouched = true;
    return await_save(env, *exchange);
  }
  if (Exchange* next = find(env, record.phone); next != nullptr && loan && next->request.takes_any())
    advance(env, *next);
}

void Granter::on_witnessed(Environment& env, const Claim& record, Ticket ticket, bool kept) {
  Exchange* exchange = find(env, record.phone, ticket);
  if (exchange == nullptr) return;
  const table::ClaimList records = env.claims_at(record.address);
  const Standing standing(records, record.phone, env.now());
  const Seconds lease = length(env, record.firm());
  // A lease that is short is better than a second wait, which overload would make as long as the first.
  const bool covered = lease_of(env, record) > lease / 2;
  const bool stands = standing.wins() && (record.firm() || !renews_firm(env, standing)) &&
                      std::ranges::any_of(records, [&](const Claim& known) {
                        return known.same_claim(record) && known.live(env.now());
                      });
  if (kept && env.renews() && covered && (stands || !env.keeps(Safeguard::last_look)))
    return acknowledge(env, *exchange, record);
  exchange->saving = false;
  if (kept && !covered) exchange->saving_took += env.now() + lease + table::kMargin - record.lapses();
  advance(env, *exchange);
}

// A loser that has come by DISCOVER has had no NAK, and its conflict ends here.
void Granter::acknowledge(Environment& env, Exchange& exchange, const Claim& record) {
  for (const Claim& other : env.claims_of(record.phone)) {
    const Standing standing = env.standing(record.phone, other.address);
    if (env.ready() && standing.own && standing.barred() &&
        (!standing.own->firm() || exchange.confirmation.by_ten(env)))
      revoke(env, record.phone, other.address);
  }
  abandon(env, record.phone);
  env.ack(record.phone, record.address, safe_lease_of(env, record));
}

void Granter::on_decline(Environment& env, Mac phone, Ipv4 address, Duration waited) {
  abandon(env, phone);
  decline(env, phone, address, stamp_of_arrival(env, waited));
}

void Granter::on_release(Environment& env, Mac phone, Ipv4 address) {
  // It may be asking for another address meanwhile.
  if (const Exchange* open = find(env, phone);
      open != nullptr && open->request.address.value_or(address) == address)
    abandon(env, phone);
  // Each leaves an ending behind, and those must not use up the phone's share of the table.
  if (env.claims_of(phone).size() < kMaxRecordsOfPhone / 2 && env.records() < kMaxRecords / 2)
    release(env, phone, address);
}

}  // namespace tidemesh::ownership
