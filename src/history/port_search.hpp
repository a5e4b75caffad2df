#pragma once

#include <map>

#include "border/port_uses.hpp"
#include "history/files.hpp"

namespace tidemesh::shell {

// A line has this after a + or a -.
std::string describe(const os::PortUse& use);

// What a border's files say of one public port, within Question::kMargin of a time.
struct PortFindings {
  static constexpr size_t kMostUsers = 64;

  struct User {
    WallTime from;
    WallTime until;
    bool had_block = false;
  };

  bool recorded = false;     // at that very time, by a clock that was not changed later
  bool had_address = false;  // with its blocks there, from the look before that time to the one after
  std::map<Ipv4, User> users;

  // The kernel had dealt it the port's block, and saw nobody else use that port.
  bool has_sole_owner() const { return had_address && users.size() == 1 && users.begin()->second.had_block; }
};

PortFindings search_ports(const std::vector<HistoryFile>& files, Ipv4 address, uint16_t port, WallTime time);

}  // namespace tidemesh::shell
