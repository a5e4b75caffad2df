#include "commands/port_questions.hpp"

#include <charconv>

#include "commands/diagnosis.hpp"
#include "commands/history_command.hpp"

namespace tidemesh::shell {
namespace {

// For the asker's next wave.
constexpr Duration kKeptFor = 30s;

// Only if its lease covers the time itself, the record has no gap there, and no other is anywhere near.
std::optional<Mac> only_phone_at(WallTime time, const Findings& findings) {
  if (std::ranges::any_of(findings.gaps,
                          [&](const Gap& gap) { return gap.from <= time && time <= gap.until; }))
    return std::nullopt;
  std::optional<Mac> phone;
  bool covered = false;
  for (const Stay& stay : findings.stays) {
    if (stay.when != Stay::When::then && stay.when != Stay::When::perhaps) continue;
    if (!stay.phone || phone.value_or(*stay.phone) != stay.phone) return std::nullopt;
    phone = stay.phone;
    covered |= stay.when == Stay::When::then && stay.from <= time && time <= stay.until;
  }
  return covered ? phone : std::nullopt;
}

}  // namespace

std::optional<PortQuestion> PortQuestion::of(const Json& request) {
  const std::string what = request.value("what", "");
  const size_t colon = what.find(':');
  const std::optional<Ipv4> address = parse_ipv4(what.substr(0, colon));
  if (!address || colon == std::string::npos) return std::nullopt;
  uint16_t port = 0;
  if (const char* end = what.data() + what.size();
      std::from_chars(&what[colon + 1], end, port).ptr != end || port == 0)
    throw std::invalid_argument("a port is a number from 1 to 65535");
  const std::optional<WallTime> time = parse_wall_time(request.value("time", ""));
  if (!time || request.contains("until"))
    throw std::invalid_argument("an address with a port needs one time, such as 2027-01-05T14:03:00Z");
  return PortQuestion{*address, port, *time};
}

std::string PortQuestion::query() const {
  return fmt::format("{}{}:{} {}", kQuery, to_string(address), port, to_text(time));
}

Answer port_lines(const PortQuestion& question, const Roster::List& routers, const Answers& answers) {
  Json all{{"what", fmt::format("{}:{}", to_string(question.address), question.port)},
           {"time", to_text(question.time)},
           {"phone", nullptr},
           {"searching", false},
           {"borders", Json::array()}};
  std::vector<Json> named;
  size_t unheard = 0;
  for (const auto& [entry, bytes] : joined(routers, answers)) {
    const uint32_t id = entry.row.hardware;
    Json border = json_from_router(bytes);
    if (!border.is_object()) {
      unheard += entry.up ? 0 : 1;
      if (!routers.border_names.contains(id)) continue;
      border = {{"state", "no_record"}};
    }
    border.update({{"id", short_id(id)}, {"name", entry.row.name.empty() ? Json() : Json(entry.row.name)}});
    if (border["state"] == "searching") all["searching"] = true;
    if (!border["users"].empty()) named.push_back(border["phone"]);
    all["borders"].push_back(std::move(border));
  }
  all["unheard"] = unheard;
  if (named.size() == 1 && all["searching"] == false) all["phone"] = named.front();
  return one_object(all);
}

Buffer PortAnswers::answer(const std::string& query) try {
  const size_t space = query.rfind(' ');
  const std::string what = query.substr(0, space).substr(std::min(space, PortQuestion::kQuery.size()));
  const std::optional<PortQuestion> question =
      PortQuestion::of({{"what", what}, {"time", query.substr(space + 1)}});
  if (!question) return {};
  const Time now = os::now();
  std::erase_if(searches_, [&](const auto& each) { return now - kKeptFor > each.second.done; });
  // What has only just happened is not in the file yet.
  const bool too_soon = abs(wall_now() - question->time) < 2 * PortHistory::kLookEvery;
  if (!searches_.contains(query) && !worker_.busy() && !too_soon) {
    if (searches_.size() == kMostKept)
      searches_.erase(
          std::ranges::min_element(searches_, {}, [](const auto& each) { return each.second.done; }));
    Search& search = searches_[query];
    worker_.start(
        [this, &search, asked = *question] {
          search.found = ports_.search(asked.address, asked.port, asked.time);
        },
        [this, &search, time = question->time](const std::string& error) {
          search.done = os::now();
          search.error = error;
          if (search.found.users.size() != 1) return;
          const WallTime flushed = leases_.flush();
          search.leases = leases_.ask({search.found.users.begin()->first, time - Question::kMargin,
                                       std::clamp(flushed, time, time + Question::kMargin), flushed});
        });
  }
  const auto search = searches_.find(query);
  const bool over = search != searches_.end() && search->second.done != kNever &&
                    (!search->second.leases || search->second.leases->finished);
  const std::string text =
      line_of(over ? outcome_of(*question, search->second) : Json{{"state", "searching"}});
  return {text.begin(), text.end()};
} catch (const std::invalid_argument&) {
  return {};
}

Json PortAnswers::outcome_of(const PortQuestion& question, const Search& search) {
  Json outcome{{"state", !search.error.empty()   ? "disk_fails"
                         : search.found.recorded ? "recorded"
                                                 : "gap"},
               {"in_block", search.found.has_sole_owner()},
               {"had_address", search.found.had_address},
               {"users", Json::array()}};
  for (const auto& [inner, user] : search.found.users) {
    outcome["users"].push_back({{"address", inner},
                                {"from", to_text(user.from)},
                                {"until", to_text(user.until)},
                                {"had_block", user.had_block}});
  }
  if (!search.leases || !search.leases->error.empty()) return outcome;
  outcome["history"] = history_json(*search.leases);
  const std::optional<Mac> phone = only_phone_at(question.time, search.leases->findings);
  if (phone && search.found.has_sole_owner()) outcome["phone"] = *phone;
  return outcome;
}

}  // namespace tidemesh::shell
