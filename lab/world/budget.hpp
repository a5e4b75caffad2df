#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "world/ways.hpp"

namespace tidemesh::lab {

// Sampled roams and reroutes are timed to this.
inline constexpr Duration kCloseInterval = 10ms;

// Counts the time that planned probes will take from each direction of each link, and on a shared channel
// from each router's air, so that they do not cause the outages that they measure (journal/probe-budget.md).
class ProbeBudget {
 public:
  struct Load {
    Way way;
    Duration from;
    Duration until;
    double per_second;
  };

  // A link of 2 Mbit/s may carry that many series at kCloseInterval, and any other the same share of its
  // rate.
  ProbeBudget(const Scenario& scenario, uint32_t close_series);

  // It would leave every link and all air within that part of its budget.
  bool affords(const Load& load, double part = 1) const;
  void spend(const Load& load);

 private:
  // Links' directions come first, and then routers' air.
  using Medium = uint32_t;

  std::map<Medium, double> shares_of(const Load& load) const;

  const Scenario& scenario_;
  Truth graph_;
  Medium first_air_;
  double link_share_;
  boost::unordered_flat_map<std::pair<Medium, int64_t>, double> spent_;  // by slot of time
};

}  // namespace tidemesh::lab
