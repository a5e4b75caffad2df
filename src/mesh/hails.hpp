#pragma once

#include <functional>

#include "mesh/publisher.hpp"

namespace tidemesh::mesh {

// Finds out which missing routers can still be reached, and by what way. A hail names them, and floods over
// the links that work. Each router that hears its own name answers, and the answer leaves a lead toward it.
//
// A router passes a name on once, however many are asking, so one flood serves all that a failure has left
// starving. Hails are numbered, since a late neighbour's echo must not pass for a new one. Leads only steer
// pleas, and never packets: a wrong one costs time.
class Hails {
 public:
  // Gives the neighbours that hear whatever the one named says.
  using Hearers = std::function<Audience(NeighbourId)>;

  Hails(Context& context, Publisher& publisher, Hearers hearers)
      : context_(context), publisher_(publisher), hearers_(std::move(hearers)) {}

  // Only an `urgent` one is hurried beyond the first few hops. Says when it began, which is earlier if
  // another router's has made this one needless.
  Time hail(Anchor anchor, bool urgent);
  // True if it is new.
  bool on_hail(NeighbourId from, Anchor anchor, const Entry& hail);
  // True if it gives a new lead to a router that this one has hailed.
  bool on_answer(NeighbourId from, Anchor anchor, const Entry& answer);

  std::optional<NeighbourId> lead(Anchor anchor) const;
  Time answered_at(Anchor anchor) const { return time_of(names_.at(anchor).answered); }
  // It has lately been hailed, and has not answered.
  bool silent(Anchor anchor) const;
  // The same, though it may have answered an earlier hail.
  bool sought(Anchor anchor) const;
  // It changes when that may have, and is 0 while no router is sought.
  uint32_t revision() const;
  // Passes on what this turn has brought. Needs no wake-up of its own.
  void poll();

 private:
  // Milliseconds, which wrap, or 0 for never.
  using Stamp = uint32_t;

  struct Name {
    Stamp hailed = 0;
    Stamp answered = 0;
    Audience askers = 0;  // the neighbours that are nearer to whoever hails
    uint8_t hops = 0;     // that this router's hail may go
    uint8_t number = 0;   // of the last hail
    uint8_t answer = 0;   // that of the last to be answered
    NeighbourId lead = 0;
    bool own = false;  // this router wants the answer
  };

  struct Untold {
    Anchor anchor;
    std::optional<NeighbourId> from;
    bool urgent;
  };

  Stamp stamp() const;
  Time time_of(Stamp then) const;
  bool within(Stamp then, Duration span) const;
  void note_hail(Name& name, uint8_t number, uint8_t hops);
  void note_use();
  void tell_answer(Anchor anchor, bool urgent);

  Context& context_;
  Publisher& publisher_;
  Hearers hearers_;
  std::vector<Name> names_;  // by anchor, and empty while nobody hails
  Time last_used_;
  uint32_t uses_ = 0;
  std::vector<Untold> untold_;
  Audience naming_ = 0;  // the neighbours whose hails have named this router in this turn
  // Each hop of an urgent hail wakes the neighbours. A lone failure needs few, and a storm gets no more.
  TokenBucket urgent_{1, 5};
};

}  // namespace tidemesh::mesh
