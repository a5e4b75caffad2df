#include "leasing/landmarks.hpp"

#include "core/messages.hpp"
#include "store/log.hpp"

namespace tidemesh::leasing {

void Landmarks::add(const Landmark& landmark) {
  std::erase_if(landmarks_, [&](const Landmark& each) { return each.reading.era == landmark.reading.era; });
  if (landmarks_.size() == table::Clock::kMaxFormerEras) landmarks_.erase(landmarks_.begin());
  landmarks_.push_back(landmark);
}

void Landmarks::read(Reader& in) {
  Landmark landmark;
  wire::get(in, landmark);
  if (in.ok() && table::plausible(landmark.reading.stamp)) add(landmark);
}

void Landmarks::absorb(const Landmarks& others) {
  for (const Landmark& own : std::exchange(landmarks_, others.landmarks_)) add(own);
}

void Landmarks::write(Writer& file, const Landmark& landmark) {
  Writer entry;
  wire::put(entry.u32(kLandmarkEntry.value), landmark);
  store::write_entry(file, entry.bytes());
}

void Landmarks::write_all(Writer& file) const {
  for (const Landmark& landmark : landmarks_) write(file, landmark);
}

void Landmarks::write_new(Writer& file, table::Reading reading, const OutsideTime& time) {
  add({reading, time});
  write(file, landmarks_.back());
}

const Landmarks::Landmark* Landmarks::find(table::Era era) const {
  const auto found =
      std::ranges::find(landmarks_, era, [](const Landmark& each) { return each.reading.era; });
  return found != landmarks_.end() ? &*found : nullptr;
}

std::optional<Duration> Landmarks::time_to(table::Reading deadline, const OutsideTime& time) const {
  const Landmark* landmark = find(deadline.era);
  const auto passed = landmark != nullptr ? time.since(landmark->time) : std::nullopt;
  if (!passed) return std::nullopt;
  return table::Ticks(int64_t{deadline.stamp} - landmark->reading.stamp) - *passed;
}

std::vector<table::Clock::FormerEra> Landmarks::date(const table::Clock& clock, Time now,
                                                     const OutsideTime& time) const {
  std::vector<table::Clock::FormerEra> dated;
  for (const Landmark& landmark : landmarks_) {
    const auto passed = time.since(landmark.time);
    const auto former =
        std::ranges::find(clock.former_eras(), landmark.reading.era, &table::Clock::FormerEra::era);
    if (!passed || time.boot == 0 || time.boot != landmark.time.boot || former == clock.former_eras().end())
      continue;
    // Every lease is over by then, and the era's reading cannot overflow.
    const Duration counted = std::min<Duration>(*passed, 2 * kLongestLease);
    dated.push_back({former->left, former->era, now - counted - table::Ticks(landmark.reading.stamp)});
  }
  return dated;
}

}  // namespace tidemesh::leasing
