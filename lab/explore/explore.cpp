#include "explore/explore.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "checks/checks.hpp"
#include "explore/children.hpp"
#include "explore/draw.hpp"
#include "explore/shrink.hpp"
#include "sim/simulator.hpp"
#include "world/options.hpp"

namespace tidemesh::lab {
namespace {

using Counts = std::map<std::string, uint64_t>;

// What one run showed.
struct Outcome {
  std::vector<std::string> failures;  // in order of time
  Counts checked;
  Counts seen;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Outcome, failures, checked, seen)

std::string try_out(const Scenario& scenario, const RunOptions& options) {
  const Verdict verdict = check(scenario, simulate(scenario, options));
  Outcome outcome{.seen = {verdict.seen.begin(), verdict.seen.end()}};
  for (const Violation& violation : verdict.violations) {
    outcome.failures.push_back(fmt::format("{}: {}", name_of(violation.check), violation.detail));
  }
  for (size_t index = 0; index <= kPromises; ++index)
    outcome.checked.emplace(kCheckNames[index], verdict.tallies[index].checked);
  return nlohmann::json(outcome).dump();
}

Outcome outcome_of(const Ending& ending) {
  if (!ending.returned) return {.failures = {"crash: " + ending.text}};
  return nlohmann::json::parse(ending.text).get<Outcome>();
}

// Failures are of one kind if they differ only in their numbers, times and asides.
std::string kind_of(const std::string& failure) {
  static const std::regex kNumber(R"(-?\b\d([\d.:]*\d)?)");
  static const std::regex kAside(
      R"( \([^)]*\)| \[[^\]]*\]| IPv[46]|(,? (since|until|from|at|to the last probe at))? t=N)");
  return std::regex_replace(std::regex_replace(failure, kNumber, "N"), kAside, "");
}

class Explorer {
 public:
  Explorer(const ExploreOptions& options, std::ostream& out)
      : options_(options),
        out_(out),
        jobs_(options.jobs != 0 ? options.jobs : std::thread::hardware_concurrency()) {}

  bool run() {
    const auto began = std::chrono::steady_clock::now();
    run_in_children(
        options_.seeds, jobs_,
        [&](size_t index) {
          return try_out(scenario_of(options_.first + index), run_of(options_.first + index));
        },
        [&](size_t index, const Ending& ending) { take(options_.first + index, outcome_of(ending)); });
    out_ << fmt::format("{} of {} seeds failed, in {} s\n", failed_, options_.seeds,
                        (std::chrono::steady_clock::now() - began) / 1s);
    print_counts("Checked", total_.checked);
    print_counts("Seen", total_.seen);
    print_kinds();
    shrink_failures();
    return failed_ == 0;
  }

 private:
  RunOptions run_of(uint64_t seed) const {
    return {.threads = 1, .routes = routes_of(seed), .sample = 1, .steady_calls = options_.steady_calls};
  }
  RouteMode routes_of(uint64_t seed) const {
    return options_.routes.value_or(seed % 4 == 0 ? RouteMode::plain : RouteMode::anchored);
  }
  Scenario scenario_of(uint64_t seed) const {
    return draw_scenario(seed, options_.most_routers, options_.mix);
  }

  void take(uint64_t seed, const Outcome& outcome) {
    for (const auto& [name, count] : outcome.checked) total_.checked[name] += count;
    for (const auto& [name, count] : outcome.seen) total_.seen[name] += count;
    failed_ += !outcome.failures.empty();
    std::set<std::string> checks;
    for (const std::string& failure : outcome.failures) {
      if (checks.insert(failure.substr(0, failure.find(':'))).second) kinds_[kind_of(failure)].insert(seed);
    }
    if (!outcome.failures.empty()) fmt::print(stderr, "seed {}: {}\n", seed, outcome.failures.front());
    if (++tried_ % 1000 == 0) fmt::print(stderr, "{} seeds tried, {} failed\n", tried_, failed_);
  }

  void print_counts(std::string_view title, const Counts& counts) {
    std::vector<std::string> parts;
    for (const auto& [name, count] : counts) parts.push_back(fmt::format("{} {}", name, count));
    out_ << fmt::format("{}: {}\n", title, fmt::join(parts, ", "));
  }

  void print_kinds() {
    constexpr ptrdiff_t kSeedsShown = 4;
    for (const auto& [kind, seeds] : kinds_) {
      out_ << fmt::format(
          "{:6} {} (seeds {})\n", seeds.size(), kind,
          fmt::join(seeds.begin(), std::ranges::next(seeds.begin(), kSeedsShown, seeds.end()), " "));
    }
    out_ << std::flush;
  }

  void shrink_failures() {
    std::vector<std::pair<uint64_t, std::string>> chosen;
    for (const auto& [kind, seeds] : kinds_) {
      // Small districts shrink soonest.
      std::vector<uint64_t> smallest(seeds.begin(), seeds.end());
      std::ranges::stable_sort(smallest, {}, [&](uint64_t seed) { return scenario_of(seed).routers.size(); });
      smallest.resize(std::min<size_t>(smallest.size(), options_.shrunk_per_kind));
      for (const uint64_t seed : smallest) chosen.emplace_back(seed, kind);
    }
    if (chosen.empty()) return;
    make_folder(options_.out);
    run_in_children(
        chosen.size(), jobs_,
        [&](size_t index) { return shrink_to_file(chosen[index].first, chosen[index].second); },
        [&](size_t /*index*/, const Ending& ending) { out_ << '\n'
                                                           << ending.text << std::endl; });
  }

  // Returns the failure, and how to repeat it.
  std::string shrink_to_file(uint64_t seed, const std::string& kind) const {
    std::string failure = kind;
    const auto fails = [&](const Scenario& candidate) {
      Outcome outcome;
      run_in_children(
          1, 1, [&](size_t /*index*/) { return try_out(candidate, run_of(seed)); },
          [&](size_t /*index*/, const Ending& ending) { outcome = outcome_of(ending); });
      const auto same = std::ranges::find(outcome.failures, kind, kind_of);
      if (same != outcome.failures.end()) failure = *same;
      return same != outcome.failures.end();
    };
    const Scenario small = shrink(scenario_of(seed), fails, options_.shrink_tries);
    // One seed may break several checks.
    const std::string path =
        fmt::format("{}/seed-{}.{}.jsonl", options_.out, seed, kind.substr(0, kind.find(':')));
    std::ofstream file(path);
    write_scenario(file, small);
    if (!file.flush()) throw BadInput("cannot write " + path);
    return fmt::format("{}\n  routers {}, phones {}, events {}: tidemesh-lab run {} --engine sim{}", failure,
                       small.routers.size(), small.phones.size(), small.steps.size(), path,
                       std::string(routes_of(seed) == RouteMode::plain ? " --routes plain" : "") +
                           (options_.steady_calls ? " --steady-calls" : ""));
  }

  const ExploreOptions& options_;
  std::ostream& out_;
  const uint32_t jobs_;
  uint64_t tried_ = 0;
  uint64_t failed_ = 0;
  Outcome total_;
  std::map<std::string, std::set<uint64_t>> kinds_;  // the seeds, by their first failure of each check
};

}  // namespace

void add_explore_options(CLI::App& command, ExploreOptions& options) {
  command.option_defaults()->always_capture_default();
  command.add_option("--first", options.first, "The first seed")->check(CLI::Range(int64_t{0}, INT64_MAX));
  command.add_option("--seeds", options.seeds, "How many to try")->check(CLI::Range(1, 1'000'000'000));
  command.add_option("--jobs", options.jobs, "Seeds at a time; 0 is one for each core")
      ->check(CLI::Range(0, 1024));
  command.add_option("--most-routers", options.most_routers, "In one district")->check(CLI::Range(2, 80));
  // Each of these three meets one kind of fault more often: --conflicts failed 7 seeds in 8,000 when the full
  // mix passed 10,000, and the others' gains were not measured. Off so that old seeds keep their meaning;
  // turn each on after a change to leases, presence or timers (journal/explorer.md).
  command.add_flag_callback(
      "--conflicts", [&options] { options.mix = Mix::conflicts; },
      "Draw tight pools, and only stories that make duplicates or disturb their settling");
  command.add_flag_callback(
      "--sleepers", [&options] { options.mix = Mix::sleepers; },
      "As --conflicts, with phones that fall asleep soon after they arrive");
  command.add_flag_callback(
      "--slow", [&options] { options.mix = Mix::slow; },
      "Give every district slow links, and half of them a crowd");
  // Off for the same reason. Turn it on after a change to leases or to the disk (journal/explorer.md).
  command.add_flag_callback(
      "--delays", [&options] { options.mix = Mix::delays; },
      "Draw late endings, stuck saves, old confirmations and stopped clocks, in wider pools too");
  // Every seed then has the stories that one in four has. Off because they are slower; turn it on after a
  // change to exits or borders (journal/nat-in-the-lab.md).
  command.add_flag_callback(
      "--exits", [&options] { options.mix = Mix::exits; },
      "Give every district calls, downloads, and faults of borders and providers");
  add_routes_option(
      command, [&options](RouteMode mode) { options.routes = mode; }, "plain for every fourth seed");
  add_steady_calls_option(command, options.steady_calls);
  command.add_option("--out", options.out, "The folder for shrunk failures");
  command.add_option("--shrink", options.shrunk_per_kind, "Failures of each kind to shrink")
      ->check(CLI::Range(0, 1000));
  command.add_option("--shrink-tries", options.shrink_tries, "Runs to spend on each")
      ->check(CLI::Range(0, 1'000'000));
  command.add_flag("--print", options.print,
                   "Write the first seed's scenario to standard output, and run nothing");
}

bool explore(const ExploreOptions& options, std::ostream& out) {
  if (!options.print) return Explorer(options, out).run();
  write_scenario(out, draw_scenario(options.first, options.most_routers, options.mix));
  return true;
}

}  // namespace tidemesh::lab
