#include "html/journeys.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>
#include <span>

#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

constexpr size_t kOfEachKind = 8;
constexpr size_t kMostSights = 500;  // of one phone

struct Choice {
  PhoneIndex phone;
  std::string why;
};

template <class Item, class Key>
std::vector<Item> greatest(const std::vector<Item>& items, Key key) {
  std::vector<Item> best(std::min(items.size(), kOfEachKind));
  std::ranges::partial_sort_copy(items, best, std::greater{}, key, key);
  return best;
}

std::string gap_text(Duration gap) { return gap == kLost ? "endless" : fmt::format("{:.0f} ms", to_ms(gap)); }

std::vector<Choice> choose(const Scenario& scenario, const Record& record, const Verdict& verdict) {
  std::vector<uint32_t> associations(scenario.phones.size());
  for (const Sight& sight : record.sights) associations[sight.phone] += sight.saw == Saw::associated;
  std::vector<PhoneIndex> phones(scenario.phones.size());
  std::iota(phones.begin(), phones.end(), 0);

  std::vector<Choice> choices;
  const auto add = [&](PhoneIndex phone, std::string why) {
    if (std::ranges::count(choices, phone, &Choice::phone) == 0) choices.push_back({phone, std::move(why)});
  };
  for (const RoamGap& roam : greatest(verdict.roams, &RoamGap::gap)) {
    add(roam.phone, "slowest gap " + gap_text(roam.gap));
  }
  const auto length = [](const Duplicate& duplicate) { return duplicate.until - duplicate.from; };
  for (const Duplicate& duplicate : greatest(verdict.duplicates, length)) {
    for (const PhoneIndex phone : duplicate.phones)
      add(phone, "conflict over " + to_string(duplicate.address));
  }
  for (const PhoneIndex phone : greatest(phones, [&](PhoneIndex each) { return associations[each]; })) {
    add(phone, fmt::format("associations: {}", associations[phone]));
  }
  return choices;
}

std::string describe(const Scenario& scenario, const Sight& sight) {
  const auto router = [&] { return scenario.routers.at(sight.router).id; };
  const std::string address = to_string(sight.address);
  switch (sight.saw) {
    case Saw::associated:
      return fmt::format("associated at router {}", router());
    case Saw::left:
      return fmt::format("left router {}", router());
    case Saw::reached:
      return "got its first probe there";
    case Saw::discover:
      return "asked for an address";
    case Saw::ack:
      return fmt::format("{} {} for {} s", sight.asking == Asking::renew ? "renewed" : "was granted", address,
                         sight.lease_s);
    case Saw::nak:
      return "was refused " + address;
    case Saw::deauth:
      return fmt::format("was deauthenticated by router {}", router());
    case Saw::released:
      return "released " + address;
    case Saw::expired:
      return "its lease of " + address + " ran out";
    case Saw::declined:
      return "declined " + address;
    case Saw::assumed:
      return "began to use " + address + " with no answer from DHCP";
    case Saw::request:
    case Saw::solicited:
      break;
  }
  return {};
}

nlohmann::json tell(const Scenario& scenario, const Verdict& verdict, std::span<const Sight> sights) {
  auto told = nlohmann::json::array();
  for (const Sight& sight : sights.first(std::min(sights.size(), kMostSights))) {
    nlohmann::json line{{"t", to_seconds(sight.t)}};
    std::string text = describe(scenario, sight);
    if (sight.saw == Saw::associated) {
      line["router"] = sight.router;
      for (const RoamGap& roam : verdict.roams) {
        if (roam.phone == sight.phone && roam.t == sight.t) text += ", handover gap " + gap_text(roam.gap);
      }
    }
    line["text"] = text;
    told.push_back(std::move(line));
  }
  return told;
}

}  // namespace

nlohmann::json journeys(const Scenario& scenario, const Record& record, const Verdict& verdict) {
  const std::vector<Choice> choices = choose(scenario, record, verdict);
  std::map<PhoneIndex, std::vector<Sight>> sights;
  for (const Choice& choice : choices) sights[choice.phone] = {};
  for (const Sight& sight : record.sights) {
    if (sight.saw == Saw::request || sight.saw == Saw::solicited) continue;
    if (const auto chosen = sights.find(sight.phone); chosen != sights.end()) chosen->second.push_back(sight);
  }
  auto all = nlohmann::json::array();
  for (const auto& [phone, why] : choices) {
    all.push_back({{"title", fmt::format("Phone {} ({})", scenario.phones[phone].id, why)},
                   {"sights", tell(scenario, verdict, sights[phone])}});
  }
  return all;
}

}  // namespace tidemesh::lab
