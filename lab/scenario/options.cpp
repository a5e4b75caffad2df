#include <CLI/CLI.hpp>

#include "scenario/generate.hpp"

namespace tidemesh::lab {

void add_generate_options(CLI::App& command, GenerateOptions& options) {
  const std::map<std::string, Shape> shapes{
      {"strip", Shape::strip}, {"compact", Shape::compact}, {"sparse", Shape::sparse}, {"city", Shape::city}};
  command
      .add_option("workload", options.workload,
                  "day, ferry, rush, crowd, arrivals, split, churn, storm or demo")
      ->required();
  auto* routers = command.add_option("--routers", options.routers, "Routers (1200; demo 60)")
                      ->check(CLI::Range(2, 16'000));
  command.add_option("--phones", options.phones, "Resident phones (50 a router; demo 25)")
      ->check(CLI::Range(0, 700'000));
  command.add_option("--seed", options.seed, "Decides the district, the events and the run")
      ->check(CLI::Range(int64_t{0}, INT64_MAX))
      ->capture_default_str();
  command.add_option("--seconds", options.seconds, "Length of the run")->check(CLI::Range(1.0, 1e6));
  command.add_option("--departed", options.departed, "Leases of phones that have gone before the run")
      ->check(CLI::Range(0, 300'000));
  const auto set_shape = [&options, shapes](const std::string& name) { options.shape = shapes.at(name); };
  auto* shape = command.add_option_function<std::string>("--shape", set_shape, "Of the district (strip)")
                    ->transform(CLI::IsMember(shapes, CLI::ignore_case));
  command
      .add_option("--districts", options.districts, "Of a city (one for each 300 routers, and at least 3)")
      ->check(CLI::Range(2, 1000));
  command.add_option("--topology", options.topology, "Your own district, as a NetJSON NetworkGraph")
      ->check(CLI::ExistingFile)
      ->excludes(routers, shape);
  // Checks prefixes too. Off because a router has no `ipv6` by default; turn it on for a district that has.
  // No gain was measured (journal/ipv6-leases.md).
  command.add_flag("--ipv6", options.ipv6, "Make the district dual-stack");
  auto* channel =
      command.add_option("--channel-kbps", options.channel_kbps, "Put all links on one channel of this rate")
          ->check(CLI::Range(1, 100'000'000));
  // For routers that keep no exits, such as 0.4.0, babeld and BIRD. The scenario is otherwise the same.
  command.add_flag("--nat,!--no-nat", options.nat, "Give each uplink a provider of its own, with NAT (on)");
  // Shortens far roams, and no connection can change its exit. Off because the district then hangs on one
  // router; turn it on to judge a district that is built so (journal/nat-in-the-lab.md).
  command.add_flag("--wired", options.wired, "Wire the uplinks to one border")->excludes(channel);
  command
      .add_option("--provider-kbps", options.provider_kbps,
                  "Rates for the uplinks in turn, with commas (no limit)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(1, 100'000'000));
  command.add_option("--slow", options.slow, "Make every router's processor this many times slower")
      ->check(CLI::Range(1.0, 1e5));
  command
      .add_option("--restarts", options.restarts, "Restart this many daemons, every second one by a crash")
      ->check(CLI::Range(0, 100'000));
  command.add_option("--load", options.load, "rush: multiplies the downloads and the calls beside them")
      ->check(CLI::Range(1, 40))
      ->capture_default_str();
  command.add_option("--split-share", options.split_share, "Share of the routers on one side of the cut")
      ->check(CLI::Range(0.01, 0.99))
      ->capture_default_str();
  command.add_option("--heal-links", options.heal_links, "Links of the cut that heal first")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  command.add_option("--cut-seconds", options.cut_seconds, "split: how long the cut lasts")
      ->check(CLI::Range(1.0, 1e5))
      ->capture_default_str();
  command
      .add_option("--peak-rate", options.peak_rate,
                  "churn: roams a second at the top (a fifth of the phones)")
      ->check(CLI::Range(1.0, 1e5));
}

}  // namespace tidemesh::lab
