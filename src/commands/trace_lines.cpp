#include "commands/trace_lines.hpp"

#include "commands/diagnosis.hpp"
#include "commands/link_load_line.hpp"
#include "commands/roster.hpp"

namespace tidemesh::shell {
namespace {

using admin::Leg;
using enum admin::Hop::Outcome;

const char* word_for(admin::Hop::Outcome outcome) {
  constexpr std::array kWords{"forwards",        "delivers",        "no_route", "unknown_phone",
                              "stock_neighbour", "phone_gone",      "leaves",   "no_way_out",
                              "captive",         "provider_silent", "unknown"};
  return kWords[std::min(static_cast<size_t>(outcome), kWords.size() - 1)];
}

}  // namespace

std::vector<Json> TraceLines::all() const {
  std::vector<Json> lines = of(Leg::to_phone);
  if (Json used = exits(); !used.is_null())
    lines.back().update({{"exits", std::move(used)},
                         {"radio", radio()},
                         {"way_out", of(Leg::out)},
                         {"way_back", of(Leg::back)}});
  return lines;
}

Json TraceLines::radio() const {
  const auto& hops = trace.path(Leg::to_phone).hops;
  const auto reception = hops.empty() ? std::nullopt : hops.rbegin()->second.reception;
  if (!reception) return nullptr;
  Json line = reception_line(*reception);
  line["poor"] = is_poor(line);
  return line;
}

Json TraceLines::exits() const {
  const auto& hops = trace.path(Leg::to_phone).hops;
  if (hops.empty() || hops.rbegin()->second.outcome != delivers || banned) return nullptr;
  Json list = Json::array();
  const auto& out = trace.path(Leg::out).hops;
  for (const admin::ExitUse& use : hops.rbegin()->second.exits) {
    const bool reported = !out.empty() && out.rbegin()->second.hardware == use.exit;
    list.push_back({{"id", short_id(use.exit)},
                    {"name", reported ? Json(out.rbegin()->second.name) : name_of(use.exit)},
                    {"connections", use.flows},
                    {"takes_new", use.takes_new},
                    {"lost", use.lost}});
  }
  return list;
}

std::vector<Json> TraceLines::of(Leg leg) const {
  const admin::Path& path = trace.path(leg);
  std::vector<Json> lines;
  const auto add = [&](size_t distance, uint32_t hardware, Json named, const char* outcome) -> Json& {
    return lines.emplace_back(Json{{"hop", distance},
                                   {"id", short_id(hardware)},
                                   {"name", std::move(named)},
                                   {"outcome", outcome},
                                   {"address", trace.address},
                                   {"phone", phone},
                                   {"next", nullptr},
                                   {"next_name", nullptr},
                                   {"cost", nullptr},
                                   {"traffic", nullptr},
                                   {"holds_back", false}});
  };
  const auto worst =
      std::ranges::max_element(path.hops, {}, [](const auto& each) { return each.second.load.severity(); });
  for (const auto& [distance, hop] : path.hops) {
    const bool refused = banned && (hop.outcome == delivers || hop.outcome == phone_gone);
    Json& line = add(distance, hop.hardware, hop.name, refused ? "banned" : word_for(hop.outcome));
    if (hop.outcome != forwards && hop.outcome != no_route) continue;
    const auto after = path.hops.find(distance + 1);
    line["next"] = short_id(hop.next);
    line["next_name"] = after != path.hops.end() ? Json(after->second.name) : name_of(hop.next);
    if (hop.outcome == no_route) continue;
    line["cost"] = hop.cost;
    line["traffic"] = link_load_line(hop.load);
    line["holds_back"] = distance == worst->first && hop.load.state() != mesh::LinkLoad::State::clear;
    if (after != path.hops.end()) continue;
    if (path.loops) {
      line["outcome"] = "loop";
    } else {
      add(distance + 1, hop.next, name_of(hop.next), "no_answer");
    }
  }
  return lines;
}

}  // namespace tidemesh::shell
