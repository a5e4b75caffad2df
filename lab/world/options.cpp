#include "world/options.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

void add_seconds(CLI::App& command, const std::string& name, Duration& value, const std::string& help) {
  const auto set = [&value, name](double seconds) {
    if (std::isnan(seconds)) throw CLI::ValidationError(name, "must be a number");
    value = from_seconds(seconds);
  };
  command.add_option_function<double>(name, set, fmt::format("{} ({})", help, value / 1s))
      ->check(CLI::Range(0.0, 3600.0));
}

void add_trace_options(CLI::App& command, RunOptions& options) {
  const auto set_address = [&options](const std::string& text) {
    options.trace_address = parse_ipv4(text);
    if (!options.trace_address)
      throw CLI::ValidationError("--trace-address", text + " is not an IPv4 address");
  };
  command.add_option_function<std::string>("--trace-address", set_address,
                                           "Print the events and routes for one address");
  command.add_option("--trace-router", options.trace_router, "Print all that happens at one router");
  command.add_option("--trace-phone", options.trace_phone,
                     "Print what one phone sees, and the events that name it");
  command.add_flag("--trace-all", options.trace_all, "Print everything");
}

}  // namespace

void add_routes_option(CLI::App& command, const std::function<void(RouteMode)>& set, std::string_view usual) {
  const auto read = [set](const std::string& name) {
    set(name == "plain" ? RouteMode::plain : RouteMode::anchored);
  };
  command
      .add_option_function<std::string>("--routes", read, fmt::format("The routers' host routes ({})", usual))
      ->transform(CLI::IsMember({"anchored", "plain"}, CLI::ignore_case));
}

// Tells the resets of calls that never fell quiet from the rest. Off because real calls do fall quiet, and
// are then harder to keep; turn it on to trace a reset (journal/bugs/five-faults-of-the-lab.md).
void add_steady_calls_option(CLI::App& command, bool& steady) {
  command.add_flag("--steady-calls", steady, "Phones' streams go on while they have no way out");
}

void add_run_options(CLI::App& command, RunOptions& options) {
  add_routes_option(
      command, [&options](RouteMode mode) { options.routes = mode; }, "anchored");
  command.add_option("--threads", options.threads, "Of the lab itself (by the district's size)")
      ->check(CLI::Range(1, 256));
  command
      .add_option("--sample", options.sample, "Check routers' tables for one address in this many (by size)")
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--admit-per-s", options.admit_per_s, "Residents that join each second of the warm-up")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  add_seconds(command, "--settle", options.settle, "Seconds for routes to converge in the warm-up");
  add_seconds(command, "--tail", options.tail, "Seconds for deadlines to pass after the end");
  command
      .add_option("--full-probes", options.full_probes,
                  "The probes' budget: series of 100 a second, for each 2 Mbit/s of a link")
      ->capture_default_str();
  command
      .add_option("--reroute-probes", options.reroute_probes,
                  "Series across each link or router that fails (20; none with under 100 routers)")
      ->check(CLI::Range(0, 1000));
  add_steady_calls_option(command, options.steady_calls);
  // Turns into marks the few drops that windows leave. Off because a district cannot choose it for its
  // phones; turn it on to see those that use it (journal/slowing-without-loss.md).
  command.add_flag("--ecn", options.ecn, "Downloads use explicit congestion notification");
  add_trace_options(command, options);
}

void check_options(const Scenario& scenario, const RunOptions& options) {
  const auto require = [](const auto& specs, std::optional<uint64_t> id, std::string_view what) {
    if (id && std::ranges::none_of(specs, [&](const auto& spec) { return spec.id == id; })) {
      throw BadInput(fmt::format("--trace-{0}: the scenario has no {0} {1}", what, *id));
    }
  };
  require(scenario.routers, options.trace_router, "router");
  require(scenario.phones, options.trace_phone, "phone");
}

void make_folder(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (!error && ::access(path.c_str(), W_OK) != 0) error = {errno, std::generic_category()};
  if (error) throw BadInput(fmt::format("cannot write to the folder {}: {}", path, error.message()));
}

}  // namespace tidemesh::lab
