#pragma once

#include <boost/dynamic_bitset.hpp>

#include "table/copy_watch.hpp"
#include "table/slices.hpp"

namespace tidemesh::table {

// Compares the whole table with a neighbour's, and sends it a digest of each slice that differs, round after
// round until every slice has agreed.
//
// Equal marks do not show equal tables. A pull skips superseded claims, and if its link fails before their
// successors have come, the puller and all behind it have marks that cover claims which they never had.
class Comparison {
 public:
  Comparison(Context& context, const Table& table, const Flood& flood, const Readiness& readiness,
             CopyWatch& copies, mesh::Mesh& mesh)
      : context_(context),
        table_(table),
        flood_(flood),
        readiness_(readiness),
        copies_(copies),
        mesh_(mesh) {}

  // Or gives one that is under way all its rounds again.
  void begin(NeighbourId neighbour);
  // What the last round found is still coming in.
  void put_off(NeighbourId neighbour, Duration wait);
  // The neighbour is starting, and is fetching what this router has from the table's copies.
  bool fetches(NeighbourId neighbour) const;
  // `owed`: the neighbour's last digests are still to be answered.
  void on_message(NeighbourId neighbour, const AskSums& ask, bool owed);
  void on_message(NeighbourId neighbour, const Sums& sums);
  Time poll();

 private:
  struct Progress {
    boost::dynamic_bitset<> unmatched;  // by slice
    uint32_t compared = 0;              // slices, in this round
    uint32_t digested = 0;              // likewise
    unsigned rounds = 0;
    unsigned unanswered = 0;
    bool fetching = false;
    Time due;
  };

  bool logs_are_in(NeighbourId neighbour) const;
  void step(NeighbourId neighbour, Progress& progress);

  Context& context_;
  const Table& table_;
  const Flood& flood_;
  const Readiness& readiness_;
  CopyWatch& copies_;
  mesh::Mesh& mesh_;
  std::map<NeighbourId, Progress> under_way_;
  std::map<NeighbourId, Time> fetches_until_;  // one at most for each neighbour
};

}  // namespace tidemesh::table
