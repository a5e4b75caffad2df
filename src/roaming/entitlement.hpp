#pragma once

#include "roaming/probes.hpp"
#include "table/readiness.hpp"

namespace tidemesh::roaming {

// Decides which addresses a station may have routed to it, and evicts one that uses another's. It writes no
// claim: all follows from the table.
//
// A station is *served* at each address that it wins, *on credit* at the one that it uses if nobody claims
// that, and *barred* from one that another phone wins.
class Entitlement {
 public:
  using OnBarred = std::function<void(Mac phone, Ipv4 address)>;

  Entitlement(Context& context, const table::Table& table, const table::Readiness& readiness, Probes& probes,
              OnBarred on_barred)
      : context_(context),
        table_(table),
        readiness_(readiness),
        probes_(probes),
        on_barred_(std::move(on_barred)) {}

  // Fills `entitled`. Gives the time at which to decide again, as the others do.
  Time decide(Station& station, Addresses& entitled);

  // As Challenges::challenge().
  std::function<Duration(Mac phone, Ipv4 address)> challenge_winner;
  // The phone has shown that it has left that lost lease for another.
  std::function<void(Mac phone, Ipv4 address)> on_unused;

 private:
  Time challenge(const Station& station, Ipv4 address) const;
  void release_lost(Station& station);
  Time judge_unserved(Station& station, Ipv4 address, Addresses& entitled);
  Time bar(Station& station, Ipv4 address);
  Time ask_about_lost(Station& station);

  Context& context_;
  const table::Table& table_;
  const table::Readiness& readiness_;
  Probes& probes_;
  OnBarred on_barred_;
};

}  // namespace tidemesh::roaming
