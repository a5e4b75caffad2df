#pragma once

#include <netinet/in.h>

#include "procs/system.hpp"
#include "world/world.hpp"

namespace tidemesh::lab::span {

// The machine that runs each router: a city is divided at its trunks, and a district from west to east, into
// stretches of equal work. Throws BadInput if there are more machines than routers.
std::vector<uint32_t> stretches(const Scenario& scenario, size_t machines);
// Without Stretch::send.
Stretch stretch_of(const std::vector<uint32_t>& machine_of, uint32_t machine);

// The machines of one run.
class Roster {
 public:
  // Each is HOST:PORT. Throws BadInput for one that is not, or that comes twice.
  Roster(const std::vector<std::string>& machines, uint32_t own);

  uint32_t size() const { return names_.size(); }
  uint32_t own() const { return own_; }
  const std::vector<std::string>& names() const { return names_; }
  std::string describe(uint32_t machine) const;
  const sockaddr* address(uint32_t machine) const;
  // kNone if it is none of them.
  uint32_t find(const sockaddr_in& address) const;
  // A socket of that type on this machine's address. Throws BadInput if that cannot be had.
  procs::Fd bind(int type) const;

 private:
  std::vector<std::string> names_;
  std::vector<sockaddr_in> addresses_;
  uint32_t own_;
};

}  // namespace tidemesh::lab::span
