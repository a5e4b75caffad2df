#include "html/page.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ostream>

#include "html/frames.hpp"
#include "html/journeys.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

using nlohmann::json;

constexpr std::string_view kPage =
#include "generated/page.inc"
    ;
constexpr std::string_view kDataMark = "@RUN@";

// Ids are text, because JavaScript would round a 64-bit number.
json routers(const Scenario& scenario) {
  auto all = json::array();
  for (const RouterSpec& router : scenario.routers) {
    all.push_back(
        {{"id", std::to_string(router.id)}, {"x", router.x}, {"y", router.y}, {"uplink", router.uplink}});
  }
  return all;
}

json links(const Scenario& scenario) {
  auto all = json::array();
  for (const LinkSpec& link : scenario.links) all.push_back(link.ends);
  return all;
}

json faults(const Scenario& scenario) {
  auto all = json::array();
  for (const Step& step : scenario.steps) {
    const size_t size = step.routers.size() + step.links.size();
    if (size == 0) continue;
    const bool repair = step.verb == Verb::mend || step.verb == Verb::start || step.verb == Verb::resume ||
                        (step.verb == Verb::disk && step.disk == Disk::ok);
    const std::string label = fmt::format("{} {} {}{}", word_for(step), size,
                                          step.links.empty() ? "router" : "link", size == 1 ? "" : "s");
    all.push_back({{"t", to_seconds(step.t)}, {"size", size}, {"repair", repair}, {"label", label}});
  }
  return all;
}

// An infinite gap is null.
json gaps(const Verdict& verdict) {
  auto all = json::array();
  for (const RoamGap& roam : verdict.roams) {
    all.push_back({to_seconds(roam.t), roam.gap == kLost ? json() : json(to_ms(roam.gap)), roam.hard});
  }
  return all;
}

json violations(const Verdict& verdict) {
  auto all = json::array();
  for (const Violation& violation : verdict.violations) {
    all.push_back(
        {{"t", to_seconds(violation.t)}, {"kind", name_of(violation.check)}, {"detail", violation.detail}});
  }
  return all;
}

}  // namespace

void write_page(std::ostream& out, const Scenario& scenario, const Record& record, const Verdict& verdict,
                const nlohmann::ordered_json& report) {
  const json run{{"name", scenario.name},
                 {"seed", std::to_string(scenario.seed)},
                 {"seconds", to_seconds(scenario.length)},
                 {"report", report},
                 {"void_because", verdict.void_because},
                 {"violations", violations(verdict)},
                 {"routers", routers(scenario)},
                 {"links", links(scenario)},
                 {"faults", faults(scenario)},
                 {"gaps", gaps(verdict)},
                 {"frame_s", frame_length(scenario, record).count()},
                 {"frames", district_frames(scenario, record, verdict)},
                 {"journeys", journeys(scenario, record, verdict)}};
  const size_t mark = kPage.find(kDataMark);
  out << kPage.substr(0, mark);
  // With no "<" in it, no text can end the script element that holds the data.
  for (const char letter : run.dump(-1, ' ', true, json::error_handler_t::replace)) {
    letter == '<' ? out << "\\u003c" : out << letter;
  }
  out << kPage.substr(mark + kDataMark.size());
}

}  // namespace tidemesh::lab
