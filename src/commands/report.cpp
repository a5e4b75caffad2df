#include "commands/report.hpp"

#include <charconv>

#include "linux/io/state_files.hpp"
#include "linux/io/text.hpp"

namespace tidemesh::shell {
namespace {

using std::chrono::days;
using std::chrono::floor;

// A clock that is set takes this much of the counts with it to another day.
constexpr Duration kCountEvery = 1min;
// A power cut loses this much. It writes under 1 MB a day.
constexpr Duration kSaveEvery = 15min;

// This file takes none of the kernel's locks, as a question by netlink would.
std::optional<Totals> bytes_on(const std::string& interface) {
  const std::string text = os::read_text_if_there("/proc/self/net/dev");
  for (const std::string_view line : os::split(text, '\n')) {
    const std::vector<std::string_view> sides = os::split(line, ':');
    if (sides.size() != 2 || os::trim(sides[0]) != interface) continue;
    std::array<uint64_t, 9> numbers{};
    std::string_view rest = sides[1];
    for (uint64_t& number : numbers) {
      rest = os::trim(rest);
      rest.remove_prefix(std::from_chars(rest.data(), rest.data() + rest.size(), number).ptr - rest.data());
    }
    return Totals{.bytes_down = numbers.back(), .bytes_up = numbers.front()};
  }
  return std::nullopt;
}

std::string date_of(Day day) { return to_text(WallTime(day)).substr(0, 10); }

std::optional<Day> parse_date(std::string_view word) {
  const std::optional<WallTime> time = parse_wall_time(std::string(word) + "T00:00Z");
  return time ? std::optional(floor<days>(*time)) : std::nullopt;
}

Day day_in(const std::string& word, Day today) {
  if (word == "today" || word == "yesterday") return today - days(word == "today" ? 0 : 1);
  const std::optional<Day> day = parse_date(word);
  if (!day || date_of(*day) != word)
    throw std::invalid_argument(
        fmt::format(R"("{}" is not today, yesterday or a date like 2027-01-05)", word));
  if (*day > today) throw std::invalid_argument(word + " has not begun, by this router's clock in UTC");
  if (*day < today - DailyTotals::kKept)
    throw std::invalid_argument(
        fmt::format("{} is too long ago: routers keep {} days", word, DailyTotals::kKept.count()));
  return *day;
}

}  // namespace

Bookkeeper::Bookkeeper(os::Disk& disk, const std::string& state_dir, const Context& context,
                       std::string access)
    : disk_(disk),
      path_(os::kTotalsFile.in(state_dir)),
      context_(context),
      access_(std::move(access)),
      on_interface_(bytes_on(access_).value_or(Totals())),
      save_at_(began_ + kSaveEvery) {
  merge(disk.read(path_, os::kTotalsFile.largest));
}

void Bookkeeper::poll(Time now) {
  if (now >= due_) count(now);
  const std::optional<Buffer> file = disk_.found(path_);
  if (file) merge(*file);
  if (file || now >= save_at_) save();
}

void Bookkeeper::merge(Bytes file) {
  if (!days_.merge(file)) os::log("{} is damaged or from a later release, and is passed over", path_);
}

Totals Bookkeeper::reading() {
  if (const std::optional<Totals> now = bytes_on(access_))
    bytes_.add(*now, std::exchange(on_interface_, *now));
  const auto visitors = context_.counters.find("visitors");
  return {static_cast<uint64_t>((os::now() - began_) / 1ms),
          visitors != context_.counters.end() ? visitors->second : 0, bytes_.bytes_down, bytes_.bytes_up,
          context_.roams.times(os::now()).counts};
}

void Bookkeeper::count(Time now) {
  const WallTime wall = wall_now();
  days_.count(wall, reading());
  const Day today = floor<days>(wall);
  due_ = now + std::min<Duration>(kCountEvery, today + days(1) - wall);
  // A day that is over is then whole on the disk.
  if (std::exchange(today_, today) != today) save_at_ = now;
}

void Bookkeeper::save() {
  count(os::now());
  save_at_ = os::now() + kSaveEvery;
  disk_.save(path_, days_.file());
}

// Its clock, and its totals.
Buffer Bookkeeper::answer(const std::string& query) {
  const std::vector<std::string_view> words = os::split(query, ' ');
  if (words.size() != 3) return {};
  const std::optional<Day> first = parse_date(words[1]);
  const std::optional<Day> last = parse_date(words[2]);
  if (!first || !last) return {};
  count(os::now());
  Writer out;
  days_.sum(*first, *last).write(out.u32(wall_now().time_since_epoch() / 1s));
  return out.take();
}

Period Period::of(const Json& request, Day today) {
  const std::string first = request.value("what", "yesterday");
  const Period period{day_in(first, today), day_in(request.value("until", first), today)};
  if (period.last < period.first) throw std::invalid_argument("the second day is before the first");
  return period;
}

std::string Period::query() const { return fmt::format("{}{} {}", kQuery, date_of(first), date_of(last)); }

Answer report_lines(Period period, WallTime asked, const Roster::List& routers, const Answers& answers) {
  return with_head(
      line_of({{"first", date_of(period.first)}, {"last", date_of(period.last)}}),
      lines_by_router(routers, answers, [=](Reader& in) {
        const WallTime clock{Seconds(in.u32())};
        const Totals totals = Totals::read(in);
        const int64_t due_ms = (std::min<WallTime>(clock, period.last + days(1)) - period.first) / 1ms;
        return Json{
            {"visitors", totals.visitors},
            {"bytes_down", totals.bytes_down},
            {"bytes_up", totals.bytes_up},
            {"histogram", totals.roams},
            {"unrecorded_s", std::max<int64_t>(due_ms - static_cast<int64_t>(totals.recorded_ms), 0) / 1000},
            {"clock_ahead_s", (clock - asked) / 1s}};
      }));
}

}  // namespace tidemesh::shell
