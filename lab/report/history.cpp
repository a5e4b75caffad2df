#include "report/history.hpp"

#include <fmt/format.h>

#include <cstring>
#include <fstream>
#include <map>

#include "scenario/fields.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

constexpr auto kWords =
    std::to_array<std::string_view>({"associated", "left", "ack", "nak", "deauth", "released", "expired",
                                     "reached", "discover", "declined", "request", "solicited", "assumed"});
constexpr double kLatest = 1e9;

using Indices = std::map<uint64_t, uint32_t>;

Indices indices_of(const auto& specs) {
  Indices indices;
  for (uint32_t index = 0; index < specs.size(); ++index) indices[specs[index].id] = index;
  return indices;
}

Sight read_sight(const std::string& line, const Indices& phones, const Indices& routers) {
  Fields fields(line);
  const auto time = [&](const char* key) {
    return from_seconds(as_number(fields.need(key), key, -kLatest, kLatest));
  };
  const auto index = [&](const char* key, const Indices& known) {
    const auto found = known.find(as_whole(fields.need(key), key));
    if (found == known.end()) throw BadInput(fmt::format("the scenario has no such {}", key));
    return found->second;
  };
  Sight sight{.t = time("t"),
              .phone = index("phone", phones),
              .router = index("router", routers),
              .saw = static_cast<Saw>(fields.word("saw", kWords))};
  if (sight.saw != Saw::ack) return sight;
  const auto address = parse_ipv4(fields.text("address"));
  if (!address) throw BadInput("\"address\" is not an IPv4 address");
  sight.address = *address;
  sight.lease_s = as_whole(fields.need("lease_s"), "lease_s", 1, UINT32_MAX);
  sight.asked = sight.requested = time("asked_t");
  return sight;
}

}  // namespace

std::string history_line(const Scenario& scenario, const Sight& sight) {
  std::string line = fmt::format(R"({{"t": {:.6f}, "phone": {}, "saw": "{}")", to_seconds(sight.t),
                                 scenario.phones[sight.phone].id, kWords[static_cast<size_t>(sight.saw)]);
  const auto end = std::back_inserter(line);
  if (sight.router != kNone) fmt::format_to(end, R"(, "router": {})", scenario.routers[sight.router].id);
  if (sight.address != Ipv4{}) fmt::format_to(end, R"(, "address": "{}")", to_string(sight.address));
  if (sight.saw == Saw::ack) fmt::format_to(end, R"(, "lease_s": {})", sight.lease_s);
  if (sight.saw == Saw::ack || sight.saw == Saw::nak)
    fmt::format_to(end, R"(, "asked_t": {:.6f})", to_seconds(sight.asked));
  return line += "}\n";
}

std::vector<Sight> read_history(const Scenario& scenario, const std::string& path) {
  std::ifstream in(path);
  if (!in) throw BadInput(fmt::format("cannot read {}: {}", path, std::strerror(errno)));
  const Indices phones = indices_of(scenario.phones);
  const Indices routers = indices_of(scenario.routers);
  std::vector<Sight> sights;
  try {
    for (std::string line; std::getline(in, line);) sights.push_back(read_sight(line, phones, routers));
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{}:{}: {}", path, sights.size() + 1, error.what()));
  }
  std::ranges::stable_sort(sights, {}, &Sight::t);
  return sights;
}

}  // namespace tidemesh::lab
