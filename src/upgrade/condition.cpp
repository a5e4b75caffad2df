#include "upgrade/condition.hpp"

#include <fmt/format.h>

#include "linux/io/faults.hpp"

namespace tidemesh::shell {
namespace {

constexpr const char* kSetsUp = "can set up its interfaces";
constexpr const char* kServes = "serves phones";
constexpr const char* kHasUplink = "has a working uplink";
constexpr const char* kHears = "hears ";
constexpr const char* kAlone = "it reaches no other router";

std::string no_longer(const std::string& service) { return "it no longer " + service; }

std::string meshes_by(const std::string& name) { return "meshes by " + name; }

std::string idles(const std::string& name) { return "has the idle port " + name; }

std::string not_up(const Json& interface) { return interface.at("name").get<std::string>() + " is not up"; }

std::vector<std::string> ailments_in(const Json& status) {
  auto ailments = status.at("faults").get<std::vector<std::string>>();
  // These come with the load or by the operator's hand, whichever program runs.
  for (const auto& [subject, text] : os::faults_by_subject()) std::erase(ailments, text);
  if (os::faults_by_subject().contains(kMisfit)) ailments.emplace_back(kCannotObey);
  if (status.at("ready") != true) ailments.emplace_back("it has not caught up");
  if (status.at("routers") == 1) ailments.emplace_back(kAlone);
  if (status.at("way_out") == "none") ailments.emplace_back("it has no way out");
  if (status.at("uplink") == false) ailments.emplace_back("its uplink does not work");
  // An uplink that was down before cannot show that other settings for it do no harm.
  const Json settings = status.value("uplink_settings", Json::object());
  for (const auto& [key, value] : settings.items()) {
    if (is_blind_to(key, status))
      ailments.push_back(fmt::format("its uplink has not worked with {}={}", key, value.dump()));
  }
  for (const Json& interface : status.at("interfaces")) {
    if (interface.at("up") != true) ailments.push_back(not_up(interface));
  }
  for (const Json& hostapd : status.at("hostapd")) {
    if (hostapd.at("attached") != true)
      ailments.push_back("no hostapd answers at " + hostapd.at("path").get<std::string>());
  }
  return ailments;
}

}  // namespace

// What an update's settings leave out is in `status` no longer, so it would bring on no ailment.
Condition Condition::of(const Json& status, const std::function<bool(InterfaceId)>& matters) {
  std::vector<std::string> services;
  InterfaceId mesh = 0;
  for (const Json& interface : status.at("interfaces")) {
    const Json& role = interface.at("role");
    if (role == "mesh" && matters(mesh++) && interface.at("present") == true)
      services.push_back(meshes_by(interface.at("name")));
    if (role == "access" && interface.at("up") == true) services.emplace_back(kServes);
  }
  if (status.at("uplink") == true) services.emplace_back(kHasUplink);
  if (status.at("way_out_ipv4") != "none") services.emplace_back("has a way out for IPv4");
  if (status.at("way_out_ipv6") != "none") services.emplace_back("has a way out for IPv6");
  size_t radios = 0;
  for (const Json& hostapd : status.at("hostapd")) {
    if (hostapd.at("attached") == true)
      services.push_back(kHears + std::to_string(++radios) + " of its radios' hostapd");
  }
  if (!os::faults_by_subject().contains("interfaces")) services.emplace_back(kSetsUp);
  return {ailments_in(status), services};
}

std::vector<std::string> Condition::losses_since(const Condition& before) const {
  std::vector<std::string> losses;
  for (const std::string& ailment : ailments) {
    if (std::ranges::count(before.ailments, ailment) == 0) losses.push_back(ailment);
  }
  for (const std::string& service : before.services) {
    if (std::ranges::count(services, service) == 0) losses.push_back(no_longer(service));
  }
  return losses;
}

bool is_blind_to(const std::string& key, const Json& status) {
  const Json works = status.value("uplink_works", Json());
  return !works.is_null() && works.at("ipv4") != true && (key == "nat" || works.at("ipv6") != true);
}

bool is_cut_off(const Json& status) { return status.at("routers") == 1 && status.at("known_routers") > 1; }

std::vector<std::string> idle_ports(const Json& status, const Condition& kept) {
  std::vector<std::string> idle;
  for (const Json& interface : status.at("interfaces")) {
    const std::string name = interface.at("name");
    if (interface.at("role") == "mesh" && interface.at("present") == true &&
        std::ranges::count(kept.services, meshes_by(name)) == 0)
      idle.push_back(idles(name));
  }
  return idle;
}

ColdStart::Losses losses_after_boot(const Json& status, const Condition& before) {
  const std::vector<std::string> any = Condition::of(status).losses_since(before);
  const auto lost = [&](const std::string& loss) { return std::ranges::count(any, loss) > 0; };
  const auto had = [&](const std::string& service) {
    return std::ranges::count(before.services, service) > 0;
  };
  const Json& interfaces = status.at("interfaces");
  const auto is_absent_port = [](const std::string& loss) {
    return loss.starts_with(no_longer(meshes_by("")));
  };
  // Names may differ between the two that are compared.
  const auto is_new_port = [&](const Json& port) {
    return port.at("role") == "mesh" && port.at("up") == true && !had(meshes_by(port.at("name"))) &&
           !had(idles(port.at("name")));
  };
  const auto is_access = [](const Json& port) {
    return port.at("role") == "access" && port.at("present") == true;
  };
  ColdStart::Losses losses{.alone = lost(kAlone)};
  if (std::ranges::count_if(any, is_absent_port) > std::ranges::count_if(interfaces, is_new_port))
    losses.all.emplace_back("it lacks a mesh interface");
  if (std::ranges::none_of(interfaces, is_access) && lost(no_longer(kServes)))
    losses.all.push_back(no_longer(kServes));
  if (lost(no_longer(kSetsUp))) losses.all.push_back(no_longer(kSetsUp));
  losses.own_fault = !losses.all.empty();
  std::ranges::copy_if(any, std::back_inserter(losses.all), [](const std::string& loss) {
    return loss == kAlone || loss == no_longer(kHasUplink) || loss.starts_with(no_longer(kHears));
  });
  std::ranges::sort(losses.all);
  return losses;
}

}  // namespace tidemesh::shell
