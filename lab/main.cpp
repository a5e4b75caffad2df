#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>

#include "capacity/command.hpp"
#include "checks/checks.hpp"
#include "explore/explore.hpp"
#include "procs/lag.hpp"
#include "procs/recovery.hpp"
#include "realtime/engine.hpp"
#include "report/report.hpp"
#include "report/samples.hpp"
#include "scenario/generate.hpp"
#include "sim/heap.hpp"
#include "sim/simulator.hpp"
#include "span/failure.hpp"
#include "span/roster.hpp"
#include "world/options.hpp"

namespace tidemesh::lab {
namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;
constexpr int kVoid = 3;

struct RunCommand {
  std::string scenario;
  std::string engine;
  std::optional<uint64_t> seed;
  bool quiet = false;
  RunOptions options;
  ProcsOptions procs;
};

void declare(CLI::App& command, RunCommand& run) {
  command.add_option("scenario", run.scenario, "A scenario file")->required();
  command.add_option("--engine", run.engine, "procs runs real processes, and sim runs in virtual time")
      ->required()
      ->transform(CLI::IsMember({"procs", "sim"}, CLI::ignore_case));
  command.add_option("--out", run.options.out,
                     "The folder for the report; without it, only a summary is printed");
  command.add_option("--seed", run.seed, "In place of the scenario's own")
      ->check(CLI::Range(int64_t{0}, INT64_MAX));
  command.add_flag("--quiet", run.quiet, "Show no progress");
  add_run_options(command, run.options);
  add_procs_options(command, run.procs);
}

// The kernel would otherwise kill the run, minutes in and with no word. Every router holds every lease.
void check_memory(const Scenario& scenario) {
  constexpr double kLeastBytesPerLease = 30;
  const double needed = kLeastBytesPerLease * scenario.routers.size() * scenario.phones.size();
  const double present = 1.0 * sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  if (needed <= present) return;
  throw BadInput(
      fmt::format("{} routers with {} phones need at least {:.0f} GB of memory, and this machine has {:.0f}; "
                  "generate fewer --phones or --routers",
                  scenario.routers.size(), scenario.phones.size(), needed / 1e9, present / 1e9));
}

int execute(RunCommand& run) {
  Scenario scenario = read_scenario_file(run.scenario);
  scenario.seed = run.seed.value_or(scenario.seed);
  if (!run.procs.machines.empty())
    run.procs.machine_of = span::stretches(scenario, run.procs.machines.size());
  if (!run.procs.recover.empty()) scenario = procs::deserted(std::move(scenario));
  RunOptions& options = run.options;
  check_options(scenario, options);
  if (run.procs.machines.empty()) check_memory(scenario);
  options.progress = !run.quiet;
  if (!options.out.empty()) make_folder(options.out);
  if (run.engine == "sim" && !(run.procs.machines.empty() && run.procs.state.empty() &&
                               run.procs.leases.empty() && !run.procs.kernel_tcp))
    throw BadInput("--machines, --state, --leases and --kernel-tcp need --engine procs");
  const std::optional<Record> made =
      run.engine == "sim" ? simulate(scenario, options) : run_procs(scenario, options, run.procs);
  if (!made) {
    std::cout << "Machine 0 has this machine's record, and gives the verdict.\n";
    return 0;
  }
  const Record& record = *made;
  Verdict verdict = check(scenario, record);
  check_expectations(scenario, record, verdict);
  if (!options.out.empty()) write_report(options.out, scenario, record, verdict);
  print_summary(std::cout, scenario, record, verdict);
  return verdict.exit_status();
}

int print_pooled(std::span<const std::string> folders) {
  const nlohmann::ordered_json pooled = pool_runs(folders);
  std::cout << pooled.dump(2) << '\n';
  if (pooled["void"] == true) return kVoid;
  return pooled["held"] == true ? 0 : kFailed;
}

int dispatch(int argc, char** argv) {
  CLI::App app("Generates districts, runs tidemesh in them, and checks its promises.", "tidemesh-lab");
  app.require_subcommand(1);
  app.set_version_flag("--version", "tidemesh-lab " TIDEMESH_VERSION);
  GenerateOptions workload;
  CLI::App* generate_command = app.add_subcommand("generate", "Write a scenario to standard output");
  add_generate_options(*generate_command, workload);
  RunCommand run;
  declare(*app.add_subcommand("run", "Run a scenario, and check every promise"), run);
  span::Failure failure;
  CLI::App* fail_command =
      app.add_subcommand("fail", "Write a scenario again, with one machine's stretch failing");
  span::add_failure_options(*fail_command, failure);
  ExploreOptions exploration;
  CLI::App* explore_command =
      app.add_subcommand("explore", "Simulate random districts and faults, and shrink failures");
  add_explore_options(*explore_command, exploration);
  SitesOptions sites;
  CLI::App* sites_command = app.add_subcommand("sites", "Rank the sites for a district's next uplink");
  add_sites_options(*sites_command, sites);
  std::vector<std::string> folders;
  app.add_subcommand("pool", "Print the figures of several runs' samples together")
      ->add_option("folders", folders, "Each run's --out")
      ->required();

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInput;
  }
  if (!folders.empty()) return print_pooled(folders);
  if (explore_command->parsed()) return explore(exploration, std::cout) ? 0 : kFailed;
  if (sites_command->parsed()) {
    print_sites(std::cout, sites);
    return 0;
  }
  if (run.engine == "sim") restart_with_huge_pages(argv);
  if (!generate_command->parsed() && !fail_command->parsed()) return execute(run);
  write_scenario(std::cout, generate_command->parsed()
                                ? generate(workload)
                                : span::with_failure(read_scenario_file(failure.scenario), failure));
  if (!std::cout.flush()) throw BadInput("cannot write the scenario to standard output");
  return 0;
}

}  // namespace
}  // namespace tidemesh::lab

int main(int argc, char** argv) {
  namespace lab = tidemesh::lab;
  try {
    return lab::dispatch(argc, argv);
  } catch (const lab::procs::Void& error) {
    std::cerr << "tidemesh-lab: the run is void: " << error.what() << '\n';
    return lab::kVoid;
  } catch (const std::bad_alloc&) {
    std::cerr << "tidemesh-lab: out of memory; try fewer phones or routers\n";
    return lab::kFailed;
  } catch (const std::exception& error) {
    std::cerr << "tidemesh-lab: " << error.what() << '\n';
    return dynamic_cast<const lab::BadInput*>(&error) != nullptr ? lab::kBadInput : lab::kFailed;
  }
}
