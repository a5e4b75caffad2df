#include <fmt/ostream.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "report/load.hpp"
#include "report/report.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

constexpr size_t kViolationsShown = 5;  // of each check

std::string text_of(std::optional<Duration> time) {
  if (!time) return "-";
  if (*time == kLost) return "never";
  return *time < 1s ? fmt::format("{:.1f} ms", to_ms(*time)) : fmt::format("{:.2f} s", to_seconds(*time));
}

// The measured figure that goes with a promise.
std::string evidence(Check check, const Record& record, const Verdict& verdict) {
  const auto& seen = verdict.seen;
  switch (check) {
    case Check::lease_saved:
      if (record.survival.leases > 0) return "each looked for in every router, after a start from the disks";
      return fmt::format("{} new leases; {} checked after their granter died", seen.at("new_leases"),
                         seen.at("leases_survived"));
    case Check::lease_known:
      if (verdict.lease_known.values.empty()) return "";
      return fmt::format("known everywhere in {} at most", text_of(verdict.lease_known.percentile(1)));
    case Check::address_kept:
      return fmt::format("through {} roams and {} renewals", seen.at("roams"), seen.at("renewals"));
    case Check::roam_reached:
      return fmt::format("{} roams probed, {} over 2 s, {} moved on first; {} outages excused",
                         seen.at("roams_probed"), seen.at("roams_over_2s"), seen.at("roams_moved_on"),
                         seen.at("outages_excused"));
    case Check::no_long_loop:
      if (verdict.loop.values.empty()) return "no loop";
      return fmt::format("{} loops, the longest {}", verdict.loop.values.size(),
                         text_of(verdict.loop.percentile(1)));
    case Check::conflict_settled:
      return fmt::format("{} duplicates, {} losers refused", seen.at("duplicates"),
                         seen.at("losers_refused"));
    case Check::small_fragment:
      return fmt::format("{} ACKs in small fragments, {} tentative in all, {} promoted",
                         seen.at("small_fragment_acks"), seen.at("tentative_acks"), seen.at("promotions"));
    case Check::connection_kept:
      if (record.connections.empty()) return "";
      return fmt::format("connections through NAT; {} resets excused", seen.at("resets_excused"));
    default:
      return "";
  }
}

void print_checks(std::ostream& out, const Record& record, const Verdict& verdict) {
  constexpr auto kRow = "{:<18}{:<13}{:>9}  {}\n";
  fmt::print(out, kRow, "Promise", "Verdict", "Checked", "Measured");
  for (size_t index = 0; index < kCheckNames.size(); ++index) {
    const auto [checked, violations] = verdict.tallies[index];
    if (index >= kPromises && violations == 0) continue;
    const std::string word = violations > 0 ? fmt::format("BROKEN x{}", violations)
                             : checked > 0  ? "held"
                                            : "not tested";
    fmt::print(out, kRow, kCheckNames[index], word, checked,
               evidence(static_cast<Check>(index), record, verdict));
  }
}

void print_target(std::ostream& out, std::string_view figure, const std::string& measured,
                  std::string_view target, bool met, const std::string& note = "") {
  fmt::print(out, "{:<24}{:>10}  {:<10}{:<8}{}\n", figure, measured, target, met ? "met" : "MISSED", note);
}

// One that has no target.
void print_figure(std::ostream& out, std::string_view figure, const std::string& measured,
                  const std::string& note) {
  fmt::print(out, "{:<24}{:>10}  {:<18}{}\n", figure, measured, "", note);
}

void print_times(std::ostream& out, const Scenario& scenario, const Verdict& verdict) {
  const bool storm = scenario.name == "storm";
  const auto row = [&](std::string_view figure, const Samples& samples, double share, Duration limit,
                       const std::string& more = "") {
    const auto value = samples.percentile(share);
    if (!value) return;
    print_target(out, figure, text_of(value),
                 limit < 1s ? fmt::format("{} ms", to_ms(limit)) : fmt::format("{} s", to_seconds(limit)),
                 *value <= limit,
                 fmt::format("{} samples, median {}{}", samples.values.size(),
                             text_of(samples.percentile(0.5)), more));
  };
  row("every roam p99", verdict.service.all_handover, 0.99, storm ? 50ms : 35ms);
  row("every roam p99.9", verdict.service.all_handover, 0.999, 250ms);
  row("near roam p99", verdict.service.near_handover, 0.99, 50ms);
  if (const Samples& far = verdict.service.far_handover; !far.values.empty()) {
    const Samples& floor = verdict.service.far_handover_floor;
    print_figure(out, "far roam p99", text_of(far.percentile(0.99)),
                 fmt::format("{} samples, median {}; floors {} and {}", far.values.size(),
                             text_of(far.percentile(0.5)), text_of(floor.percentile(0.99)),
                             text_of(floor.percentile(0.5))));
  }
  row("handover p99", verdict.handover, 0.99, scenario.name == "ferry" ? 30ms : 50ms,
      ", floor " + text_of(verdict.handover_floor.percentile(0.99)));
  row("hard handover p99", verdict.hard_handover, 0.99, 250ms);
  row("download stall p99", verdict.service.download_stall, 0.99, 120ms);
  if (!verdict.service.download_kbps.empty())
    row("call's delay a hop, p99", verdict.service.call_hop, 0.99, 30ms);
  row("reroute p99", verdict.reroute, 0.99, storm ? 150ms : 100ms);
  row("restart, max", verdict.service.restart, 1, 50ms);
  row("DHCP p99", verdict.dhcp, 0.99, 250ms);
  row("lease known, max", verdict.lease_known, 1, 2500ms);
  row("merge, max", verdict.merge, 1, 3s);
  row("tables in sync, max", verdict.merge_sync, 1, 10s);
  row("catch-up, median", verdict.catch_up, 0.5, 4s);
  row("loop, max", verdict.loop, 1, 100ms);
}

void print_share(std::ostream& out, std::string_view figure, double value, double limit) {
  print_target(out, figure, fmt::format("{:.1f}%", 100 * value), fmt::format("{:.0f}%", 100 * limit),
               value <= limit);
}

void print_service(std::ostream& out, const Service& service) {
  const auto probes = [&](std::string_view figure, const std::optional<Spread>& spread, double limit) {
    if (!spread) return;
    print_target(out, figure, fmt::format("{:.2f}", spread->mean), fmt::format("{}", limit),
                 spread->mean <= limit, fmt::format("probes on average, and {} at most", spread->max));
  };
  probes("lost in a roam", service.roam_lost, 0.1);
  probes("doubled in a roam", service.roam_doubled, 3);
  if (const auto goodput = Spread::of(service.download_kbps)) {
    print_figure(out, "download goodput, mean", fmt::format("{:.0f} kb/s", goodput->mean),
                 fmt::format("{} downloads, the slowest {:.0f} kb/s", service.download_kbps.size(),
                             std::ranges::min(service.download_kbps)));
    if (service.call_loss) print_share(out, "calls' loss, mean", service.call_loss->mean, 0.01);
  }
  for (const auto& [figure, goodput] : {std::pair("median phone, down", service.phone_download),
                                        std::pair("median phone, up", service.phone_upload)}) {
    if (!goodput) continue;
    print_figure(out, figure, fmt::format("{:.0f} kb/s", goodput->got.p50),
                 fmt::format("of {:.0f} at best; in all {:.0f} of {:.0f}; {} of {} phones starved",
                             goodput->optimum.p50, goodput->got.total, goodput->optimum.total,
                             goodput->starved, goodput->phones));
  }
  for (const auto& [figure, gaps] : {std::pair("call's gap up, p99", &service.call_gap_up),
                                     std::pair("call's gap down, p99", &service.call_gap_down)}) {
    if (gaps->values.empty()) continue;
    print_figure(out, figure, text_of(gaps->percentile(0.99)),
                 fmt::format("{} roams, median {}", gaps->values.size(), text_of(gaps->percentile(0.5))));
  }
  if (service.airtime_share) {
    print_share(out, "control's air, median", service.airtime_share->p50, 0.08);
    print_share(out, "control's air, max", service.airtime_share->max, 0.3);
  }
  if (service.fades > 0) {
    print_target(out, "neighbours lost to fades", std::to_string(service.fade_alarms), "0",
                 service.fade_alarms == 0, fmt::format("{} fades", service.fades));
  }
}

void print_costs(std::ostream& out, const Scenario& scenario, const Verdict& verdict) {
  const auto count = [&](std::string_view figure, uint64_t value) {
    print_target(out, figure, std::to_string(value), "0", value == 0);
  };
  const auto megabytes = [&](std::string_view figure, double value, double limit) {
    print_target(out, figure, fmt::format("{:.1f} MB", value), fmt::format("{:.0f} MB", limit),
                 value <= limit);
  };
  count("loops from roams", verdict.seen.at("loops_from_roams"));
  if (verdict.seen.at("merges") > 0) count("merge route flaps", verdict.merge_route_flaps);
  print_share(out, "control share, steady", verdict.control_share.steady,
              scenario.name == "day" || scenario.name == "split" ? 0.05 : 0.15);
  print_share(out, "control share, worst", verdict.control_share.worst, 0.5);
  // The target is 11 MB at 60,000 leases, and 1 MB more for each further 10,000.
  if (verdict.memory_mb)
    megabytes("memory, max", verdict.memory_mb->max, std::max(11.0, 5 + scenario.phones.size() / 1e4));
  if (verdict.cpu_share) print_share(out, "CPU, max", verdict.cpu_share->max, 0.02);
  if (const auto& rate = verdict.service.instructions_per_s) {
    print_figure(out, "instructions a s, max", fmt::format("{:.1f} M", rate->max / 1e6),
                 fmt::format("mean {:.1f} M", rate->mean / 1e6));
  }
  if (const auto& busy = verdict.service.busy_share) {
    print_figure(out, "slowed CPU, max", fmt::format("{:.1f}%", 100 * busy->max),
                 fmt::format("mean {:.1f}%", 100 * busy->mean));
  }
  if (verdict.disk_mb_per_day) megabytes("flash a day, mean", verdict.disk_mb_per_day->mean, 25);
}

void print_work(std::ostream& out, const std::vector<Work>& work) {
  if (work.empty()) return;
  constexpr auto kRow = "{:<20}{:>14}{:>16}{:>14}  {}\n";
  out << '\n';
  fmt::print(out, kRow, "Work of all routers", "In all", "Median second", "Worst second", "From");
  for (size_t effort = 0; effort < kEffortNames.size(); ++effort) {
    std::vector<uint64_t> counts = by_second(work, effort);
    const auto worst = std::ranges::max_element(counts) - counts.begin();
    std::ranges::sort(counts);
    fmt::print(out, kRow, kEffortNames[effort], std::reduce(counts.begin(), counts.end()),
               counts[counts.size() / 2], counts.back(), fmt::format("{} s", worst));
  }
}

void print_violations(std::ostream& out, const Verdict& verdict) {
  std::array<size_t, kCheckNames.size()> shown{};
  for (const Violation& violation : verdict.violations) {
    if (++shown[static_cast<size_t>(violation.check)] > kViolationsShown) continue;
    fmt::print(out, "t={:.3f} {}: {}\n", to_seconds(violation.t), name_of(violation.check), violation.detail);
  }
  if (std::ranges::max(shown) > kViolationsShown) out << "report.json describes more.\n";
  if (!verdict.violations.empty() && verdict.seen.at("queue_drops") > 0) {
    fmt::print(out, "Full link queues dropped {} frames. Flows and probes load the links too.\n",
               verdict.seen.at("queue_drops"));
  }
  if (verdict.breaking_roams_per_s) {
    fmt::print(out, "A promise first broke at {:.0f} roams a second; the peak was {:.0f}.\n",
               *verdict.breaking_roams_per_s, verdict.peak_roams_per_s);
  }
}

}  // namespace

void print_summary(std::ostream& out, const Scenario& scenario, const Record& record,
                   const Verdict& verdict) {
  // The name is the user's text, so it is printed with its control characters escaped.
  fmt::print(out, "{} on {}: {} routers, {} phones, {} s\n\n", nlohmann::json(scenario.name).dump(),
             record.engine, scenario.routers.size(), scenario.phones.size(), to_seconds(scenario.length));
  print_checks(out, record, verdict);
  fmt::print(out, "\n{:<24}{:>10}  {}\n", "Figure", "Measured", "Target");
  print_times(out, scenario, verdict);
  print_service(out, verdict.service);
  print_costs(out, scenario, verdict);
  print_work(out, record.work);
  print_load(out, scenario, record);
  out << '\n';
  if (const auto& span = record.span) {
    fmt::print(out, "{} machines, {} apart there and back, with clocks within {}. ", span->machines,
               text_of(span->round_trip), text_of(span->clock_error));
    fmt::print(out, "{} letters crossed, late by {} at p99 and {} at most; {} datagrams were resent.\n",
               span->letters, text_of(span->late_p99), text_of(span->late_max), span->resent);
  }
  print_violations(out, verdict);
  if (!verdict.void_because.empty()) {
    fmt::print(out, "VOID: {}\n", verdict.void_because);
  } else {
    out << (verdict.violations.empty() ? "Every promise held.\n" : "FAILED\n");
  }
}

}  // namespace tidemesh::lab
