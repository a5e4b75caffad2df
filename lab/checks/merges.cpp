#include <algorithm>

#include "checks/inquiry.hpp"

namespace tidemesh::lab {
namespace {

// How long one merge took, from the sampled addresses and from every conflict.
class MergeWatch {
 public:
  MergeWatch(Inquiry& inquiry, const Merge& merge)
      : inquiry_(inquiry), t_(merge.t), owners_(t_), synced_(t_) {
    // Only routers that then stay together can be timed.
    const RouterIndex anchor = merge.sides[0][0];
    size_t sides = 0;
    for (const auto& side : merge.sides) {
      const size_t before = routers_.size();
      std::ranges::copy_if(side, std::back_inserter(routers_), [&](RouterIndex router) {
        return inquiry.timeline.settled(router, t_, t_) &&
               inquiry.timeline.together(anchor, router, t_, t_ + kMergeLimit);
      });
      sides += routers_.size() > before;
    }
    if (sides < 2) routers_.clear();
    std::ranges::sort(routers_);
  }

  void measure() {
    if (routers_.empty() || !inquiry_.said.given()) return;
    for (const Hold* hold : inquiry_.ledger.all_holds()) {
      if (!hold->covers(t_) || inquiry_.ledger.cloned(hold->phone, inquiry_.end)) continue;
      if (inquiry_.contested(*hold, t_)) {
        time_conflict(*hold);
      } else if (inquiry_.said.covers(hold->address) && hold->end > t_ + 2 * kMergeLimit) {
        time_lease(*hold);
      }
    }
    inquiry_.verdict.merge.add(owners_ == kLost ? kLost : owners_ - t_);
    const Duration equal = std::max(owners_, synced_);
    inquiry_.verdict.merge_sync.add(equal == kLost ? kLost : equal - t_);
  }

 private:
  // When the last router first said something that passes the test.
  template <typename Test>
  Duration everywhere(Ipv4 address, Test test) const {
    Duration last = t_;
    for (const RouterIndex router : routers_) {
      const Duration booted = inquiry_.timeline.spell_at(router, t_)->booted;
      const auto events = inquiry_.said.about(address, router);
      const auto found = std::ranges::find_if(
          events, [&](const TableEvent* event) { return event->t >= booted && test(*event); });
      const Duration t = found == events.end() ? kLost : (*found)->t;
      if (t > last && inquiry_.timeline.together(routers_[0], router, t_, std::min(t, inquiry_.end)))
        last = t;
    }
    return last;
  }

  // The newest version that any of the routers had at the merge.
  template <typename Test>
  std::optional<uint32_t> newest(Ipv4 address, Test test) const {
    std::optional<uint32_t> version;
    for (const RouterIndex router : routers_) {
      const Duration booted = inquiry_.timeline.spell_at(router, t_)->booted;
      for (const TableEvent* event : inquiry_.said.about(address, router)) {
        if (booted <= event->t && event->t <= t_ && test(*event))
          version = std::max(version.value_or(0), event->version);
      }
    }
    return version;
  }

  void time_lease(const Hold& hold) {
    const auto lease = [&](const TableEvent& event) {
      return event.kind == EventKind::lease && event.phone == hold.phone;
    };
    const auto location = [](const TableEvent& event) { return event.kind == EventKind::location; };
    const auto catch_up = [&](auto test) {
      const auto version = newest(hold.address, test);
      if (!version) return false;
      const auto as_new = [&](const TableEvent& event) { return test(event) && event.version >= *version; };
      synced_ = std::max(synced_, everywhere(hold.address, as_new));
      return true;
    };
    if (!catch_up(lease)) return;
    owners_ = std::max(owners_, everywhere(hold.address, lease));
    catch_up(location);
  }

  // Only a loser that was present, in the merged fragment, can be told.
  void time_conflict(const Hold& hold) {
    const auto beaten = [&](const TableEvent& event) {
      return (event.kind == EventKind::conflict && event.other == hold.phone) ||
             (event.kind == EventKind::revoked && event.phone == hold.phone);
    };
    const TableEvent* first = inquiry_.said.first(hold.address, beaten);
    if (first == nullptr || first->t < t_ || !std::ranges::binary_search(routers_, first->router)) return;
    const auto later = [&](const Merge& merge) { return merge.t > t_ && merge.t <= first->t; };
    if (std::ranges::any_of(inquiry_.timeline.merges(), later)) return;
    owners_ = std::max(owners_, everywhere(hold.address, beaten));
    const Stay* stay = inquiry_.served(hold.phone, t_, first->t);
    if (stay == nullptr || !std::ranges::binary_search(routers_, stay->router) || routers_.size() < kQuorum)
      return;
    const bool refused = hold.ending != nullptr && hold.ending->saw == Saw::nak;
    if (refused && hold.end - 3s < stay->end) owners_ = std::max(owners_, hold.end);
    if (!refused && std::min(stay->end, hold.end) > t_ + kMergeLimit) owners_ = kLost;
  }

  Inquiry& inquiry_;
  Duration t_;
  std::vector<RouterIndex> routers_;
  Duration owners_;
  Duration synced_;
};

}  // namespace

void measure_merges(Inquiry& inquiry) {
  inquiry.saw("merges", inquiry.timeline.merges().size());
  for (const Merge& merge : inquiry.timeline.merges()) MergeWatch(inquiry, merge).measure();
  for (RouterIndex router = 0; router < inquiry.scenario.routers.size(); ++router) {
    for (const Spell& spell : inquiry.timeline.spells(router)) {
      if (spell.begin < 0s || spell.begin != spell.booted) continue;
      inquiry.saw("starts");
      const Duration ready = inquiry.said.ready(router, spell);
      const bool had_time = spell.settled < std::min(spell.end, inquiry.end);
      if (inquiry.said.given() && (ready != kLost || had_time)) {
        inquiry.verdict.catch_up.add(ready == kLost ? kLost : ready - spell.begin);
      }
    }
  }
}

}  // namespace tidemesh::lab
