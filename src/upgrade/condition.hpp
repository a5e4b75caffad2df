#pragma once

#include "commands/json.hpp"
#include "upgrade/cold_start.hpp"

namespace tidemesh::shell {

// What a trial is judged by. One release notes these sentences and the next compares them, so they must last.
struct Condition {
  std::vector<std::string> ailments;
  std::vector<std::string> services;  // each completes "it no longer"

  // `status` is the daemon's. A mesh interface is a service if it exists, and `matters` says so of its
  // number.
  static Condition of(
      const Json& status, const std::function<bool(InterfaceId)>& matters = [](InterfaceId) { return true; });
  // Empty if this is no worse.
  std::vector<std::string> losses_since(const Condition& before) const;
};

// A lost carrier, uplink or hostapd is left out, since it says nothing of the update.
ColdStart::Losses losses_after_boot(const Json& status, const Condition& before);

}  // namespace tidemesh::shell
