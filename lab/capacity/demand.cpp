#include "capacity/demand.hpp"

#include <fmt/format.h>

#include <cstring>
#include <fstream>
#include <set>
#include <sstream>

#include "scenario/district.hpp"
#include "scenario/fields.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

bool begins_with_header(const std::string& text) try {
  return Fields(text.substr(0, text.find('\n', text.find('{')))).has("scenario");
} catch (const BadInput&) {
  return false;
}

// Each phone counts at each router for the share of the run that it stands there.
Demand demand_of(Scenario scenario) {
  std::set<PhoneIndex> downloaders;
  for (const Step& step : scenario.steps) {
    if (step.verb == Verb::download) downloaders.insert(step.phone);
  }
  Demand demand{.phones = std::vector<double>(scenario.routers.size())};
  std::vector<std::pair<RouterIndex, Duration>> stays;
  for (const PhoneSpec& phone : scenario.phones) stays.emplace_back(phone.departed ? kNone : phone.at, 0s);
  const auto move = [&](PhoneIndex phone, RouterIndex to, Duration t) {
    const auto [from, since] = std::exchange(stays[phone], {to, t});

    if (from != kNone && (downloaders.empty() || downloaders.contains(phone)))
      demand.phones[from] += to_seconds(t - since) / to_seconds(scenario.length);
  };
  for (const Step& step : scenario.steps) {
    if (step.verb == Verb::join || step.verb == Verb::roam || step.verb == Verb::leave)
      move(step.phone, step.to, step.t);
  }
  for (PhoneIndex phone = 0; phone < stays.size(); ++phone) move(phone, kNone, scenario.length);
  for (const RouterSpec& router : scenario.routers)
    demand.names.push_back(fmt::format("router {}", router.id));
  demand.district = std::move(scenario);
  return demand;
}

Demand demand_of(std::istream& graph, const std::string& path, uint32_t link_kbps) {
  Demand demand{.district = {.link_kbps = link_kbps}};
  Random random(1);
  for (RouterIndex router = 0; const MapNode& node : read_netjson(demand.district, graph, path, random)) {
    demand.district.routers[router++].up = node.heard;
    demand.names.push_back(node.name);
    demand.phones.push_back(node.heard ? node.phones : 0);
  }
  return demand;
}

}  // namespace

Demand read_demand(const std::string& path, uint32_t link_kbps) {
  const std::ifstream file(path);
  if (!file) throw BadInput(fmt::format("{}: {}", path, std::strerror(errno)));
  std::stringstream text;
  text << file.rdbuf();
  Demand demand = begins_with_header(text.str()) ? demand_of(read_scenario(text, path))
                                                 : demand_of(text, path, link_kbps);
  if (std::ranges::max(demand.phones) == 0)
    throw BadInput(fmt::format("{}: no router has any \"phones\", so no site is better than another", path));
  return demand;
}

}  // namespace tidemesh::lab
