#include "report/samples.hpp"

#include <fmt/format.h>

#include <cstring>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kInfinite = 1e9;

Json read_json(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw BadInput(fmt::format("cannot read {}: {}", path, std::strerror(errno)));
  return Json::parse(file);
}

Json figure_of(const std::string& key, const std::vector<double>& values) {
  if (!key.ends_with("_ms")) {
    const auto spread = Spread::of(values);
    return spread ? Json{{"samples", values.size()}, {"mean", spread->mean}, {"max", spread->max}} : Json();
  }
  Samples samples;
  for (const double ms : values) samples.add(ms >= kInfinite ? kLost : Duration(std::llround(ms * 1000)));
  std::ranges::sort(samples.values);
  return json_of(samples);
}

Json outcome_of(const Json& report) {
  Json outcome;
  for (const char* key : {"scenario", "engine", "routers", "phones", "seed"}) outcome[key] = report.at(key);
  outcome["void"] = report.at("void").get<bool>();
  outcome["held"] = report.at("violations").empty();
  return outcome;
}

}  // namespace

double milliseconds(Duration time) { return time == kLost ? kInfinite : to_ms(time); }

Json json_of(const Samples& samples) {
  const auto at = [&](double share) {
    const auto value = samples.percentile(share);
    return value ? Json(milliseconds(*value)) : Json();
  };
  return {{"samples", samples.values.size()},
          {"p50", at(0.5)},
          {"p99", at(0.99)},
          {"p999", at(0.999)},
          {"max", at(1)}};
}

Json samples_of(const Verdict& verdict) {
  const Service& service = verdict.service;
  Json all;
  const auto add = [&](const char* key, const Samples& samples) {
    Json& list = all[key] = Json::array();
    for (const Duration value : samples.values) list.push_back(milliseconds(value));
  };
  add("all_handover_ms", service.all_handover);
  add("near_handover_ms", service.near_handover);
  add("far_handover_ms", service.far_handover);
  add("handover_ms", verdict.handover);
  add("hard_handover_ms", verdict.hard_handover);
  add("reroute_ms", verdict.reroute);
  add("light_reroute_ms", verdict.light_reroute);
  add("download_stall_ms", service.download_stall);
  add("call_gap_up_ms", service.call_gap_up);
  add("call_gap_down_ms", service.call_gap_down);
  add("restart_ms", service.restart);
  add("dhcp_ms", verdict.dhcp);
  add("catch_up_ms", verdict.catch_up);
  add("loop_ms", verdict.loop);
  for (const RoamGap& roam : verdict.roams) {
    if (!roam.damage) continue;
    all["roam_lost"].push_back(roam.damage->lost);
    all["roam_doubled"].push_back(roam.damage->doubled);
  }
  return all;
}

Json pool_runs(std::span<const std::string> folders) {
  Json pooled{{"void", false}, {"held", true}};
  std::map<std::string, std::vector<double>> figures;
  std::set<std::filesystem::path> taken;
  for (const std::string& folder : folders) {
    try {
      const Json outcome = outcome_of(read_json(folder + "/report.json"));
      if (outcome["void"] == true) pooled["void"] = true;
      if (outcome["held"] == false) pooled["held"] = false;
      pooled["runs"].push_back(outcome);
      for (const auto& [key, values] : read_json(folder + "/samples.json").get<decltype(figures)>())
        std::ranges::copy(values, std::back_inserter(figures[key]));
    } catch (const Json::exception& error) {
      throw BadInput(fmt::format("{} does not hold a run's report: {}", folder, error.what()));
    }
    if (!taken.insert(std::filesystem::canonical(folder)).second)
      throw BadInput(fmt::format("{} comes twice", folder));
  }
  for (const auto& [key, values] : figures) pooled[key] = figure_of(key, values);
  return pooled;
}

}  // namespace tidemesh::lab
