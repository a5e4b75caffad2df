#pragma once

#include <span>

#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// How one make of phone times its DHCP and ARP (docs/lab.md).
struct Habits {
  bool rapid_commit = false;
  Duration longest_retry = 64s;
  Duration shortest_renewal_retry = 0s;
  Duration rebooting_for = 0s;  // before it gives up INIT-REBOOT
  Duration requesting_for = 15s;
  Duration shortest_lease = 0s;  // it raises a shorter one to this
  // After a roam it sends an ARP request to the gateway at each of these times but the last. If none is
  // answered by then, it asks for its lease again.
  std::span<const Duration> gateway_check;
  // The phone makes that check beside each INIT-REBOOT too, and an answer alone gives it its address back.
  bool races = false;
  // The phone forgets its neighbours at a roam, and its request for the gateway is lost between access
  // points.
  bool forgets = false;
};

Habits habits_of(Make make, uint64_t seed);

}  // namespace tidemesh::lab
