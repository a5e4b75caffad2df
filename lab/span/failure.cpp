#include "span/failure.hpp"

#include <CLI/CLI.hpp>

#include "scenario/tidy.hpp"
#include "scenario/truth.hpp"
#include "scenario/words.hpp"
#include "span/roster.hpp"

namespace tidemesh::lab::span {

void add_failure_options(CLI::App& command, Failure& failure) {
  command.add_option("scenario", failure.scenario, "A scenario file")->required();
  command.add_option("--machines", failure.machines, "How many share the district")
      ->required()
      ->check(CLI::Range(2, 1000));
  command.add_option("--stretch", failure.stretch, "The index of the one that fails")->required();
  command.add_option("--at", failure.at_s, "When, in seconds")->required();
  command.add_option("--by", failure.by, "cut takes its links to the others, and kill its routers' power")
      ->required()
      ->check(CLI::IsMember({"cut", "kill"}));
}

Scenario with_failure(Scenario scenario, const Failure& failure) {
  if (failure.stretch >= failure.machines) throw BadInput("--stretch must be less than --machines");
  if (!(failure.at_s >= 0 && failure.at_s <= to_seconds(scenario.length)))
    throw BadInput("--at must lie within the scenario");
  const std::vector<uint32_t> machine_of = stretches(scenario, failure.machines);
  Step fault{.t = from_seconds(failure.at_s), .verb = failure.by == "cut" ? Verb::cut : Verb::kill};
  const auto inside = [&](RouterIndex router) { return machine_of[router] == failure.stretch; };
  const auto killed = [&](RouterIndex router) { return fault.verb == Verb::kill && inside(router); };
  const auto severed = [&](const LinkChange& change) {
    const auto [a, b] = scenario.links[change.link].ends;
    return fault.verb == Verb::cut && inside(a) != inside(b);
  };

  Truth truth(scenario);
  truth.advance(fault.t);
  for (RouterIndex router = 0; router < scenario.routers.size(); ++router) {
    if (killed(router) && truth.state(router) != RouterState::off) fault.routers.push_back(router);
  }
  for (LinkIndex link = 0; link < scenario.links.size(); ++link) {
    if (severed({link})) fault.links.push_back({link});
  }
  for (Step& step : scenario.steps) {
    if (step.t <= fault.t) continue;
    std::erase_if(step.routers, killed);
    std::erase_if(step.links, severed);
  }
  scenario.steps.push_back(std::move(fault));
  return tidy(std::move(scenario));
}

}  // namespace tidemesh::lab::span
