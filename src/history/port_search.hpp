#pragma once

#include <map>

#include "history/files.hpp"

namespace tidemesh::shell {

// A line has this after a + or a -, and then the inner address.
inline std::string port_in_line(Ipv4 outer, uint16_t first_port) {
  return fmt::format("{}:{} ", to_string(outer), first_port);
}

// What a border's files say of one public port, within Question::kMargin of a time.
struct PortFindings {
  static constexpr size_t kMostUsers = 64;

  bool recorded = false;  // at that very time, by a clock that was not changed later
  std::map<Ipv4, std::pair<WallTime, WallTime>> users;
};

PortFindings search_ports(const std::vector<HistoryFile>& files, Ipv4 address, uint16_t port, WallTime time);

}  // namespace tidemesh::shell
