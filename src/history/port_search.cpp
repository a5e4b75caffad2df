#include "history/port_search.hpp"

#include "history/search.hpp"

namespace tidemesh::shell {
namespace {

using os::PortUse;
using Kind = PortUse::Kind;

// Ends the line of one port that could otherwise be read as a block.
constexpr std::string_view kOnePort = " port";

// The use that a line is about, if that bears on the port.
class Lines {
 public:
  Lines(Ipv4 address, uint16_t port)
      : address_(address),
        port_(port),
        start_(to_string(address) + ':'),
        of_address_(describe({Kind::address, address, 0, address})),
        of_port_(fmt::format("{}{} ", start_, port)),
        of_block_(os::among_blocks(port) ? fmt::format("{}{} ", start_, os::first_of_block(port))
                                         : of_port_) {}

  std::optional<PortUse> read(std::string_view text) const {
    if (text == of_address_) return PortUse{Kind::address, address_, 0, address_};
    if (!text.starts_with(of_port_) && !text.starts_with(of_block_)) return std::nullopt;
    const std::string_view rest = text.substr(text.find(' ') + 1);
    const std::optional<Ipv4> inner = parse_ipv4(rest.substr(0, rest.find(' ')));
    if (!inner) return std::nullopt;
    const bool one_port = !os::among_blocks(port_) || inner == address_ || rest.ends_with(kOnePort);
    if (one_port && !text.starts_with(of_port_)) return std::nullopt;
    return PortUse{one_port ? Kind::port : Kind::block, address_, port_, *inner};
  }

 private:
  const Ipv4 address_;
  const uint16_t port_;
  const std::string start_;
  const std::string of_address_;
  const std::string of_port_;
  const std::string of_block_;
};

// A file of 0.6 has no line for the address, and its blocks are those of any NAT. So it proves nothing.
void search_file(const HistoryFile& file, const Lines& lines, WallTime time, PortFindings& found) {
  std::vector<std::pair<bool, PortUse>> unsealed;
  std::map<PortUse, WallTime> open;
  WallTime sealed = WallTime::min();
  bool sound = true;
  bool proves_blocks = false;
  const bool dated = file.sealed && file.clock != ClockState::changed_later;
  const auto close = [&](const PortUse& use, WallTime from, WallTime last_seen) {
    if (use.kind == Kind::address)
      return void(found.had_address |= dated && from <= time && time <= last_seen);
    if (from > time + Question::kMargin || sealed < time - Question::kMargin) return;
    if (found.users.size() == PortFindings::kMostUsers && !found.users.contains(use.inner)) return;
    PortFindings::User& user =
        found.users.try_emplace(use.inner, PortFindings::User{from, sealed}).first->second;
    user = {std::min(user.from, from), std::max(user.until, sealed),
            user.had_block || (use.kind == Kind::block && proves_blocks)};
  };
  file.read(
      [&](std::string_view, std::string_view rest) {
        if (const std::optional<PortUse> use = lines.read(rest.substr(1)); use && sound)
          unsealed.emplace_back(rest[0] == '+', *use);
      },
      [&](WallTime until, bool as_written) {
        if (!(sound &= as_written)) return;
        const WallTime last_look = std::exchange(sealed, until);
        for (const auto& [begins, use] : std::exchange(unsealed, {})) {
          proves_blocks |= use.kind == Kind::address;
          if (begins) {
            open.try_emplace(use, std::max(until, file.begun));
          } else if (const auto ended = open.extract(use)) {
            close(use, ended.mapped(), last_look);
          }
        }
      });
  for (const auto& [use, from] : open) close(use, from, sealed);
  found.recorded |= dated && file.begun <= time && time <= sealed;
}

}  // namespace

std::string describe(const PortUse& use) {
  const bool like_a_block = use.kind == Kind::port && os::among_blocks(use.port) && use.inner != use.outer;
  return fmt::format("{}:{} {}{}", to_string(use.outer), use.port, to_string(use.inner),
                     like_a_block ? kOnePort : "");
}

PortFindings search_ports(const std::vector<HistoryFile>& files, Ipv4 address, uint16_t port, WallTime time) {
  const Lines lines(address, port);
  PortFindings found;
  for (const HistoryFile& file : files) {
    if (file.begun <= time + Question::kMargin &&
        time - Question::kMargin <= file.begun + HistoryFile::kLength)
      search_file(file, lines, time, found);
  }
  return found;
}

}  // namespace tidemesh::shell
