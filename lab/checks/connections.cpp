#include "checks/inquiry.hpp"

namespace tidemesh::lab {
namespace {

constexpr Duration kLook = 100ms;

bool lost_power(const Inquiry& inquiry, RouterIndex router, Duration from, Duration to) {
  return std::ranges::any_of(inquiry.scenario.steps, [&](const Step& step) {
    return step.verb == Verb::kill && step.power && from <= step.t && step.t <= to &&
           std::ranges::count(step.routers, router) > 0;
  });
}

// A phone that is off the air is still where it last stood.
bool long_out_of_reach(const Inquiry& inquiry, PhoneIndex phone, RouterIndex router, Duration from,
                       Duration to) {
  const std::span<const Stay> stays = inquiry.ledger.stays(phone);
  Duration reached = from;
  for (Duration t = from; t <= to; t += kLook) {
    const auto next = std::ranges::upper_bound(stays, t, {}, &Stay::begin);
    if (next == stays.begin() || inquiry.timeline.together(router, std::prev(next)->router, t, t))
      reached = t;
    if (t - reached >= kExitPatience) return true;
  }
  return false;
}

}  // namespace

void check_connections(Inquiry& inquiry) {
  for (const Exit& exit : inquiry.record.exits) {
    if (exit.former == kNone) {
      inquiry.checked(Check::connection_kept);
      continue;
    }
    const Duration began = exit.t - exit.lasted;
    if (lost_power(inquiry, exit.former, began, exit.t) ||
        long_out_of_reach(inquiry, exit.phone, exit.former, began, exit.t)) {
      inquiry.saw("resets_excused");
      continue;
    }
    inquiry.violate(Check::connection_kept, exit.t,
                    "a connection of {} that began by {} at t={:.3f} was reset, since a packet left by {}",
                    inquiry.phone(exit.phone), inquiry.router(exit.former), to_seconds(began),
                    inquiry.router(exit.router));
  }
}

}  // namespace tidemesh::lab
