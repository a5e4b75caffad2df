#pragma once

#include <deque>
#include <map>
#include <set>

#include "table/flood.hpp"
#include "table/messages.hpp"

namespace tidemesh::table {

// Pulls from the neighbours whatever they have more of, by unicast, and serves their pulls. A start, a
// merge and a moment's gap are all mended this way, and only the difference travels.
class CatchUp {
 public:
  CatchUp(Context& context, Table& table, Flood& flood, mesh::Mesh& mesh);

  void on_behind(LogId log, bool small);
  void on_offers_changed() { worth_asking_ = true; }
  // Also when it is paused.
  void on_session_closed(NeighbourId neighbour);
  // Has the neighbour check that it has the same locations of that router.
  void compare(NeighbourId neighbour, Anchor origin);
  Time poll();

  using Message = std::variant<Pull, Pulled, Compare>;
  void on_message(NeighbourId neighbour, const Pull& pull);
  void on_message(NeighbourId neighbour, const Pulled& pulled);
  void on_message(NeighbourId neighbour, const Compare& compare);

  size_t behind() const { return behind_; }

 private:
  struct Request {
    uint8_t number = 0;
    std::vector<LogId> logs;
  };
  struct Asking {
    std::deque<Request> requests;  // at most kWindow
    unsigned asked =
        0;  // with no break. An answer may have come in part, so timeouts do not show every loss.
    unsigned timeouts = 0;
    Time deadline = kNever;
  };
  struct Item {
    LogId log;
    bool brief = false;
    Mark from = 0;
    // Of a log of locations, once the table has been searched: those up to `to`.
    std::vector<Move> moves;
    Mark to = 0;
  };
  struct Order {
    uint8_t number = 0;
    uint8_t messages = 0;
    std::deque<Item> items;
  };
  struct Serving {
    std::deque<Order> orders;  // at most kWindow
  };
  struct Waiting {
    NeighbourId neighbour;
    uint8_t number = 0;
    bool last = false;
    Buffer runs;
  };
  struct Answered {
    double records = 1;
    double marks = 2;
  };

  bool offered(LogId log) const;
  bool wants_brief(LogId log) const;
  size_t expected_bytes(NeighbourId neighbour, LogId log) const;
  void sum_up(std::vector<Compare::Item>& items) const;
  void drop_satisfied();
  Pull::Item item_for(NeighbourId neighbour, LogId log) const;
  Time deadline(NeighbourId neighbour, const Asking& asking) const;
  bool ask(NeighbourId neighbour);
  void finish(Asking& asking, size_t requests);
  void gather(Order& order) const;
  void read_first(Order& order);
  void serve(NeighbourId neighbour, Serving& serving);
  void take(NeighbourId neighbour, const Pulled& pulled);
  void take_oldest();
  bool is_absent(Anchor origin) const;
  void compare_absent();
  Time poll_asking();
  Time poll_serving();
  Time poll_comparing();

  Context& context_;
  Table& table_;
  Flood& flood_;
  mesh::Mesh& mesh_;
  // A log that is behind is in exactly one of these queues or requests.
  std::array<std::deque<LogId>, kLanes.size()> wanted_;
  std::map<NeighbourId, Asking> asking_;
  std::vector<std::array<bool, kLanes.size()>> is_behind_;  // by anchor
  std::set<Anchor> brief_failed_;                           // until it has been asked for in full
  std::array<Answered, kLanes.size()> answered_;
  std::deque<Waiting> waiting_;  // at most kMaxWaitingAnswers
  bool took_answer_ = false;     // in this turn
  size_t behind_ = 0;
  bool worth_asking_ = false;
  Time ask_again_at_ = kNever;  // when the budget has room
  uint8_t next_number_ = 0;
  std::map<NeighbourId, Serving> serving_;
  std::map<NeighbourId, std::set<Anchor>> to_compare_;
  Time next_comparison_ = context_.now;  // of absent routers' locations
  size_t comparisons_ = 0;
  Run run_;
};

}  // namespace tidemesh::table
