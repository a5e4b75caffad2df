#pragma once

#include "exits/lists.hpp"

namespace tidemesh::exits {

// Ends the flows that no border will take, and sees that a phone which only listens finds that out. It works
// from the kernel's hints, which it passes on when their phone has left. No packet waits for it.
class Waits {
 public:
  using Message = std::variant<Hints, HintsTaken>;

  Waits(Context& context, const table::Table& table, mesh::Mesh& mesh, const Outlook& outlook, Lists& lists);

  // This daemon has not run for so long.
  void on_stalled(Duration stall);
  void on_message(RouterId from, const Hints& handed);
  void on_message(RouterId from, const HintsTaken& taken);
  // Needs no wake-up of its own.
  void poll();

 private:
  void review_within(Duration delay);
  void review();
  bool is_hopeless(const Hint& hint) const;
  bool has_last_resort(const Hint& hint) const;
  std::optional<ExitId> heir_of(const Hint& hint) const;
  // Gives whether it is waiting.
  bool judge(Hint hint, Duration since_review);

  Context& context_;
  const table::Table& table_;
  mesh::Mesh& mesh_;
  const Outlook& outlook_;
  const Lists& lists_;
  ExitTables& tables_;
  std::map<Ipv4, Time> absent_since_;  // of owners that have hints
  Time reviewed_;
  Time informed_at_;  // from then on, the kernel's tours go by what is so
  uint32_t refusals_ = 0;
  Timer reviewing_;
};

}  // namespace tidemesh::exits
