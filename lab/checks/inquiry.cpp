#include "checks/inquiry.hpp"

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr Duration kJustMissed = 300ms;

// The situations that a run counts, so that a scenario can insist on meeting its subject.
constexpr auto kSituations = std::to_array<std::string_view>({"roams",
                                                              "roams_probed",
                                                              "roams_over_2s",
                                                              "roams_moved_on",
                                                              "outages_excused",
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
                                                              "revocations_waited",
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

bool Inquiry::could_grant(RouterIndex index, Duration from, Duration to) const {
  const auto usable = [&](const Truth::Edge& edge) { return timeline.usable_sometime(edge.link, from, to); };
  const auto saves = [&](const Truth::Edge& edge) {
    return usable(edge) && timeline.disk_works(edge.to, from, to);
  };
  const auto edges = timeline.edges(index);
  return !timeline.hit_near(index, 1, from, to) &&
         (std::ranges::none_of(edges, usable) || std::ranges::any_of(edges, saves));
}

bool Inquiry::belongs(Ipv4 address, RouterIndex index) const {
  return scenario.pool_of(index).contains(Prefix::of(address, 32));
}

bool Inquiry::recalled(const TableEvent& origin) const {
  const Spell* life = timeline.spell_at(origin.router, origin.t);
  return life != nullptr && life->booted != kLongAgo &&
         said.ready(origin.router, life->booted, origin.t) == kLost;
}

bool Inquiry::beaten(const Hold& hold, Duration t) const {
  const auto names = [&](const TableEvent& event) {
    return event.kind == EventKind::conflict && event.other == hold.phone && event.t <= t;
  };
  return contested(hold, t) && (!said.given() || said.first(hold.address, names) != nullptr);
}

bool Inquiry::contested(const Hold& hold, Duration t) const {
  const auto rivals = ledger.rivals(hold);
  if (std::ranges::any_of(rivals, [t](const Hold* rival) { return rival->begin() <= t; })) return true;
  // No other phone believed in its claim, but routers could not always know that. They must have said so.
  const PhoneIndex self = ledger.identity(hold.phone);
  return said.first(hold.address, [&](const TableEvent& event) {
    if (event.kind != EventKind::conflict || event.t > t || (event.phone != self && event.other != self)) {
      return false;
    }
    const PhoneIndex rival = event.phone == self ? event.other : event.phone;
    if (rival >= scenario.phones.size()) return false;
    // A lease that it gave up, or a claim made for it across a split, may still have been running.
    const auto lingers = [&](const Hold* other) {
      const Duration known = other->end + kKnownLimit;
      if (other->ending != nullptr && other->ending->saw == Saw::released && known < event.t &&
          timeline.together(other->ending->router, event.router, other->end - kMergeLimit, event.t)) {
        return false;
      }
      return ledger.identity(other->phone) == rival && other->begin() <= t && event.t > other->begin() &&
             hold.begin() < expiry_of(*other->acks.back()) + ledger.tentative_length() + kMergeLimit;
    };
    // A lease that its phone never heard of may win only if the phone left just as it was acknowledged.
    const auto missed_it = [&](const Sight* left) {
      const auto granted = [&](const TableEvent* made) {
        return made->kind == EventKind::lease && made->phone == rival &&
               std::chrono::abs(made->t - left->t) < kJustMissed;
      };
      return event.phone == self || std::ranges::any_of(said.about(hold.address, left->router), granted);
    };
    // Another pool with the same IPv6 prefix gives out the same subnets.
    const auto foreign = [&](const Hold& other) {
      return scenario.ipv6 && !belongs(hold.address, other.acks.front()->router) && other.covers(event.t);
    };
    return std::ranges::any_of(ledger.holds_of(hold.address), lingers) ||
           std::ranges::any_of(ledger.holds(rival), foreign) ||
           std::ranges::any_of(ledger.unanswered(rival, event.t), missed_it) || ledger.cloned(rival, t);
  }) != nullptr;
}

}  // namespace tidemesh::lab
