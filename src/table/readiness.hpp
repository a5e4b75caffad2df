#pragma once

#include "table/catch_up.hpp"
#include "table/formation.hpp"

namespace tidemesh::table {

// Decides when a router that has started, or woken from a pause, knows enough to answer.
class Readiness {
 public:
  Readiness(const Context& context, const Flood& flood, const CatchUp& catch_up, const Formation& formation)
      : context_(context), flood_(flood), catch_up_(catch_up), formation_(formation), since_(context.now) {}

  // The router has all that its neighbours have, so it may add what its disk holds, and host phones.
  bool caught_up() const { return stage_ != Stage::behind; }
  // Other disks have had time to be read too, so it may confirm.
  bool informed() const { return stage_ >= Stage::informed && !draining_; }
  // Its district has joined up as well, so it may grant and revoke.
  bool ready() const { return stage_ == Stage::ready && !draining_; }
  // Ready, and not in the middle of a merge.
  bool settled() const { return ready() && in_step(); }
  // Unsettled for longer than an everyday gap takes to mend.
  bool catching_up() const { return !ready() || out_of_step_since_ < context_.now - kBriefGap; }

  void on_paused() {
    stage_ = Stage::behind;
    since_ = context_.now;
    stalled_ = 0s;
  }
  // Silence says nothing of the time for which the router did not run.
  void on_stalled(Duration stall) { stalled_ += stall; }
  void drain() { draining_ = true; }

  enum class Step : uint8_t { none, caught_up, ready };
  Step advance() {
    out_of_step_since_ = in_step() ? kNever : std::min(out_of_step_since_, context_.now);
    if (context_.now < due() || !in_step() || awaits_links()) return Step::none;
    if (!caught_up()) {
      stage_ = Stage::caught_up;
      return Step::caught_up;
    }
    stage_ = context_.now < formation_.over_at() ? Stage::informed : Stage::ready;
    return stage_ == Stage::ready ? Step::ready : Step::none;
  }
  Time next() const { return std::max(due(), context_.now + 100ms); }

 private:
  enum class Stage : uint8_t { behind, caught_up, informed, ready };

  static constexpr Duration kLinksUp = 1500ms;
  // Faint neighbours are met again and again, and a link that works at all has opened by then.
  static constexpr Duration kLateLinksUp = 3500ms;
  // After a power cut every router reads its disk at kLinksUp, and that must cross the district.
  static constexpr Duration kDisksHeard = 3500ms;
  // A router that has stalled still runs for this long.
  static constexpr Duration kLeastListening = 2500ms;
  // A neighbour that is itself catching up, or passing on what the disks held, keeps bringing more.
  static constexpr Duration kQuiet = 700ms;
  static constexpr Duration kBriefGap = 500ms;

  bool in_step() const { return catch_up_.behind() == 0 && !flood_.joining(); }
  bool awaits_links() const {
    return !caught_up() && context_.now < since_ + stalled_ + kLateLinksUp && flood_.meeting();
  }
  Time due() const {
    if (stage_ == Stage::ready) return kNever;
    if (stage_ == Stage::behind) return since_ + stalled_ + kLinksUp;
    const Time informed = std::max({since_ + kDisksHeard, since_ + stalled_ + kLeastListening,
                                    catch_up_.last_pulled_claims() + kQuiet, flood_.disks_awaited_until()});
    return stage_ == Stage::informed ? std::max(informed, formation_.over_at()) : informed;
  }

  const Context& context_;
  const Flood& flood_;
  const CatchUp& catch_up_;
  const Formation& formation_;
  Stage stage_ = Stage::behind;
  bool draining_ = false;
  Time since_;
  Duration stalled_{};  // since then
  Time out_of_step_since_ = kNever;
};

}  // namespace tidemesh::table
