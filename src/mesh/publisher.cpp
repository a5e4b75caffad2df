#include "mesh/publisher.hpp"

#include <cassert>

namespace tidemesh::mesh {
namespace {

using Kind = Entry::Kind;

// A definition, a search and a wish.
constexpr size_t kMaxChange = Entry::kMaxSize + 2 * 10;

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

void Publisher::advertise(Anchor anchor, Distance distance, Pace pace) {
  define(anchor);
  Slot& slot = slots_[anchor];
  slot.current = distance;
  if (slot.current == slot.sent) return;
  (pace == Pace::routine ? routine_ : live_).insert(anchor);
  urgent_ |= pace == Pace::urgent;
}

void Publisher::ask(Anchor anchor, Kind kind, Distance bound, uint8_t scope, Pace pace, bool voluntary) {
  define(anchor);
  slots_[anchor].ask(kind) = {bound, scope, pace == Pace::urgent, voluntary, true};
  live_.insert(anchor);
  urgent_ |= pace == Pace::urgent;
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
  urgent_ &= !live_.empty();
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
  if (slot.onward_changed && was_defined && slot.defined)
    out.add({.kind = Kind::onward, .anchor = anchor, .onward = slot.onward}, last);
  slot.onward_changed = false;
  for (const Kind kind : {Kind::search, Kind::wish}) {
    const Ask ask = std::exchange(slot.ask(kind), {});
    if (!ask.waiting) continue;
    out.add({.kind = kind,
             .anchor = anchor,
             .scope = ask.scope,
             .urgent = ask.urgent,
             .voluntary = ask.voluntary,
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
