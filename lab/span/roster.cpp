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

// Routers that stay together, if that leaves no machine idle.
struct Group {
  std::vector<RouterIndex> routers;
  size_t machines = 1;

  double load() const { return 1.0 * routers.size() / machines; }
};

// Returns each machine's routers.
std::vector<std::vector<RouterIndex>> deal(const Scenario& scenario, std::vector<Group> groups,
                                           size_t machines) {
  for (size_t used = groups.size(); used < machines; ++used)
    ++std::ranges::max_element(groups, {}, &Group::load)->machines;
  std::ranges::stable_sort(groups, std::greater(), &Group::load);
  std::vector<std::vector<RouterIndex>> dealt(machines);
  for (auto& [routers, parts] : groups) {
    std::ranges::stable_sort(routers, {}, [&](RouterIndex router) { return scenario.routers[router].x; });
    std::vector<std::vector<RouterIndex>> pieces(parts);
    for (size_t rank = 0; rank < routers.size(); ++rank)
      pieces[rank * parts / routers.size()].push_back(routers[rank]);
    for (const auto& piece : pieces)
      std::ranges::copy(piece, std::back_inserter(*std::ranges::min_element(dealt, {}, std::ranges::size)));
  }
  return dealt;
}

}  // namespace

std::vector<uint32_t> stretches(const Scenario& scenario, size_t machines) {
  const size_t count = scenario.routers.size();
  if (machines > count)
    throw BadInput(fmt::format("{} routers are too few for {} machines", count, machines));
  const std::vector<uint32_t> district_of = districts_of(scenario);
  std::vector<Group> districts(std::ranges::max(district_of) + 1);
  for (RouterIndex router = 0; router < count; ++router)
    districts[district_of[router]].routers.push_back(router);
  auto dealt = deal(scenario, std::move(districts), machines);
  // A long link to an outpost does not make a city.
  const auto nearly_idle = [&](const auto& routers) { return 4 * routers.size() * machines < count; };
  if (std::ranges::any_of(dealt, nearly_idle)) dealt = deal(scenario, {{all_routers(scenario)}}, machines);
  std::vector<uint32_t> machine_of(count);
  for (uint32_t machine = 0; machine < machines; ++machine) {
    for (const RouterIndex router : dealt[machine]) machine_of[router] = machine;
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
