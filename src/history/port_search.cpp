#include "history/port_search.hpp"

#include "border/port_blocks.hpp"
#include "history/search.hpp"

namespace tidemesh::shell {
namespace {

void search_file(const HistoryFile& file, Ipv4 address, uint16_t port, WallTime time, PortFindings& found) {
  const std::string block = port_in_line(address, os::PortUse::first_with(port));
  const std::string own = port_in_line(address, port) + to_string(address);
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
        if (!sound) return;
        if (rest.substr(1) == own) return void(unsealed.emplace_back(rest[0] == '+', address));
        if (!rest.substr(1).starts_with(block)) return;
        if (const auto inner = parse_ipv4(rest.substr(1 + block.size())); inner && *inner != address)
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
      search_file(file, address, port, time, found);
  }
  return found;
}

}  // namespace tidemesh::shell
