#pragma once

#include "exits/lists.hpp"

namespace tidemesh::exits {

// A border's side of the lists. It sees that each phone with flows by it lists it, which mends whatever a
// split, a restart or a hurried choice has left out, and says which phones no longer need to.
class Clients {
 public:
  using Message = std::variant<AskIdle>;

  Clients(Context& context, const table::Table& table, mesh::Mesh& mesh, mesh::Borders& borders,
          Lists& lists);

  void on_moved(Ipv4 address, const table::Location& location);
  void on_message(RouterId from, const AskIdle& question);
  // Needs no wake-up of its own.
  void poll();

 private:
  struct Reminder {
    Time due;
    Duration pause;
  };

  bool is_unlisted(const table::Location& location) const;
  void remind(Ipv4 address, Duration delay);
  void send_reminders();

  Context& context_;
  const table::Table& table_;
  mesh::Mesh& mesh_;
  Lists& lists_;
  ExitTables& tables_;
  std::map<Ipv4, Reminder> reminders_;  // only of clients, which the kernel's table bounds
  Timer reminding_;
  Time review_at_;
  bool is_border_ = false;
};

}  // namespace tidemesh::exits
