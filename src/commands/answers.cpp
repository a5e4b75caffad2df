#include "commands/answers.hpp"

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

std::vector<std::pair<Roster::Entry, Buffer>> joined(const Roster::List& routers, const Answers& answers) {
  std::multimap<uint32_t, const Buffer*> unlisted;
  for (const auto& [router, answer] : answers) unlisted.emplace(router.hardware(), &answer);
  std::vector<std::pair<Roster::Entry, Buffer>> all;
  for (const Roster::Entry& entry : routers.entries) {
    const auto answer = unlisted.extract(entry.row.hardware);
    all.emplace_back(entry, answer ? *answer.mapped() : Buffer()).first.up |= !answer.empty();
  }
  for (const auto& [hardware, answer] : unlisted) all.emplace_back(Roster::Entry{{hardware}, true}, *answer);
  return all;
}

Answer lines_by_router(const Roster::List& routers, const Answers& answers,
                       std::function<Json(Reader&)> read) {
  auto all = joined(routers, answers);
  const size_t count = all.size();
  const auto text_of = [all = std::move(all), read = std::move(read)](size_t index) {
    const Roster::Entry& entry = all[index].first;
    Reader in(all[index].second);
    Json line = read(in);
    if (!in.ok()) line.clear();
    line.update({{"id", short_id(entry.row.hardware)},
                 {"name", entry.row.name.empty() ? Json() : Json(entry.row.name)},
                 {"state", in.ok()    ? "answered"
                           : entry.up ? "silent"
                                      : "unheard"}});
    return line_of(line);
  };
  return paged(count, text_of, kPageLines / 2);
}

Answer top_lines(const Roster::List& routers, const Answers& answers) {
  return lines_by_router(routers, answers, [](Reader& in) {
    Usage usage;
    wire::get(in, usage);
    usage.busiest.resize(std::min(usage.busiest.size(), Usage::kMostPhones));
    Json line{{"kbps", usage.kbps ? Json(*usage.kbps) : Json()}, {"busiest", Json::array()}};
    for (const Usage::Phone& phone : usage.busiest)
      line["busiest"].push_back({{"phone", phone.mac},
                                 {"address", phone.address ? Json(*phone.address) : Json()},
                                 {"kbps", phone.kbps}});
    return line;
  });
}

Answer show_lines(const std::string& word, const std::optional<Prefix>& management,
                  const Roster::List& routers, const Answers& statuses) {
  std::string text;
  for (const auto& [entry, status] : joined(routers, statuses)) {
    if (status.empty() && entry.row.name != word && !is_id(word, entry.row.hardware)) continue;
    Json line = router_line(entry, routers, management);
    line["links"] = links_of(entry.row.hardware, routers);
    text += line_of(diagnosed(std::move(line), status));
  }
  if (text.empty())
    return once(line_of(
        {{"error",
          fmt::format(R"(no router is known here by the name or id "{}"; `routers` lists them)", word)}}));
  return once(text.append(kEnd));
}

}  // namespace tidemesh::shell
