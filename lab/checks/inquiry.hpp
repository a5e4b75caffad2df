#pragma once

#include <fmt/format.h>

#include "checks/checks.hpp"
#include "checks/ledger.hpp"
#include "checks/testimony.hpp"
#include "checks/timeline.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {

// What every check reads, and the verdict that it adds to.
struct Inquiry {
  Inquiry(const Scenario& given, const Record& observed);

  void checked(Check check) { ++verdict.tally(check).checked; }
  void saw(std::string_view situation, uint64_t times = 1) { verdict.seen.at(situation) += times; }

  template <typename... Args>
  void violate(Check check, Duration t, fmt::format_string<Args...> format, Args&&... args) {
    verdict.violate(check, t, fmt::format(format, std::forward<Args>(args)...));
  }

  // For messages, by the file's numbers.
  std::string router(RouterIndex index) const;
  std::string phone(PhoneIndex index) const;
  std::string lease(const Hold& hold) const;

  // Of its traced probes, in order.
  std::span<const Path> paths(const Series& series) const;

  // The phone stood awake for all of that time at one router, which had caught up and could write its disk.
  const Stay* served(PhoneIndex index, Duration from, Duration to) const;
  // Nothing stood in the way of saving a lease there: its links were calm, and a neighbour's disk worked if
  // it had any.
  bool could_grant(RouterIndex index, Duration from, Duration to) const;
  // The router's pool has the address.
  bool belongs(Ipv4 address, RouterIndex index) const;
  // The first word of a record came from a router that was still starting, and so from its disk.
  bool recalled(const TableEvent& origin) const;
  // Another phone had a claim on the address by then that routers could take for a live one.
  bool contested(const Hold& hold, Duration t) const;
  // It was contested, and a router had named it the loser.
  bool beaten(const Hold& hold, Duration t) const;

  const Scenario& scenario;
  const Record& record;
  const Duration end;  // of the tail
  const Ledger ledger;
  const Timeline timeline;
  const Testimony said;
  Verdict verdict;
};

void check_leases(Inquiry& inquiry);      // lease_saved, lease_known
void check_addresses(Inquiry& inquiry);   // address_kept
void check_reach(Inquiry& inquiry);       // roam_reached, and the handover gaps
void check_conflicts(Inquiry& inquiry);   // conflict_settled
void check_fragments(Inquiry& inquiry);   // small_fragment, and the time that DHCP takes
void check_tables(Inquiry& inquiry);      // tables_equal, and where the tables place each phone
void check_forwarding(Inquiry& inquiry);  // no_long_loop, outages and route flaps
void measure_merges(Inquiry& inquiry);
void measure_costs(Inquiry& inquiry);

}  // namespace tidemesh::lab
