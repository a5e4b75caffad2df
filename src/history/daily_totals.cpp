#include "history/daily_totals.hpp"

#include <utility>

#include "core/sealed.hpp"

namespace tidemesh::shell {
namespace {

using std::chrono::days;

constexpr uint8_t kFileVersion = 1;
// Enough for 500 TB, and few enough that no district's sum overflows.
constexpr unsigned kNumberBytes = 7;

void each_number(auto&& visit, auto&... totals) {
  visit(totals.recorded_ms...);
  visit(totals.visitors...);
  visit(totals.bytes_down...);
  visit(totals.bytes_up...);
  for (size_t step = 0; step < RoamTimes().counts.size(); ++step) visit(totals.roams[step]...);
}

}  // namespace

void Totals::add(const Totals& reading, const Totals& earlier) {
  each_number([](uint64_t& sum, uint64_t now, uint64_t then) { sum += now >= then ? now - then : now; },
              *this, reading, earlier);
}

void Totals::write(Writer& out) const {
  constexpr uint64_t kMost = (uint64_t{1} << 7 * kNumberBytes) - 1;
  each_number([&](uint64_t number) { out.long_varint(std::min(number, +kMost)); }, *this);
}

Totals Totals::read(Reader& in) {
  Totals totals;
  each_number([&](uint64_t& number) { number = in.long_varint(kNumberBytes); }, totals);
  return totals;
}

Totals& DailyTotals::touch(Day day) {
  const auto found = std::ranges::find(days_, day, &std::pair<Day, Totals>::first);
  if (found != days_.end()) {
    std::rotate(found, found + 1, days_.end());
  } else {
    if (days_.size() == kMostDays) days_.erase(days_.begin());
    days_.emplace_back(day, Totals());
  }
  return days_.back().second;
}

// The reading at midnight is a moment late, so it is the middle of the stretch that tells its day.
void DailyTotals::count(WallTime now, const Totals& reading) {
  const std::chrono::milliseconds stretch(reading.recorded_ms - last_reading_.recorded_ms);
  touch(std::chrono::floor<days>(now - stretch / 2)).add(reading, std::exchange(last_reading_, reading));
}

Totals DailyTotals::sum(Day first, Day last) const {
  Totals sum;
  for (auto [day, totals] : days_) {
    // A day that the clock has run through twice must not hide another's gap.
    totals.recorded_ms = std::min<uint64_t>(totals.recorded_ms, days(1) / 1ms);
    if (first <= day && day <= last) sum.add(totals, {});
  }
  return sum;
}

Buffer DailyTotals::file() const {
  Writer out;
  out.u8(kFileVersion);
  for (const auto& [day, totals] : days_) totals.write(out.u16(day.time_since_epoch().count()));
  return seal(out.bytes());
}

bool DailyTotals::merge(Bytes file) {
  Reader in(unseal(file).value_or(Bytes()));
  if (in.u8() != kFileVersion) return file.empty();
  DailyTotals merged;
  while (!in.empty()) {
    const Day day{days(in.u16())};
    merged.touch(day) = Totals::read(in);
  }
  if (!in.ok()) return false;
  for (const auto& [day, own] : days_) {
    if (Totals& kept = merged.touch(day); own.recorded_ms >= kept.recorded_ms) kept = own;
  }
  days_ = std::move(merged.days_);
  return true;
}

}  // namespace tidemesh::shell
