#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/address.hpp"
#include "base/time.hpp"

namespace tidemesh::ownership {

// Shares the pool out among the routers. Each has a seat at a point that its hardware address gives, and
// *owns* the arc from there to the next seat. An address's *steward* is its owner or, while that is absent,
// the last router before it that is in reach. Only the steward hands it out.
class Ring {
 public:
  static constexpr size_t kMaxSeats = 16384;
  // A route that is only being repaired is back by then.
  static constexpr Duration kAbsentAfter = 2s;
  static constexpr Duration kForgottenAfter = 24h;

  // By hardware address.
  using Absences = std::map<uint32_t, std::chrono::hours>;

  // Addresses in order, which go on from the pool's first after its last.
  struct Arc {
    uint32_t first = 0;
    uint32_t size = 0;
  };

  Ring(Ipv4 first, uint32_t size, RouterId self);

  // True if the router is back from being absent, and may have been running meanwhile.
  bool on_route(RouterId id, bool in_reach, Time now);
  // For a router that is known to exist. False if it has a seat already.
  bool remember(uint32_t hardware, Time now);
  // Those of an hour or more. A router that restarts takes them up again, or it might never forget a seat.
  Absences absences(Time now) const;
  void resume(const Absences& absences);
  void forget_long_absent(Time now);
  std::vector<uint32_t> members() const;
  bool alone() const { return seats_.front().id.hardware() == seats_.back().id.hardware(); }

  // Arcs move when a router is added or the pool grows, and a router that is out of reach has not heard. It
  // is the *former owner* of addresses that it still takes for its own.
  void on_grown(uint32_t former_size);
  // This router is new, and that one had its arc.
  void on_former_owner(uint32_t hardware, Time now);
  // For a router that has introduced itself, in case it is new.
  std::optional<uint32_t> former_owner(RouterId id) const;
  // Forgets the former owners whose leases have come, and that have had time to hear of this router. True if
  // none is left.
  bool review_former_owners(Time now, const std::function<bool(RouterId)>& has_leases_of);
  // Nothing if no other router may be handing the address out unseen. Otherwise when the last of them went
  // out of reach, or kNever if it has only just come back.
  std::optional<Time> shared_since(Ipv4 address) const;
  // One of those is still out of reach.
  bool shared_with_the_absent(Ipv4 address) const;
  // It is this router's own, and is shared only with former owners that have never been in reach.
  bool shared_with_strangers(Ipv4 address) const;

  uint32_t size() const { return size_; }
  bool contains(Ipv4 address) const { return address.value - first_.value < size_; }
  Ipv4 at(Arc arc, uint32_t offset) const { return {first_.value + (arc.first + offset) % size_}; }

  size_t reached() const { return reached_; }
  bool in_reach(RouterId id) const { return find(id).has_value(); }
  bool seated(uint32_t hardware) const { return !seats_of(hardware).empty(); }
  bool absent(uint32_t hardware, Time now) const;
  // The router was absent or a stranger, and came in reach less than kAbsentAfter ago.
  bool just_came(RouterId id, Time now) const;
  // The router in reach that has that hardware address, unless there are several.
  std::optional<RouterId> running(uint32_t hardware) const;
  RouterId owner(Ipv4 address) const { return seats_[seat_of(address)].id; }
  bool owner_in_reach(Ipv4 address) const { return seats_[seat_of(address)].in_reach(); }
  // Nothing while a router that would be steward has only just gone.
  std::optional<RouterId> steward(Ipv4 address, Time now) const;
  // More routers have gone out of reach since then than are left, so it is this one that has been cut off.
  bool cut_off_since(Time then) const;
  // Whether every address has a steward.
  bool settled(Time now) const;
  // Every router is in reach, and has had time to hear of the others.
  bool all_merged(Time now) const;

  // These are for a router in reach, and are empty for any other.
  Arc owned_by(RouterId id) const;
  // It ends at the first seat that has not been out of reach for that long.
  Arc stood_in_for_by(RouterId id, Time now, Duration absence = kAbsentAfter) const;
  // The routers in reach before it, nearest first.
  std::vector<RouterId> predecessors(RouterId id, size_t count) const;
  uint32_t successor(RouterId id) const;

  auto fields() { return std::tie(seats_, former_, last_came_); }

 private:
  struct Seat {
    uint32_t point = 0;
    std::chrono::duration<int32_t, std::chrono::hours::period>
        absent_before{};  // in this router's earlier runs
    RouterId id;
    Time left = kNever;
    Time back = Time::min();
    Time came = kNever;  // in reach, for the first time in this run or after an absence

    bool in_reach() const { return left == kNever; }
    Duration absence(Time now) const { return in_reach() ? 0s : now - left + absent_before; }
    bool absent(Time now) const { return left <= now - kAbsentAfter; }
    auto fields() { return std::tie(id, left, back, came); }
    auto operator<=>(const Seat&) const = default;
  };

  struct FormerOwner {
    uint32_t hardware = 0;
    uint32_t first = 0;  // offsets into the pool, with no going round
    uint32_t end = 0;
    bool of_own_arc = false;  // wherever that ends now

    bool had(uint32_t offset, bool own) const { return of_own_arc ? own : first <= offset && offset < end; }
    auto fields() { return std::tie(hardware, first, end, of_own_arc); }
    bool operator==(const FormerOwner&) const = default;
  };

  uint32_t point_of(uint32_t hardware) const;
  std::span<const Seat> seats_of(uint32_t hardware) const;
  size_t seat_of(Ipv4 address) const;
  std::optional<size_t> find(RouterId id) const;
  // From one seat to a later one. Indexes past the end go round again.
  Arc between(size_t from, size_t to) const;
  void insert(const Seat& seat);

  Ipv4 first_;
  uint32_t size_;
  RouterId self_;
  // In order. A router has one seat, and a second while the route to its earlier run is dying.
  std::vector<Seat> seats_;
  std::vector<FormerOwner> former_;  // at most three for each seat
  size_t reached_ = 1;
  Time last_came_ = Time::min();
};

}  // namespace tidemesh::ownership
