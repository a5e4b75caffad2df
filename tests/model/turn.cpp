#include "model/turn.hpp"

#include <utility>

#include "model/hash.hpp"
#include "model/steps.hpp"

namespace tidemesh::model {
namespace {

using ownership::Loan;

template <typename Wanted>
table::ClaimList select(const table::ClaimList& records, Wanted wanted) {
  table::ClaimList found;
  std::ranges::copy_if(records, std::back_inserter(found), wanted);
  return found;
}

void insert(table::ClaimList& records, const Claim& record) {
  const auto order = [](const Claim& c) { return std::tuple(c.name(), c.renewed, c.state, c.ended_at); };
  records.insert(std::ranges::upper_bound(records, order(record), {}, order), record);
}

void merge(table::ClaimList& records, const Claim& record) {
  records = select(records, [&](const Claim& held) {
    return held.state == Claim::State::lent || !supersedes(record, held);
  });
  insert(records, record);
}

Settings settings_for(std::string_view pool) { return {.pool = {*parse_prefix(pool)}}; }

}  // namespace

Turn::Turn(World& world, const Bounds& bounds, Index index)
    : world_(world),
      bounds_(bounds),
      index_(index),
      router_(std::make_shared<Router>(*world.routers[index])) {
  world_.routers[index] = router_;
}

Turn::~Turn() {
  while (!at_once_.empty()) {
    for (const auto& action : std::exchange(at_once_, {})) action();
  }
  router_->hash = Hash::of(*router_);
}

const Settings& Turn::settings() const {
  static const Settings kTight = settings_for("100.64.0.0/28");
  static const Settings kRoomy = settings_for("100.64.0.0/14");
  static const Settings kCrowded = settings_for("100.64.0.0/19");
  static const Settings kBrief{.pool = kTight.pool, .lease = kBriefLease};
  if (bounds_.brief) return kBrief;
  if (bounds_.crowded) return kCrowded;
  return bounds_.roomy ? kRoomy : kTight;
}

table::Stamp Turn::stamp() const { return (now() - Time{} - router_->clock_lag) / table::Ticks(1); }

void Turn::hear_clock_of(const Router& other) {
  router_->clock_lag = std::min(router_->clock_lag, other.clock_lag);
}

void Turn::update_routes() {
  for (const RouterId id : nearest_first()) {
    const auto other = world_.running(id);
    if (!other || !world_.joined(index_, *other)) router_->ring.on_route(id, false, now());
  }
  for (Index other = 0; other < kRouters; ++other) {
    const RouterId id = world_.routers[other]->id;
    // A start takes no time here, but a real router has its routes for seconds before it is ready.
    const Time came =
        now() - (router_->ring.absent(id.hardware(), now()) ? 0s : ownership::Ring::kAbsentAfter);
    if (!world_.joined(index_, other) || !router_->ring.on_route(id, true, came)) continue;
    if (world_.left.rejoins == 0) continue;
    --world_.left.rejoins;
    rules().steward.on_rejoined(*this, id);
    at_once_.emplace_back([this] { rules().steward.on_timeout(*this); });
  }
}

table::ClaimList Turn::claims_at(Ipv4 address) const {
  return select(router_->table, [&](const Claim& record) { return record.address == address; });
}

table::ClaimList Turn::claims_of(Mac phone) const {
  return select(router_->table, [&](const Claim& record) { return record.phone == phone; });
}

bool Turn::saving(Ipv4 address) const {
  return std::ranges::any_of(world_.pending, [&](const auto& pending) {
    return pending->kind == Pending::Kind::save && pending->to == self() &&
           pending->record.address == address;
  });
}

Time Turn::witnessed_until(const Claim& claim) const {
  return world_.history.one_disk && claim.phone == mac_of(0) ? now() : claim.lapses();
}

// Nonces never clash, and every other draw takes the first choice. The search tries each router as the
// granter.
uint32_t Turn::random(uint32_t bound) {
  return bound == 1 << Claim::kNonceBits ? ++router_->nonces * kRouters + index_ : 0;
}

void Turn::begin(Pending pending) {
  pending.from = self();
  pending.hash = Hash::of(pending);
  const auto place = std::ranges::lower_bound(world_.pending, pending.hash, {}, &Pending::hash);
  if (place == world_.pending.end() || (*place)->hash != pending.hash)
    world_.pending.insert(place, std::make_shared<Pending>(std::move(pending)));
}

void Turn::note_loan(const Loan& loan) {
  History& history = world_.history;
  const uint32_t number = loan.address.value - address_at(0).value;
  const bool absent =
      number != index_ && (history.ever_started >> number & 1) != 0 && !ring().owner_in_reach(loan.address);
  history.stand_in_lent |= absent;
  if (absent && !borrow->second.address &&
      ring().shared_since(loan.address) > now() - ownership::kLongestTransit)
    world_.fault = "7: an address was drawn whose owner may only be slow";
  history.forgetful_lent |= history.disk_lost && router_->restarted &&
                            (borrow->second.address || borrow->second.grade != ownership::Grade::unused);
  // Router n owns address n.
  const uint32_t other = 1 - number;
  const auto asker = world_.running(borrow->first);
  if (absent && !borrow->second.address && asker && (history.ever_lent >> other & 1) == 0 &&
      world_.routers[*asker]->ring.owner(address_at(other)) == world_.routers[*asker]->id) {
    world_.fault = "7: an absent router's address was drawn while the borrower had one of its own";
  }
  history.ever_lent |= 1 << number;
}

void Turn::send(RouterId to, const ownership::Message& message) {
  const auto* loan = std::get_if<Loan>(&message);
  if (loan != nullptr && loan->verdict >= Loan::Verdict::backed && borrow) note_loan(*loan);
  // A late renewal whose steward is heard keeps its address even from a phone that names it.
  const bool consulted = bounds_.late && !bounds_.apart && bounds_.budget.timeouts == 0;
  if (loan != nullptr && loan->verdict == Loan::Verdict::lent && !consulted)
    world_.history.stand_in_lent = true;
  if (std::holds_alternative<ownership::Recall>(message)) {
    if (world_.left.recalls == 0) return;
    --world_.left.recalls;
  }
  if (std::holds_alternative<ownership::Unused>(message))
    world_.history.forgetful_lent |= world_.history.disk_lost && router_->restarted;
  if (to != self()) {
    if (std::ranges::count(nearest_first(), to) > 0)
      begin({.kind = Pending::Kind::message, .to = to, .message = message});
    return;
  }
  at_once_.emplace_back([=, this] {
    if (const auto* asked = std::get_if<ownership::Borrow>(&message)) borrow = {to, *asked};
    rules().on_message(*this, to, message);
  });
}

bool Turn::has_company() const {
  return world_.joined(index_, (index_ + 1) % kRouters) || world_.joined(index_, (index_ + 2) % kRouters);
}

void Turn::confirm(Mac phone, Ticket ticket) {
  at_once_.emplace_back([=, this] { rules().granter.on_confirmed(*this, phone, ticket, has_company()); });
}

// Among the claims of all routers.
bool Turn::changes_the_winner(const Claim& record) const {
  table::ClaimList all;
  for (const auto& router : world_.routers)
    std::ranges::copy_if(router->table, std::back_inserter(all),
                         [&](const Claim& c) { return c.address == record.address; });
  const bool won = table::Standing(all, record.phone, now()).wins();
  all.push_back(record);
  return won != table::Standing(all, record.phone, now()).wins();
}

void Turn::save(const Claim& record, Ticket ticket) {
  if (!ready() && changes_the_winner(record))
    world_.fault = "14: a router that is not ready changes a winner";
  if (world_.phones.at(record.phone.bytes[5]).request.transaction == 0)
    world_.fault = "1: a claim with no request";
  const auto own = standing(record.phone, record.address).own;
  // A silent steward has been passed over: the question about this very address has just been withdrawn.
  const auto withdraws = [&](const auto& pending) {
    return pending->from == self() && std::holds_alternative<ownership::GiveBack>(pending->message) &&
           ring().steward(record.address, now()) == pending->to;
  };
  world_.history.stand_in_lent |=
      record.generation == 0 && !record.firm() && claims_at(record.address).empty() &&
      !lapses().rests(*this, record.address) && world_.left.waits < bounds_.budget.waits &&
      bounds_.budget.stale_requests > 0 && std::ranges::any_of(world_.pending, withdraws);
  if (record.firm() && !(own && own->firm()) && world_.cut_off == index_ && world_.history.long_alone)
    world_.fault = "10: a router that has long been alone makes a lease firm";
  begin({.kind = Pending::Kind::save, .to = self(), .record = record, .ticket = ticket});
}

void Turn::witness(const Claim& record, Ticket ticket) {
  begin({.kind = Pending::Kind::witness, .to = self(), .record = record, .ticket = ticket});
}

void Turn::save_loan(const Claim& loan) {
  note_loan({.address = loan.address});
  begin({.kind = Pending::Kind::save_loan, .to = self(), .record = loan});
}

void Turn::forget_loan(const Claim& loan) {
  router_->disk = select(router_->disk, [&](const Claim& held) { return !copies(held, loan); });
}

void Turn::write(const Claim& record) {
  if (router_->disk_hangs) return;
  if (record.state == Claim::State::lent) return insert(router_->disk, record);
  const auto claims =
      select(router_->disk, [](const Claim& held) { return held.state != Claim::State::lent; });
  if (!covers(claims, record)) merge(router_->disk, record);
}

void Turn::publish(const Claim& record) {
  const auto saved = [&](const Claim& held) {
    return held.state != Claim::State::lent && (copies(held, record) || supersedes(held, record));
  };
  if (!record.ended() && std::ranges::none_of(router_->disk, saved))
    world_.fault = "1: a claim that no exchange saved";
  learn(record);
}

void Turn::learn(const Claim& record) {
  if (covers(router_->table, record)) return;
  merge(router_->table, record);
  // As access::RecentClaims does, by a clock that the model's steps do not move.
  std::erase_if(world_.pending, [&](const auto& pending) {
    return pending->kind == Pending::Kind::ending && pending->to == self() && !record.ended() &&
           pending->record.address == record.address && !bounds_.unguarded;
  });
  const auto outdated = [&](const Claim& held) {
    return held.same_claim(record) && (record.ended() || (held.doubted && record.running()));
  };
  if (ring().owner(record.address) == self() || std::ranges::any_of(router_->disk, outdated)) write(record);
  at_once_.emplace_back([=, this] { rules().on_claim_merged(*this, record); });
}

Phone* Turn::listening(Mac phone) {
  Phone& found = world_.phones.at(phone.bytes[5]);
  return found.asking_at == index_ ? &found : nullptr;
}

void Turn::offer(Mac phone, Ipv4 address) {
  Phone* asker = listening(phone);
  if (asker == nullptr || asker->request.kind != access::LeaseRequest::Kind::discover) return;
  asker->request.kind = access::LeaseRequest::Kind::selecting;
  asker->request.address = address;
  asker->asking_at.reset();
}

void Turn::ack(Mac phone, Ipv4 address, Seconds lease) {
  if (!standing(phone, address).wins()) world_.fault = "5: an ACK for a phone that does not win the address";
  Phone* asker = listening(phone);
  if (asker == nullptr) return;
  const bool resident = asker->lease && asker->lease->resident;
  *asker = {.lease = {{address, now() + lease, lease == settings().lease,
                       has_company() && witnessed_until({.until = kNever, .phone = phone}) > now(),
                       asker->request.has_no_lease(), resident}},
            .request = {.transaction = asker->request.transaction}};
}

void Turn::nak(Mac phone) {
  if (Phone* asker = listening(phone)) *asker = {.request = {.transaction = asker->request.transaction}};
}

}  // namespace tidemesh::model
