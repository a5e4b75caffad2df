#pragma once

#include <gmock/gmock.h>

#include <numeric>

#include "checks/checks.hpp"
#include "scenario/words.hpp"
#include "support/line_scenario.hpp"

namespace tidemesh::lab {

inline constexpr Ipv4 kAddress{0x64400009};

// A hand-made record, on a line of routers.
class Trial {
 public:
  explicit Trial(uint32_t routers, std::string_view lines = "") : scenario(line_scenario(routers, lines)) {}

  void stands(Duration t, PhoneIndex phone, RouterIndex router) {
    record.sights.push_back(
        {.t = t, .phone = phone, .router = router, .saw = Saw::associated, .address = kAddress});
  }

  Sight& sees(Duration t, PhoneIndex phone, RouterIndex router, Saw saw, Asking asking = Asking::reboot) {
    const Duration asked = saw == Saw::request ? t : t - 50ms;
    const bool waiting = saw != Saw::ack && saw != Saw::assumed;
    return record.sights.emplace_back(
        Sight{t, phone, router, saw, asking, kAddress, 0, kNone, asked, asked, waiting});
  }

  Sight& acks(Duration t, PhoneIndex phone, RouterIndex router, uint32_t lease_s = 3600) {
    Sight& ack = sees(t, phone, router, Saw::ack, Asking::discover);
    ack.lease_s = lease_s;
    return ack;
  }

  // Every router names the winner of phones 0 and 1.
  void names_winner(Duration t, PhoneIndex winner) {
    for (RouterIndex router = 0; router < scenario.routers.size(); ++router)
      record.table_events.push_back({t, router, kAddress, winner, 1 - winner, kNone, 0, EventKind::conflict});
  }

  // Every router takes phone 0's lease at `t`, except the last, which takes it at `late`.
  void spreads(Duration t, Duration late) {
    sees(t - 50ms, 0, 0, Saw::request);
    for (RouterIndex router = 0; router < scenario.routers.size(); ++router) {
      record.table_events.push_back({.t = router + 1 < scenario.routers.size() ? t : late,
                                     .router = router,
                                     .address = kAddress,
                                     .phone = 0,
                                     .kind = EventKind::lease,
                                     .firm = true});
    }
  }

  // Phone 0 comes to router `to` at t=20, and is probed along the line from router 0 until a probe arrives at
  // `reached`.
  void roams(RouterIndex to, Duration reached) {
    acks(-10s, 0, 0);
    stands(20s, 0, to);
    Series& series = record.series.emplace_back(Series{.kind = Series::Kind::arrival});
    for (Duration t = 20300ms; t < reached; t += 200ms) series.probes.push_back({.sent = t, .from = 0});
    Path& path = record.paths.emplace_back(Path{.probe = 1, .routers = std::vector<RouterIndex>(to + 1)});
    std::iota(path.routers.begin(), path.routers.end(), 0);
    series.probes.push_back({.sent = reached - 1ms, .arrived = reached, .from = 0, .to = to});
  }

  Verdict verdict() {
    std::ranges::stable_sort(record.sights, {}, &Sight::t);
    std::ranges::stable_sort(record.table_events, {}, &TableEvent::t);
    return check(scenario, record);
  }
  uint64_t violations(Check which) { return verdict().tally(which).violations; }

  Scenario scenario;
  Record record;
};

inline std::string split(double from, double to, RouterIndex after) {
  return fmt::format(R"({{"t": {0}, "do": "cut", "links": [[{2}, {3}]]}}
{{"t": {1}, "do": "mend", "links": [[{2}, {3}]]}})",
                     from, to, after, after + 1);
}

// `attempt` counts the violations if the awaited thing happens at the time given.
template <typename Attempt>
void expect_deadline(Duration due, Attempt attempt) {
  EXPECT_EQ(attempt(due - 10ms), 0) << "just before " << to_seconds(due);
  EXPECT_EQ(attempt(due + 250ms), 1) << "just after " << to_seconds(due);
}

}  // namespace tidemesh::lab
