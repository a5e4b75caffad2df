#include "commands/history_command.hpp"

namespace tidemesh::shell {
namespace {

// tidemeshctl waits 15 s.
constexpr Duration kAnswerWithin = 14s;

WallTime time_in(const Json& request, const char* key, WallTime otherwise) {
  if (!request.contains(key)) return otherwise;
  const std::optional<WallTime> time = parse_wall_time(request.value(key, ""));
  if (!time) throw std::invalid_argument("a time looks like 2027-01-05T14:03:00Z or 2027-01-05 15:03+01:00");
  return *time;
}

const char* word_for(ClockState clock) {
  return std::array{"changed_later", "unchecked", "set", "synchronised"}.at(static_cast<size_t>(clock));
}

Json json_of(const Stay& stay) {
  return {{"when", std::array{"before", "then", "perhaps", "after"}.at(static_cast<size_t>(stay.when))},
          {"address", stay.address},
          {"phone", stay.phone ? Json(*stay.phone) : Json()},
          {"kind", std::array{"lease", "lost_lease", "route_only", "saved_lease", "lost_lease"}.at(
                       static_cast<size_t>(stay.kind))},
          {"from", to_text(stay.from)},
          {"until", to_text(stay.until)},
          {"began", stay.began},
          {"ended", stay.ended},
          {"granted", stay.granted ? Json(to_text(*stay.granted)) : Json()},
          {"clock", word_for(stay.clock)},
          {"clock_moved_s", stay.clock_moved / 1s}};
}

Json json_of(const Question& question, const Findings& findings) {
  Json answer{{"what", std::visit([](auto about) { return Json(about); }, question.about)},
              {"time", to_text(question.from)},
              {"until", to_text(question.until)},
              {"leases", Json::array()},
              {"gaps", Json::array()},
              {"routers", nullptr},
              {"searched_until", to_text(findings.searched_until)},
              {"clock", findings.clock ? Json(word_for(*findings.clock)) : Json()}};
  for (const Stay& stay : findings.stays) answer["leases"].push_back(json_of(stay));
  for (const Gap& gap : findings.gaps)
    answer["gaps"].push_back(
        {{"from", to_text(gap.from)}, {"until", to_text(gap.until)}, {"reason", gap.reason}});
  if (findings.routers)
    answer["routers"] = {{"reached", findings.routers->reached}, {"known", findings.routers->known}};
  return answer;
}

Answer answer_of(const History::Search& search) {
  if (!search.finished) return failure("this router's disk is too slow to answer");
  if (!search.error.empty()) return failure(search.error);
  return one_object(history_json(search));
}

}  // namespace

Json history_json(const History::Search& search) { return json_of(search.question, search.findings); }

Reply ask_history(History& history, const std::variant<Ipv4, Mac>& about, const Json& request) {
  const WallTime now = history.flush();
  const WallTime from = time_in(request, "time", now);
  const WallTime until = time_in(request, "until", from);
  if (until < from) throw std::invalid_argument("the second time is before the first");
  const std::shared_ptr<const History::Search> search = history.ask({about, from, until, now});
  return when([search, limit = os::now() + kAnswerWithin] { return search->finished || os::now() >= limit; },
              [search] { return answer_of(*search); });
}

}  // namespace tidemesh::shell
