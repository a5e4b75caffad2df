#include "report/load.hpp"

#include <fmt/ostream.h>

#include <nlohmann/json.hpp>

namespace tidemesh::lab {
namespace {

constexpr size_t kLeastRowSeconds = 5;
constexpr size_t kMostRows = 16;

constexpr std::array<std::pair<const char*, double Load::*>, 6> kCores{{{"daemons", &Load::daemons},
                                                                        {"frames", &Load::frames},
                                                                        {"chores", &Load::chores},
                                                                        {"others", &Load::others},
                                                                        {"stolen", &Load::stolen},
                                                                        {"idle", &Load::idle}}};

void print_row(std::ostream& out, const Scenario& scenario, std::span<const Load> all, size_t first,
               size_t length) {
  const std::span<const Load> loads = all.subspan(first, std::min(length, all.size() - first));
  size_t roams = 0;
  size_t faults = 0;
  for (const Step& step : scenario.steps) {
    if (step.t < Seconds(first) || step.t >= Seconds(first + loads.size())) continue;
    roams += step.verb == Verb::roam;
    if (step.verb == Verb::cut || step.verb == Verb::mend || step.verb == Verb::kill ||
        step.verb == Verb::start)
      faults += step.routers.size() + step.links.size();
  }
  const auto mean = [&](auto Load::*figure) {
    std::remove_cvref_t<decltype(loads[0].*figure)> sum{};
    for (const Load& load : loads) sum += load.*figure;
    return sum / std::ssize(loads);
  };
  fmt::print(out, "{:>9}{:>8}{:>7}", fmt::format("{}-{}", first, first + loads.size()), roams / loads.size(),
             faults);
  for (const auto& [name, cores] : kCores) fmt::print(out, "{:>8.1f}", mean(cores));
  const Load& worst = *std::ranges::max_element(loads, {}, &Load::wait_max);
  fmt::print(out, "{:>7}{:>5}{:>5}", mean(&Load::wait_p50) / 1ms, mean(&Load::wait_p90) / 1ms,
             worst.wait_max / 1ms);
  if (worst.hungriest != kNone) {
    fmt::print(out, "  {} {} ran {} ms", scenario.routers[worst.hungriest].uplink ? "border" : "router",
               scenario.routers[worst.hungriest].id, worst.hungriest_ran / 1ms);
  }
  out << '\n';
}

}  // namespace

nlohmann::ordered_json json_of_load(const Scenario& scenario, const Record& record) {
  nlohmann::ordered_json json;
  for (const Load& load : record.load) {
    for (const auto& [name, cores] : kCores) json[name].push_back(std::round(100 * load.*cores) / 100);
    json["turns"].push_back(load.turns);
    json["wait_p50_ms"].push_back(load.wait_p50 / 1ms);
    json["wait_p90_ms"].push_back(load.wait_p90 / 1ms);
    json["wait_max_ms"].push_back(load.wait_max / 1ms);
    json["hungriest"].push_back(
        load.hungriest != kNone ? nlohmann::ordered_json(scenario.routers[load.hungriest].id) : nullptr);
    json["hungriest_ran_ms"].push_back(load.hungriest_ran / 1ms);
  }
  return json;
}

void print_load(std::ostream& out, const Scenario& scenario, const Record& record) {
  const std::vector<Load>& loads = record.load;
  if (loads.empty()) return;
  fmt::print(out, "\n{:25}{:<50}{}\n{:>9}{:>8}{:>7}", "", "Cores", "A daemon's wait for a core, ms a second",
             "Seconds", "Roams/s", "Faults");
  for (const auto& [name, cores] : kCores) fmt::print(out, "{:>8}", name);
  fmt::print(out, "{:>7}{:>5}{:>5}\n", "half", "90%", "most");
  const size_t length = kLeastRowSeconds * (1 + loads.size() / (kLeastRowSeconds * kMostRows));
  for (size_t first = 0; first < loads.size(); first += length)
    print_row(out, scenario, loads, first, length);
  out << "The worst second:\n";
  print_row(out, scenario, loads, std::ranges::max_element(loads, {}, &Load::wait_max) - loads.begin(), 1);
}

}  // namespace tidemesh::lab
