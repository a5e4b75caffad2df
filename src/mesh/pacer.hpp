#pragma once

#include <vector>

#include "mesh/links.hpp"
#include "mesh/load_meter.hpp"
#include "mesh/messages.hpp"
#include "mesh/plateau.hpp"

namespace tidemesh::mesh {

// Tells the kernel how fast phones' packets may go to each neighbour. A radio has one queue, and if phones
// filled it, Hellos and handovers would wait in it. At the right pace the queue forms in the router instead,
// where they pass it.
//
// The pace starts from the configured rate, less retries and control traffic. While a link is busy, echoes
// measure its one-way delay, and the pace is steered so that they wait for about one frame.
class Pacer {
 public:
  Pacer(Context& context, babel::Speaker& speaker, Links& links)
      : context_(context), speaker_(speaker), links_(links) {}

  // A link keeps a higher or a very low pace, through an outage and a graceful restart of either end.
  void restore(const Preserved& preserved);
  void add(NeighbourId neighbour, RouterId id);
  void remove(NeighbourId neighbour);
  void on_echo(NeighbourId neighbour, const Echo& echo);
  void on_echoed(NeighbourId neighbour, const Echoed& echoed);
  Time poll();
  // What the last poll sent had left by then.
  void on_sent(Time left);
  // What to add to the cost of a link that phones overload, so that routes with another way leave it.
  uint16_t toll(NeighbourId neighbour) const;
  const LoadMeter& meter(NeighbourId neighbour) const { return paces_.at(neighbour).meter; }

 private:
  struct SentEcho {
    Time stamped;
    std::optional<Time> left;
    double allowed = 0;
    uint32_t passed = 0;
  };

  // What an echo's wait is measured from.
  struct Base {
    // The least one-way delay, plus the difference between the two clocks.
    std::optional<uint32_t> delay;
    Time at;             // of the last answer
    Duration over{};     // by which that exceeded it
    Duration step{};     // the usual change of that from one to the next, short of a full queue
    Duration excused{};  // the part of that which is no queue
  };

  // A run of echoes that all met a full queue. The link was never idle, so the neighbour got what it carries.
  struct Backlog {
    Echoed first;
    bool overflowed = false;
    double delivered = 0;  // in bytes a second
  };

  struct Earlier : Preserved::Pace {
    Base base;
  };

  struct Pace {
    RouterId id;
    NextHop hop;
    Traffic seen;
    Time seen_at;
    LoadMeter meter;
    double control_seen = 0;
    double bulk_seen = 0;
    double bytes_per_second = 0;
    // Shares of that rate.
    double capacity = 0.95;
    double light = 0;
    double ceiling = 1;  // what was last found to fill the link's queue
    double control = 0;
    double bulk = 0;  // a part of `control`
    double phones = 0;
    double toll = 0;
    double ns_per_byte = 0;  // as the kernel has it
    double allowed = 0;      // bytes, by that until `seen_at`

    Time up_at;
    Time limited_at;  // when packets last had to wait for the pace
    Time cut_at;
    Time echoed_at;
    Time heard_at;
    uint32_t unechoed = 0;             // bytes
    std::vector<SentEcho> unanswered;  // the latest kMostUnanswered, oldest first
    int prompt_echoes = 0;             // in a row
    Duration wait{};                   // of the last echo
    Duration trip{};                   // likewise
    Duration least_gap{};
    Base base;
    Plateau plateau;
    Backlog backlog;
    double unqueued = 0;                         // the capacity before the present long wait
    Duration least_trip = Duration::max();       // by Babel, which times a link before phones use it
    Duration least_echo_trip = Duration::max();  // less its wait, and its time in both daemons

    double carried() const { return std::min(capacity, phones + control); }
    void follow_backlog(const Echoed& echoed, bool lost);
    double least() const;
    Duration frame_time(double share) const;
    bool stifled() const;
    Duration aim() const;
    Preserved::Pace preserved() const { return {id, hop.interface, static_cast<float>(capacity)}; }
  };

  Duration usual_interval() const;
  Duration interval(const Pace& pace) const;
  bool misses_answer(NeighbourId neighbour, const Pace& pace) const;
  void choke(NeighbourId neighbour, Pace& pace);
  void echo(NeighbourId neighbour, Pace& pace);
  void look(NeighbourId neighbour, Pace& pace);
  void measure(Pace& pace, const Traffic& traffic) const;
  Duration wait_of(Pace& pace, const Echoed& echoed, bool lost) const;
  Duration less_own_delay(Pace& pace, const Plateau::Sample& sample) const;
  void adjust(Pace& pace, Time sent, Duration wait, size_t lost);  // echoes, just before this one
  double bytes_per_second(NeighbourId neighbour) const;
  double light_share() const;
  void apply(NeighbourId neighbour, Pace& pace);

  Context& context_;
  babel::Speaker& speaker_;
  Links& links_;
  Time look_at_;
  bool busy_ = false;
  bool echoed_ = false;  // since on_sent()
  ByNeighbour<Pace> paces_;
  std::vector<Earlier> earlier_;  // of the last kMaxNeighbours links that are not up, oldest first
};

}  // namespace tidemesh::mesh
