#pragma once

#include "table/readiness.hpp"

namespace tidemesh::table {

// After a blackout, what the table's copies add is at first in no log, so no word on the logs covers it. This
// spreads word of the newest copy among the routers that start. One whose own copy is older fetches the rest
// from its next hop toward that copy, which answers only once it has done the same.
class CopyWatch {
 public:
  // What a router found when it read its own copy.
  enum class Found : uint8_t {
    no_blackout,  // the logs have the table
    sound,
    scant,  // it lacks much of what the lease files brought, however new it is
  };

  CopyWatch(Context& context, const Flood& flood, const Readiness& readiness, mesh::Mesh& mesh)
      : context_(context), flood_(flood), readiness_(readiness), mesh_(mesh) {}

  // The latest stamp in this router's own copy, as it was at the start.
  std::function<Stamp()> own = [] { return Stamp{0}; };
  // The copy is still to be read, or to be published.
  std::function<bool()> holds_more = [] { return false; };

  void on_read(Found found);
  bool fetching() const { return context_.now < patient_until_; }
  std::optional<NeighbourId> source() const;
  void on_source_heard(NeighbourId source);
  void on_fetched();
  void end_fetch();

  // For a neighbour that fetches from this router.
  bool has_all() const;
  bool all_in_logs() const { return readiness_.ready() && !word(); }

  void on_message(NeighbourId neighbour, const CopyWord& word);
  Time poll();

 private:
  std::optional<NeighbourId> toward(RouterId holder) const;
  std::optional<CopyWord> word() const;

  Context& context_;
  const Flood& flood_;
  const Readiness& readiness_;
  mesh::Mesh& mesh_;
  CopyWord heard_;  // of the best copy but its own
  bool read_ = false;
  bool has_told_ = false;  // of a copy, and not yet that the logs have all
  Time next_word_ = Time::min();
  Time patient_until_ = Time::min();
  Time unlogged_until_ = Time::min();  // what it has fetched may be in no log
};

}  // namespace tidemesh::table
