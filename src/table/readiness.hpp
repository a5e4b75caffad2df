#pragma once

#include "table/catch_up.hpp"
#include "table/formation.hpp"

namespace tidemesh::table {

// Decides when a router that has started, or woken from a pause, knows enough to answer.
//
// It needs the leases of every router in reach that is ready. If none has the table, that is what their disks
// hold, and each says when it has published its own. Silence proves neither.
class Readiness {
 public:
  // Routers that were in reach may be behind a fade, with leases that this one lacks.
  static constexpr Duration kLongestFade = 4s;

  Readiness(Context& context, Flood& flood, const CatchUp& catch_up, const Formation& formation)
      : context_(context), flood_(flood), catch_up_(catch_up), formation_(formation), since_(context.now) {}

  // The router has all that its neighbours have, so it may add what its disk holds, and host phones.
  bool caught_up() const { return stage_ != Stage::behind; }
  // It has all that any router in reach has, so it may confirm.
  bool informed() const { return stage_ >= Stage::informed && !draining_; }
  // Its district has joined up as well, so it may grant and revoke.
  bool ready() const { return stage_ == Stage::ready && !draining_; }
  // It has been ready or has the table of most routers in reach, and is at worst taking that of the others.
  bool serves() const { return has_served_ && !draining_; }
  // Restarts nearby can keep a router from being ready for longer than its phones' leases last.
  bool renews() const { return serves() || (caught_up() && !draining_ && context_.now >= overdue()); }
  Time overdue() const;
  // Ready, and not in the middle of a merge.
  bool settled() const { return ready() && in_step(); }
  // Unsettled for longer than an everyday gap takes to mend.
  bool catching_up() const { return !ready() || out_of_step_since_ < context_.now - kBriefGap; }

  const Arrivals& arrivals() const { return flood_.arrivals(); }

  // The disks of fewer routers than this are not taken for the table. They are served from, until more comes
  // into reach.
  void expect(size_t routers) { expected_ = std::max(expected_, routers); }
  // Asked last, when all the logs are in. What the table's copies add is in none of them.
  std::function<bool()> awaits_copies = [] { return false; };
  void on_paused();
  void drain() { draining_ = true; }

  enum class Step : uint8_t { none, caught_up, ready };
  Step advance();
  Time next() const;

 private:
  enum class Stage : uint8_t { behind, caught_up, informed, ready };

  static constexpr Duration kBriefGap = 500ms;

  bool in_step() const { return catch_up_.behind() == 0 && !flood_.joining(); }
  // Silence says nothing of the time for which the router did not run.
  Time running_since() const { return since_ + context_.stalled - stalled_before_; }
  bool awaits_links() const;
  Time due() const;
  Time listened() const;
  bool has_a_neighbours_word() const;
  bool table_in_reach() const;
  bool holds_enough_disks() const;
  void watch_reach();
  bool awaits_disks();
  bool has_heard_all();
  void take_as_whole();
  void wait_again(Stage stage);

  Context& context_;
  Flood& flood_;
  const CatchUp& catch_up_;
  const Formation& formation_;
  Stage stage_ = Stage::behind;
  bool whole_ = false;
  bool has_served_ = false;  // since its start or last pause
  bool draining_ = false;
  Time since_;
  Duration stalled_before_{};
  Time looked_;
  Time out_of_step_since_ = kNever;
  size_t expected_ = 2;
  bool was_whole_ = false;
  uint32_t reach_changes_ = 0;
  uint32_t informed_after_ = 0;  // so many of them
  size_t reached_ = 1;
  size_t most_reached_ = 0;
  Time reached_most_ = Time::min();  // last
  std::optional<Time> disks_awaited_since_;
  std::vector<Anchor> unread_disks_;
};

}  // namespace tidemesh::table
