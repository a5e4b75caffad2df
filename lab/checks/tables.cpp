#include <algorithm>
#include <set>

#include "checks/obligation.hpp"
#include "world/engine.hpp"

namespace tidemesh::lab {
namespace {

// Routers end a lease a few seconds apart.
constexpr Seconds kAboutToExpire = 10s;

struct Claim {
  Mac phone;
  LeaseView::State state;
  bool holder;
  uint32_t granted;
  uint32_t renewed;
  bool operator==(const Claim&) const = default;
};

// What must be the same at every router, for one address.
struct Entry {
  std::vector<Claim> claims;
  RouterId location;
  uint32_t version = 0;
  bool expiring = false;
  bool turning = false;  // a claim that it shows is about to give way to another of the same phone
};

Entry entry_of(std::span<const LeaseView> leases) {
  Entry entry;
  for (const LeaseView& lease : leases) {
    if (!live(lease)) continue;
    entry.claims.push_back({lease.phone, lease.state, lease.holder, lease.granted, lease.renewed});
    entry.expiring = entry.expiring || lease.remaining < kAboutToExpire;
    entry.turning = entry.turning || lease.shown_for < kAboutToExpire;
    if (lease.location)
      std::tie(entry.location, entry.version) = std::tie(lease.location->router, lease.location->version);
  }
  return entry;
}

std::string describe(const Inquiry& inquiry, const Entry& entry) {
  std::string text;
  for (const Claim& claim : entry.claims) {
    text += fmt::format("{} {}{}, generation {}, renewed {}; ", inquiry.phone(number_of(claim.phone)),
                        claim.state == LeaseView::State::firm ? "firm" : "tentative",
                        claim.holder ? "" : " (beaten)", claim.granted, claim.renewed);
  }
  if (text.empty()) return "no live lease";
  return text + (entry.location == RouterId{}
                     ? "no location"
                     : fmt::format("at {} ({}), version {}", inquiry.router(router_of(entry.location)),
                                   to_string(entry.location), entry.version));
}

// News of the address began within the last five seconds, or while real routers were being asked for their
// tables, and may still be on its way.
bool in_flux(const Inquiry& inquiry, Ipv4 address) {
  const Duration since = inquiry.end - inquiry.timeline.known_limit(inquiry.end);
  std::set<std::tuple<EventKind, PhoneIndex, uint32_t>> old;
  for (const TableEvent* event : inquiry.said.about(address)) {
    if (event->t < since) old.emplace(event->kind, event->phone, event->version);
  }
  const auto holds = inquiry.ledger.holds_of(address);
  const auto woke = [&](PhoneIndex phone) {
    const Duration awake = inquiry.ledger.awake_from(phone, since);
    return since < awake && awake <= inquiry.end;
  };
  const bool moving = std::ranges::any_of(holds, [&](const Hold* hold) {
    return inquiry.ledger.stays(hold->phone).back().begin >= since || hold->acks.back()->t >= since ||
           inquiry.ledger.cloned(hold->phone, since) || woke(hold->phone);
  });
  return std::ranges::any_of(inquiry.said.about(address), [&](const TableEvent* event) {
    return event->t >= since && (moving || event->kind != EventKind::location) &&
           !old.contains({event->kind, event->phone, event->version});
  });
}

// A phone may have two claims, of which a table shows the better until that runs out. Routers see that a few
// seconds apart.
bool turning(const Entry& first, const Entry& second) {
  return std::ranges::equal(first.claims, second.claims, {}, &Claim::phone, &Claim::phone) &&
         first.location == second.location && first.version == second.version &&
         (first.turning || second.turning);
}

// A router repeats a location when its phone's exits change, though the phone stands still. The repeat may
// still be on its way.
bool just_repeated(const Inquiry& inquiry, Ipv4 address, const Entry& first, const Entry& second) {
  if (first.claims != second.claims || first.location != second.location) return false;
  Duration made = kForever;
  for (const TableEvent* event : inquiry.said.about(address)) {
    if (event->kind == EventKind::location && event->version == std::max(first.version, second.version))
      made = std::min(made, event->t);
  }
  return made != kForever && made >= inquiry.end - inquiry.timeline.known_limit(inquiry.end);
}

void compare(Inquiry& inquiry, const TableDump& one, const TableDump& other, std::set<Ipv4>& passed) {
  inquiry.checked(Check::tables_equal);
  for (const TableDump* table : {&one, &other}) {
    for (const LeaseView& lease : table->leases) {
      if (!live(lease) || passed.contains(lease.address)) continue;
      const Entry first = entry_of(inquiry.said.leases(one.router, lease.address));
      const Entry second = entry_of(inquiry.said.leases(other.router, lease.address));
      const bool equal = first.claims == second.claims && first.location == second.location &&
                         first.version == second.version;
      if (equal || first.expiring || second.expiring) continue;
      passed.insert(lease.address);
      if (in_flux(inquiry, lease.address) || turning(first, second) ||
          just_repeated(inquiry, lease.address, first, second))
        continue;
      inquiry.violate(Check::tables_equal, other.t, "for {}, {} has [{}] and {} has [{}]",
                      to_string(lease.address), inquiry.router(one.router), describe(inquiry, first),
                      inquiry.router(other.router), describe(inquiry, second));
    }
  }
}

// A phone that has stood still for ten seconds is where the tables say.
void check_location(Inquiry& inquiry, const Hold& hold) {
  const Duration since = inquiry.end - inquiry.timeline.merge_limit(inquiry.end);
  const Stay* stay = inquiry.served(hold.phone, since, inquiry.end);
  if (stay == nullptr || hold.begin() > since || hold.end < inquiry.end + kKnownLimit) return;
  if (findable_from(inquiry.ledger, hold, inquiry.end) > since ||
      !owed(inquiry, hold.phone, inquiry.end, inquiry.end))
    return;
  inquiry.checked(Check::conflict_settled);
  for (const TableDump& table : inquiry.record.tables) {
    const Entry entry = entry_of(inquiry.said.leases(table.router, hold.address));
    if (entry.location != RouterId{} && router_of(entry.location) == stay->router) continue;
    if (!inquiry.timeline.bound(stay->router, table.router, inquiry.end)) continue;
    if (entry.claims.empty()) continue;  // which is for lease_known to judge
    if (inquiry.timeline.path_hit(std::array{stay->router, table.router},
                                  inquiry.end - inquiry.timeline.reach_limit(inquiry.end), inquiry.end))
      continue;
    inquiry.violate(Check::conflict_settled, table.t,
                    "{} is at {} since t={:.3f}, and at the end {} has [{}]", inquiry.lease(hold),
                    inquiry.router(stay->router), to_seconds(stay->begin), inquiry.router(table.router),
                    describe(inquiry, entry));
    return;
  }
}

}  // namespace

void check_tables(Inquiry& inquiry) {
  const Timeline& timeline = inquiry.timeline;
  std::map<RouterIndex, const TableDump*> firsts;  // by fragment
  std::set<Ipv4> passed;
  for (const TableDump& table : inquiry.record.tables) {
    if (!timeline.settled(table.router, inquiry.end - timeline.known_limit(inquiry.end), inquiry.end))
      continue;
    const TableDump& first =
        *firsts.try_emplace(timeline.fragment(table.router, inquiry.end), &table).first->second;
    if (&first != &table && timeline.bound(first.router, table.router, inquiry.end))
      compare(inquiry, first, table, passed);
  }
  for (const Hold* hold : inquiry.ledger.all_holds()) {
    if (inquiry.said.covers(hold->address)) check_location(inquiry, *hold);
  }
}

}  // namespace tidemesh::lab
