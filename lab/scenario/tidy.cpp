#include "scenario/tidy.hpp"

#include <algorithm>
#include <sstream>

namespace tidemesh::lab {

Scenario tidy(Scenario scenario) {
  std::ranges::stable_sort(scenario.steps, {}, &Step::t);
  std::vector<bool> exists;
  exists.reserve(scenario.phones.size());
  for (const PhoneSpec& phone : scenario.phones) exists.push_back(phone.at != kNone);
  std::vector<bool> present = exists;

  const auto makes_sense = [&](const Step& step) {
    if (step.t > scenario.length) return false;
    if (step.phone == kNone) return !step.links.empty() || !step.routers.empty();
    if (step.address_of != kNone && !exists[step.address_of]) return false;
    if (step.verb != Verb::join) {
      if (!present[step.phone] || (step.peer != kNone && !exists[step.peer])) return false;
      present[step.phone] = step.verb != Verb::leave;
      return true;
    }
    PhoneIndex& original = scenario.phones[step.phone].mac_of;
    if (!exists[step.phone] && original != kNone && !exists[original]) original = kNone;
    if (present[step.phone]) return false;
    exists[step.phone] = present[step.phone] = true;
    return true;
  };
  std::vector<Step> steps;
  std::ranges::copy_if(scenario.steps, std::back_inserter(steps), makes_sense);
  scenario.steps = std::move(steps);

  // The reader does the rest: it knows only the phones that the file names, and which routers can start or
  // stop.
  std::stringstream file;
  write_scenario(file, scenario);
  return read_scenario(file, scenario.name);
}

}  // namespace tidemesh::lab
