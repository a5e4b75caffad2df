#include "ctl/report.hpp"

namespace tidemesh::ctl {
namespace {

constexpr uint32_t kLateMs = 2000;
// Of the seconds for which a router cannot account, this many may be rounding.
constexpr int kLeastGapS = 2;
// Routers answer within a quarter of this.
constexpr int kLeastClockErrorS = 60;

Json figures_of(const RoamTimes& times) {
  const auto percentile = [&](double share) {
    const std::optional<double> ms = times.percentile_ms(share);
    return ms ? Json(std::lround(*ms)) : Json();
  };
  return {{"count", times.all()},           {"p50_ms", percentile(0.5)},
          {"p99_ms", percentile(0.99)},     {"over_target", times.over(RoamTimes::kTargetMs)},
          {"over_2s", times.over(kLateMs)}, {"unconfirmed", times.counts.back()},
          {"excess_ms", times.excess_ms()}};
}

}  // namespace

Json sum_report(std::vector<Json> lines) {
  Json report = lines.at(0);
  report.update({{"visitors", 0}, {"bytes_down", 0}, {"bytes_up", 0}, {"missing", Json::array()}});
  std::ranges::sort(lines, {}, [](const Json& line) { return line.value("name", Json()); });
  RoamTimes all;
  std::vector<Json> routers;
  for (Json& line : lines) {
    if (!line.contains("id")) continue;
    const auto lacks = [&](const Json& why, const Json& seconds) {
      report["missing"].push_back(
          {{"id", line["id"]}, {"name", line["name"]}, {"why", why}, {"seconds", seconds}});
    };
    if (line["state"] != "answered") {
      lacks(line["state"], nullptr);
      continue;
    }
    if (std::abs(line["clock_ahead_s"].get<int64_t>()) >= kLeastClockErrorS)
      lacks("clock", line["clock_ahead_s"]);
    if (line["unrecorded_s"] >= kLeastGapS) lacks("unrecorded", line["unrecorded_s"]);
    for (const char* key : {"visitors", "bytes_down", "bytes_up"})
      report[key] = report[key].get<uint64_t>() + line[key].get<uint64_t>();
    const RoamTimes times{line["histogram"].get<decltype(RoamTimes::counts)>()};
    std::ranges::transform(all.counts, times.counts, all.counts.begin(), std::plus());
    line["roams"] = figures_of(times);
    line.erase("state");
    line.erase("histogram");
    routers.push_back(std::move(line));
  }
  std::ranges::stable_sort(routers, std::greater(),
                           [](const Json& router) { return router["roams"]["excess_ms"].get<uint64_t>(); });
  report.update({{"roams", figures_of(all)}, {"routers", routers}});
  return report;
}

}  // namespace tidemesh::ctl
