#include "roaming/contests.hpp"

#include <utility>

namespace tidemesh::roaming {
namespace {

constexpr size_t kMaxClones = 256;
// Between questions. A phone that is awake has answered a probe by the first, and needs none.
constexpr Duration kInterval = 300ms;
// A phone that has ignored its probes for this long is asleep or gone.
constexpr Duration kQuiet = 3 * kInterval;
// A location's age is in whole seconds, so this is between one and two.
constexpr Seconds kRouteLag = 2s;

}  // namespace

void Contests::open(Mac phone, Ipv4 address, table::Stamp beaten, bool yielding) {
  const Key key{phone, address};
  const auto [entry, first] = contests_.try_emplace(key);
  Contest& contest = entry->second;
  if (!first && (contest.yielding || !yielding)) return;
  contest.opened = context_.now;
  contest.beaten = beaten;
  contest.yielding = yielding;
  context_.after(contest.timer, yielding ? 0s : kInterval, [=, this] { pursue(key); });
}

void Contests::close(Mac phone) {
  contests_.erase(contests_.lower_bound({phone, {}}), contests_.upper_bound({phone, {UINT32_MAX}}));
}

std::vector<Mac> Contests::contenders(Ipv4 address) const {
  std::vector<Mac> phones;
  for (const auto& [key, contest] : contests_) {
    if (key.second == address) phones.push_back(key.first);
  }
  return phones;
}

bool Contests::yielding(Mac phone, Ipv4 address) const {
  const auto found = contests_.find({phone, address});
  return found != contests_.end() && found->second.yielding;
}

void Contests::on_arrival(Mac phone) {
  for (auto it = contests_.lower_bound({phone, {}}); it != contests_.end() && it->first.first == phone; ++it)
    it->second.yielding = it->second.clone;
}

// The other router that has the address's location, if it is in reach. It may have started again since.
std::optional<Anchor> Contests::answers_for(Ipv4 address) const {
  const table::Location location = table_.location(address);
  if (!location.known() || location.anchor == kSelf) return std::nullopt;
  if (mesh_.next_hop(location.anchor)) return location.anchor;
  const uint32_t hardware = mesh_.id_of(location.anchor).hardware();
  const auto running = in_reach_.lower_bound(RouterId::first_of(hardware));
  return running != in_reach_.end() && running->hardware() == hardware ? mesh_.find(*running) : std::nullopt;
}

void Contests::on_next_hop_changed(Anchor anchor) {
  if (mesh_.next_hop(anchor)) {
    in_reach_.insert(mesh_.id_of(anchor));
  } else {
    in_reach_.erase(mesh_.id_of(anchor));
  }
}

void Contests::ask(Mac phone, Ipv4 address, bool clone) {
  const auto other = answers_for(address);
  if (!other) return;
  const bool on_credit = table_.standing(phone, address).unclaimed();
  const bool awake = stations_.heard(phone) > context_.now - kQuiet;
  mesh_.send_routed(
      *other, encode(AskHosting{address, phone, on_credit, clone, awake, context_.now - context_.started}));
}

void Contests::pursue(Key key) {
  const auto [phone, address] = key;
  Contest& contest = contests_.at(key);
  const table::Location location = table_.location(address);
  const auto answerable = answers_for(address);
  // Word that a location has lost can come before the winner itself.
  const bool winner_on_its_way = contest.beaten > location.version && context_.now < contest.opened + kQuiet;
  // At a merge, a location can come before the route to its router.
  const bool route_on_its_way =
      location.known() && location.anchor != kSelf && table_.age(location) < kRouteLag;
  if (!answerable && !winner_on_its_way && !route_on_its_way) {
    contests_.erase(key);
    return stations_.on_contest_won(phone, address, true);
  }
  stations_.probe_once(phone, address);
  ask(phone, address, contest.clone);
  contest.asked = context_.now;
  // The path's timer also measures exchanges that wait for disks and quorums, and this one waits for nothing.
  const Duration timeout =
      answerable
          ? RoundTrip::backed_off(std::min(mesh_.timeout(*answerable, 0), 2 * kInterval), contest.attempts++)
          : kInterval;
  // A phone that has given way has no route until an answer comes.
  context_.after(contest.timer, contest.yielding ? std::min(timeout, kQuiet) : timeout,
                 [=, this] { pursue(key); });
}

void Contests::on_message(RouterId from, const AskHosting& ask) {
  if (!context_.settings.pool.leasable(ask.address)) return;
  const auto heard = stations_.heard(ask.phone);
  // The asker will hear where the route has gone.
  const table::Location location = table_.location(ask.address);
  if (!heard && !(location.known() && mesh_.id_of(location.anchor).hardware() == context_.id.hardware()))
    return;
  const auto guest = stations_.on_credit(ask.address);
  Hosting answer{ask.address, ask.phone, ask.on_credit && guest && guest != ask.phone};
  answer.asked = ask.asked;
  if (answer.shared && ask.awake) stations_.on_credit_shared(*guest, ask.address);
  if (heard) {
    answer.silence = context_.now - std::max(*heard, context_.now - kLongestLease);
    answer.stay = context_.now - std::max(stations_.came(ask.phone), context_.now - kLongestLease);
    stations_.probe_once(ask.phone, ask.address);
    if (ask.clone) report_clone(ask.phone, ask.address, from);
  }
  mesh_.send_routed(from, encode(answer));
}

void Contests::on_message(RouterId from, const Hosting& hosting) {
  auto here = stations_.heard(hosting.phone);
  if (!here || !context_.settings.pool.leasable(hosting.address)) return;
  if (hosting.shared) stations_.on_credit_shared(hosting.phone, hosting.address);
  const auto found = contests_.find({hosting.phone, hosting.address});
  if (found == contests_.end() || answers_for(hosting.address) != mesh_.find(from)) return;
  Contest& contest = found->second;
  contest.attempts = 0;
  // The answer may have been given at any time in the round trip.
  const Duration round_trip = context_.now - context_.started - hosting.asked;
  const Time answered = context_.now - round_trip / 2;
  const Time there = hosting.silence ? answered - *hosting.silence : Time::min();
  // A phone is often heard just before it moves, and a list's time may be early.
  if (hosting.silence && there < contest.opened && context_.now - hosting.stay < *here) {
    stations_.on_came_from_elsewhere(hosting.phone, there);
    here = stations_.heard(hosting.phone);
  }
  const bool ignored = there + kInterval / 2 + round_trip < std::exchange(contest.probed, answered);
  // The first probes come faster than a phone that saves power answers.
  const bool had_time = answered >= contest.opened + kInterval;
  contest.ignored = ignored && had_time ? std::min(contest.ignored + 1, 2) : 0;
  // A phone that has gone quiet here is no clone to give way for, so the later sighting counts again.
  const bool holds_back = contest.yielding && *here >= contest.asked - kQuiet;
  const bool won =
      !hosting.silence ? !hosting.shared : *here > there && (!holds_back || contest.ignored == 2);
  // A clone that is only asleep would take the route again when it woke, so it is not given up.
  // A router that only lists it waits for one access point to drop it, unless it is awake at the other.
  const bool unheard =
      hosting.silence >= kLongestLease ||
      ((*here == Time::min() || stations_.only_listed(hosting.phone)) && there < contest.opened);
  const bool lost = !won && !unheard && !contest.clone && !holds_back;
  if (won || lost) {
    contests_.erase(found);
    // Only another station is there. That shows nothing of where the phone is, and it may yet get the lease.
    if (lost && !hosting.silence) return;
    return won ? stations_.on_contest_won(hosting.phone, hosting.address, false)
               : stations_.on_contest_lost(hosting.phone);
  }
  // A clone must be proved before its next arrival, which would end the yielding.
  const bool proving = contest.yielding && !contest.clone && context_.now < contest.opened + kInterval;
  context_.after(contest.timer,
                 unheard   ? 2 * kQuiet
                 : proving ? kInterval / 16
                           : kInterval,
                 [this, key = found->first] { pursue(key); });
  // Heard in both places, with no arrival here: one phone cannot do that.
  if (std::min(*here, there) > (contest.clone ? contest.asked - kQuiet - round_trip : contest.opened)) {
    contest.clone = true;
    report_clone(hosting.phone, hosting.address, from);
  }
}

void Contests::report_clone(Mac phone, Ipv4 address, RouterId other) {
  if (clones_.size() == kMaxClones && !clones_.contains(phone))
    clones_.erase(std::ranges::min_element(clones_, {}, [](const auto& entry) { return entry.second.last; }));
  const auto [entry, first] = clones_.try_emplace(phone, Clone{address, context_.now, context_.now});
  const bool again = context_.now - std::exchange(entry->second.last, context_.now) > 2 * kQuiet;
  const bool renumbered = std::exchange(entry->second.address, address) != address;
  if (!first && !again && !renumbered) return;
  context_.count("clones");
  context_.host.report({.kind = EventKind::clone, .address = address, .phone = phone, .router = other});
}

std::vector<ConflictView> Contests::clones() const {
  std::vector<ConflictView> views;
  views.reserve(clones_.size());
  for (const auto& [phone, clone] : clones_) {
    views.push_back({.kind = ConflictView::Kind::clone,
                     .address = clone.address,
                     .winner = phone,
                     .loser = phone,
                     .settled = context_.now - clone.last > 2 * kQuiet,
                     .age = std::chrono::floor<Seconds>(context_.now - clone.since)});
  }
  return views;
}

}  // namespace tidemesh::roaming
