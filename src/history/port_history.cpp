#include "history/port_history.hpp"

#include "linux/io/faults.hpp"

namespace tidemesh::shell {
namespace {

// The kernel tracks a connection that was reset for 10 s, so a longer pause could miss one.
constexpr Duration kLongestPause = 9s;
constexpr Duration kTidyEvery = 30min;
// One may have had bad luck in its draws.
constexpr size_t kManyWithoutBlock = 3;

std::string lines_between(const std::vector<os::PortUse>& old, const std::vector<os::PortUse>& fresh,
                          WallTime time) {
  std::string lines;
  const auto add = [&, text = to_text(time)](char sign, const auto& these, const auto& but) {
    for (const os::PortUse& use : these) {
      if (!std::ranges::binary_search(but, use)) lines += fmt::format("{} {}{}\n", text, sign, describe(use));
    }
  };
  add('-', old, fresh);
  add('+', fresh, old);
  return lines;
}

void report_shortage(size_t phones_without_block) {
  os::report_fault(
      "port blocks",
      phones_without_block < kManyWithoutBlock
          ? ""
          : fmt::format("some phones have only shared ports, since all {} blocks are taken or another NAT "
                        "comes first; an abuse report cannot be traced to them for certain",
                        os::kPortBlocks));
}

}  // namespace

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
                [this](const std::string& error) {
                  // The firewall is loaded just after a start, and no phone is named until a look has found
                  // it.
                  if (uses_.empty() && os::now() < started_ + kLookEvery) look_at_ = os::now() + 100ms;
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
  auto [uses, phones_without_block] = os::read_port_uses(pool_);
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
  report_shortage(phones_without_block);
  if (now.uptime < tidy_at_) return;
  tidy_at_ = now.uptime + kTidyEvery;
  if (may_erase_()) files_.remove_old(retention_, now.begun);
}

}  // namespace tidemesh::shell
