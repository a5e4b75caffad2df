#pragma once

#include "commands/json.hpp"
#include "upgrade/cold_start.hpp"

namespace tidemesh::shell {

// The subject of the fault that a router lists while it cannot obey the district's settings.
inline constexpr const char* kMisfit = "district's settings";
inline constexpr const char* kCannotObey = "it cannot obey the district's settings";

// What a trial is judged by. One release notes these sentences and the next compares them, so they must last.
struct Condition {
  std::vector<std::string> ailments;
  std::vector<std::string> services;  // each completes "it no longer"

  // `status` is the daemon's, and at a border also has `uplink_works` for each family. A mesh interface is a
  // service if it exists, and `matters` says so of its number.
  static Condition of(
      const Json& status, const std::function<bool(InterfaceId)>& matters = [](InterfaceId) { return true; });
  // Empty if this is no worse.
  std::vector<std::string> losses_since(const Condition& before) const;
};

// This is a border whose uplink does not work for any family that the key bears on.
bool is_blind_to(const std::string& key, const Json& status);
bool is_cut_off(const Json& status);
// What to note at the end of an update's trial, beside the services, so that no idle port hides a lost one.
std::vector<std::string> idle_ports(const Json& status, const Condition& kept);
// A mesh interface's lost carrier is left out, since it says nothing of the update.
ColdStart::Losses losses_after_boot(const Json& status, const Condition& before);

}  // namespace tidemesh::shell
