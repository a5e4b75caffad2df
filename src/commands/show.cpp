#include "commands/show.hpp"

#include "commands/diagnosis.hpp"

namespace tidemesh::shell {
namespace {

// Either end may have reported a link.
Json links_of(uint32_t hardware, const Roster::List& routers) {
  const std::string id = short_id(hardware);
  Json links = Json::array();
  for (const Roster::Entry& entry : routers.entries) {
    if (entry.row.hardware != hardware &&
        std::ranges::count(entry.row.links, hardware, &admin::Link::peer) == 0)
      continue;
    for (Json& line : topology_lines(entry, routers, std::nullopt)) {
      Json& link = line["link"];
      const bool first = link["source"] == id;
      if (!first && link["target"] != id) continue;
      const std::string peer = link[first ? "target" : "source"];
      const auto found = std::ranges::find(routers.entries, std::stoul(peer, nullptr, 16),
                                           [](const Roster::Entry& each) { return each.row.hardware; });
      links.push_back(
          {{"id", peer},
           {"name", found == routers.entries.end() || found->row.name.empty() ? peer : found->row.name},
           {"cost", link["cost"]},
           {"to", link["properties"][first ? "from_source" : "from_target"]},
           {"from", link["properties"][first ? "from_target" : "from_source"]}});
    }
  }
  return links;
}

}  // namespace

Answer show_lines(const std::string& word, const std::optional<Prefix>& management,
                  const Roster::List& routers, const std::map<RouterId, Buffer>& statuses) {
  std::string text;
  for (const Roster::Entry& entry : routers.entries) {
    const uint32_t hardware = entry.row.hardware;
    const auto answer = statuses.lower_bound(RouterId::first_of(hardware));
    const bool answered = answer != statuses.end() && answer->first.hardware() == hardware;
    if (!answered && entry.row.name != word && !is_id(word, hardware)) continue;
    Json line = router_line(entry, routers, management);
    line["links"] = links_of(hardware, routers);
    text += line_of(diagnosed(std::move(line), answered ? Bytes(answer->second) : Bytes()));
  }
  if (text.empty())
    return once(line_of(
        {{"error", fmt::format(R"(no router has the name or id "{}"; `routers` lists them)", word)}}));
  return once(text.append(kEnd));
}

}  // namespace tidemesh::shell
