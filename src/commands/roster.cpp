#include "commands/roster.hpp"

#include <strings.h>

#include <cmath>

#include "admin/terms.hpp"
#include "commands/link_load_line.hpp"
#include "linux/io/state_files.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::shell {
namespace {

using admin::Row;

// OLSR's cost for a link that is down, which other readers of NetJSON know.
constexpr double kDeadEtx = 4096;

constexpr Duration kRouteOutlivesLink = 15s;

WallTime in_seconds(WallTime time) { return std::chrono::floor<Seconds>(time); }

Json text_or_null(const std::optional<WallTime>& time) { return time ? Json(to_text(*time)) : Json(); }

Json update_line(const admin::UpdateState& update) {
  constexpr std::array kSteps{"fetching", "waiting", "on_trial", "installed", "went_back", "unable"};
  const auto step = static_cast<size_t>(update.step);
  return {{"label", update.label},     {"serial", update.serial / 1ms},
          {"wave", update.waves.open}, {"stopped", update.waves.stopped},
          {"leads", update.leads},     {"step", step < kSteps.size() ? kSteps.at(step) : "unknown"},
          {"percent", update.percent}, {"reason", update.reason}};
}

// What the peer sends on a link of that router's. Null if the peer did not answer.
Json traffic_from_peer(uint32_t hardware, const admin::Link& link, const Roster::List& list) {
  const auto peer = list.answered.find(link.peer);
  if (peer == list.answered.end()) return nullptr;
  std::optional<mesh::LinkLoad> worst;
  for (const admin::Link& back : list.entries[peer->second].row.links) {
    const bool same = back.peer == hardware && (back.tag == link.tag || back.tag == 0 || link.tag == 0);
    if (same && back.load && (!worst || back.load->severity() > worst->severity())) worst = back.load;
  }
  return link_load_line(worst.value_or(mesh::LinkLoad()));
}

}  // namespace

std::string short_id(uint32_t hardware) { return fmt::format("{:06x}", hardware); }

bool is_id(const std::string& word, uint32_t hardware) {
  return word.size() == short_id(0).size() && strcasecmp(word.c_str(), short_id(hardware).c_str()) == 0;
}

Roster::Roster(os::Disk& disk, const std::string& state_dir, const admin::Admin& admin)
    : file_(disk, os::kRoutersFile.in(state_dir)),
      forgotten_file_(disk, os::kForgottenFile.in(state_dir)),
      admin_(admin),
      memory_(file_.load()),
      forgotten_(forgotten_file_.load()) {}

void Roster::poll(Time now) {
  if (std::optional<RouterFile::Entries> found = forgotten_file_.found()) {
    forgotten_.merge(*found);
    while (forgotten_.size() > kMaxAnchors) forgotten_.erase(forgotten_.begin());
    forgotten_file_.save(forgotten_);
  }
  if (now >= review_at_) {
    review_at_ = now + 1s;
    if (!forgotten_.empty()) review_forgotten();
    note_returns();
  }
  std::optional<RouterFile::Entries> found = file_.found();
  if (!found) return;
  for (auto& [hardware, theirs] : *found) {
    RouterFile::Entry& own = memory_.try_emplace(hardware, theirs).first->second;
    if (own.name.empty()) std::tie(own.name, own.position) = std::tie(theirs.name, theirs.position);
  }
  file_.save(memory_);
}

// Or the date of an earlier loss would pass for that of the next.
void Roster::note_returns() {
  if (std::ranges::none_of(memory_, [](const auto& each) { return each.second.down_since.has_value(); }))
    return;
  bool any = false;
  for (const uint32_t hardware : admin_.survey.routed()) {
    const auto known = memory_.find(hardware);
    if (known == memory_.end() || !std::exchange(known->second.down_since, std::nullopt)) continue;
    known->second.last_seen = in_seconds(wall_now());
    any = true;
  }
  if (any) file_.save(memory_);
}

void Roster::review_forgotten() {
  const std::set<uint32_t> routed = admin_.survey.routed();
  const WallTime oldest = wall_now() - 2 * std::chrono::floor<Seconds>(admin::Acquaintances::kRemembered);
  const auto over = [&](const auto& each) {
    return routed.contains(each.first) || each.second.down_since < oldest;
  };
  if (std::erase_if(forgotten_, over) != 0) forgotten_file_.save(forgotten_);
}

// A router that has been replaced shares its name with one that is in reach.
os::Disk::Receipt Roster::forget(const std::string& word, const std::string& own_name) {
  std::set<uint32_t> named = known();
  for (const auto& [hardware, when] : forgotten_) named.insert(hardware);
  std::erase_if(named, [&](uint32_t each) {
    return !is_id(word, each) && (forgotten_.contains(each) || name_of(each) != word);
  });
  if (named.empty() && word != own_name)
    throw std::invalid_argument(
        fmt::format(R"(this router does not know a router with the name or id "{}")", word));
  for (const uint32_t hardware : admin_.survey.routed()) named.erase(hardware);
  if (named.empty())
    throw std::invalid_argument(fmt::format("router {} is in reach, so it cannot be forgotten", word));
  if (named.size() > 1)
    throw std::invalid_argument(
        fmt::format(R"({} routers that are not heard are called "{}"; give an id)", named.size(), word));
  const uint32_t hardware = *named.begin();
  if (forgotten_.size() >= kMaxAnchors) forgotten_.erase(forgotten_.begin());
  forgotten_[hardware].down_since = wall_now();
  return forgotten_file_.save(forgotten_);
}

void Roster::absorb(const admin::DistrictView& view) {
  if (std::exchange(absorbed_, view.finished) == view.finished) return;
  const WallTime asked = in_seconds(wall_time_of(view.asked));
  std::set<uint32_t> up = view.routed;
  for (const Row& row : view.rows) {
    if (!row.health) continue;
    up.insert(row.hardware);
    memory_[row.hardware].name = row.name;
    if (view.links) memory_[row.hardware].position = row.position;
  }
  for (const uint32_t hardware : up) {
    memory_[hardware].last_seen = asked;
    memory_[hardware].down_since.reset();
  }
  note_losses(view, up);
  std::erase_if(memory_, [&](const auto& each) {
    const std::optional<WallTime> last = std::max(each.second.last_seen, each.second.down_since);
    return !last || asked - *last > admin::Acquaintances::kRemembered ||
           (memory_.size() > kMaxAnchors && !up.contains(each.first));
  });
  file_.save(memory_);
}

// A neighbour knows best when a router fell silent, and this router next best, by when it lost the route.
void Roster::note_losses(const admin::DistrictView& view, const std::set<uint32_t>& up) {
  std::map<uint32_t, Time> losses;
  for (const Row& row : view.rows) {
    if (up.contains(row.hardware) || !row.fault.empty()) continue;
    RouterFile::Entry& known = memory_[row.hardware];
    known.name = row.name;
    known.position = row.position;
    if (row.guessed && (known.down_since || admin_.survey.lost().contains(row.hardware))) continue;
    Time& lost = losses.try_emplace(row.hardware, Time::min()).first->second;
    lost = std::max(lost, view.asked - Seconds(row.seconds));
  }
  for (const auto& [hardware, lost] : admin_.survey.lost()) {
    if (up.contains(hardware)) continue;
    // The neighbours on this side may have lost only their own links to it, long before.
    if (Time& reported = losses.try_emplace(hardware, lost).first->second;
        lost - reported > kRouteOutlivesLink)
      reported = lost;
  }
  for (const auto& [hardware, lost] : losses) {
    std::optional<WallTime>& since = memory_[hardware].down_since;
    const WallTime reported = in_seconds(wall_time_of(lost));
    // Reports are rounded, and the time must not jump about from one survey to the next.
    if (!since || reported - *since > 1min) since = reported;
  }
}

std::shared_ptr<const Roster::List> Roster::list() {
  const admin::DistrictView& view = admin_.survey.view();
  absorb(view);
  review_forgotten();
  auto list = std::make_shared<List>(List{.asked = in_seconds(wall_time_of(view.asked))});
  std::map<uint32_t, size_t> answers;
  std::map<uint32_t, std::vector<admin::Link>> other_links;
  std::map<uint32_t, std::set<std::string>> faults;
  for (const Row& row : view.rows) {
    if (!row.fault.empty()) faults[row.hardware].insert(row.fault);
    if (row.health) ++answers[row.hardware];
    if (!row.health) std::ranges::copy(row.links, std::back_inserter(other_links[row.hardware]));
  }
  for (const Row& row : view.rows) {
    if (!row.health) continue;
    list->entries.push_back(
        {row, true, list->asked - Seconds(row.seconds), list->asked, answers[row.hardware] > 1});
    if (const auto found = faults.find(row.hardware); found != faults.end())
      list->entries.back().row.health.value().fault_texts.assign(found->second.begin(), found->second.end());
    if (const auto& own = admin_.context().settings.operator_key; own && row.health->operator_key)
      list->entries.back().other_operator = row.health->operator_key != admin::fingerprint(*own);
    if (row.health->load) list->border_names[row.hardware] = row.name;
    if (row.links.size() == Row::kMostLinks)
      std::ranges::copy(other_links[row.hardware], std::back_inserter(list->entries.back().row.links));
  }
  for (const auto& [hardware, known] : memory_) {
    list->ids.insert(hardware);
    if (answers.contains(hardware)) continue;
    const Row row{
        .hardware = hardware, .name = known.name, .position = known.position, .links = other_links[hardware]};
    list->entries.push_back({row, view.routed.contains(hardware), known.down_since, known.last_seen});
  }
  // The lease file has the ids of routers that nobody here has been asked about.
  for (const uint32_t hardware : admin_.views.seats()) {
    if (list->ids.insert(hardware).second)
      list->entries.push_back({{.hardware = hardware}, view.routed.contains(hardware)});
  }
  std::erase_if(list->entries, [&](const Entry& entry) { return forgotten_.contains(entry.row.hardware); });
  for (const auto& [hardware, when] : forgotten_) list->ids.erase(hardware);
  for (const Entry& entry : list->entries) {
    if (entry.up) list->up.insert(entry.row.hardware);
  }
  std::ranges::sort(list->entries, {},
                    [](const Entry& entry) { return std::tie(entry.row.name, entry.row.hardware); });
  for (size_t place = 0; place < list->entries.size(); ++place) {
    if (const Row& row = list->entries[place].row; row.health) list->answered[row.hardware] = place;
  }
  return list;
}

// A router that is no longer a neighbour may have been moved and renamed.
Json Roster::name_of(uint32_t hardware) {
  const auto met = admin_.acquaintances.all().find(hardware);
  const bool acquainted = met != admin_.acquaintances.all().end();
  if (acquainted && met->second.lost == kNever) return met->second.name;
  absorb(admin_.survey.view());
  const auto known = memory_.find(hardware);
  if (known != memory_.end() && !known->second.name.empty()) return known->second.name;
  return acquainted ? Json(met->second.name) : Json();
}

// A name changes only at a start.
bool Roster::names_all_in_reach(uint32_t self) {
  const std::set<RouterId>& surveyed = admin_.survey.view().runs;
  return std::ranges::all_of(admin_.survey.runs(), [&](RouterId run) {
    const auto met = admin_.acquaintances.all().find(run.hardware());
    const bool introduced =
        met != admin_.acquaintances.all().end() && met->second.id == run && met->second.lost == kNever;
    return introduced || run.hardware() == self ||
           (surveyed.contains(run) && !name_of(run.hardware()).is_null());
  });
}

std::set<uint32_t> Roster::known() const {
  std::set<uint32_t> ids = admin_.views.seats();
  const Time oldest = os::now() - admin::Acquaintances::kRemembered;
  for (const auto& [hardware, lost] : admin_.survey.lost()) {
    if (lost > oldest) ids.insert(hardware);
  }
  for (const auto& [hardware, met] : admin_.acquaintances.all()) {
    if (met.lost > oldest) ids.insert(hardware);
  }
  for (const auto& [hardware, listed] : memory_) ids.insert(hardware);
  for (const auto& [hardware, when] : forgotten_) ids.erase(hardware);
  ids.merge(admin_.survey.routed());
  return ids;
}

Json load_line(const std::optional<admin::Load>& load) {
  if (!load) return nullptr;
  return {{"phones", load->phones},
          {"connections", load->flows},
          {"kbps_in", load->kbps_in},
          {"kbps_out", load->kbps_out}};
}

Json router_line(const Roster::Entry& entry, const Roster::List& list,
                 const std::optional<Prefix>& management) {
  const Row& row = entry.row;
  Json line{{"id", short_id(row.hardware)},
            {"name", row.name.empty() ? Json() : Json(row.name)},
            {"state", entry.up ? "up" : "unheard"},
            {"since", text_or_null(entry.since)},
            {"last_seen", text_or_null(entry.last_seen)},
            {"address", management ? Json(admin::management_address(*management, row.hardware)) : Json()},
            {"shares_id", entry.shares_id}};
  for (const char* key : {"version", "keys", "staged", "ready", "phones", "disk", "uplink", "carries", "exit",
                          "exit_name", "update", "enrolled", "public_key", "faults", "fault_texts"})
    line[key] = nullptr;
  if (!row.health) return line;
  const admin::Health& health = *row.health;
  line["version"] = health.version;
  line["keys"] = Json::array();
  for (const uint32_t key : health.keys) line["keys"].push_back(short_id(key));
  if (!health.staged.label.empty()) line["staged"] = health.staged.label;
  line["ready"] = health.ready;
  line["phones"] = health.phones;
  line["disk"] = health.disk_failing ? "failing" : "ok";
  line["faults"] = health.faults;
  line["fault_texts"] = health.fault_texts;
  line["uplink"] = uplink_word(health.uplink);
  line["carries"] = load_line(health.load);
  if (health.update) line["update"] = update_line(*health.update);
  line["enrolled"] = health.public_key && health.public_key->empty();
  if (health.public_key && !health.public_key->empty())
    line["public_key"] = to_hex(os::bytes_of(*health.public_key));
  // By its own lights it is enrolled and well.
  if (entry.other_operator) {
    line.update({{"other_operator_key", true}, {"enrolled", false}, {"faults", health.faults + 1}});
    line["fault_texts"].push_back("it has another operator_key than the router that you asked");
  }
  if (!health.exit) return line;
  line["exit"] = short_id(*health.exit);
  if (list.border_names.contains(*health.exit)) line["exit_name"] = list.border_names.at(*health.exit);
  return line;
}

Json uplink_word(admin::UplinkRole role) {
  constexpr std::array kWords{"", "down", "doubtful", "working", "ipv4_only"};
  const auto index = static_cast<size_t>(role);
  return index == 0 || index >= kWords.size() ? Json() : Json(kWords[index]);
}

Json targets_of(const Roster::List& list, const Prefix& management, uint16_t port) {
  Json targets = Json::array();
  for (const Roster::Entry& entry : list.entries) {
    const std::string id = short_id(entry.row.hardware);
    const Ipv6 address = admin::management_address(management, entry.row.hardware);
    targets.push_back(
        {{"targets", Json::array({fmt::format("[{}]:{}", to_string(address), port)})},
         {"labels", {{"instance", entry.row.name.empty() ? id : entry.row.name}, {"router", id}}}});
  }
  return targets;
}

std::vector<Json> topology_lines(const Roster::Entry& entry, const Roster::List& list,
                                 const std::optional<Prefix>& management) {
  const Row& row = entry.row;
  const std::string id = short_id(row.hardware);
  Json properties = router_line(entry, list, management);
  properties.erase("id");
  properties["uplink_state"] = std::exchange(properties["uplink"], !properties["uplink"].is_null());
  if (row.position)
    properties["location"] = {{"lat", row.position->latitude()}, {"lng", row.position->longitude()}};
  Json node{{"id", id}, {"label", row.name.empty() ? id : row.name}, {"properties", properties}};
  if (management) node["local_addresses"] = Json::array({properties["address"]});
  std::vector<Json> lines;
  lines.push_back({{"node", node}});
  for (const admin::Link& link : row.links) {
    const bool works = link.percent_in != 0 && link.percent_out != 0;
    // A router that is not heard has its last links in its own row.
    if (!list.ids.contains(link.peer) || (!works && entry.up && !list.up.contains(link.peer))) continue;
    if (works && link.peer <= row.hardware) continue;
    const double etx = works ? std::round(1e6 / (link.percent_in * link.percent_out)) / 100 : kDeadEtx;
    const Json figures{{"link_quality", link.percent_in / 100.0},
                       {"neighbor_link_quality", link.percent_out / 100.0},
                       {"from_source", works ? link_load_line(link.load.value_or(mesh::LinkLoad())) : Json()},
                       {"from_target", works ? traffic_from_peer(row.hardware, link, list) : Json()}};
    lines.push_back(
        {{"link",
          {{"source", id}, {"target", short_id(link.peer)}, {"cost", etx}, {"properties", figures}}}});
  }
  return lines;
}

}  // namespace tidemesh::shell
