#include "table/readiness.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kLinksUp = 1500ms;
// Faint neighbours are met again and again, and a link that works at all has opened by then.
constexpr Duration kLateLinksUp = 3500ms;
// By then the routes of routers that started together have crossed the district.
constexpr Duration kListening = 3500ms;
// A router that has stalled still runs for this long.
constexpr Duration kLeastListening = 2500ms;
// One router that never finishes must not keep a district from starting.
constexpr Duration kLongestWait = 3min;
constexpr Duration kLookAgain = 100ms;

}  // namespace

void Readiness::wait_again(Stage stage) {
  stage_ = stage;
  most_reached_ = 0;
  disks_awaited_since_.reset();
}

void Readiness::on_paused() {
  wait_again(Stage::behind);
  since_ = context_.now;
  stalled_before_ = context_.stalled;
  has_served_ = false;
  if (!std::exchange(whole_, false)) return;
  was_whole_ = true;
  flood_.take_back_word();
}

bool Readiness::awaits_links() const {
  return !caught_up() && context_.now < running_since() + kLateLinksUp && flood_.meeting();
}

Time Readiness::listened() const {
  return std::max({since_ + kListening, running_since() + kLeastListening, flood_.disks_awaited_until()});
}

Time Readiness::overdue() const { return running_since() + kListening + kLongestFade; }

Time Readiness::due() const {
  if (stage_ == Stage::ready) return kNever;
  if (stage_ == Stage::behind) return running_since() + kLinksUp;
  return stage_ == Stage::informed ? std::max(listened(), formation_.over_at()) : listened();
}

Time Readiness::next() const { return std::max(due(), context_.now + kLookAgain); }

bool Readiness::has_a_neighbours_word() const {
  return std::ranges::any_of(flood_.neighbours(),
                             [&](NeighbourId n) { return flood_.word_from(n) == Word::whole; });
}

bool Readiness::table_in_reach() const {
  return has_a_neighbours_word() || !flood_.in_reach_saying(Word::whole, Word::whole).empty();
}

// A router that wakes alone is no further behind than any that has been cut off.
bool Readiness::holds_enough_disks() const {
  return in_step() && (was_whole_ || reached_ >= expected_) &&
         flood_.in_reach_saying(Word::reading, Word::reading).empty();
}

void Readiness::watch_reach() {
  if (std::exchange(reach_changes_, flood_.reach_changes()) != flood_.reach_changes())
    reached_ = flood_.routers_in_reach();
  if (informed() || reached_ < most_reached_) return;
  most_reached_ = reached_;
  reached_most_ = context_.now;
}

// Power may come back street by street, so a router that comes after the first look brings its disk as in a
// merge.
bool Readiness::awaits_disks() {
  const bool first = !disks_awaited_since_;
  const Time since = disks_awaited_since_.value_or(context_.now);
  disks_awaited_since_ = since;
  // While routers are missing, any that is still catching up may be the way to them.
  const bool few = !whole_ && reached_ < expected_;
  std::vector<Anchor> unread = flood_.in_reach_saying(Word::reading, few ? Word::behind : Word::reading);
  if (!first)
    std::erase_if(unread, [&](Anchor anchor) { return !std::ranges::binary_search(unread_disks_, anchor); });
  unread_disks_ = std::move(unread);
  const auto behind = [&](NeighbourId neighbour) { return flood_.word_from(neighbour) == Word::behind; };
  if (unread_disks_.empty() && (whole_ || std::ranges::none_of(flood_.neighbours(), behind))) return false;
  if (context_.now < since + kLongestWait) return true;
  context_.count("starts_cut_short");
  return false;
}

bool Readiness::has_heard_all() {
  if (!whole_ && table_in_reach()) return false;
  // A neighbour's word may be for a fragment that was cut off.
  if (arrivals().awaited() || context_.now < arrivals().broke_off() + kLongestFade) {
    // A far merge over a bad link must not keep this router's phones waiting.
    has_served_ = has_served_ || (context_.now >= overdue() && arrivals().mostly_complete() &&
                                  !awaits_disks() && !awaits_copies());
    return false;
  }
  // One that was serving before those routers came has phones that wait for it.
  const bool faded = reached_ < most_reached_ && context_.now < reached_most_ + kLongestFade;
  if (!whole_ && !has_served_ && faded) return false;
  return !awaits_disks();
}

void Readiness::take_as_whole() {
  if (!std::exchange(whole_, true)) flood_.say(Word::whole);
}

Readiness::Step Readiness::advance() {
  flood_.review_arrivals(informed());
  // Nothing is left to decide, and only a gap that lasts matters.
  if (stage_ == Stage::ready && whole_ && out_of_step_since_ == kNever && context_.now < looked_ + kLookAgain)
    return Step::none;
  looked_ = context_.now;
  out_of_step_since_ = in_step() ? kNever : std::min(out_of_step_since_, context_.now);
  if (!whole_ && caught_up() && in_step() && has_a_neighbours_word()) take_as_whole();
  if (!whole_) watch_reach();
  if (!whole_ && informed()) {
    if (table_in_reach()) {
      wait_again(Stage::caught_up);
    } else if (holds_enough_disks()) {
      take_as_whole();
    }
  }
  // Routes come before logs, so a router that has just come may have leases and not have said so yet.
  if (stage_ == Stage::informed && flood_.reach_changes() != informed_after_) wait_again(Stage::caught_up);
  if (context_.now < due() || !in_step() || awaits_links()) return Step::none;
  if (!caught_up()) {
    stage_ = Stage::caught_up;
    flood_.say(Word::level);
    return Step::caught_up;
  }
  if (stage_ == Stage::caught_up) {
    if (!has_heard_all()) return Step::none;
    expect(most_reached_);
    informed_after_ = flood_.reach_changes();
  }
  stage_ =
      context_.now < formation_.over_at() || draining_ || awaits_copies() ? Stage::informed : Stage::ready;
  flood_.review_arrivals(informed());
  has_served_ = has_served_ || stage_ == Stage::ready;
  return stage_ == Stage::ready ? Step::ready : Step::none;
}

}  // namespace tidemesh::table
