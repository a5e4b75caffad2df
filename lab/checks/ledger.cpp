#include "checks/ledger.hpp"

#include <algorithm>

namespace tidemesh::lab {

const Sight& Hold::ack_at(Duration t) const {
  const auto after = std::ranges::upper_bound(acks, t, {}, &Sight::t);
  return after == acks.begin() ? *acks.front() : **std::prev(after);
}

Ledger::Ledger(const Scenario& scenario, const Record& record)
    : scenario_(scenario),
      tentative_(std::min<Seconds>(120s, scenario.lease / 2)),
      phones_(scenario.phones.size()) {
  for (const Step& step : scenario.steps) {
    if (step.verb == Verb::join) phones_[step.phone].joins.push_back(step.t);
    if (step.verb == Verb::sleep) {
      auto& naps = phones_[step.phone].naps;
      // A phone wakes when its latest step says, even if an earlier one said later.
      if (!naps.empty()) naps.back().second = std::min(naps.back().second, step.t);
      naps.emplace_back(step.t, step.t + step.length);
    }
    if (step.verb == Verb::decline) phones_[step.phone].declines = true;
    if (step.verb == Verb::join && identity(step.phone) != step.phone) {
      Duration& cloned = phones_[identity(step.phone)].cloned;
      cloned = std::min(cloned, step.t);
    }
  }
  for (const Sight& sight : record.sights) take(phones_[sight.phone], sight);
  for (const Phone& phone : phones_) {
    for (const Hold& hold : phone.holds) {
      all_.push_back(&hold);
      by_address_[hold.address.value].push_back(&hold);
    }
  }
}

void Ledger::take(Phone& phone, const Sight& sight) {
  phone.sights.push_back(&sight);
  if (sight.saw == Saw::associated || sight.saw == Saw::left || sight.saw == Saw::deauth) {
    if (!phone.stays.empty()) phone.stays.back().end = std::min(phone.stays.back().end, sight.t);
    const bool roamed = sight.step != kNone && scenario_.steps[sight.step].verb == Verb::roam;
    // A join at a router without power has no sight of its own.
    const auto later = std::ranges::upper_bound(phone.joins, sight.t);
    if (later != phone.joins.begin()) phone.asked_again = std::max(phone.asked_again, *std::prev(later));
    if (sight.saw == Saw::deauth) phone.asked_again = sight.t;
    if (sight.saw == Saw::associated)
      phone.stays.push_back({sight.router, sight.t, kLost, roamed, phone.asked_again});
    return;
  }
  if (sight.saw == Saw::reached || sight.saw == Saw::discover || sight.saw > Saw::declined) return;
  Hold* hold = !phone.holds.empty() && sight.t < phone.holds.back().end ? &phone.holds.back() : nullptr;
  if (hold != nullptr && (sight.saw != Saw::ack || sight.address != hold->address)) {
    hold->end = sight.t;
    hold->ending = sight.saw == Saw::expired ? nullptr : &sight;
    hold = nullptr;
  }
  if (sight.saw != Saw::ack) return;
  if (hold == nullptr) hold = &phone.holds.emplace_back(Hold{.phone = sight.phone, .address = sight.address});
  hold->acks.push_back(&sight);
  hold->end = expiry_of(sight);
}

const Stay* Ledger::stay_at(PhoneIndex phone, Duration t) const {
  const auto all = stays(phone);
  const auto stay = std::ranges::upper_bound(all, t, {}, &Stay::end);
  return stay != all.end() && stay->begin <= t ? &*stay : nullptr;
}

const Hold* Ledger::hold_at(PhoneIndex phone, Duration t) const {
  const auto all = holds(phone);
  const auto hold = std::ranges::upper_bound(all, t, {}, &Hold::end);
  return hold != all.end() && hold->covers(t) ? &*hold : nullptr;
}

std::span<const Hold* const> Ledger::holds_of(Ipv4 address) const {
  const auto found = by_address_.find(address.value);
  return found == by_address_.end() ? std::span<const Hold* const>() : found->second;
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

std::vector<const Sight*> Ledger::unanswered(PhoneIndex phone, Duration t) const {
  std::vector<const Sight*> found;
  const Sight* last = nullptr;
  for (const Sight* sight : sights(phone)) {
    if (sight->t > t) break;
    const bool leaves = sight->saw == Saw::left || sight->saw == Saw::deauth;
    if (last != nullptr && (leaves || sight->saw == Saw::discover)) found.push_back(sight);
    if (sight->saw == Saw::discover || sight->saw == Saw::ack)
      last = sight->saw == Saw::ack ? nullptr : sight;
  }
  if (last != nullptr) found.push_back(last);
  return found;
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
