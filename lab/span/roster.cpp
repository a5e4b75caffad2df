#include "span/roster.hpp"

#include <fmt/format.h>
#include <netdb.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "scenario/city.hpp"

namespace tidemesh::lab::span {
namespace {

sockaddr_in resolve(const std::string& name) {
  const size_t colon = name.rfind(':');
  const char* end = name.data() + name.size();
  uint16_t port = 0;
  if (colon == std::string::npos || std::from_chars(&name[colon + 1], end, port).ptr != end || port == 0)
    throw BadInput(fmt::format("--machines: \"{}\" is not HOST:PORT", name));
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(name.substr(0, colon).c_str(), nullptr, &hints, &found))
    throw BadInput(fmt::format("--machines: \"{}\" has no IPv4 address: {}", name, gai_strerror(error)));
  sockaddr_in address{};
  std::memcpy(&address, found->ai_addr, sizeof address);
  freeaddrinfo(found);
  const uint32_t host = ntohl(address.sin_addr.s_addr);
  if (host == INADDR_ANY || host >= INADDR_UNSPEC_GROUP)
    throw BadInput(fmt::format("--machines: \"{}\" is not the address of one machine", name));
  address.sin_port = htons(port);
  return address;
}

// Each router counts for one, and a sixth as much again is shared out by where phones arrive. So a router in
// a ferry's crowd counts for about 2.5, as was measured.
std::vector<double> work_of(const Scenario& scenario) {
  std::vector<double> work(scenario.routers.size(), 1);
  const auto arrives = [](const Step& step) { return step.to != kNone; };
  const auto arrivals = std::ranges::count_if(scenario.steps, arrives);
  for (const Step& step : scenario.steps) {
    if (arrives(step)) work[step.to] += work.size() / 6.0 / arrivals;
  }
  return work;
}

// Routers that stay together, if that leaves no machine idle.
struct Group {
  std::vector<RouterIndex> routers;
  double work = 0;
  size_t machines = 1;

  double load() const { return work / machines; }
  void add(RouterIndex router, std::span<const double> works) {
    routers.push_back(router);
    work += works[router];
  }
};

// Into a piece for each of its machines. Their work is equal, and none is empty.
std::vector<Group> cut(const Group& group, std::span<const double> work) {
  std::vector<Group> pieces(1);
  double given = 0;
  for (size_t left = group.routers.size(); const RouterIndex router : group.routers) {
    const bool full = given > 0 && given + work[router] / 2 > pieces.size() * group.load();
    if (left-- == group.machines - pieces.size() || full) pieces.emplace_back();
    pieces.back().add(router, work);
    given += work[router];
  }
  return pieces;
}

// Returns each machine's routers. A city's busiest pieces go to the first machines.
std::vector<Group> deal(const Scenario& scenario, const std::vector<uint32_t>& group_of, size_t machines) {
  const std::vector<double> work = work_of(scenario);
  std::vector<Group> groups(std::ranges::max(group_of) + 1);
  std::vector<RouterIndex> eastward = all_routers(scenario);
  std::ranges::stable_sort(eastward, {}, [&](RouterIndex router) { return scenario.routers[router].x; });
  for (const RouterIndex router : eastward) groups[group_of[router]].add(router, work);
  const auto need = [](const Group& group) {
    return group.machines < group.routers.size() ? group.load() : 0;
  };
  for (size_t used = groups.size(); used < machines; ++used)
    ++std::ranges::max_element(groups, {}, need)->machines;

  std::vector<Group> pieces;
  for (const Group& group : groups) std::ranges::move(cut(group, work), std::back_inserter(pieces));
  if (groups.size() == 1) return pieces;
  std::ranges::stable_sort(pieces, std::greater(), &Group::work);
  std::vector<Group> dealt(machines);
  for (const Group& piece : pieces) {
    Group& idlest = *std::ranges::min_element(dealt, {}, &Group::work);
    for (const RouterIndex router : piece.routers) idlest.add(router, work);
  }
  return dealt;
}

}  // namespace

std::vector<uint32_t> stretches(const Scenario& scenario, size_t machines) {
  const size_t count = scenario.routers.size();
  if (machines > count)
    throw BadInput(fmt::format("{} routers are too few for {} machines", count, machines));
  auto dealt = deal(scenario, districts_of(scenario), machines);
  // A long link to an outpost does not make a city.
  const auto nearly_idle = [&](const Group& group) { return 4 * group.work * machines < count; };
  if (std::ranges::any_of(dealt, nearly_idle)) dealt = deal(scenario, std::vector<uint32_t>(count), machines);
  std::vector<uint32_t> machine_of(count);
  for (uint32_t machine = 0; machine < machines; ++machine) {
    for (const RouterIndex router : dealt[machine].routers) machine_of[router] = machine;
  }
  return machine_of;
}

Stretch stretch_of(const std::vector<uint32_t>& machine_of, uint32_t machine) {
  Stretch stretch{.conductor =
                      static_cast<RouterIndex>(std::ranges::find(machine_of, 0) - machine_of.begin())};
  for (RouterIndex router = 0; router < machine_of.size(); ++router) {
    if (machine_of[router] == machine) stretch.routers.push_back(router);
  }
  return stretch;
}

Roster::Roster(const std::vector<std::string>& machines, uint32_t own) : names_(machines), own_(own) {
  if (machines.size() < 2) throw BadInput("--machines needs two addresses or more");
  if (own >= machines.size())
    throw BadInput(fmt::format("--index is {}, but the machines are 0 to {}", own, machines.size() - 1));
  for (const std::string& name : machines) {
    const sockaddr_in address = resolve(name);
    if (find(address) != kNone) throw BadInput(fmt::format("--machines: {} comes twice", name));
    addresses_.push_back(address);
  }
}

std::string Roster::describe(uint32_t machine) const {
  return fmt::format("machine {} ({})", machine, names_[machine]);
}

const sockaddr* Roster::address(uint32_t machine) const {
  return reinterpret_cast<const sockaddr*>(&addresses_[machine]);
}

uint32_t Roster::find(const sockaddr_in& address) const {
  const auto found = std::ranges::find_if(addresses_, [&](const sockaddr_in& listed) {
    return listed.sin_addr.s_addr == address.sin_addr.s_addr && listed.sin_port == address.sin_port;
  });
  return found == addresses_.end() ? kNone : found - addresses_.begin();
}

procs::Fd Roster::bind(int type) const {
  procs::Fd fd(procs::must(socket(AF_INET, type | SOCK_CLOEXEC, 0), "open a socket"));
  const int reuse = type == SOCK_STREAM;  // the last run's connections linger
  setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  if (::bind(fd.get(), address(own_), sizeof(sockaddr_in)) < 0)
    throw BadInput(fmt::format("cannot listen as {}: {}", describe(own_), std::strerror(errno)));
  return fd;
}

}  // namespace tidemesh::lab::span
