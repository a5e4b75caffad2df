#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cstring>
#include <fstream>
#include <map>
#include <numbers>
#include <set>

#include "babel/speaker.hpp"
#include "scenario/district.hpp"
#include "scenario/fields.hpp"
#include "scenario/truth.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

using nlohmann::json;

// Tools put their extras either on the object, under "properties", or under "location" in either.
const json* property(const json& object, const char* key, int depth = 2) {
  if (object.contains(key) && !object[key].is_null()) return &object[key];
  for (const char* inner : {"properties", "location"}) {
    const json* found =
        depth > 0 && object.contains(inner) ? property(object[inner], key, depth - 1) : nullptr;
    if (found != nullptr) return found;
  }
  return nullptr;
}

// OLSR's way to say that a link is down.
constexpr double kDeadEtx = 4096;

// Maps that are filled in through a web form have their numbers in quotes, and a blank for none.
std::optional<double> number_in(const json& object, const char* key, double low, double high) {
  const json* value = property(object, key);
  if (value == nullptr) return std::nullopt;
  if (!value->is_string()) return as_number(*value, key, low, high);
  const std::string text = boost::trim_copy(value->get<std::string>());
  if (text.empty()) return std::nullopt;
  const json unquoted = json::parse(text, nullptr, false);
  return as_number(unquoted.is_number() ? unquoted : *value, key, low, high);
}

std::string name(const json& object, const char* key) {
  if (!object.contains(key) || !object[key].is_primitive())
    throw BadInput(fmt::format("\"{}\" is missing", key));
  return object[key].is_string() ? object[key].dump() : json(object[key].dump()).dump();
}

class Importer {
 public:
  Importer(Scenario& scenario, Random& random) : scenario_(scenario), random_(random) {}

  void read(const json& graph) {
    for (const char* key : {"nodes", "links"}) {
      if (!graph.contains(key) || !graph[key].is_array() || graph[key].empty()) {
        throw BadInput(fmt::format("expected a NetJSON NetworkGraph with a list of \"{}\"", key));
      }
    }
    const json* metric = property(graph, "metric");
    etx_ = metric != nullptr && metric->is_string() && boost::iequals(metric->get<std::string>(), "etx");
    each(graph, "nodes", &Importer::read_node);
    each(graph, "links", &Importer::read_link);
    if (scenario_.links.empty()) throw BadInput("no working link joins two different nodes");
    refuse_hubs();
    if (placed_ < scenario_.routers.size()) lay_out();
    if (std::ranges::none_of(scenario_.routers, &RouterSpec::uplink)) draw_uplinks(scenario_, random_);
  }

 private:
  void each(const json& graph, const char* key, void (Importer::*take)(const json&)) {
    for (size_t index = 0; index < graph[key].size(); ++index) {
      try {
        (this->*take)(graph[key][index]);
      } catch (const BadInput& error) {
        throw BadInput(fmt::format("{}[{}]: {}", key, index, error.what()));
      }
    }
  }

  void read_node(const json& node) {
    if (!names_.emplace(name(node, "id"), names_.size()).second) {
      throw BadInput(fmt::format("node {} is listed twice", name(node, "id")));
    }
    RouterSpec& router = scenario_.routers.emplace_back(RouterSpec{.id = scenario_.routers.size()});
    const json* uplink = property(node, "uplink");
    if (uplink != nullptr && !uplink->is_boolean()) throw BadInput("\"uplink\" must be true or false");
    router.uplink = uplink != nullptr && *uplink == true;
    const auto x = number_in(node, "x", -1e9, 1e9), y = number_in(node, "y", -1e9, 1e9);
    const auto lng = number_in(node, "lng", -180, 180), lat = number_in(node, "lat", -90, 90);
    if (x && y) {
      router.x = *x;
      router.y = *y;
      ++placed_;
    } else if (lng && lat) {
      constexpr double kMetresPerDegree = 111'320;
      const std::pair degrees(*lng, *lat);
      if (placed_++ == 0) origin_ = degrees;
      const double narrowing = std::cos(origin_.second * std::numbers::pi / 180);
      router.x = std::round((degrees.first - origin_.first) * kMetresPerDegree * narrowing);
      router.y = std::round((degrees.second - origin_.second) * kMetresPerDegree);
    }
  }

  RouterIndex end(const json& link, const char* key) const {
    const auto found = names_.find(name(link, key));
    if (found == names_.end()) throw BadInput(fmt::format("{} is not among the nodes", name(link, key)));
    return found->second;
  }

  // Many daemons list a link once in each direction.
  void read_link(const json& link) {
    const RouterIndex a = end(link, "source");
    const RouterIndex b = end(link, "target");
    const std::optional<double> etx = etx_ ? number_in(link, "cost", 1, 1e12) : std::nullopt;
    if (a == b || etx >= kDeadEtx || !pairs_.insert(std::minmax(a, b)).second) return;
    LinkSpec& spec = scenario_.links.emplace_back(draw_link(a, b, random_));
    if (etx) spec.loss.fill(std::round(1000 - 1000 / std::sqrt(*etx)) / 1000);
    if (const json* kbps = property(link, "kbps")) spec.kbps = as_whole(*kbps, "kbps", 1, 100'000'000);
    if (const json* delay = property(link, "delay_ms")) {
      spec.delay = from_seconds(as_number(*delay, "delay_ms", 0, 1e9) / 1e3);
    }
  }

  void refuse_hubs() const {
    std::vector<size_t> degrees(scenario_.routers.size());
    for (const LinkSpec& link : scenario_.links) {
      for (const RouterIndex end : link.ends) ++degrees[end];
    }
    for (const auto& [id, index] : names_) {
      if (degrees[index] <= babel::kMaxNeighbours) continue;
      throw BadInput(
          fmt::format("node {} has {} links, and a router keeps at most {} neighbours; split it into several "
                      "nodes, or leave out some of its links",
                      id, degrees[index], babel::kMaxNeighbours));
    }
  }

  // Without positions, routers stand in columns by their hops from one end of the mesh.
  void lay_out() {
    const Truth truth(scenario_);
    const std::vector<uint32_t> hops = truth.hops_from(truth.members(scenario_.links[0].ends[0]).back());
    std::map<uint32_t, uint32_t> filled;
    for (RouterIndex index = 0; index < hops.size(); ++index) {
      scenario_.routers[index].x = hops[index] == kNone ? -120.0 : 60.0 * hops[index];
      scenario_.routers[index].y = 40.0 * filled[hops[index]]++;
    }
  }

  Scenario& scenario_;
  Random& random_;
  bool etx_ = false;
  size_t placed_ = 0;
  std::pair<double, double> origin_;
  std::map<std::string, RouterIndex> names_;
  std::set<std::pair<RouterIndex, RouterIndex>> pairs_;
};

}  // namespace

void import_district(Scenario& scenario, const std::string& path, Random& random) {
  std::ifstream in(path);
  try {
    if (!in) throw BadInput(std::strerror(errno));
    Importer(scenario, random).read(json::parse(in));
  } catch (const std::exception& error) {
    throw BadInput(fmt::format("{}: {}", path, error.what()));
  }
}

}  // namespace tidemesh::lab
