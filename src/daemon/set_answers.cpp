#include "daemon/set_answers.hpp"

#include <charconv>

#include "commands/diagnosis.hpp"
#include "commands/signed_orders.hpp"

namespace tidemesh::shell {

using records::SingleSetting;

SetOrder::SetOrder(const records::RecordSet& records, const Json& request)
    : fresh_(singles_to_set(request)),
      district_(settings_signed_after(records, {}).value_or(records::DistrictSettings())) {
  // They were checked as they came, and to do that again would hold up handovers.
  singles_in(records.all_of(records::Kind::settings), {}, [&](const SingleSetting& single) {
    district_.singles[single.subject()] = single;
    return false;
  });
}

Json SetOrder::check(const Config& config, const Roster::List& routers) const try {
  size_t count = district_.singles.size();
  for (const SingleSetting& single : fresh_) {
    if (district_.singles.contains(single.subject())) continue;
    if (single.value.empty())
      throw std::invalid_argument(fmt::format("{} has not been set on '{}'", single.key, single.pattern));
    ++count;
  }
  if (count > SingleSetting::kMost)
    throw std::invalid_argument(
        fmt::format("the district has {} settings, which is the most", SingleSetting::kMost));
  std::vector<std::string> names;
  std::ranges::transform(routers.entries, std::back_inserter(names),
                         [](const auto& each) { return each.row.name; });
  check_singles(config, district_, fresh_, names);
  Json reach;
  followers(routers, reach);
  return reach;
} catch (const std::invalid_argument& error) {
  return {{"error", error.what()}};
}

std::set<uint32_t> SetOrder::followers(const Roster::List& routers, Json& reach) const {
  std::set<uint32_t> up;
  std::set<uint32_t> unheard;
  for (const SingleSetting& single : fresh_) {
    std::string why_not =
        fmt::format("no router is known here by a name like '{}'; `routers` lists them", single.pattern);
    bool holds = single.value.empty();
    for (const Roster::Entry& entry : routers.entries) {
      if (!matches(single.pattern, entry.row.name)) continue;
      if (const SingleSetting* other = overriding(district_, single, entry.row.name)) {
        why_not = fmt::format("{} would hold nowhere, since its value for '{}' counts first", single.key,
                              other->pattern);
      } else if (single.key.starts_with("uplink") && entry.up &&
                 !routers.border_names.contains(entry.row.hardware)) {
        why_not = fmt::format("{} would hold nowhere, since no border has a name like '{}'", single.key,
                              single.pattern);
      } else {
        holds = true;
        (entry.up ? up : unheard).insert(entry.row.hardware);
      }
    }
    if (!holds) reach["idle"] = why_not;
  }
  reach["in_reach"] = up.size();
  reach["unheard"] = unheard.size();
  return up;
}

std::string SetOrder::query(const Json& request) const {
  return fmt::format("{}{} {}", kQuery, request.at("signed_ms").get<int64_t>(), fresh_.size());
}

std::pair<Duration, size_t> SetOrder::read_query(std::string_view query) {
  const auto number_after = [&](size_t space) {
    int64_t number = 0;
    std::from_chars(query.begin() + space + 1, query.end(), number);
    return std::clamp<int64_t>(number, 0, records::kLastReading / 1ms);
  };
  return {1ms * number_after(query.find(' ')), number_after(query.rfind(' '))};
}

Json SetOrder::fates(const Roster::List& routers, const Answers& answers) const {
  Json all;
  const std::set<uint32_t> awaited = followers(routers, all);
  all.erase("idle");
  for (const auto& [entry, bytes] : joined(routers, answers)) {
    if (!awaited.contains(entry.row.hardware)) continue;
    Json answer = json_from_router(bytes);
    if (!answer.is_object()) answer = Json::object();
    const Json fate = answer["fate"];
    if (fate == "taken") continue;
    all[fate == "refused" || fate == "on_trial" ? fate.get<std::string>() : "unconfirmed"].push_back(
        {{"id", short_id(entry.row.hardware)}, {"name", entry.row.name}, {"why", answer["why"]}});
  }
  return all;
}

}  // namespace tidemesh::shell
