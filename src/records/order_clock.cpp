#include "records/order_clock.hpp"

#include <utility>

#include "records/record.hpp"

namespace tidemesh::records {

// Each admission names its era, in two bytes.
constexpr uint32_t kLastDrawnEra = (1 << 14) - 1;

// The wire would round it up, and two routers would then drive each other's clocks on.
Stamp OrderClock::now() const {
  if (!epoch_) return {};
  return {std::chrono::floor<std::chrono::milliseconds>(context_.now - *epoch_), era_};
}

void OrderClock::advance_to(Duration time) {
  if (time > now().time) epoch_ = context_.now - time;
}

std::optional<Duration> OrderClock::reading_at(const Stamp& stamp) const {
  if (stamp.era == era_ && era_ != Stamp::kInterrupted) return stamp.time;
  const auto other = std::ranges::find(others_, stamp.era, &OtherEra::era);
  return other != others_.end() && other->exact ? std::optional(stamp.time + other->lag) : std::nullopt;
}

Duration OrderClock::age_of(const Stamp& stamp) const {
  const auto other = std::ranges::find(others_, stamp.era, &OtherEra::era);
  return now().time - stamp.time - (other == others_.end() ? 0s : other->lag);
}

void OrderClock::on_order(const Stamp& stamp) {
  if (!reading_at(stamp)) last_undated_ = context_.now;
}

// `lead` is that era's over the present one.
void OrderClock::enter(uint32_t era, Duration lead) {
  if (era == era_ && era != Stamp::kInterrupted) return;
  if (lead <= kSlack) lead = 0s;
  std::erase_if(others_, [era](const OtherEra& each) { return each.era == era; });
  for (OtherEra& other : others_) other.lag += lead;
  note({std::exchange(era_, era), lead, second(), true});
}

void OrderClock::note(OtherEra other) {
  if (other.era == Stamp::kInterrupted || reading_at({.era = other.era})) return;
  if (other.lag <= kSlack) other.lag = 0s;
  if (const auto known = std::ranges::find(others_, other.era, &OtherEra::era); known != others_.end()) {
    if (other.exact || other.lag < known->lag - kSlack) *known = other;
    return;
  }
  others_.push_back(other);
  if (others_.size() <= kMostOtherEras) return;
  const auto oldest = std::ranges::min_element(
      others_, {}, [](const OtherEra& each) { return std::pair(each.noted, each.era); });
  if (oldest->exact) last_undated_ = context_.now;
  others_.erase(oldest);
}

void OrderClock::consult(Duration wall, bool synchronised) {
  if (wall < 1s || wall >= kLastReading) wall = 1s;
  const bool unset = era_ == Stamp::kInterrupted;
  const Duration lead = wall - now().time;
  // A wall clock that agrees makes up for the time that readings took to come here.
  if (unset || synchronised || lead < kSlack) advance_to(wall);
  if (synchronised && lead > -kSlack) {
    enter(Stamp::kTrue, lead);
  } else if (unset) {
    enter(1 + context_.random.below(kLastDrawnEra), lead);
  }
}

void OrderClock::hear(const Stamp& reading, std::span<const OtherEra> others) {
  if (!reading.known() || reading.time >= kLastReading) return;
  const Duration lead = reading.time - now().time;
  advance_to(reading.time);
  if (lead > kSlack || (lead >= -kSlack && reading.era > era_)) {
    enter(reading.era, lead);
  } else {
    note({reading.era, -lead, second(), true});
  }
  for (const OtherEra& other : others) {
    const Duration lag = std::min(other.lag, reading.time) + now().time - reading.time;
    note({other.era, lag, std::min(other.noted, second()), other.exact});
  }
}

}  // namespace tidemesh::records
