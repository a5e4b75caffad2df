#include "history/port_history.hpp"

#include "history/search.hpp"
#include "linux/io/faults.hpp"

namespace tidemesh::shell {
namespace {

// The kernel tracks a connection that was reset for 10 s, so a longer pause could miss one.
constexpr Duration kLongestPause = 9s;
constexpr Duration kTidyEvery = 30min;
// One may have outlasted its other flows with a shared port.
constexpr size_t kManyWithoutBlock = 3;

// A line has this after a + or a -, and then the inner address.
std::string name_of(Ipv4 outer, uint16_t first_port) {
  return fmt::format("{}:{} ", to_string(outer), first_port);
}

std::string lines_between(const std::vector<os::PortUse>& old, const std::vector<os::PortUse>& fresh,
                          WallTime time) {
  std::string lines;
  const auto add = [&, text = to_text(time)](char sign, const auto& these, const auto& but) {
    for (const os::PortUse& use : these) {
      if (!std::ranges::binary_search(but, use))
        lines +=
            fmt::format("{} {}{}{}\n", text, sign, name_of(use.outer, use.first_port), to_string(use.inner));
    }
  };
  add('-', old, fresh);
  add('+', fresh, old);
  return lines;
}

void search_file(const HistoryFile& file, const std::string& name, WallTime time, PortFindings& found) {
  std::vector<std::pair<bool, Ipv4>> unsealed;
  std::map<Ipv4, WallTime> open;
  WallTime sealed = WallTime::min();
  bool sound = true;
  const auto close = [&](Ipv4 inner, WallTime from) {
    if (from > time + Question::kMargin || sealed < time - Question::kMargin) return;
    if (found.users.size() == PortFindings::kMostUsers && !found.users.contains(inner)) return;
    auto& [first, last] = found.users.try_emplace(inner, from, sealed).first->second;
    first = std::min(first, from);
    last = std::max(last, sealed);
  };
  file.read(
      [&](std::string_view, std::string_view rest) {
        if (!sound || !rest.substr(1).starts_with(name)) return;
        if (const auto inner = parse_ipv4(rest.substr(1 + name.size())))
          unsealed.emplace_back(rest[0] == '+', *inner);
      },
      [&](WallTime until, bool as_written) {
        if (!(sound &= as_written)) return;
        sealed = until;
        for (const auto& [begins, inner] : std::exchange(unsealed, {})) {
          if (begins) {
            open.try_emplace(inner, until);
          } else if (const auto ended = open.extract(inner)) {
            close(inner, ended.mapped());
          }
        }
      });
  for (const auto& [inner, from] : open) close(inner, from);
  found.recorded |=
      file.sealed && file.clock != ClockState::changed_later && file.begun <= time && time <= sealed;
}

}  // namespace

PortFindings search_ports(const std::vector<HistoryFile>& files, Ipv4 address, uint16_t port, WallTime time) {
  PortFindings found;
  for (const HistoryFile& file : files) {
    if (file.begun <= time + Question::kMargin &&
        time - Question::kMargin <= file.begun + HistoryFile::kLength)
      search_file(file, name_of(address, os::PortUse::first_with(port)), time, found);
  }
  return found;
}

PortHistory::PortHistory(os::EventLoop& loop, const std::string& folder, std::chrono::days retention,
                         const Pool& pool, std::function<bool()> may_erase)
    : retention_(retention),
      pool_(pool),
      may_erase_(std::move(may_erase)),
      files_(folder, kernel_boot_id()),
      worker_(loop) {}

Time PortHistory::poll(Time now) {
  if (worker_.busy()) return kNever;
  if (now < look_at_) return look_at_;
  look_at_ = now + kLookEvery;
  worker_.start([this] { look(); },
                [](const std::string& error) {
                  os::report_fault("ports' history",
                                   error.empty() ? "" : error + "; public ports are not being recorded");
                });
  return kNever;
}

PortFindings PortHistory::search(Ipv4 address, uint16_t port, WallTime time) const {
  return time + retention_ < wall_now() ? PortFindings() : search_ports(files_.list(), address, port, time);
}

// A file has no hole, and one setting of the clock. Whatever would spoil that begins another.
void PortHistory::look() {
  const HistoryFiles::Opening now{wall_now(), os::now(), wall_time_synchronised()};
  std::vector<os::PortUse> uses = os::read_port_uses(pool_);
  std::optional<HistoryFiles::Opening> file = std::exchange(opening_, std::nullopt);
  const bool goes_on = file && os::now() - looked_ <= kLongestPause &&
                       abs((now.begun - file->begun) - (now.uptime - file->uptime)) < 1s;
  if (goes_on) files_.write({{}, lines_between(uses_, uses, now.begun), now.begun});
  if (!goes_on || now.synchronised != file->synchronised ||
      now.begun - file->begun > HistoryFile::kLength - 1min)
    files_.write({file = now, lines_between({}, uses, now.begun), now.begun});
  if (std::exchange(uses_, std::move(uses)) != uses_) files_.sync();
  opening_ = file;
  looked_ = now.uptime;
  report_shortage();
  if (now.uptime < tidy_at_) return;
  tidy_at_ = now.uptime + kTidyEvery;
  if (may_erase_()) files_.remove_old(retention_, now.begun);
}

void PortHistory::report_shortage() const {
  std::map<Ipv4, bool> has_block;
  for (const os::PortUse& use : uses_) {
    if (pool_.leasable(use.inner)) has_block[use.inner] |= os::PortUse::in_block(use.first_port);
  }
  const size_t without = std::ranges::count_if(has_block, [](const auto& each) { return !each.second; });
  os::report_fault(
      "port blocks",
      without < kManyWithoutBlock
          ? ""
          : fmt::format("some phones have only shared ports, since all {} blocks are taken or another NAT "
                        "comes first; an abuse report cannot be traced to them for certain",
                        os::kPortBlocks));
}

}  // namespace tidemesh::shell
