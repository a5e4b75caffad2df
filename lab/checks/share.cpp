#include "checks/share.hpp"

#include <algorithm>

#include "world/engine.hpp"

namespace tidemesh::lab {
namespace {

constexpr Duration kLeftAlone = 3min;

struct Seat {
  uint32_t point = 0;
  RouterIndex router = 0;
  auto operator<=>(const Seat&) const = default;
};

// SplitMix64's finalizer. A router's index is its hardware number.
uint32_t point_of(RouterIndex router, uint32_t addresses) {
  uint64_t word = uint64_t{router} + 1;
  word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
  word = (word ^ word >> 27) * 0x94d049bb133111eb;
  return (word ^ word >> 31) % addresses;
}

// The ring as that router may know it. No seat is kept for one that nobody here has heard of.
std::vector<Seat> seats_of(const Inquiry& inquiry, RouterIndex router, Duration t) {
  const uint32_t addresses = Pool{inquiry.scenario.pool_of(router)}.leasable_count();
  const std::vector<bool> heard = inquiry.timeline.heard_of(router, t);
  std::vector<Seat> seats;
  for (RouterIndex other = 0; other < heard.size(); ++other) {
    if (heard[other]) seats.push_back({point_of(other, addresses), other});
  }
  std::ranges::sort(seats);
  return seats;
}

// It joined a running district, or has lost its disk and cannot tell.
bool seems_new(const Timeline& timeline, RouterIndex router, Duration t) {
  return timeline.spells(router).front().begin >= 0s || !timeline.disk_kept(router, 0s, t);
}

// It began among fewer than ten, has met others, and has never been settled with that router.
bool seems_new_to(const Inquiry& inquiry, RouterIndex router, RouterIndex other, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  const auto knew = [&](RouterIndex each) { return timeline.together(router, each, 0s, 0s); };
  const auto settled_with = [&](Duration at) { return timeline.bound(router, other, at); };
  if (timeline.largest_size(router, 0s, 0s) >= kQuorum || knew(other) ||
      std::ranges::any_of(timeline.checkpoints(0s, t), settled_with))
    return false;
  return std::ranges::any_of(timeline.merges(), [&](const Merge& merge) {
    for (RouterIndex each = 0; each < inquiry.scenario.routers.size() && merge.t <= t; ++each) {
      if (!knew(each) && timeline.together(router, each, merge.t, merge.t)) return true;
    }
    return false;
  });
}

bool never_heard_of(const Timeline& timeline, RouterIndex router, RouterIndex other, Duration t) {
  return !timeline.together(router, other, 0s, 0s) && !timeline.heard_of(router, t)[other];
}

}  // namespace

Share::Share(const Inquiry& inquiry, RouterIndex router, Duration from, Duration to)
    : pool_{inquiry.scenario.pool_of(router)} {
  const std::vector<Seat> seats = seats_of(inquiry, router, to);
  const Timeline& timeline = inquiry.timeline;
  const auto long_gone = [&](RouterIndex other) {
    const Duration since = from - kLeftAlone - timeline.known_limit(from);
    const auto met = [&](const Fault& fault) { return timeline.together(router, other, fault.t, fault.t); };
    return since > 0s && timeline.starts(since, to).empty() &&
           !timeline.together(router, other, since, since) &&
           std::ranges::none_of(timeline.faults(since, to), met);
  };
  const auto before = [&](size_t seat) { return (seat + seats.size() - 1) % seats.size(); };
  const auto absent = [&](RouterIndex other) {
    return other != router && !timeline.together(router, other, from, to);
  };
  // A new router's arc is that of the one before it, until that one has heard. An absent router between them
  // ends that arc only if it has been heard of.
  const auto has_arc = [&](size_t seat) {
    if (absent(seats[seat].router)) return false;
    std::vector<RouterIndex> heirs;
    while (heirs.size() + 1 < seats.size()) {
      heirs.push_back(seats[seat].router);
      seat = before(seat);
      const RouterIndex former = seats[seat].router;
      const auto is_new = [&](RouterIndex heir) {
        if (absent(heir)) return never_heard_of(timeline, former, heir, to);
        return seems_new(timeline, heir, to) || seems_new_to(inquiry, heir, former, to);
      };
      if (!timeline.steady(router, former, from, to) && std::ranges::all_of(heirs, is_new)) return false;
      if (absent(former) && !never_heard_of(timeline, seats[before(seat)].router, former, to)) break;
    }
    return true;
  };
  // Each absent router before the owner may have been standing in for it.
  const auto left_alone = [&](size_t seat) {
    if (!absent(seats[seat].router)) return false;
    while (absent(seats[seat].router) && long_gone(seats[seat].router)) seat = before(seat);
    return !absent(seats[seat].router);
  };
  const auto just_gone = [&](RouterIndex other) { return absent(other) && !long_gone(other); };
  const bool just_cut_off = std::ranges::count_if(seats, just_gone, &Seat::router) >
                            std::ranges::count_if(seats, std::not_fn(absent), &Seat::router);
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    const bool backed = has_arc(seat);
    if (!backed && (just_cut_off || !left_alone(seat))) continue;
    const uint32_t end =
        seat + 1 < seats.size() ? seats[seat + 1].point : seats[0].point + pool_.leasable_count();
    arcs_.push_back({seats[seat].point, end - seats[seat].point, backed});
    size_ += arcs_.back().size;
  }
  // The broadcast address of a smaller pool is never handed out.
  for (uint32_t smaller = 16; smaller < pool_.size(); smaller *= 2)
    size_ -= arc_of(pool_.at(smaller - 1)) != nullptr;
}

const Share::Arc* Share::arc_of(Ipv4 address) const {
  const uint32_t count = pool_.leasable_count();
  const uint32_t offset = address.value - pool_.first_leasable().value;
  const auto found = std::ranges::find_if(arcs_, [&](const Arc& arc) {
    return offset < count && (offset + count - arc.first) % count < arc.size;
  });
  return found == arcs_.end() ? nullptr : &*found;
}

Duration long_rest(const Inquiry& inquiry, RouterIndex router, Duration from, Duration to) {
  const Timeline& timeline = inquiry.timeline;
  const Duration since = from - timeline.merge_limit(from) - kKnownLimit;
  if (inquiry.scenario.lease >= kLeftAlone || !timeline.faults(since, to).empty() ||
      timeline.slack(from) > 0s)
    return kLeftAlone;
  if (!timeline.starts(since - inquiry.scenario.lease / 2, to).empty()) return kLeftAlone;
  const std::vector<bool> heard = timeline.heard_of(router, to);
  for (RouterIndex other = 0; other < heard.size(); ++other) {
    if (heard[other] && !timeline.together(router, other, since, to)) return kLeftAlone;
  }
  return 0s;
}

std::vector<RouterIndex> stewards(const Inquiry& inquiry, RouterIndex router, Ipv4 address, Duration from,
                                  Duration to) {
  const std::vector<Seat> seats = seats_of(inquiry, router, to);
  const uint32_t offset = address.value - Pool{inquiry.scenario.pool_of(router)}.first_leasable().value;
  const size_t after = std::ranges::upper_bound(seats, offset, {}, &Seat::point) - seats.begin();
  std::vector<RouterIndex> found;
  for (size_t back = 1; back <= seats.size(); ++back) {
    found.push_back(seats[(after + seats.size() - back) % seats.size()].router);
    if (inquiry.timeline.together(router, found.back(), from, to)) break;
  }
  return found;
}

}  // namespace tidemesh::lab
