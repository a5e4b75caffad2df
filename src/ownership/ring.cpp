#include "ownership/ring.hpp"

#include <algorithm>

#include "base/growth.hpp"
#include "base/random.hpp"

namespace tidemesh::ownership {

Ring::Ring(Ipv4 first, uint32_t size, RouterId self) : first_(first), size_(size), self_(self) {
  seats_.push_back({point_of(self.hardware()), 0h, self});
}

uint32_t Ring::point_of(uint32_t hardware) const { return mix(hardware + 1) % size_; }

std::span<const Ring::Seat> Ring::seats_of(uint32_t hardware) const {
  const auto place = [](const Seat& seat) { return std::pair(seat.point, seat.id.hardware()); };
  const std::pair wanted(point_of(hardware), hardware);
  const auto first = std::ranges::lower_bound(seats_, wanted, {}, place);
  return {first, std::find_if(first, seats_.end(), [&](const Seat& seat) { return place(seat) != wanted; })};
}

void Ring::insert(const Seat& seat) {
  if (seats_.size() >= kMaxSeats && !seat.in_reach()) return;
  make_room(seats_, seats_.size() + 1);
  const auto place = [](const Seat& each) { return std::pair(each.point, each.id); };
  seats_.insert(std::ranges::upper_bound(seats_, place(seat), {}, place), seat);
}

bool Ring::on_route(RouterId id, bool in_reach, Time now) {
  if (find(id).has_value() == in_reach) return false;
  in_reach ? ++reached_ : --reached_;
  if (in_reach) last_came_ = now;
  const std::span seats = seats_of(id.hardware());
  const bool back = !seats.empty() && seats[0].absent(now);
  // One that has restarted meanwhile introduces itself, and cannot answer yet.
  const bool ran_on = back && (seats[0].id == id || seats[0].id == RouterId::first_of(id.hardware()));
  const Time came = back || seats.empty() ? now : std::min(seats[0].came, now);
  const auto first = seats_.begin() + (seats.data() - seats_.data());
  const auto end = first + std::ssize(seats);
  const auto outdated = [&](const Seat& seat) { return seat.id == id || !seat.in_reach(); };
  const Seat fresh{point_of(id.hardware()), 0h, id, in_reach ? kNever : now, back ? now : Time::min(), came};
  // A split or a merge changes thousands of seats at once, which must not each move all the others.
  if (end - first == 1 && outdated(*first)) {
    *first = fresh;
    return ran_on;
  }
  seats_.erase(std::remove_if(first, end, outdated), end);
  if (in_reach || seats_of(id.hardware()).empty()) insert(fresh);
  return ran_on;
}

bool Ring::remember(uint32_t hardware, Time now) {
  if (!seats_of(hardware).empty()) return false;
  insert({point_of(hardware), 0h, RouterId::first_of(hardware), now});
  return true;
}

Ring::Absences Ring::absences(Time now) const {
  Absences found;
  for (const Seat& seat : seats_) {
    if (seat.absence(now) >= 1h)
      found[seat.id.hardware()] = std::chrono::floor<std::chrono::hours>(seat.absence(now));
  }
  return found;
}

void Ring::resume(const Absences& absences) {
  for (Seat& seat : seats_) {
    if (const auto found = absences.find(seat.id.hardware()); found != absences.end())
      seat.absent_before = found->second;
  }
}

void Ring::forget_long_absent(Time now) {
  std::erase_if(seats_, [&](const Seat& seat) { return seat.absence(now) >= kForgottenAfter; });
}

std::vector<uint32_t> Ring::members() const {
  std::vector<uint32_t> found;
  for (const Seat& seat : seats_) {
    if (found.empty() || found.back() != seat.id.hardware()) found.push_back(seat.id.hardware());
  }
  return found;
}

void Ring::on_grown(uint32_t former_size) {
  Ring before(first_, former_size, self_);
  for (const uint32_t hardware : members()) before.remember(hardware, {});
  for (size_t index = 0; index < before.seats_.size(); ++index) {
    const uint32_t hardware = before.seats_[index].id.hardware();
    const Arc arc = before.between(index, index + 1);
    const uint32_t end = arc.first + arc.size;
    if (running(hardware)) continue;
    former_.push_back({hardware, arc.first, std::min(end, former_size)});
    if (end > former_size) former_.push_back({hardware, 0, end - former_size});
  }
}

void Ring::on_former_owner(uint32_t hardware, Time now) {
  remember(hardware, now);
  const FormerOwner former{.hardware = hardware, .of_own_arc = true};
  if (!seats_of(hardware).empty() && std::ranges::count(former_, former) == 0) former_.push_back(former);
}

std::optional<uint32_t> Ring::former_owner(RouterId id) const {
  const auto index = find(id);
  if (!index) return std::nullopt;
  const Seat& before = seats_[(*index + seats_.size() - 1) % seats_.size()];
  if (!before.in_reach()) return before.id.hardware();
  // This router may be new too, and be passing on a part of an arc that was not its to give.
  const auto former = std::ranges::find_if(
      former_, [&](const FormerOwner& each) { return each.had(seats_[*index].point, true); });
  return before.id == self_ && former != former_.end() ? std::optional(former->hardware) : std::nullopt;
}

bool Ring::review_former_owners(Time now, const std::function<bool(RouterId)>& has_leases_of) {
  std::erase_if(former_, [&](const FormerOwner& former) {
    const auto seats = seats_of(former.hardware);
    return seats.empty() ||
           (seats[0].in_reach() && seats[0].back <= now - kAbsentAfter && has_leases_of(seats[0].id));
  });
  return former_.empty();
}

std::optional<Time> Ring::shared_since(Ipv4 address) const {
  const Seat& owner = seats_[seat_of(address)];
  std::optional<Time> since = owner.in_reach() ? std::nullopt : std::optional(owner.left);
  for (const FormerOwner& former : former_) {
    if (!former.had(address.value - first_.value, owner.id == self_)) continue;
    for (const Seat& seat : seats_of(former.hardware)) since = std::max(since.value_or(seat.left), seat.left);
  }
  return since;
}

bool Ring::shared_with_the_absent(Ipv4 address) const {
  const Seat& owner = seats_[seat_of(address)];
  return !owner.in_reach() || std::ranges::any_of(former_, [&](const FormerOwner& former) {
    return former.had(address.value - first_.value, owner.id == self_) && !running(former.hardware);
  });
}

bool Ring::shared_with_strangers(Ipv4 address) const {
  const auto stranger = [&](const FormerOwner& former) {
    if (!former.had(address.value - first_.value, true)) return true;
    // A route that is withdrawn at once was stale when it came.
    const auto never_reached = [](const Seat& seat) {
      return seat.came == kNever || seat.left < seat.came + kAbsentAfter;
    };
    return former.of_own_arc && std::ranges::all_of(seats_of(former.hardware), never_reached);
  };
  return owner(address) == self_ && shared_since(address) && std::ranges::all_of(former_, stranger);
}

size_t Ring::seat_of(Ipv4 address) const {
  const auto after = std::ranges::upper_bound(seats_, address.value - first_.value, {}, &Seat::point);
  return (after - seats_.begin() + seats_.size() - 1) % seats_.size();
}

std::optional<size_t> Ring::find(RouterId id) const {
  for (const Seat& seat : seats_of(id.hardware())) {
    if (seat.id == id && seat.in_reach()) return &seat - seats_.data();
  }
  return std::nullopt;
}

bool Ring::absent(uint32_t hardware, Time now) const {
  const auto seats = seats_of(hardware);
  return !seats.empty() && seats[0].absent(now);
}

bool Ring::just_came(RouterId id, Time now) const {
  const auto index = find(id);
  return index && seats_[*index].came > now - kAbsentAfter;
}

std::optional<RouterId> Ring::running(uint32_t hardware) const {
  const auto seats = seats_of(hardware);
  return seats.size() == 1 && seats[0].in_reach() ? std::optional(seats[0].id) : std::nullopt;
}

std::optional<RouterId> Ring::steward(Ipv4 address, Time now) const {
  size_t index = seat_of(address);
  while (seats_[index].absent(now)) index = (index + seats_.size() - 1) % seats_.size();
  return seats_[index].in_reach() ? std::optional(seats_[index].id) : std::nullopt;
}

bool Ring::cut_off_since(Time then) const {
  const auto gone = [&](const Seat& seat) { return !seat.in_reach() && seat.left > then; };
  return std::ranges::count_if(seats_, gone) > std::ranges::count_if(seats_, &Seat::in_reach);
}

bool Ring::settled(Time now) const {
  return std::ranges::all_of(seats_, [&](const Seat& seat) { return seat.in_reach() || seat.absent(now); });
}

bool Ring::all_merged(Time now) const {
  return reached_ == seats_.size() && last_came_ <= now - kAbsentAfter;
}

Ring::Arc Ring::between(size_t from, size_t to) const {
  const auto point = [&](size_t index) -> uint32_t {
    return seats_[index % seats_.size()].point + index / seats_.size() * size_;
  };
  return {point(from) % size_, point(to) - point(from)};
}

Ring::Arc Ring::owned_by(RouterId id) const {
  const auto index = find(id);
  return index ? between(*index, *index + 1) : Arc{};
}

Ring::Arc Ring::stood_in_for_by(RouterId id, Time now, Duration absence) const {
  const auto index = find(id);
  if (!index) return {};
  size_t end = *index + 1;
  while (seats_[end % seats_.size()].left <= now - absence) ++end;
  return between(*index + 1, end);
}

std::vector<RouterId> Ring::predecessors(RouterId id, size_t count) const {
  std::vector<RouterId> found;
  const auto index = find(id);
  for (size_t back = 1; index && back < seats_.size() && found.size() < count; ++back) {
    const Seat& seat = seats_[(*index + seats_.size() - back) % seats_.size()];
    if (seat.in_reach()) found.push_back(seat.id);
  }
  return found;
}

uint32_t Ring::successor(RouterId id) const {
  return seats_[(find(id).value_or(0) + 1) % seats_.size()].id.hardware();
}

}  // namespace tidemesh::ownership
