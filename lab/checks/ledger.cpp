#include "checks/ledger.hpp"

#include <algorithm>

namespace tidemesh::lab {
namespace {

constexpr Duration kRounded = 2s;  // by the routers that pass a lease on

// The item whose time includes `t`, or null.
template <typename Item>
const Item* covering(std::span<const Item> items, Duration t, auto begin) {
  const auto item = std::ranges::upper_bound(items, t, {}, &Item::end);
  return item != items.end() && std::invoke(begin, *item) <= t ? &*item : nullptr;
}

}  // namespace

const Sight& Hold::ack_at(Duration t) const {
  const auto after = std::ranges::upper_bound(acks, t, {}, &Sight::t);
  return after == acks.begin() ? *acks.front() : **std::prev(after);
}

Ledger::Ledger(const Scenario& scenario, const Record& record)
    : scenario_(scenario),
      tentative_(std::min<Seconds>(120s, scenario.lease / 2)),
      phones_(scenario.phones.size()) {
  for (const Step& step : scenario.steps) take_step(step);
  for (const Sight& sight : record.sights) {
    Phone& phone = phones_[sight.phone];
    phone.sights.push_back(&sight);
    take_place(phone, sight);
    take_lease(phone, sight);
    take_bid(phone, sight);
    if (sight.address == Ipv4{}) continue;
    auto& users = users_[sight.address.value];
    if (std::ranges::count(users, sight.phone) == 0) users.push_back(sight.phone);
  }
  for (Phone& phone : phones_) {
    for (const Hold& hold : phone.holds) {
      all_.push_back(&hold);
      find_still_firm(hold, record);
      holds_[hold.address.value].push_back(&hold);
      if (!hold.ended_by(Saw::nak)) continue;
      for (Bid& bid : phone.bids) {
        if (std::ranges::count(hold.acks, bid.sight) > 0) bid.ending = hold.ending;
      }
    }
  }
}

bool Ledger::faulty(RouterIndex router, Duration from, Duration to) const {
  bool found = false;
  for (const Step& step : scenario_.steps) {
    if (step.verb == Verb::disk && step.t <= to && std::ranges::count(step.routers, router) > 0)
      found = step.disk != Disk::ok || (found && step.t > from);
  }
  return found;
}

bool Ledger::lacked_a_disk(const Sight& ack) const {
  if (ack.t - ack.asked < 1s) return false;
  if (faulty(ack.router, ack.asked, ack.t)) return true;
  bool failed = false;
  for (LinkIndex link = 0; link < scenario_.links.size(); ++link) {
    const LinkSpec& spec = scenario_.links[link];
    if (std::ranges::count(spec.ends, ack.router) == 0) continue;
    const RouterIndex neighbour = spec.ends[spec.ends[0] == ack.router];
    const auto disturbs = [&](const Step& step) {
      return step.t <= ack.t && step.verb != Verb::disk &&
             (std::ranges::count(step.routers, neighbour) > 0 ||
              std::ranges::count(step.links, link, &LinkChange::link) > 0);
    };
    if (faulty(neighbour, ack.asked, ack.t)) {
      failed = true;
    } else if (spec.up && std::ranges::none_of(scenario_.steps, disturbs)) {
      return false;
    }
  }
  return failed;
}

// A firm claim that only one disk has is told for as long as a tentative one, so the router's word must show
// it. A reconnection that waits for a disk is told what a firm ACK had left, or at most that length if a
// start or a failed disk has put that in doubt.
void Ledger::find_still_firm(const Hold& hold, const Record& record) {
  for (size_t i = 0; i < hold.acks.size(); ++i) {
    const Sight& ack = *hold.acks[i];
    const auto wrote = [&](bool firm) {
      return std::ranges::any_of(record.table_events, [&](const TableEvent& event) {
        return event.kind == EventKind::lease && event.firm == firm && !event.recalled &&
               event.router == ack.router && event.address == ack.address &&
               event.phone == identity(ack.phone) && ack.asked <= event.t && event.t <= ack.t;
      });
    };
    const bool was_firm = i > 0 && firm(*hold.acks[i - 1]);
    if (Seconds(ack.lease_s) == tentative_ && lacked_a_disk(ack) &&
        (wrote(true) || (was_firm && !wrote(false))))
      still_firm_.insert(&ack);
    if (ack.asking != Asking::reboot || ack.t - ack.asked < 1s || Seconds(ack.lease_s) > tentative_ ||
        !was_firm)
      continue;
    const std::span earlier(hold.acks.data(), i);
    const auto had_left = [&](const Sight* old) {
      const Duration lapses = ack.t + Seconds(ack.lease_s);
      return firm(*old) && expiry_of(*old) - kRounded <= lapses &&
             expiry_of(ack) <= old->t + Seconds(old->lease_s) + kRounded;
    };
    const Sight& whole = **std::find_if(earlier.rbegin(), std::prev(earlier.rend()),
                                        [&](const Sight* old) { return firm(*old) && !cut_short(*old); });
    const auto casts_doubt = [&](const Step& step) {
      // A router whose disk has failed cannot tell whether a renewal is on a second.
      const auto fails = [&](RouterIndex router) { return faulty(router, whole.asked, ack.t); };
      if (step.verb == Verb::disk) return std::ranges::any_of(step.routers, fails);
      return step.verb == Verb::start && step.t < ack.t &&
             (whole.t < step.t || std::ranges::count(step.routers, ack.router) > 0);
    };
    if ((std::ranges::any_of(scenario_.steps, casts_doubt) || std::ranges::any_of(earlier, had_left)) &&
        !wrote(false))
      still_firm_.insert(&ack);
  }
}

void Ledger::take_step(const Step& step) {
  if (step.verb == Verb::sleep) {
    auto& naps = phones_[step.phone].naps;
    // A phone wakes when its latest step says, even if an earlier one said later.
    if (!naps.empty()) naps.back().second = std::min(naps.back().second, step.t);
    naps.emplace_back(step.t, step.t + step.length);
  }
  if (step.verb == Verb::join && identity(step.phone) != step.phone) {
    Duration& cloned = phones_[identity(step.phone)].cloned;
    cloned = std::min(cloned, step.t);
  }
}

void Ledger::take_place(Phone& phone, const Sight& sight) const {
  const bool moves = sight.saw == Saw::associated || sight.saw == Saw::left || sight.saw == Saw::deauth;
  if (moves && !phone.stays.empty()) phone.stays.back().end = std::min(phone.stays.back().end, sight.t);
  if (sight.saw == Saw::associated) {
    const bool roamed = sight.step != kNone && scenario_.steps[sight.step].verb == Verb::roam;
    phone.stays.push_back({sight.router, sight.t, kLost, roamed, sight.unreported});
  }
  const auto in_use = [&] { return !phone.uses.empty() && phone.uses.back().end == kLost; };
  if (in_use() && (moves || sight.waiting)) phone.uses.back().end = sight.t;
  const bool begins = sight.saw == Saw::associated || sight.saw == Saw::ack || sight.saw == Saw::assumed;
  if (begins && !in_use() && !sight.waiting) phone.uses.push_back({sight.t, kLost, sight.address});
}

void Ledger::take_lease(Phone& phone, const Sight& sight) {
  Hold* hold = !phone.holds.empty() && sight.t < phone.holds.back().end ? &phone.holds.back() : nullptr;
  const bool loses = sight.saw == Saw::nak || sight.saw == Saw::released || sight.saw == Saw::declined;
  if (hold != nullptr && (sight.address == hold->address ? loses : sight.saw == Saw::ack)) {
    hold->end = sight.t;
    hold->ending = &sight;
    hold = nullptr;
  }
  if (sight.saw != Saw::ack) return;
  if (hold == nullptr) hold = &phone.holds.emplace_back(Hold{.phone = sight.phone, .address = sight.address});
  hold->acks.push_back(&sight);
  hold->end = expiry_of(sight);
}

// An ACK answers all that the phone has sent in this exchange since it came to that router.
void Ledger::take_bid(Phone& phone, const Sight& sight) {
  const bool has_lease = !phone.holds.empty() && phone.holds.back().covers(sight.t);
  if (sight.saw == Saw::solicited ? has_lease : sight.saw != Saw::request && sight.saw != Saw::ack) return;
  const auto answered = [&](const Bid& bid) {
    return sight.saw == Saw::ack && !bid.heard() && bid.sight->asked == sight.asked &&
           (phone.stays.empty() || bid.t >= phone.stays.back().begin);
  };
  Duration t = sight.t;
  for (; !phone.bids.empty() && answered(phone.bids.back()); phone.bids.pop_back()) t = phone.bids.back().t;
  phone.bids.push_back({&sight, t});
}

const Stay* Ledger::stay_at(PhoneIndex phone, Duration t) const {
  return covering(stays(phone), t, &Stay::begin);
}

const Use* Ledger::use_at(PhoneIndex phone, Duration t) const {
  return covering(uses(phone), t, &Use::begin);
}

const Hold* Ledger::hold_at(PhoneIndex phone, Duration t) const {
  return covering(holds(phone), t, &Hold::begin);
}

std::span<const Hold* const> Ledger::holds_of(Ipv4 address) const {
  const auto found = holds_.find(address.value);
  return found == holds_.end() ? std::span<const Hold* const>() : found->second;
}

std::span<const PhoneIndex> Ledger::users_of(Ipv4 address) const {
  const auto found = users_.find(address.value);
  return found == users_.end() ? std::span<const PhoneIndex>() : found->second;
}

std::vector<const Hold*> Ledger::rivals(const Hold& hold) const {
  std::vector<const Hold*> found;
  for (const Hold* other : holds_of(hold.address)) {
    const bool overlaps = other->begin() < hold.end && hold.begin() < other->end;
    if (overlaps && identity(other->phone) != identity(hold.phone)) found.push_back(other);
  }
  return found;
}

size_t Ledger::leases_at(Duration t) const {
  return std::ranges::count_if(all_, [t](const Hold* hold) { return hold->covers(t); });
}

PhoneIndex Ledger::identity(PhoneIndex phone) const {
  const PhoneIndex original = scenario_.phones[phone].mac_of;
  return original == kNone ? phone : original;
}

Duration Ledger::awake_from(PhoneIndex phone, Duration t) const {
  for (const auto& [from, to] : phones_[phone].naps) {
    if (from <= t && t < to) t = to;
  }
  return t;
}

bool Ledger::slept(PhoneIndex phone, Duration from, Duration to) const {
  return std::ranges::any_of(phones_[phone].naps,
                             [&](const auto& nap) { return nap.first <= to && from <= nap.second; });
}

}  // namespace tidemesh::lab
