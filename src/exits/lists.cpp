#include "exits/lists.hpp"

#include <utility>

#include "base/chore.hpp"

namespace tidemesh::exits {
namespace {

using table::ExitList;

// The flood has taken a location to every router by then.
constexpr Duration kSpread = 5s;
// And a merge has, after which the borders have said what the list lacks.
constexpr Duration kMerge = 10s;
// A chore may come a second after the wait.
constexpr Duration kLongestSplit = kWaitForExit + 1s;
// Daemons that restart together are ready within so long of each other.
constexpr Duration kStagger = 3s;
constexpr Duration kLongestBetweenAsks = 2min;
constexpr Duration kChoreEvery = 1s;
// Three clean hops. A phone may have gone so far, by routers whose locations have yet to come.
constexpr uint32_t kLeastWalk = 96;
// A kernel with no daemon does not hear where a phone has gone, and no probe shows what that costs it.
constexpr Duration kTrustedAfterRoam = 9s;
// The other places are kept for borders that faults make necessary.
constexpr size_t kMostByChoice = 3;

}  // namespace

Lists::Lists(Context& context, table::Table& table, mesh::Mesh& mesh, Outlook& outlook, Balancer& balancer,
             Ipv4 outbound)
    : context_(context),
      table_(table),
      mesh_(mesh),
      outlook_(outlook),
      borders_(outlook.borders()),
      balancer_(balancer),
      tables_(context.host.exit_tables()) {
  // No location keeps the router's own list through a restart.
  guests_[outbound].doubt.until = kNever;
  outlook.on_change = [this](const Outlook::Changed& changed) {
    if (replan_for(changed)) on_exit_changed();
  };
  balancer.on_change = [this] { replan_for(std::nullopt); };
}

std::optional<Mac> Lists::phone_at(Ipv4 address) const {
  const auto found = guests_.find(address);
  return found != guests_.end() ? std::optional(found->second.phone) : std::nullopt;
}

const ExitPlan* Lists::plan_of(Ipv4 address) const {
  const auto found = guests_.find(address);
  return found != guests_.end() ? &found->second.plan : nullptr;
}

Lists::Listed* Lists::find(Guest& guest, Name name) {
  const auto found = std::ranges::find(guest.list, name, &Listed::name);
  return found != guest.list.end() ? &*found : nullptr;
}

std::vector<ExitId> Lists::borders_of(const Listed& listed) const {
  std::vector<ExitId> named;
  for (const mesh::Borders::Entry& entry : borders_.all()) {
    if (ExitList::name_of(entry.exit) == listed.name) named.push_back(entry.exit);
  }
  return named;
}

bool Lists::is_live(const Guest& guest, const Listed& listed) const {
  return listed.name == ExitList::kEvery || std::ranges::any_of(borders_of(listed), [&](ExitId exit) {
           return (outlook_.live(exit, true) || outlook_.live(exit, false)) &&
                  trusted_until(guest, exit) > context_.now;
         });
}

void Lists::on_arrived(Ipv4 address, Mac phone, bool newcomer) {
  const Time now = context_.now;
  Guest& guest = guests_[address] = {.phone = phone, .came = now, .ask_at = now + kSpread};
  const table::Location last = table_.location(address);
  for (size_t place = 0; place < last.exits.size() && !last.retired && !newcomer; ++place) {
    const Listed listed{last.exits[place], now + kSpread - table_.age(last), now};
    // A router that has just started may be about to hear of it.
    if (listed.name == ExitList::kEvery || !borders_of(listed).empty() ||
        now < context_.started + kLongestSplit)
      guest.list.push_back(listed);
  }
  // Locations do not outlast a restart of every router in reach, and 0.5.1 has no lists at all.
  if (const auto served = served_before_.extract(address)) {
    for (const ExitId exit : served.mapped().value_or(std::vector<ExitId>{})) add(guest, exit, true);
    if (!served.mapped() && guest.list.empty()) guest.blind_until = now + kStagger;
  }
  if (!newcomer) guest.doubt = doubt_about(guest, last);
  // Hints from an earlier visit must not pass for this one's.
  const auto revision = static_cast<uint32_t>(mix(mix(context_.id.value) + ++arrivals_));
  // No plan equals this one, so even one with no border reaches the kernel.
  guest.plan.fill({.listed = 0, .revision = revision});
  replan(address, guest);
}

// Its last router may have had to use a border before it could list it, if it lost the listed ones. Or the
// phone has been beyond a split, by a border that is back.
Lists::Doubt Lists::doubt_about(const Guest& guest, const table::Location& last) const {
  const Time lately = context_.now - kMerge;
  const auto has_changed = [&](const Listed& listed) {
    return std::ranges::any_of(borders_of(listed),
                               [&](ExitId exit) { return outlook_.changed_at(exit) > lately; });
  };
  const bool homeless = !known_home(guest, true) || (borders_.best(false) && !known_home(guest, false)) ||
                        std::ranges::any_of(guest.list, has_changed);
  if (!homeless && outlook_.changed_at() <= lately) return {};
  Doubt doubt{.until = context_.now + kMerge, .changed_since = homeless ? Time::min() : lately};
  // That router took its nearest, which is at most the way there and back further than this one's.
  if (!guest.list.empty() && last.known())
    doubt.further = 2 * std::max(mesh_.metric(last.anchor), kLeastWalk);
  return doubt;
}

void Lists::on_restarted(const Preserved& last) {
  const bool can_say = tables_.last_borders({}).has_value();
  for (const auto& [address, phone] : last.delivered)
    served_before_[address] = can_say ? tables_.last_borders(address) : std::nullopt;
}

void Lists::on_withdrawn(Ipv4 address) {
  guests_.erase(address);
  tables_.set_plan(address, std::nullopt);
  on_departure();
}

ExitList Lists::publish(Ipv4 address) {
  Guest& guest = guests_.at(address);
  ExitList published;
  for (Listed& listed : guest.list) {
    published.push_back(listed.name);
    if (listed.spread_at != kNever) continue;
    listed.spread_at = context_.now + kSpread;
    guest.replan_at = std::min(guest.replan_at, listed.spread_at);
  }
  return published;
}

// One that is `needed` takes the place of one that is lost: for good if possible, or else the latest, which
// has the youngest flows. If that returns with flows, it says so.
bool Lists::add(Guest& guest, ExitId exit, bool needed) {
  if (Listed* listed = find(guest, ExitList::name_of(exit))) {
    listed->only_opens = listed->only_opens && !needed;
    return true;
  }
  const auto live = [&](const Listed& listed) { return is_live(guest, listed); };
  if (!needed && (guest.list.size() >= ExitList::kMost - 1 ||
                  std::cmp_greater_equal(std::ranges::count_if(guest.list, live), kMostByChoice)))
    return false;
  if (guest.list.size() == ExitList::kMost) {
    const auto lost = std::ranges::min_element(guest.list, {}, [&](const Listed& listed) {
      Time lost_at = listed.name == ExitList::kEvery ? kNever : context_.now - kLongestSplit;
      for (const ExitId each : borders_of(listed)) lost_at = std::max(lost_at, outlook_.stopped_at(each));
      return std::tuple(lost_at == kNever, lost_at > context_.now - kLongestSplit,
                        guest.list.data() - &listed);
    });
    if (live(*lost)) return false;
    guest.list.erase(lost);
  }
  const bool is_router = guest.doubt.until == kNever;
  guest.list.push_back({ExitList::name_of(exit), is_router ? Time::min() : kNever, context_.now, !needed});
  guest.ask_at = std::min(guest.ask_at, context_.now + kSpread);
  return true;
}

// The nearest fit border that the phone's next router would know of. A datagram flow that began by any other
// would begin again there.
std::optional<ExitId> Lists::known_home(const Guest& guest, bool v4) const {
  std::optional<ExitId> home;
  const auto distance = [&](ExitId exit) {
    return std::pair(exit != borders_.best(v4), mesh_.metric(borders_.find(exit)->anchor.value()));
  };
  for (const Listed& listed : guest.list) {
    if (&listed != &guest.list.front() && listed.spread_at > context_.now) continue;
    for (const ExitId exit : borders_of(listed)) {
      if (outlook_.welcomes(exit, v4) && (!home || distance(exit) < distance(*home))) home = exit;
    }
  }
  return home;
}

// Lists the borders that are to take its new flows.
Lists::Choice Lists::choose(Ipv4 address, Guest& guest, bool v4) {
  const std::optional<ExitId> best = outlook_.best(v4);
  if (!best) return {};
  const ExitId home = known_home(guest, v4).value_or(*best);
  add(guest, home, true);
  // A connection whose exit is not listed only waits until that says so.
  const ExitId drawn = best == borders_.best(v4) ? balancer_.draw(address, v4).value_or(*best) : *best;
  return {home, add(guest, drawn, false) ? drawn : home};
}

// The nearest first.
std::vector<ExitId> Lists::may_be_missing(const Doubt& doubt, bool v4) const {
  std::vector<std::pair<uint32_t, ExitId>> nearest;
  for (const mesh::Borders::Entry& entry : borders_.all()) {
    if (outlook_.keeps_flows(entry.exit, v4))
      nearest.emplace_back(mesh_.metric(entry.anchor.value()), entry.exit);
  }
  std::ranges::sort(nearest);
  std::vector<ExitId> missing;
  for (const auto& [metric, exit] : nearest) {
    if (metric - nearest.front().first <= doubt.further && outlook_.changed_at(exit) >= doubt.changed_since)
      missing.push_back(exit);
  }
  return missing;
}

Time Lists::trusted_until(const Guest& guest, ExitId exit) const {
  const Time stopped = outlook_.stopped_at(exit);
  return stopped < guest.came && !borders_.find(exit)->anchor ? stopped + kTrustedAfterRoam : kNever;
}

Prospect Lists::prospect_of(const Guest& guest, Choice choice, bool v4) const {
  const Time now = context_.now;
  const bool in_doubt = guest.doubt.until > now;
  Prospect prospect{.home = choice.home,
                    .opens = choice.opens,
                    .relay = outlook_.relay(v4),
                    .lowest = outlook_.border_after({}, v4),
                    .alone = outlook_.alone()};
  for (const Listed& listed : guest.list) {
    prospect.lists_every_border |= listed.name == ExitList::kEvery;
    for (const ExitId exit : borders_of(listed)) {
      if (trusted_until(guest, exit) <= now) continue;
      if (outlook_.live(exit, v4))
        (outlook_.keeps_flows(exit, v4) ? prospect.attended : prospect.unattended).push_back(exit);
      // A hint for one that was silent as the phone came is from an earlier visit, and its flow has moved.
      if (outlook_.awaited_until(exit, v4) > now && outlook_.silent_since(exit) > guest.came)
        prospect.awaited.push_back(exit);
      if (exit == choice.opens)
        prospect.opens_has_no_datagrams = listed.only_opens && listed.spread_at > now && !in_doubt;
    }
  }
  if (guest.blind_until > now && outlook_.translated(v4) && !outlook_.alone()) {
    for (const auto& [exit, saved] : borders_.remembered()) {
      if (!outlook_.keeps_flows(exit, v4)) prospect.starting.push_back(exit);
    }
  }
  if (in_doubt || !prospect.starting.empty()) prospect.unlisted = may_be_missing(guest.doubt, v4);
  return prospect;
}

void Lists::replan(Ipv4 address, Guest& guest) {
  const Time now = context_.now;
  ExitPlan plan;
  guest.replan_at = kNever;
  // With no border in sight, its packets may have left by a default route's trail.
  const bool unsteered = !outlook_.best(true) && !outlook_.best(false);
  if (std::exchange(guest.unsteered, unsteered) && !unsteered && guest.doubt.until <= now)
    guest.doubt = {.until = now + kSpread, .further = 2 * kLeastWalk};
  // A border that it stands for would have said so again by now.
  if (const Listed* every = find(guest, ExitList::kEvery)) {
    guest.replan_at = every->chosen + kLongestSplit;
    if (guest.replan_at <= now) guest.list.erase(guest.list.begin() + (every - guest.list.data()));
  }
  const bool has_ipv6 = context_.settings.pool.ipv6.has_value();
  const Choice in_ipv4 = choose(address, guest, true);
  const Choice in_ipv6 = has_ipv6 ? choose(address, guest, false) : Choice{};
  for (const bool v4 : {true, false}) {
    if (!v4 && !has_ipv6) continue;
    const Prospect prospect = prospect_of(guest, v4 ? in_ipv4 : in_ipv6, v4);
    for (const ExitId exit : prospect.attended) outlook_.watch(exit);
    for (const ExitId exit : prospect.unattended) {
      outlook_.watch(exit);
      guest.replan_at = std::min(guest.replan_at, trusted_until(guest, exit));
    }
    for (const ExitId exit : prospect.awaited)
      guest.replan_at = std::min(guest.replan_at, outlook_.awaited_until(exit, v4));
    const Stops& last = guest.plan.at(v4 ? 1 : 0);
    Stops& stops = plan.at(v4 ? 1 : 0) = plan_tour(prospect);
    // A border that is new among the listed stops may have a flow that has moved.
    const auto was_listed = [&](ExitId exit) {
      return std::ranges::count(std::span(last.borders.data(), std::min(last.listed, last.borders.size())),
                                exit) != 0;
    };
    const std::span listed(stops.borders.data(), std::min(stops.listed, stops.borders.size()));
    const bool same =
        stops.onward ? last.onward && outlook_.changed_at() < now : std::ranges::all_of(listed, was_listed);
    stops.revision = last.revision + (same ? 0 : 1);
    if (last.borders.empty()) continue;
    for (const ExitId exit : {last.borders.front(), last.opens.value()}) {
      if (Listed* was_chosen = find(guest, ExitList::name_of(exit))) was_chosen->chosen = now;
    }
  }
  for (const Time until : {guest.doubt.until, guest.blind_until}) {
    if (until > now) guest.replan_at = std::min(guest.replan_at, until);
  }
  for (const Listed& listed : guest.list) {
    if (listed.spread_at > now) guest.replan_at = std::min(guest.replan_at, listed.spread_at);
  }
  if (std::exchange(guest.plan, plan) != plan) tables_.set_plan(address, plan);
}

// Most routers have no phone that a lost border concerns.
bool Lists::replan_for(const Outlook::Changed& changed) {
  const auto has_changed = [&](const Listed& listed) {
    return !changed || listed.name == ExitList::kEvery ||
           std::ranges::count(*changed, listed.name, ExitList::name_of) != 0;
  };
  bool any_listed = false;
  for (auto& [address, guest] : guests_) {
    const bool listed = !changed || std::ranges::any_of(guest.list, has_changed);
    any_listed = any_listed || listed;
    // Its plan may still have the extra stops of a doubt that is over.
    const auto has_extras = [](const Stops& stops) { return stops.borders.size() > stops.listed; };
    if (listed || std::max(guest.doubt.until, guest.blind_until) > context_.now ||
        std::ranges::any_of(guest.plan, has_extras))
      replan(address, guest);
  }
  return any_listed;
}

// The location is the same sighting, so it outbids no roam.
void Lists::on_message(RouterId from, const Unlisted& report) {
  const ExitId exit = from.hardware();
  if (borders_.find(exit) == nullptr) return;
  for (const Ipv4 address : report.phones) {
    const auto found = guests_.find(address);
    if (found == guests_.end() || !context_.settings.pool.leasable(address)) continue;
    Guest& guest = found->second;
    const Name name = add(guest, exit, true) ? ExitList::name_of(exit) : ExitList::kEvery;
    if (name == ExitList::kEvery) {
      Listed* every = find(guest, name);
      *(every != nullptr ? every : &guest.list.back()) = {name, Time::min(), context_.now};
    }
    replan(address, guest);
    const table::Location location = table_.location(address);
    if (!location.known() || location.anchor != kSelf || location.exits.has(name)) continue;
    context_.count("exits.lists_republished");
    table_.publish_location(address, location.version, context_.settings.lease, location.phone,
                            publish(address));
  }
}

// A list with a border too many is still right, so the others hear of this with the next location.
void Lists::on_message(RouterId from, const Idle& answer) {
  const Time asked = context_.started + answer.asked;
  for (const Ipv4 address : answer.phones) {
    const auto found = guests_.find(address);
    if (found == guests_.end()) continue;
    Guest& guest = found->second;
    replan(address, guest);
    const Listed* listed = find(guest, ExitList::name_of(from.hardware()));
    if (listed == nullptr || listed->chosen > asked - kSpread) continue;
    guest.list.erase(guest.list.begin() + (listed - guest.list.data()));
    replan(address, guest);
  }
}

void Lists::poll() {
  if (!take_chore(context_.now, chore_at_, kChoreEvery)) return;
  served_before_.clear();
  for (auto& [address, guest] : guests_) {
    if (guest.replan_at <= context_.now) replan(address, guest);
  }
  ask_idle_borders();
}

void Lists::ask_idle_borders() {
  const Time now = context_.now;
  std::map<ExitId, std::vector<Ipv4>> questions;
  for (auto& [address, guest] : guests_) {
    if (guest.list.size() < 2 || guest.ask_at > now) continue;
    guest.asked_after = std::clamp(2 * guest.asked_after, kSpread, kLongestBetweenAsks);
    guest.ask_at = now + guest.asked_after;
    replan(address, guest);
    for (const Listed& listed : guest.list) {
      const std::vector<ExitId> named = borders_of(listed);
      if (named.size() == 1 && listed.chosen <= now - kSpread) questions[named.front()].push_back(address);
    }
  }
  for (const auto& [exit, phones] : questions) {
    const std::optional<Anchor> border = borders_.find(exit)->anchor;
    if (!border) continue;
    in_runs(phones, kMostAddresses, [&](std::vector<Ipv4> some) {
      const AskIdle question{now - context_.started, std::move(some)};
      border == kSelf ? ask_self(question) : mesh_.send_routed(*border, encode(question));
    });
  }
}

}  // namespace tidemesh::exits
