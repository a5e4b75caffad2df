#include "capacity/command.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "capacity/demand.hpp"
#include "capacity/sites.hpp"

namespace tidemesh::lab {
namespace {

constexpr size_t kListed = 10;
constexpr size_t kTogether = 3;

std::string row(const Forecast& forecast, const Forecast& today, const std::string& name) {
  return fmt::format("{:7.3f}{:10.2f}{:10.2f}{:10.2f}{:10.2f}  {}\n", forecast.worth() / today.worth(),
                     forecast.nearest.p50, forecast.nearest.p10, forecast.optimum.p50, forecast.optimum.p10,
                     name);
}

}  // namespace

void add_sites_options(CLI::App& command, SitesOptions& options) {
  command.add_option("district", options.district, "A file from `tidemeshctl topology`, or a scenario")
      ->required()
      ->check(CLI::ExistingFile);
  const auto add = [&](const char* name, uint32_t& value, const char* help) {
    command.add_option(name, value, help)->check(CLI::Range(1, 100'000'000))->capture_default_str();
  };
  add("--provider-kbps", options.provider_kbps,
      "The rate of a new uplink, and of each that the file gives none");
  add("--link-kbps", options.link_kbps, "The rate of each link that a topology gives none");
  add("--candidates", options.candidates, "How many of the most promising sites are worked out in full");
}

void print_sites(std::ostream& out, const SitesOptions& options) {
  const Demand demand = read_demand(options.district, options.link_kbps);
  const Scenario& district = demand.district;
  const Planner planner(supply_of(district, Truth(district), Verb::download), demand.phones,
                        options.provider_kbps);
  const Forecast today = planner.forecast({});
  out << fmt::format("Routers: {}. Uplinks: {}. Phones that download: {:.0f}. Rates are in kbit/s.\n\n",
                     district.routers.size(), std::ranges::count(district.routers, true, &RouterSpec::uplink),
                     std::accumulate(demand.phones.begin(), demand.phones.end(), 0.0))
      << "          by nearest uplink      at the optimum\n"
      << "   gain    median       p10    median       p10  site\n"
      << row(today, today, "as it is") << "\nOne more uplink:\n";
  std::vector<Forecast> ranking = planner.rank({}, options.candidates);
  for (const Forecast& one : std::span(ranking).first(std::min(ranking.size(), kListed)))
    out << row(one, today, demand.names[one.sites.back()]);
  out << (ranking.empty() ? "No site would help.\n" : "\nSeveral together:\n");
  while (!ranking.empty()) {
    const Forecast best = ranking.front();
    out << row(best, today, (best.sites.size() > 1 ? "and " : "") + demand.names[best.sites.back()]);
    if (best.sites.size() == kTogether) break;
    ranking = planner.rank(best.sites, options.candidates);
  }
}

}  // namespace tidemesh::lab
