#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "world/record.hpp"

// Judges a run from its scenario and its record (docs/promises.md). Nothing here shares logic with the
// router.
namespace tidemesh::lab {

enum class Check : uint8_t {
  // clang-format off
  lease_saved, lease_known, address_kept, roam_reached, no_long_loop, conflict_settled, small_fragment,
  connection_kept,
  // clang-format on
  tables_equal,  // from here on they are not promises, but they fail a run too
  routers_ran,   // none crashed, and the warm-up ended
  expectations,  // the scenario's own
};
inline constexpr size_t kPromises = 8;
inline constexpr auto kCheckNames = std::to_array<std::string_view>(
    {"lease_saved", "lease_known", "address_kept", "roam_reached", "no_long_loop", "conflict_settled",
     "small_fragment", "connection_kept", "tables_equal", "routers_ran", "expectations"});

inline std::string_view name_of(Check check) { return kCheckNames[static_cast<size_t>(check)]; }

struct Violation {
  Check check{};
  Duration t{};
  std::string detail;  // one line, with the file's numbers for routers and phones
};

struct Tally {
  uint64_t checked = 0;
  uint64_t violations = 0;
};

// Samples of one figure. kLost is infinite.
struct Samples {
  std::vector<Duration> values;  // in rising order once the checks are done

  void add(Duration value) { values.push_back(value); }
  // By nearest rank.
  std::optional<Duration> percentile(double share) const;
};

// In probes.
struct RoamDamage {
  uint32_t lost = 0;
  uint32_t doubled = 0;
};

struct RoamGap {
  Duration t{};
  Duration gap{};
  PhoneIndex phone = 0;
  RouterIndex from = 0;
  RouterIndex to = 0;
  bool hard = false;
  std::optional<RoamDamage> damage;  // unless it is hard, or its series is sparse
  RouterIndex source = 0;            // of its probes
};

// Two phones held one address.
struct Duplicate {
  Ipv4 address;
  Duration from{};
  Duration until{};
  std::array<PhoneIndex, 2> phones{};
  std::array<RouterIndex, 2> routers{};  // that granted it
};

struct ControlShare {
  double steady = 0;
  double worst = 0;
  double mean_bytes_per_s = 0;  // over both directions of every link
  LinkIndex steady_link = kNone;
  Duration steady_t{};
  std::vector<double> busiest;  // of any link, for each single second from time 0
};

struct Spread {
  double mean = 0;
  double max = 0;

  // Nothing if there are no values.
  static std::optional<Spread> of(std::span<const double> values);
};

struct AirtimeShare {
  double p50 = 0;
  double max = 0;
};

// What phones got from all their transfers in one direction (docs/report.md).
struct Goodput {
  // Over phones, in kbit/s.
  struct Rates {
    double total = 0;
    double p50 = 0;
    double p10 = 0;
    double min = 0;
  };

  size_t phones = 0;
  size_t starved = 0;
  Rates got, optimum;
  std::optional<Spread> advantage;  // of a phone with several connections, over those beside it with one
};

// What phones' traffic met, and what it cost.
struct Service {
  Samples all_handover, near_handover, far_handover, far_handover_floor;
  std::optional<Spread> roam_lost, roam_doubled;
  std::optional<AirtimeShare> airtime_share;
  std::vector<double> download_kbps;  // of each
  std::optional<Goodput> phone_download, phone_upload;
  Samples download_stall, call_delay, call_hop, restart;
  Samples call_gap_up, call_gap_down;
  std::optional<Spread> call_loss;
  std::optional<Spread> call_hops, call_extra_hops;  // to the internet, and beyond the nearest uplink's
  std::optional<Spread> instructions_per_s, busy_share;
  uint64_t fades = 0;
  uint64_t fade_alarms = 0;  // neighbours given up for nothing worse than a fade
};

struct Verdict {
  // Of each check, only this many violations are described. All are counted.
  static constexpr size_t kMaxDescribed = 200;

  std::array<Tally, kCheckNames.size()> tallies;
  std::vector<Violation> violations;  // in order of time
  uint64_t missed_deadlines = 0;      // the violations that a late machine can cause
  std::string void_because;

  Samples handover, hard_handover, handover_floor, reroute, dhcp, lease_known, merge, merge_sync, catch_up,
      loop;
  Samples light_reroute;  // of background series, which round it to 50 ms

  Service service;
  ControlShare control_share;
  uint64_t merge_route_flaps = 0;
  std::optional<Spread> memory_mb, cpu_share, disk_mb_per_day;
  double peak_roams_per_s = 0;                 // over 5 s
  std::optional<double> breaking_roams_per_s;  // in the 5 s before a promise first broke

  std::map<std::string_view, uint64_t> seen;  // how often the run met each situation
  std::vector<RoamGap> roams;                 // the sampled ones, in order of time
  std::vector<Duplicate> duplicates;

  Tally& tally(Check check) { return tallies[static_cast<size_t>(check)]; }
  const Tally& tally(Check check) const { return tallies[static_cast<size_t>(check)]; }
  void violate(Check check, Duration t, std::string detail);
  int exit_status() const { return !void_because.empty() ? 3 : violations.empty() ? 0 : 1; }
};

Verdict check(const Scenario& scenario, const Record& record);

}  // namespace tidemesh::lab
