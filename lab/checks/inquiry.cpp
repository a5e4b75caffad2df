#include "checks/inquiry.hpp"

#include <algorithm>
#include <set>

#include "checks/claims.hpp"

namespace tidemesh::lab {
namespace {

// The situations that a run counts, so that a scenario can insist on meeting its subject.
constexpr auto kSituations = std::to_array<std::string_view>({"roams",
                                                              "roams_probed",
                                                              "roams_over_2s",
                                                              "roams_moved_on",
                                                              "outages_excused",
                                                              "recalls",
                                                              "resets_excused",
                                                              "datagrams_strayed",
                                                              "connections_ended",
                                                              "new_leases",
                                                              "renewals",
                                                              "firm_acks",
                                                              "tentative_acks",
                                                              "promotions",
                                                              "small_fragment_acks",
                                                              "small_firm_renewals",
                                                              "unanswered",
                                                              "pool_full",
                                                              "addresses_reused",
                                                              "leases_survived",
                                                              "crossings",
                                                              "naks",
                                                              "deauths",
                                                              "releases",
                                                              "expiries",
                                                              "declines",
                                                              "duplicates",
                                                              "losers_refused",
                                                              "losers_renumbered",
                                                              "rediscovered",
                                                              "second_addresses",
                                                              "intruders",
                                                              "strays",
                                                              "slack_s",
                                                              "clones",
                                                              "merges",
                                                              "starts",
                                                              "problems",
                                                              "false_alarms",
                                                              "loops_from_roams",
                                                              "queue_drops"});

}  // namespace

Inquiry::Inquiry(const Scenario& given, const Record& observed)
    : scenario(given),
      record(observed),
      end(given.length + observed.tail),
      ledger(given, observed),
      timeline(given, [this](Duration t) { return ledger.leases_at(t); }),
      said(given, observed) {
  for (const std::string_view situation : kSituations) verdict.seen[situation] = 0;
  saw("slack_s", std::chrono::ceil<Seconds>(timeline.slack()).count());
  find_revocations();
}

// News of an earlier lease's end may come late, so each revocation counts from its first word.
void Inquiry::find_revocations() {
  std::set<std::tuple<Ipv4, PhoneIndex, uint32_t>> told;
  for (const TableEvent& event : record.table_events) {
    if (event.kind != EventKind::revoked || !told.emplace(event.address, event.phone, event.version).second)
      continue;
    for (const Hold* hold : ledger.holds_of(event.address)) {
      if (hold->phone == event.phone && hold->covers(event.t)) revocations_.emplace(hold, &event);
    }
  }
}

Duration Inquiry::machine_delay() const { return record.lag ? record.lag->max + record.lag->start : 0s; }

bool Inquiry::never_came(Check check, Duration t, Duration overdue, std::string_view what) {
  // Short enough for the tail to show it of a scenario's last step.
  constexpr Duration kMostLateness = 5s;
  // The simulator's runs are never void, so there the miss says it all.
  if (!record.lag || overdue <= kMostLateness + machine_delay()) return false;
  violate(check, t, "{}: no end, {:.1f} s after the deadline", what, to_seconds(overdue));
  return true;
}

std::string Inquiry::router(RouterIndex index) const {
  return index < scenario.routers.size() ? fmt::format("router {}", scenario.routers[index].id) : "no router";
}

std::string Inquiry::phone(PhoneIndex index) const {
  return index < scenario.phones.size() ? fmt::format("phone {}", scenario.phones[index].id) : "no phone";
}

std::string Inquiry::lease(const Hold& hold) const {
  return fmt::format("{} ({})", phone(hold.phone), to_string(hold.address));
}

std::span<const Path> Inquiry::paths(const Series& series) const {
  const auto index = static_cast<uint32_t>(&series - record.series.data());
  return {std::ranges::lower_bound(record.paths, index, {}, &Path::series),
          std::ranges::upper_bound(record.paths, index, {}, &Path::series)};
}

const Stay* Inquiry::served(PhoneIndex index, Duration from, Duration to) const {
  const Stay* stay = ledger.stay_at(index, to);
  const bool well = stay != nullptr && stay->begin <= from && !ledger.slept(index, from, to) &&
                    timeline.settled(stay->router, from, to) && timeline.disk_works(stay->router, from, to);
  return well ? stay : nullptr;
}

Duration Inquiry::answer_due(const Sight& request, Duration limit) const {
  const Duration due = timeline.has_run(request.router, request.t, limit);
  const Stay* stay = ledger.stay_at(request.phone, request.t);
  if (due > end || stay == nullptr || stay->end <= due || ledger.slept(request.phone, request.t, due))
    return kForever;
  const auto usable = [&](const Truth::Edge& edge) {
    return timeline.usable_sometime(edge.link, request.t, due);
  };
  // A link that has only just come up may not have been noticed.
  const auto saves = [&](const Truth::Edge& edge) {
    return timeline.usable_sometime(edge.link, due - limit / 2, due - 1s) &&
           timeline.disk_works(edge.to, request.t, due);
  };
  const auto edges = timeline.edges(request.router);
  const bool own_disk = timeline.disk_works(request.router, request.t, due);
  const auto stands_in = [&](const Truth::Edge& edge) {
    return saves(edge) && timeline.usable_throughout(edge.link, request.t, due);
  };
  const auto answers = [&](const Truth::Edge& edge) {
    return timeline.usable_throughout(edge.link, request.t, due);
  };
  const auto renews = [&](Duration t) {
    const Hold* hold = ledger.hold_at(request.phone, t);
    return hold != nullptr && hold->address == request.address && knows(*this, request.router, *hold, t) &&
           (!may_lose(*this, *hold, request.router, t) ||
            winner(request.router, hold->address, t) == hold->phone);
  };
  // A new lease needs its router's disk and a neighbour's, and a renewal only one of them.
  const bool can_save =
      (own_disk && (std::ranges::none_of(edges, usable) || std::ranges::any_of(edges, saves))) ||
      ((own_disk ? std::ranges::any_of(edges, answers) : std::ranges::any_of(edges, stands_in)) &&
       renews(request.t) && renews(due));
  return can_save ? due : kForever;
}

bool Inquiry::has_quorum(RouterIndex index, Duration from, Duration to) const {
  const Duration lately = from - timeline.reach_limit(from);
  size_t sure = 0;
  for (RouterIndex other = 0; other < scenario.routers.size() && sure < kQuorum; ++other)
    sure += timeline.steady(index, other, from, to);
  return sure == kQuorum && !timeline.hit_near(index, kQuorum, lately, to);
}

bool Inquiry::belongs(Ipv4 address, RouterIndex index) const {
  return scenario.pool_of(index).contains(Prefix::of(address, 32));
}

const TableEvent* Inquiry::revocation(const Hold& hold) const {
  const auto found = revocations_.find(&hold);
  return found == revocations_.end() ? nullptr : found->second;
}

bool Inquiry::in_force(const Hold& hold, Duration t) const {
  const TableEvent* revoked = revocation(hold);
  return hold.covers(t) && (revoked == nullptr || t < revoked->t);
}

bool Inquiry::contested(const Hold& hold, Duration t) const {
  return std::ranges::any_of(ledger.rivals(hold), [t](const Hold* rival) { return rival->begin() <= t; });
}

PhoneIndex Inquiry::winner(RouterIndex index, Ipv4 address, Duration t) const {
  PhoneIndex named = kNone;
  for (const TableEvent* event : said.about(address, index)) {
    if (event->kind == EventKind::conflict && event->t <= t && t < timeline.next_kill(index, event->t))
      named = event->phone;
  }
  return named;
}

}  // namespace tidemesh::lab
