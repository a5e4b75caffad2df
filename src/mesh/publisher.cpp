#include "mesh/publisher.hpp"

#include <bit>
#include <cassert>

namespace tidemesh::mesh {
namespace {

using Kind = Entry::Kind;

constexpr std::array kAsks{Kind::search, Kind::wish, Kind::hail, Kind::answer, Kind::plea};
// A definition, and one of each of those.
constexpr size_t kMaxChange = Entry::kMaxSize + 2 * 10 + 7 + 6 + 15;

// The memory of a larger burst is given back.
constexpr size_t kKeptAsks = 64;

uint32_t key_of(Anchor anchor, size_t ask) { return anchor * kAsks.size() + ask; }

}  // namespace

void Publisher::set_wanted(Anchor anchor, bool wanted) {
  Slot& slot = grown_to(slots_, anchor);
  if (slot.wanted == wanted) return;
  slot.wanted = wanted;
  if (!slot.defined) undefined_ += wanted ? 1 : -1;
  (wanted ? live_ : routine_).insert(anchor);
}

void Publisher::define(Anchor anchor) { set_wanted(anchor, true); }

void Publisher::retire(Anchor anchor) { set_wanted(anchor, false); }

bool Publisher::retired(Anchor anchor) const {
  return anchor >= slots_.size() || (!slots_[anchor].wanted && !slots_[anchor].defined);
}

void Publisher::advertise(Anchor anchor, Distance distance, Pace pace, Audience waiting) {
  define(anchor);
  Slot& slot = slots_[anchor];
  slot.current = distance;
  if (slot.current == slot.sent) return;
  (pace == Pace::routine ? routine_ : live_).insert(anchor);
  if (pace == Pace::urgent) to_wake_ |= waiting;
}

void Publisher::ask(const Entry& entry, Audience woken) {
  define(entry.anchor);
  const size_t ask = std::ranges::find(kAsks, entry.kind) - kAsks.begin();
  asks_[key_of(entry.anchor, ask)] = {entry.distance, entry.asked,  entry.guide,    entry.scope,
                                      entry.number,   entry.urgent, entry.voluntary};
  slots_[entry.anchor].asks |= 1U << ask;
  live_.insert(entry.anchor);
  to_wake_ |= woken;
}

void Publisher::drop_asks() {
  for (const auto& [key, ask] : asks_) slots_[key / kAsks.size()].asks = 0;
  asks_.clear();
}

void Publisher::name_onward(Anchor anchor, LinkNumber link) {
  if (onward(anchor) == link) return;
  Slot& slot = slots_.at(anchor);
  slot.onward = link;
  slot.onward_changed = true;
  routine_.insert(anchor);
}

void Publisher::write_changes(EntryWriter& out, size_t room) {
  for (AnchorSet* queue : {&live_, &routine_}) {
    while (!queue->empty() && out.size() + kMaxChange <= room) {
      const Anchor anchor = queue->least();
      live_.erase(anchor);
      routine_.erase(anchor);
      write_change(out, anchor);
    }
  }
  if (live_.empty()) to_wake_ = 0;
  if (asks_.empty() && asks_.bucket_count() > kKeptAsks) asks_.rehash(0);
  for (; has_links() && out.size() + kMaxChange + lists_.back().size() <= room; lists_.pop_back())
    out.add({.kind = Kind::links, .row = lists_.back()}, {});
  links_hurried_ = false;
}

void Publisher::write_change(EntryWriter& out, Anchor anchor) {
  Slot& slot = slots_[anchor];
  const Distance last = std::exchange(slot.sent, slot.current);
  const bool was_defined = slot.defined;
  slot.defined = slot.wanted;
  if (slot.defined && !was_defined) {
    --undefined_;
    write_known(out, anchor);
  } else if (was_defined && !slot.defined) {
    out.add({.kind = Kind::retire, .anchor = anchor}, last);
  } else if (slot.sent != last) {
    out.add({.kind = kind_of_change(last, slot.sent), .anchor = anchor, .distance = slot.sent}, last);
  }
  if (slot.onward_changed && was_defined && slot.defined && !slot.sent.retraction())
    out.add({.kind = Kind::onward, .anchor = anchor, .onward = slot.onward}, last);
  slot.onward_changed = false;
  for (; slot.asks != 0; slot.asks &= slot.asks - 1) {
    const size_t which = std::countr_zero(unsigned{slot.asks});
    const auto found = asks_.find(key_of(anchor, which));
    const Ask ask = found->second;
    asks_.erase(found);
    out.add({.kind = kAsks.at(which),
             .anchor = anchor,
             .scope = ask.scope,
             .number = ask.number,
             .urgent = ask.urgent,
             .voluntary = ask.voluntary,
             .asked = ask.asked,
             .guide = ask.guide,
             .distance = ask.bound},
            slot.sent);
  }
}

void Publisher::write_known(EntryWriter& out, Anchor anchor) {
  if (anchor >= slots_.size() || !slots_[anchor].defined) return;
  Writer row;
  listener_.write_row(anchor, row);
  assert(row.size() <= Entry::kMaxRow);
  out.add({.kind = Kind::define,
           .anchor = anchor,
           .id = anchors_.id_of(anchor),
           .row = row.bytes(),
           .onward = slots_[anchor].onward,
           .distance = slots_[anchor].sent},
          {});
}

}  // namespace tidemesh::mesh
