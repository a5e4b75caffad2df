#include "leasing/granter.hpp"

#include <utility>

namespace tidemesh::leasing {
namespace {

using table::Standing;

constexpr size_t kMaxExchanges = 1024;
constexpr Duration kDeadline = 10s;
constexpr Duration kAskAgain = 250ms;
// A phone that has been kept waiting for longer may have walked on.
constexpr Duration kSurelyHere = 250ms;
// Two routers may stamp one phone alike within this time.
constexpr table::Ticks kClockSkew = 1s;
// Something else on the access side is using a declined address (RFC 2131 §4.3.3).
constexpr Duration kQuarantine = 10min;

// Whether the phone has the lease that its claim speaks of. If it names the address unprompted, it has. If it
// starts from DISCOVER, it has only a lease that is surely running, and is otherwise served as a new phone.
bool has_lease(const access::LeaseRequest& request, const Standing& standing) {
  return request.discovering ? standing.sure : standing.own.has_value();
}

std::optional<Claim::State> lease_had(const access::LeaseRequest& request, const Standing& standing) {
  return has_lease(request, standing) ? std::optional(standing.own->state) : std::nullopt;
}

}  // namespace

Granter::Granter(Context& context, table::Table& table, const table::Readiness& readiness, Helpers helpers,
                 access::Server& server, OnGranted on_granted)
    : context_(context),
      table_(table),
      readiness_(readiness),
      helpers_(helpers),
      server_(server),
      on_granted_(std::move(on_granted)) {}

std::optional<Ipv4> Granter::offer(Mac phone, std::optional<Ipv4> wish) {
  // It has given up any lease that it was asking to keep.
  if (const auto old = exchanges_.find(phone);
      old != exchanges_.end() && old->second.request.address && !old->second.request.discovering)
    exchanges_.erase(old);
  if (!readiness_.ready()) return std::nullopt;
  // A lease that it does not have must evict nobody.
  for (const Claim& record : table_.claims().of(phone)) {
    const Standing standing = table_.standing(phone, record.address);
    if (standing.holds() && standing.contested() && !standing.sure)
      table_.end_claims(phone, record.address, Claim::State::released, table::kRest);
  }
  return helpers_.allocator.choose(phone, wish);
}

void Granter::request(const access::LeaseRequest& request, Time asked) {
  const Mac phone = request.phone;
  if (const auto old = exchanges_.find(phone); old != exchanges_.end()) {
    old->second.asked = asked;
    if (old->second.request == request) return;
    exchanges_.erase(old);
  }
  if (exchanges_.size() == kMaxExchanges) return context_.count("requests_over_limit");
  Exchange& exchange = exchanges_[phone];
  exchange.request = request;
  exchange.request.anew = false;  // so that its retransmissions are equal to it
  exchange.asked = asked;
  exchange.number = next_number_++;
  context_.after(exchange.deadline, kDeadline, [=, this] { exchanges_.erase(phone); });
  if (readiness_.ready()) return begin({phone, exchange.number});
  // Left to ask again, a phone that has been backing off would wait many seconds more.
  exchange.held = true;
  context_.count("requests_before_ready");
}

void Granter::on_ready() {
  std::vector<Ticket> held;
  for (auto& [phone, exchange] : exchanges_) {
    if (std::exchange(exchange.held, false)) held.push_back({phone, exchange.number});
  }
  for (const Ticket ticket : held) begin(ticket);
}

Granter::Exchange* Granter::find(Ticket ticket) {
  const auto found = exchanges_.find(ticket.phone);
  return found != exchanges_.end() && found->second.number == ticket.number ? &found->second : nullptr;
}

// No refusal is given while the table may just be lagging. The request is held, since a phone that has been
// backing off would not ask again for many seconds.
Granter::Verdict Granter::judge_new_claim(const Exchange& exchange, const Standing& standing) const {
  const Mac phone = exchange.request.phone;
  const Allocator& allocator = helpers_.allocator;
  if (standing.barred() || !context_.settings.pool.leasable(exchange.address)) return Verdict::refuse;
  // A phone that names its address unprompted has a lease on it from across a split, and only a live
  // holder stands in its way.
  const bool promised = !standing.own && (allocator.set_aside_for_other(phone, exchange.address) ||
                                          allocator.resting(phone, exchange.address));
  const bool taken = exchange.request.discovering ? standing.rival || promised : standing.contested();
  // The frames of a phone that is using the address make that a conflict, and its next try is refused.
  const bool informed =
      readiness_.settled() && (exchange.request.discovering || !helpers_.conflicts.merging());
  if (taken && exchange.request.in_use) return Verdict::wait;
  if (taken) return informed ? Verdict::refuse : Verdict::hold;
  return standing.own || allocator.may_claim_another(phone) ? Verdict::proceed : Verdict::wait;
}

// The phone has been kept waiting, and has a record that is newer than its request: it has walked on, and
// been served there.
bool Granter::overtaken(const Exchange& exchange) const {
  if (!exchange.request.discovering || exchange.asked >= context_.now - kSurelyHere) return false;
  const table::Stamp asked = table_.clock().ago(context_.now - exchange.asked);
  return std::ranges::any_of(table_.claims().at(exchange.address), [&](const Claim& record) {
    return record.phone == exchange.request.phone && record.live(context_.now) && record.renewed + 1 >= asked;
  });
}

Granter::Verdict Granter::judge(const Exchange& exchange) {
  if (!readiness_.ready() || overtaken(exchange)) return Verdict::wait;
  const auto standing = [&] { return table_.standing(exchange.request.phone, exchange.address); };
  if (!exchange.request.discovering) table_.revive(exchange.request.phone, exchange.address);
  if (standing().loses()) helpers_.conflicts.settle(exchange.address);
  const Standing now = standing();
  if (!has_lease(exchange.request, now)) return judge_new_claim(exchange, now);
  return now.loses() && helpers_.conflicts.revoking(*now.own) ? Verdict::wait : Verdict::proceed;
}

// The table may have changed during any step, so each begins by judging the request again.
Granter::Exchange* Granter::resume(Ticket ticket) {
  Exchange* exchange = find(ticket);
  if (exchange == nullptr) return nullptr;
  const Verdict verdict = judge(*exchange);
  if (verdict == Verdict::proceed) return exchange;
  if (verdict == Verdict::hold) {
    context_.after(exchange->again, kAskAgain, [=, this] { begin(ticket); });
    return nullptr;
  }
  const access::LeaseRequest request = exchange->request;
  exchanges_.erase(ticket.phone);
  if (verdict == Verdict::refuse && request.address) refuse(request);
  return nullptr;
}

// A phone that names an address unprompted has a lease on it, perhaps from across a split. Once it is
// refused, no claim that it had until now may evict anyone.
void Granter::refuse(const access::LeaseRequest& request) {
  const Mac phone = request.phone;
  const Ipv4 address = *request.address;
  const Standing standing = table_.standing(phone, address);
  if ((standing.contested() || standing.barred()) && !request.discovering &&
      helpers_.allocator.may_claim_another(phone)) {
    table_.publish(table_.new_claim(phone, address, Claim::State::revoked, context_.settings.lease));
  }
  server_.refuse(phone);
}

// A firm record that was saved but never acknowledged would come back after a power cut, and promote whatever
// lease the phone gets now. Once it is in the table, it ends with the phone's other old claims.
void Granter::publish_unacknowledged(Mac phone, Ipv4 address) {
  for (Claim record : helpers_.store.kept(phone, address)) {
    record.recalled = true;
    if (record.firm() && record.live(context_.now) && !table_.claims().covers(record)) table_.publish(record);
  }
}

void Granter::begin(Ticket ticket) {
  Exchange& exchange = *find(ticket);
  const auto address =
      exchange.request.address ? exchange.request.address : offer(ticket.phone, std::nullopt);
  if (!address) return static_cast<void>(exchanges_.erase(ticket.phone));
  exchange.address = *address;
  if (exchange.request.discovering) publish_unacknowledged(ticket.phone, *address);
  if (resume(ticket) == nullptr) return;
  const Standing standing = table_.standing(ticket.phone, *address);
  const bool firm = standing.own && standing.own->firm();
  if (has_lease(exchange.request, standing) && (firm || standing.contested()))
    return save(ticket, record_for(exchange, standing, firm));
  if (!standing.own) helpers_.allocator.set_aside(ticket.phone, *address);
  helpers_.quorum.gather(Quorum::Grant{.address = *address, .phone = ticket.phone, .patient = firm},
                         [=, this](Quorum::Outcome outcome) { on_outcome(ticket, outcome); });
}

void Granter::on_outcome(Ticket ticket, Quorum::Outcome outcome) {
  Exchange* exchange = resume(ticket);
  if (exchange == nullptr) return;
  const Ipv4 address = exchange->address;
  const Standing standing = table_.standing(ticket.phone, address);
  const bool leased = has_lease(exchange->request, standing);
  if (leased || outcome != Quorum::Outcome::rival) {
    const bool firm =
        (leased && standing.own->firm()) || (outcome == Quorum::Outcome::confirmed && !standing.contested());
    return save(ticket, record_for(*exchange, standing, firm));
  }
  context_.count("grants_opposed");
  helpers_.allocator.avoid(ticket.phone, address);
  if (!exchange->request.address) return begin(ticket);
  const bool discovering = exchange->request.discovering;
  give_up(*exchange);
  if (discovering) server_.refuse(ticket.phone);
}

Seconds Granter::length(Claim::State state) const {
  return state == Claim::State::firm ? context_.settings.lease : context_.settings.tentative_lease();
}

// `record`, as the next renewal of `claim`.
Claim Granter::renewing(const Claim& claim, Claim record) const {
  record.granted = claim.granted;
  record.salt = claim.salt;
  record.renewed = table_.clock().after(claim.renewed);
  return record;
}

// A phone that starts from DISCOVER may have released the address, or been refused it, at a router that has
// not been heard from yet. So it gets a claim of its own, which no ending of the earlier one touches.
Claim Granter::record_for(Exchange& exchange, const Standing& standing, bool firm) const {
  const access::LeaseRequest& request = exchange.request;
  exchange.renewing = lease_had(request, standing);
  const Claim::State state = firm ? Claim::State::firm : Claim::State::tentative;
  Claim record = table_.new_claim(request.phone, exchange.address, state, length(state));
  if (!standing.own) return record;
  if (request.discovering) record.renewed += kClockSkew.count();
  const bool afresh = request.discovering && helpers_.allocator.may_claim_another(request.phone);
  if (afresh || standing.own->state != state) {
    // The address stays the phone's for as long as any earlier ACK may have promised.
    record.until = std::max<Time>(record.until, standing.lapses + table::kRest);
  } else {
    record = renewing(*standing.own, record);
  }
  return record;
}

bool Granter::goes_on(Ticket ticket, bool succeeded) {
  const Exchange* exchange = resume(ticket);
  if (exchange == nullptr || succeeded) return exchange != nullptr;
  give_up(*exchange);
  return false;
}

// There will be no ACK, but a phone from across a split still has its lease, and may not ask again for a
// minute. Its address must not go to another meanwhile.
void Granter::give_up(const Exchange& exchange) {
  const Mac phone = exchange.request.phone;
  if (!exchange.request.discovering && !table_.standing(phone, exchange.address).own)
    table_.adopt(phone, exchange.address);
  exchanges_.erase(phone);
}

void Granter::save(Ticket ticket, const Claim& record) {
  helpers_.store.save(record, [=, this](bool saved) {
    if (!goes_on(ticket, saved)) return;
    helpers_.witness.find(record, [=, this](bool kept) {
      if (goes_on(ticket, kept)) return acknowledge(ticket, record);
      const auto renews = [&](const Claim& held) { return held.same_claim(record); };
      if (!kept && std::ranges::none_of(table_.claims().at(record.address), renews))
        helpers_.store.forget(record);
    });
  });
}

// In a conflict the phone's older claim is what gives it its place, so that must last as long as the new one.
void Granter::keep_place(const Claim& record) {
  const Standing standing = table_.standing(record.phone, record.address);
  if (!standing.contested() || !standing.own || standing.own->same_claim(record) ||
      standing.own->state != record.state)
    return;
  table_.publish(renewing(*standing.own, record));
}

void Granter::acknowledge(Ticket ticket, Claim record) {
  // The lease that was to be renewed has just run out or been replaced, its release has overtaken the
  // request, or a merge has brought a firm one.
  const Exchange& open = *find(ticket);
  const auto had = lease_had(open.request, table_.standing(ticket.phone, record.address));
  if (open.renewing ? open.renewing != had : had == Claim::State::firm && !record.firm())
    return begin(ticket);
  const auto finished = exchanges_.extract(ticket.phone);
  const Exchange& exchange = finished.mapped();
  // If saving took longer than the margin, the phone would outlast its claim. It asks again.
  const Seconds lease = length(record.state);
  if (record.until - table::kRest < context_.now + lease) return context_.count("grants_too_late");
  // Left standing, a claim that the phone does not have would be renewed in place of this one.
  if (exchange.request.discovering && !table_.standing(ticket.phone, record.address).sure) {
    const auto ended = table_.end_claims(ticket.phone, record.address, Claim::State::released, table::kRest);
    if (!ended.empty() && !record.firm()) helpers_.store.write_soon();
  }
  // A lease that its phone never heard of must evict nobody. The phone's first frame shows that it did.
  if (exchange.request.discovering || !exchange.request.address)
    record.recalled = exchange.asked < context_.now - kSurelyHere;
  keep_place(record);
  table_.publish(record);
  if (!table_.standing(ticket.phone, record.address).own) return;
  context_.count(record.firm() ? "acks_firm" : "acks_tentative");
  on_granted_(ticket.phone, record.address);
  server_.grant(ticket.phone, record.address, lease);
}

void Granter::release(Mac phone, Ipv4 address) {
  exchanges_.erase(phone);
  table_.end_claims(phone, address, Claim::State::released, table::kRest);
}

void Granter::decline(Mac phone, Ipv4 address) {
  exchanges_.erase(phone);
  table_.end_claims(phone, address, Claim::State::declined,
                    std::min<Duration>(kQuarantine, context_.settings.lease));
}

}  // namespace tidemesh::leasing
