#pragma once

#include "world/budget.hpp"
#include "world/world.hpp"

namespace tidemesh::lab {

// What is worked out before a run. Every shard reads it, and none writes it.
struct Plan {
  // A time in which a phone is probed closely, because its router's daemon restarts or its path is to fail.
  struct Vigil {
    Duration from;
    Duration until;  // a reroute's goes on from then until a probe arrives
    Series::Kind kind = Series::Kind::restart;
    RouterIndex place = kNone;  // where its probes come from; kNone is the internet, both ways
  };
  // A sampled roam.
  struct Handover {
    uint32_t step;
    RouterIndex place;   // where its probes come from; kNone is the internet
    uint32_t hops;       // that they are likely to take
    Duration on_trunks;  // their delay between districts
  };
  // A phone's part in the scenario. Steps are positions in Scenario::steps, in order.
  struct Script {
    std::vector<uint32_t> steps;  // with the flows in which it is the peer
    std::vector<uint32_t> moves;  // its joins, roams and leaves
    std::vector<Handover> handovers;
    std::vector<Vigil> vigils;
    bool background = false;  // it has a background flow
  };

  Plan(const Scenario& scenario, RunOptions options);

  // The router whose shard keeps the phone at time `t`. An absent phone waits where it will next join.
  RouterIndex keeper(PhoneIndex phone, Duration t) const;
  bool present(PhoneIndex phone, Duration t) const;
  // The share of the phones that arrive at time `t` which the links can afford to probe from afar.
  double far_share(Duration t) const;
  // How far ahead the lab writes its own letters, such as a probe from afar. Another district may be on
  // another machine.
  Duration notice(RouterIndex from, RouterIndex to) const;
  // The same for a letter to every router, which may `wait` before it leaves its machine.
  Duration notice_to_all(Duration wait) const;
  Duration end() const { return scenario.length + options.tail; }
  // Those that begin from time 0 to the end.
  size_t seconds() const { return std::chrono::ceil<Seconds>(end()).count(); }
  // In a dual-stack district every second one of `downloads` uses IPv6.
  bool over_ipv6(uint32_t download) const { return scenario.ipv6 && download % 2 == 1; }
  bool is_upload(uint32_t download) const { return scenario.steps[downloads[download]].verb == Verb::upload; }
  // Different for each purpose and index.
  uint64_t seed(uint32_t purpose, uint32_t index) const;

  const Scenario& scenario;
  RunOptions options;
  Pool pool;
  Duration lookahead;
  uint32_t sample;
  Duration stay_interval;  // the mean, between one phone's `stay` series
  uint32_t residents = 0;  // at routers that are up, and no more than the pool can serve
  bool faults = false;     // something happens to a link or a router
  std::vector<Script> scripts;
  std::vector<uint32_t> downloads;       // steps, in order, with the uploads
  std::vector<uint32_t> lightly_probed;  // steps, in order
  std::vector<std::vector<uint32_t>> router_steps;

 private:
  size_t moves_made(PhoneIndex phone, Duration t) const;
  void read_steps();
  std::vector<uint32_t> sample_roams() const;
  void plan_handovers(ProbeBudget& budget);
  void choose_background();
  void choose_vigils();
  void keep_vigil(RouterIndex router, Vigil vigil, size_t most, std::vector<Duration>& ends);

  std::vector<uint32_t> arrivals_;  // in each second
  std::vector<uint32_t> districts_;
  bool city_;
};

}  // namespace tidemesh::lab
