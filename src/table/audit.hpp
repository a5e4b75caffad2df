#pragma once

#include "table/comparison.hpp"

namespace tidemesh::table {

// Finds claims that the logs have lost, and publishes them again. That happens when a router dies before it
// has flooded a grant, or is cut off after it has told a neighbour to skip a record that it had replaced.
class Audit {
 public:
  Audit(Context& context, Table& table, const Flood& flood, const Readiness& readiness, mesh::Mesh& mesh);

  // The record exists, so it should reach the table within `wait`.
  void expect(const Claim& record, Duration wait) { await({record}, wait); }
  // Its link has come up, and may join two fragments.
  void compare_with(NeighbourId neighbour) { comparison_.begin(neighbour); }
  CopyWatch& copies() { return copies_; }
  Time poll();

  using Message = std::variant<Digest, Suspects, AskSums, Sums, CopyWord>;
  void on_message(NeighbourId neighbour, const Digest& digest);
  void on_message(NeighbourId neighbour, const Suspects& suspects);
  void on_message(NeighbourId neighbour, const AskSums& ask) {
    comparison_.on_message(neighbour, ask, owed_.contains(neighbour));
  }
  void on_message(NeighbourId neighbour, const Sums& sums) { comparison_.on_message(neighbour, sums); }
  void on_message(NeighbourId neighbour, const CopyWord& word) { copies_.on_message(neighbour, word); }

 private:
  struct Expected {
    Claim record;
    std::optional<NeighbourId> shown_by;
  };
  struct Owed {
    std::deque<Digest> digests;   // at most kMaxDigestsOwed
    std::vector<Claim> suspects;  // of the one that is being answered; at most kMaxExpected
  };

  bool await(const Expected& expected, Duration wait);
  void send_digest();
  void answer(NeighbourId neighbour, Owed& owed);
  Time poll_answers();
  Time publish_overdue();

  Context& context_;
  Table& table_;
  const Flood& flood_;
  const Readiness& readiness_;
  mesh::Mesh& mesh_;
  CopyWatch copies_;
  Comparison comparison_;
  std::multimap<Time, Expected> expected_;  // at most kMaxExpected
  std::map<NeighbourId, Owed> owed_;
  Time next_digest_;
  uint32_t turn_;
};

}  // namespace tidemesh::table
