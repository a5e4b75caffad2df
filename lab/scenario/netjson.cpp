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

std::string quoted(const json& id) { return id.is_string() ? id.dump() : json(id.dump()).dump(); }

std::string name(const json& object, const char* key) {
  if (!object.contains(key) || !object[key].is_primitive())
    throw BadInput(fmt::format("\"{}\" is missing", key));
  return quoted(object[key]);
}

bool says(const json& object, const char* key, std::string_view word) {
  const json* value = property(object, key);
  return value != nullptr && *value == word;
}

size_t count_links(const json& graph) { return graph.contains("links") ? graph["links"].size() : 0; }

// A collection may hold routes and devices too, and one graph of the same routers for each address family.
const json& graph_in(const json& object, int depth = 2) {
  if (depth == 0 || !object.contains("collection")) return object;
  const json* fullest = &object;
  for (const json& member : object["collection"]) {
    const json& graph = graph_in(member, depth - 1);
    if (count_links(graph) > count_links(*fullest)) fullest = &graph;
  }
  return *fullest;
}

class Importer {
 public:
  Importer(Scenario& scenario, Random& random) : scenario_(scenario), random_(random) {}

  std::vector<MapNode> read(std::istream& in) {
    const json file = json::parse(in);
    const json& graph = graph_in(file);
    for (const char* key : {"nodes", "links"}) {
      if (!graph.contains(key) || !graph[key].is_array() || graph[key].empty()) {
        throw BadInput(fmt::format("expected a NetJSON NetworkGraph with a list of \"{}\"", key));
      }
    }
    const json* metric = property(graph, "metric");
    // olsrd names the algorithm, such as "etx_ff".
    etx_ = metric != nullptr && metric->is_string() && boost::istarts_with(metric->get<std::string>(), "etx");
    each(graph, "nodes", &Importer::read_node);
    each(graph, "links", &Importer::read_link);
    if (scenario_.links.empty()) throw BadInput("no working link joins two different nodes");
    return std::move(nodes_);
  }

  void make_runnable() {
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
    // olsrd2 draws each prefix that a router announces as a node.
    if (says(node, "type", "lan") || says(node, "type", "attached")) {
      prefixes_.insert(name(node, "id"));
      return;
    }
    if (!names_.emplace(name(node, "id"), names_.size()).second) {
      throw BadInput(fmt::format("node {} is listed twice", name(node, "id")));
    }
    if (const json* addresses = property(node, "local_addresses")) {
      for (const json& address : *addresses) aliases_[quoted(address)].insert(names_.size() - 1);
    }
    RouterSpec& router = scenario_.routers.emplace_back(RouterSpec{.id = scenario_.routers.size()});
    const json* uplink = property(node, "uplink");
    if (uplink != nullptr && !uplink->is_boolean()) throw BadInput("\"uplink\" must be true or false");
    router.uplink = uplink != nullptr && *uplink == true;
    if (const json* kbps = property(node, "provider_kbps"); kbps != nullptr && router.uplink)
      router.provider_kbps = as_whole(*kbps, "provider_kbps", 1, 100'000'000);
    const json* label = property(node, "label");
    nodes_.push_back(
        {.name = (label != nullptr && *label != node["id"] ? quoted(*label) + ' ' : "") + name(node, "id"),
         .phones = number_in(node, "phones", 0, 1e9).value_or(0),
         .heard = !says(node, "state", "unheard")});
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
    const std::string named = name(link, key);
    if (const auto node = names_.find(named); node != names_.end()) return node->second;
    const auto alias = aliases_.find(named);
    if (alias == aliases_.end()) throw BadInput(fmt::format("{} is not among the nodes", named));
    if (alias->second.size() > 1)
      throw BadInput(
          fmt::format("{} is in the \"local_addresses\" of several nodes; name one by its id", named));
    return *alias->second.begin();
  }

  // Many daemons list a link once in each direction.
  void read_link(const json& link) {
    // OpenWISP goes on listing a link that is down.
    if (says(link, "status", "down")) return;
    if (prefixes_.contains(name(link, "source")) || prefixes_.contains(name(link, "target"))) return;
    const RouterIndex a = end(link, "source");
    const RouterIndex b = end(link, "target");
    const std::optional<double> etx = etx_ ? number_in(link, "cost", 0, 1e12) : std::nullopt;
    if (a == b || etx >= kDeadEtx || !pairs_.insert(std::minmax(a, b)).second) return;
    LinkSpec& spec = scenario_.links.emplace_back(draw_link(a, b, random_));
    spec.kbps = scenario_.link_kbps;
    // "etx_ffeth" gives a cable 0.1.
    if (etx) spec.loss.fill(std::round(1000 - 1000 / std::sqrt(std::max(*etx, 1.0))) / 1000);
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
      if (degrees[index] <= babel::kMaxNeighboursOnInterface) continue;
      throw BadInput(
          fmt::format("node {} has {} links, and a router keeps at most {} neighbours; split it into several "
                      "nodes, or leave out some of its links",
                      id, degrees[index], babel::kMaxNeighboursOnInterface));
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
  std::vector<MapNode> nodes_;
  bool etx_ = false;
  size_t placed_ = 0;
  std::pair<double, double> origin_;
  std::map<std::string, RouterIndex> names_;
  std::map<std::string, std::set<RouterIndex>> aliases_;
  std::set<std::string> prefixes_;
  std::set<std::pair<RouterIndex, RouterIndex>> pairs_;
};

auto naming(const std::string& source, auto read) {
  try {
    return read();
  } catch (const std::exception& error) {
    throw BadInput(fmt::format("{}: {}", source, error.what()));
  }
}

}  // namespace

std::vector<MapNode> read_netjson(Scenario& scenario, std::istream& in, const std::string& source,
                                  Random& random) {
  return naming(source, [&] { return Importer(scenario, random).read(in); });
}

void import_district(Scenario& scenario, const std::string& path, Random& random) {
  naming(path, [&] {
    std::ifstream in(path);
    if (!in) throw BadInput(std::strerror(errno));
    Importer importer(scenario, random);
    importer.read(in);
    importer.make_runnable();
  });
}

}  // namespace tidemesh::lab
