#include <algorithm>
#include <set>
#include <utility>

#include "checks/claims.hpp"
#include "checks/share.hpp"

namespace tidemesh::lab {
namespace {

// A phone asks for its old address for this long at most, and then sends DISCOVER.
constexpr Duration kPatience = 10s;
constexpr ptrdiff_t kTries = 3;
constexpr ptrdiff_t kDeclines = 3;
// An exchange that takes longer may have left an address with a router whose answer was lost. Silence is no
// consent, so that router keeps it aside for minutes unless it can ask the borrower.
constexpr Duration kPrompt = 1s;
constexpr Duration kLoan = 4min;
// An address rests at least this long after its lease.
constexpr Duration kShortRest = 12s;

// How many of those addresses other phones may have claims or offers on, at some time from `since` on.
size_t tied_up(const Inquiry& inquiry, const Sight& request, Duration since, Duration due,
               const std::function<bool(Ipv4)>& counts) {
  std::set<Ipv4> named;
  size_t unnamed = 0;
  for (PhoneIndex phone = 0; phone < inquiry.scenario.phones.size(); ++phone) {
    const Sight* last = nullptr;
    for (const Bid& bid : inquiry.ledger.bids(phone)) {
      const Sight& sight = *bid.sight;
      const bool dragged =
          bid.heard() ? sight.t - sight.asked > kPrompt : sight.address == Ipv4{} && last == nullptr;
      const bool lent = dragged && sight.asking == Asking::discover && bid.t < request.t &&
                        request.t < bid.t + kLoan &&
                        !inquiry.timeline.steady(sight.router, request.router, request.t, due);
      unnamed += lent && bid.heard();
      const auto stands = [&](Duration t) {
        return may_stand(inquiry, bid, request.router, std::max(bid.t, t));
      };
      if (bid.t > due || (!lent && !stands(since) && !stands(request.t) && !stands(due))) continue;
      if (sight.address != Ipv4{}) {
        if (counts(sight.address)) named.insert(sight.address);
      } else if (phone != request.phone && (last == nullptr || last->router != sight.router)) {
        ++unnamed;
        last = &sight;
      }
    }
  }
  return named.size() + unnamed;
}

bool too_few_phones(const Inquiry& inquiry, size_t addresses) {
  return inquiry.ledger.all_holds().size() + 2 * inquiry.scenario.phones.size() < addresses;
}

// Other phones may have every address that the fragment may hand out.
bool may_be_full(const Inquiry& inquiry, const Sight& request, Duration due) {
  const Share share(inquiry, request.router, request.t, due);
  if (too_few_phones(inquiry, share.size())) return false;
  const Duration rest = long_rest(inquiry, request.router, request.t, due);
  return tied_up(inquiry, request, request.t - rest, due, std::bind_front(&Share::contains, &share)) >=
         share.size();
}

bool says(const Notice& notice, std::string_view words) {
  return notice.kind == EventKind::problem && notice.detail.find(words) != std::string::npos;
}

// Whoever may hand them out, no address is free in a pool that is called full.
void check_reports_of_a_full_pool(Inquiry& inquiry, RouterIndex router) {
  const Pool pool{inquiry.scenario.pool_of(router)};
  size_t addresses = pool.leasable_count();
  // The broadcast address of a smaller pool is never handed out.
  for (uint32_t smaller = 16; smaller < pool.size(); smaller *= 2) --addresses;
  for (const Notice* notice : inquiry.said.notices(router)) {
    if (!says(*notice, "the pool") || !says(*notice, "is full") || inquiry.record.survival.leases > 0)
      continue;
    size_t taken = tied_up(inquiry, {.t = notice->t, .phone = kNone, .router = router},
                           notice->t - kShortRest, notice->t, [](Ipv4 /*address*/) { return true; });
    for (const Sight& sight : inquiry.record.sights)
      taken += sight.saw == Saw::declined && sight.t <= notice->t;
    if (taken >= addresses) continue;
    return inquiry.violate(Check::small_fragment, notice->t, "{} calls the pool full, with {} addresses free",
                           inquiry.router(router), addresses - taken);
  }
}

// The phone named an address that another has asked for, and so may have to wait and start again.
bool disputed(const Inquiry& inquiry, const Sight& request, Duration t) {
  const auto another = [&](PhoneIndex phone) {
    return phone != request.phone &&
           !standing_bids(inquiry, phone, request.address, request.router, t).empty();
  };
  return request.address != Ipv4{} &&
         (std::ranges::any_of(inquiry.ledger.users_of(request.address), another) ||
          std::ranges::any_of(inquiry.said.phones(request.address), another));
}

// Returns false if it is too soon to tell.
bool explain(Inquiry& inquiry, const Sight& request, Duration due) {
  if (!may_be_full(inquiry, request, due)) {
    inquiry.miss(Check::small_fragment, due, "{} has asked {} for an address since t={:.3f}, in vain",
                 inquiry.phone(request.phone), inquiry.router(request.router), to_seconds(request.t));
    return true;
  }
  // The last addresses may be with any router, so none can call the pool full while others come and go.
  if (!inquiry.timeline.faults(request.t - kKnownLimit, due).empty()) return false;
  inquiry.saw("pool_full");
  const auto explains = [&](const Notice* notice) {
    return (says(*notice, "is full") || says(*notice, "has free addresses")) && notice->t <= due &&
           due < inquiry.timeline.next_kill(request.router, notice->t);
  };
  if (inquiry.said.given() && std::ranges::none_of(inquiry.said.notices(request.router), explains)) {
    inquiry.miss(Check::small_fragment, due, "{} made {} no offer, and did not say why",
                 inquiry.router(request.router), inquiry.phone(request.phone));
  }
  return true;
}

// No ACK ever came. Returns true if the phone was owed one for too long, up to its last request.
bool check_unanswered(Inquiry& inquiry, const Sight& first, const Sight& last, Duration due) {
  if (last.t <= due || inquiry.served(first.phone, first.t, last.t) == nullptr ||
      inquiry.answer_due(first, last.t - first.t) != last.t ||
      inquiry.ledger.use_at(first.phone, last.t) != nullptr || may_be_full(inquiry, first, last.t))
    return false;
  return inquiry.never_came(Check::small_fragment, last.t, last.t - due,
                            fmt::format("the wait of {} for an address", inquiry.phone(first.phone)));
}

// These are all that a phone sent between one ACK and the next, which came at `answered`.
void check_requests(Inquiry& inquiry, std::span<const Sight* const> requests, Duration answered) {
  if (requests.empty() || answered < 0s || answered - requests.front()->t <= kServeLimit) return;
  const PhoneIndex phone = requests.front()->phone;
  inquiry.saw("unanswered");
  const auto declined = [&](const Sight* sight) {
    return sight->saw == Saw::declined && sight->t < answered;
  };
  if (std::ranges::count_if(inquiry.ledger.sights(phone), declined) > kDeclines ||
      inquiry.ledger.cloned(phone, answered))
    return;
  bool explained = false;
  for (const Sight* request : requests) {
    // A server must ignore a REQUEST for another server's offer (RFC 2131 §4.3.2), and a renewal is sent to
    // the other server.
    if (request->asking != Asking::reboot && request->address != Ipv4{} &&
        !inquiry.belongs(request->address, request->router))
      continue;
    const Duration limit = inquiry.timeline.serve_limit(request->t);
    Duration due = inquiry.answer_due(*request, limit);
    if (due < answered && disputed(inquiry, *request, due))
      due = inquiry.answer_due(*request, limit + kPatience);
    const auto in_time = [&](const Sight* sent) {
      return request->t <= sent->t && sent->t + limit / 2 < due;
    };
    // A phone whose request for its own address goes unanswered may carry on with it.
    if (due >= answered || std::ranges::count_if(requests, in_time) < kTries) continue;
    if (inquiry.ledger.use_at(phone, due - 1us) != nullptr) continue;
    explained = explained || explain(inquiry, *request, due);
    const bool may_be_endless = answered == inquiry.end && inquiry.record.lag;
    if (explained && (!may_be_endless || check_unanswered(inquiry, *request, *requests.back(), due))) return;
  }
}

void check_service(Inquiry& inquiry, PhoneIndex phone) {
  std::vector<const Sight*> requests;
  for (const Sight* sight : inquiry.ledger.sights(phone)) {
    if (sight->saw == Saw::request) requests.push_back(sight);
    if (sight->saw == Saw::ack) check_requests(inquiry, std::exchange(requests, {}), sight->t);
  }
  check_requests(inquiry, requests, inquiry.end);
}

// An exchange lasts from the first DISCOVER to the ACK, however often the phone starts it again.
void measure_dhcp(Inquiry& inquiry, PhoneIndex phone) {
  const Sight* open = nullptr;
  const auto close = [&](Duration t, bool answered) {
    const Sight* discover = std::exchange(open, nullptr);
    if (discover == nullptr || discover->t < 0s) return;
    // One that it gave up within a second says nothing about the router.
    if (answered || t - discover->t > 1s) inquiry.verdict.dhcp.add(answered ? t - discover->t : kLost);
  };
  for (const Sight* sight : inquiry.ledger.sights(phone)) {
    const bool gone = sight->step != kNone && inquiry.scenario.steps[sight->step].verb == Verb::leave;
    if (sight->saw == Saw::discover && open == nullptr) open = sight;
    if (sight->saw == Saw::ack || gone) close(sight->t, !gone);
  }
  close(inquiry.end, false);
}

}  // namespace

void check_service(Inquiry& inquiry) {
  for (PhoneIndex phone = 0; phone < inquiry.scenario.phones.size(); ++phone) {
    check_service(inquiry, phone);
    measure_dhcp(inquiry, phone);
  }
  for (RouterIndex router = 0; router < inquiry.scenario.routers.size(); ++router)
    check_reports_of_a_full_pool(inquiry, router);
}

}  // namespace tidemesh::lab
