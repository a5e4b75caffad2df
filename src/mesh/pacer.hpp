#pragma once

#include "mesh/links.hpp"
#include "mesh/messages.hpp"

namespace tidemesh::mesh {

// Tells the kernel how fast phones' packets may go to each neighbour. A radio has one queue, and if phones
// filled it, Hellos and handovers would wait in it and be dropped with them.
//
// It starts from the configured rate, less retries and control traffic. While a link is busy it times echoes
// across it: the rate falls if they queue, and rises if packets are dropped while they do not.
class Pacer {
 public:
  Pacer(Context& context, babel::Speaker& speaker, Links& links)
      : context_(context), speaker_(speaker), links_(links) {}

  void add(NeighbourId neighbour);
  void remove(NeighbourId neighbour) { paces_.erase(neighbour); }
  void on_echo(NeighbourId neighbour, const Echo& echo);
  void on_echoed(NeighbourId neighbour, const Echoed& echoed);
  Time poll();
  // What to add to the cost of a link that phones overload, so that routes with another way leave it.
  uint16_t toll(NeighbourId neighbour) const;

 private:
  struct Pace {
    NextHop hop;
    Traffic seen;
    Time seen_at;
    double control_seen = 0;
    double bulk_seen = 0;
    // Shares of the configured rate.
    double capacity = 1;
    double ceiling = 1;  // the last that proved too much
    double control = 0;
    double bulk = 0;  // a part of `control`
    double phones = 0;
    double toll = 0;

    Time dropped_at;
    Time cut_at;
    Time held_until;  // it does not rise before then
    Time echoed_at;
    uint32_t unechoed = 0;  // bytes
    int unanswered = 0;
    Duration excess{};  // of the last echo's wait over the reckoned queue
    Duration round_trip{};
    Duration empty_trip = Duration::max();  // with no queue
  };

  void look(NeighbourId neighbour, Pace& pace);
  void adjust(Pace& pace, Time sent, Duration reckoned);
  double bytes_per_second(NeighbourId neighbour) const;
  void apply(NeighbourId neighbour, Pace& pace);

  Context& context_;
  babel::Speaker& speaker_;
  Links& links_;
  std::map<NeighbourId, Pace> paces_;
  Time look_at_;
  bool busy_ = false;
};

}  // namespace tidemesh::mesh
