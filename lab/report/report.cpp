#include "report/report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <numeric>

#include "html/page.hpp"
#include "report/history.hpp"
#include "report/load.hpp"
#include "report/samples.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

using Json = nlohmann::ordered_json;
using lab::json_of;

constexpr size_t kSlowestRoams = 20;

Json json_of(const std::optional<Spread>& spread) {
  return spread ? Json{{"mean", spread->mean}, {"max", spread->max}} : Json();
}

Json json_of(const Goodput::Rates& rates) {
  return {{"total", rates.total}, {"p50", rates.p50}, {"p10", rates.p10}, {"min", rates.min}};
}

Json json_of(const std::optional<Goodput>& goodput) {
  if (!goodput) return {};
  Json json = json_of(goodput->got);
  json.update({{"phones", goodput->phones},
               {"starved", goodput->starved},
               {"advantage", json_of(goodput->advantage)},
               {"optimum", json_of(goodput->optimum)}});
  return json;
}

Json json_of(const Scenario& scenario, const ControlShare& share) {
  Json json{{"steady", share.steady}, {"worst", share.worst}, {"mean_bytes_per_s", share.mean_bytes_per_s}};
  if (share.steady_link == kNone) return json;
  const auto [a, b] = scenario.links[share.steady_link].ends;
  json["steady_link"] = {scenario.routers[a].id, scenario.routers[b].id};
  json["steady_t"] = to_seconds(share.steady_t);
  return json;
}

Json slowest_roams(const Scenario& scenario, std::vector<RoamGap> roams, bool hard) {
  std::erase_if(roams, [hard](const RoamGap& roam) { return roam.hard != hard; });
  std::ranges::stable_sort(roams, std::greater(), &RoamGap::gap);
  roams.resize(std::min(roams.size(), kSlowestRoams));
  Json list = Json::array();
  for (const RoamGap& roam : roams) {
    list.push_back({{"t", to_seconds(roam.t)},
                    {"phone", scenario.phones[roam.phone].id},
                    {"from", scenario.routers[roam.from].id},
                    {"to", scenario.routers[roam.to].id},
                    {"gap_ms", milliseconds(roam.gap)}});
  }
  return list;
}

// What `tidemeshctl report` would say, and how far that is from the probes. An error of 1 is the most that is
// allowed: a quarter, or 10 ms.
Json self_timed(const Scenario& scenario, const Record& record, const Samples& probed) {
  RoamTimes all;
  for (const TableDump& table : record.tables)
    std::ranges::transform(all.counts, table.roams.counts, all.counts.begin(), std::plus());
  Json json{{"samples", all.all()}, {"unconfirmed", all.counts.back()}};
  for (const auto& [name, share] : {std::pair<std::string, double>("p50", 0.5), {"p99", 0.99}}) {
    const std::optional<double> own = all.percentile_ms(share);
    const std::optional<Duration> truth = probed.percentile(share);
    json[name] = own ? Json(*own) : Json();
    json[name + "_error"] =
        own && truth ? Json(std::abs(*own - to_ms(*truth)) / std::max(to_ms(*truth) / 4, 10.0)) : Json();
  }
  const auto worst = std::ranges::max_element(record.tables, {},
                                              [](const TableDump& table) { return table.roams.excess_ms(); });
  json["worst_router"] = all.excess_ms() != 0 ? Json(scenario.routers[worst->router].id) : Json();
  return json;
}

void add_service(Json& report, const Service& service) {
  report["all_handover_ms"] = json_of(service.all_handover);
  report["near_handover_ms"] = json_of(service.near_handover);
  report["far_handover_ms"] = json_of(service.far_handover);
  report["far_handover_floor_ms"] = json_of(service.far_handover_floor);
  report["roam_lost"] = json_of(service.roam_lost);
  report["roam_doubled"] = json_of(service.roam_doubled);
  report["download_stall_ms"] = json_of(service.download_stall);
  const std::vector<double>& rates = service.download_kbps;
  const auto goodput = Spread::of(rates);
  report["download_kbps"] = goodput ? Json{{"downloads", rates.size()},
                                           {"min", std::ranges::min(rates)},
                                           {"mean", goodput->mean},
                                           {"max", goodput->max}}
                                    : Json();
  report["phone_download_kbps"] = json_of(service.phone_download);
  report["phone_upload_kbps"] = json_of(service.phone_upload);
  report["call_loss"] = json_of(service.call_loss);
  report["call_delay_ms"] = json_of(service.call_delay);
  report["call_hop_ms"] = json_of(service.call_hop);
  report["call_gap_up_ms"] = json_of(service.call_gap_up);
  report["call_gap_down_ms"] = json_of(service.call_gap_down);
  report["call_hops"] = json_of(service.call_hops);
  report["call_extra_hops"] = json_of(service.call_extra_hops);
  report["restart_ms"] = json_of(service.restart);
  const auto& air = service.airtime_share;
  report["airtime_share"] = air ? Json{{"p50", air->p50}, {"max", air->max}} : Json();
  report["fades"] = {{"count", service.fades}, {"alarms", service.fade_alarms}};
}

void add_figures(Json& report, const Scenario& scenario, const Verdict& verdict) {
  report["handover_ms"] = json_of(verdict.handover);
  report["handover_floor_ms"] = json_of(verdict.handover_floor);
  report["hard_handover_ms"] = json_of(verdict.hard_handover);
  add_service(report, verdict.service);

  report["reroute_ms"] = json_of(verdict.reroute);
  report["light_reroute_ms"] = json_of(verdict.light_reroute);
  report["dhcp_ms"] = json_of(verdict.dhcp);
  report["lease_known_ms"] = json_of(verdict.lease_known);
  report["merge_ms"] = json_of(verdict.merge);
  report["merge_sync_ms"] = json_of(verdict.merge_sync);
  report["catch_up_ms"] = json_of(verdict.catch_up);
  report["loop_ms"] = json_of(verdict.loop);
  report["control_share"] = json_of(scenario, verdict.control_share);
  report["merge_route_flaps"] = verdict.merge_route_flaps;
  report["memory_mb"] = json_of(verdict.memory_mb);
  report["cpu_share"] = json_of(verdict.cpu_share);
  report["instructions_per_s"] = json_of(verdict.service.instructions_per_s);
  report["busy_share"] = json_of(verdict.service.busy_share);
  report["disk_mb_per_day"] = json_of(verdict.disk_mb_per_day);
  report["roams_per_s"] = {
      {"peak", verdict.peak_roams_per_s},
      {"at_first_break", verdict.breaking_roams_per_s ? Json(*verdict.breaking_roams_per_s) : Json()}};
  report["seen"] = verdict.seen;
}

Json json_of(const std::vector<Work>& work) {
  Json json;
  for (size_t effort = 0; effort < kEffortNames.size() && !work.empty(); ++effort) {
    std::vector<uint64_t> counts = by_second(work, effort);
    const auto worst = std::ranges::max_element(counts);
    json[std::string(kEffortNames[effort])] = {{"total", std::reduce(counts.begin(), counts.end())},
                                               {"worst", *worst},
                                               {"worst_t", worst - counts.begin()},
                                               {"by_second", counts}};
  }
  return json;
}

void write_history(std::ostream& out, const Scenario& scenario, const Record& record) {
  for (const Sight& sight : record.sights) {
    if (sight.saw <= Saw::reached) out << history_line(scenario, sight);
  }
}

template <typename Write>
void write_file(const std::string& path, Write write) {
  std::ofstream out(path);
  write(out);
  out.close();
  if (!out) throw BadInput(fmt::format("cannot write {}: {}", path, std::strerror(errno)));
}

// Json::flatten() takes time by the square of their number, and a long run has many.
void list_figures(const Json& json, const std::string& path, std::map<std::string, double>& figures) {
  if (json.is_number()) figures[path] = json.get<double>();
  if (!json.is_structured()) return;
  for (const auto& item : json.items())
    list_figures(item.value(), path.empty() ? item.key() : path + "." + item.key(), figures);
}

// A time or a rate, such as dhcp_ms.max, and not a count of them, such as dhcp_ms.samples.
bool measures_speed(std::string_view figure) {
  // It counts the leases that were granted in time to see their granter die. A lost one breaks lease_saved.
  if (figure == "seen.leases_survived") return true;
  const std::string_view group = figure.substr(0, figure.rfind('.'));
  return (group.ends_with("_ms") || group.ends_with("_kbps")) && !figure.ends_with(".samples") &&
         !figure.ends_with(".downloads") && !figure.ends_with(".phones");
}

}  // namespace

Json report_of(const Scenario& scenario, const Record& record, const Verdict& verdict) {
  Json report{{"scenario", scenario.name},
              {"engine", record.engine},
              {"routers", scenario.routers.size()},
              {"phones", scenario.phones.size()},
              {"seconds", to_seconds(scenario.length)},
              {"seed", scenario.seed},
              {"void", !verdict.void_because.empty()},
              {"missed_deadlines", verdict.missed_deadlines}};
  if (!verdict.void_because.empty()) report["void_because"] = verdict.void_because;
  for (size_t index = 0; index < kCheckNames.size(); ++index) {
    report[index < kPromises ? "promises" : "other_checks"][std::string(kCheckNames[index])] = {
        {"checked", verdict.tallies[index].checked}, {"violations", verdict.tallies[index].violations}};
  }
  add_figures(report, scenario, verdict);
  report["self_timed_ms"] = self_timed(scenario, record, verdict.service.all_handover);
  report["work"] = json_of(record.work);
  report["load"] = json_of_load(scenario, record);
  report["lightly_probed_roams"] = record.lightly_probed;
  report["address_sample"] = record.sample;
  if (record.lag) report["lag"] = {{"p99_ms", to_ms(record.lag->p99)}, {"max_ms", to_ms(record.lag->max)}};
  if (const auto& span = record.span) {
    report["machines"] = {{"count", span->machines},
                          {"round_trip_ms", to_ms(span->round_trip)},
                          {"clock_error_ms", to_ms(span->clock_error)},
                          {"letters", span->letters},
                          {"datagrams_resent", span->resent},
                          {"late_p99_ms", to_ms(span->late_p99)},
                          {"late_max_ms", to_ms(span->late_max)}};
  }
  std::map<std::string, uint64_t> counters;
  for (const TableDump& table : record.tables) {
    for (const auto& [name, count] : table.counters) counters[name] += count;
  }
  report["counters"] = counters;
  report["slowest_handovers"] = slowest_roams(scenario, verdict.roams, false);
  report["slowest_hard_handovers"] = slowest_roams(scenario, verdict.roams, true);
  Json& violations = report["violations"] = Json::array();
  for (const Violation& violation : verdict.violations) {
    violations.push_back(
        {{"check", name_of(violation.check)}, {"t", to_seconds(violation.t)}, {"detail", violation.detail}});
  }
  return report;
}

void check_expectations(const Scenario& scenario, const Record& record, Verdict& verdict) {
  if (scenario.expectations.empty()) return;
  std::map<std::string, double> figures;
  list_figures(report_of(scenario, record, verdict), "", figures);
  for (const auto& [figure, at_least, at_most] : scenario.expectations) {
    ++verdict.tally(Check::expectations).checked;
    const auto miss = [&, &figure = figure](const std::string& how) {
      verdict.violate(Check::expectations, scenario.length + record.tail, fmt::format("{} {}", figure, how));
    };
    const auto found = figures.find(figure);
    if (found == figures.end()) {
      miss("is not a number in the report");
    } else if (at_least && found->second < *at_least) {
      verdict.missed_deadlines += measures_speed(figure);
      miss(fmt::format("is {}, and at least {} was expected", found->second, *at_least));
    } else if (at_most && found->second > *at_most) {
      verdict.missed_deadlines += measures_speed(figure);
      miss(fmt::format("is {}, and at most {} was expected", found->second, *at_most));
    }
  }
}

void write_report(const std::string& folder, const Scenario& scenario, const Record& record,
                  const Verdict& verdict) {
  const Json report = report_of(scenario, record, verdict);
  write_file(folder + "/report.json", [&](std::ostream& out) {
    out << report.dump(2, ' ', false, Json::error_handler_t::replace) << '\n';
  });
  write_file(folder + "/samples.json", [&](std::ostream& out) { out << samples_of(verdict) << '\n'; });
  write_file(folder + "/history.jsonl", [&](std::ostream& out) { write_history(out, scenario, record); });
  write_file(folder + "/report.html",
             [&](std::ostream& out) { write_page(out, scenario, record, verdict, report); });
}

}  // namespace tidemesh::lab
