#pragma once

#include <deque>

#include "base/token_bucket.hpp"
#include "core/messages.hpp"
#include "mesh/mesh.hpp"
#include "table/readiness.hpp"

namespace tidemesh::leasing {

struct Confirm {
  static constexpr Topic kTopic = Topic::confirm;
  uint32_t ballot = 0;
  auto fields() { return std::tie(ballot); }
};

struct Confirmed {
  static constexpr Topic kTopic = Topic::confirmed;
  uint32_t ballot = 0;
  bool ready = false;  // a router that is catching up does not count
  auto fields() { return std::tie(ballot, ready); }
};

// Proves that this router is in a fragment of ten, by asking nine others just now. A count of routes proves
// nothing: it is stale after a cut.
class Quorum {
 public:
  static constexpr size_t kRouters = 10;
  using Done = std::function<void(bool by_ten)>;
  using Message = std::variant<Confirm, Confirmed>;

  Quorum(Context& context, const table::Readiness& readiness, mesh::Mesh& mesh)
      : context_(context), readiness_(readiness), mesh_(mesh) {}

  bool in_reach() const { return mesh_.reachable() >= kRouters; }
  // Calls `done` once, later. If too many are waiting, the oldest are told that ten did not answer.
  void confirm(Done done);

  void on_message(RouterId from, const Confirm& confirm);
  void on_message(RouterId from, const Confirmed& confirmed);

 private:
  struct Waiter {
    Time since;
    uint32_t first_ballot = 0;  // an earlier one says nothing about its exchange
    Done done;
  };
  // The router was in reach at some time before ballot `from`, and at some time after the one that it
  // answers.
  struct Answer {
    RouterId router;
    uint32_t from = 0;
  };
  struct Ballot {
    uint32_t number = 0;
    Time sent;
    std::vector<Answer> answers;
    size_t unready = 0;
  };

  // For each router that has answered since a ballot, the first at which it is known to have been in reach.
  using Heard = std::map<RouterId, uint32_t>;

  void call_soon();
  void call_ballot();
  Heard heard(uint32_t first) const;
  bool proved(uint32_t first) const;
  void finish_first(bool by_ten);

  Context& context_;
  const table::Readiness& readiness_;
  mesh::Mesh& mesh_;
  std::deque<Waiter> waiting_;  // at most kMaxWaiting after each ballot
  std::deque<Ballot> ballots_;  // the last kMaxBallots
  uint32_t next_ballot_ = 0;
  TokenBucket pace_{12, 4};  // requests that come together share a ballot, so a crowd cannot fill the links
  Timer timer_;
};

}  // namespace tidemesh::leasing
