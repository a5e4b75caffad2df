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
  for (const auto& [era, lag] : lags_) {
    if (era == stamp.era) return stamp.time + lag;
  }
  return std::nullopt;
}

void OrderClock::on_order(const Stamp& stamp) {
  if (!reading_at(stamp)) last_undated_ = context_.now;
}

// `lead` is that era's over the present one.
void OrderClock::enter(uint32_t era, Duration lead) {
  if (era == era_) return;
  if (lead <= kSlack) lead = 0s;
  std::erase_if(lags_, [era](const auto& each) { return each.first == era; });
  for (auto& [other, lag] : lags_) lag += lead;
  note_other(std::exchange(era_, era), lead);
}

void OrderClock::note_other(uint32_t era, Duration lag) {
  if (era == Stamp::kInterrupted || reading_at({.era = era})) return;
  if (lags_.size() == kMostOtherEras) {
    lags_.erase(lags_.begin());
    last_undated_ = context_.now;
  }
  lags_.emplace_back(era, lag > kSlack ? lag : 0s);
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

void OrderClock::hear(const Stamp& reading) {
  if (!reading.known() || reading.time >= kLastReading) return;
  const Duration lead = reading.time - now().time;
  if (lead > kSlack || (lead >= -kSlack && reading.era > era_)) {
    enter(reading.era, lead);
  } else {
    note_other(reading.era, -lead);
  }
  advance_to(reading.time);
}

void OrderClock::make_up(Duration lost) {
  if (epoch_ && era_ == Stamp::kInterrupted) *epoch_ -= lost;
}

}  // namespace tidemesh::records
