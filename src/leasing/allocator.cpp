#include "leasing/allocator.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidemesh::leasing {
namespace {

using table::Claim;

constexpr size_t kMaxReserved = 4096;
constexpr size_t kMaxOpposed = 32;
// No phone has a multicast address.
constexpr Mac kNobody{{1}};

constexpr size_t kMaxTiedUpByPhone = 8;
constexpr size_t kMaxRecordsOfPhone = 64;

constexpr uint32_t kMaxArcSearch = 1024;
constexpr uint32_t kRandomTries = 256;
constexpr size_t kFewestLenders = 16;
constexpr size_t kTriesAtEachDistance = 6;
constexpr uint32_t kSmallestLent = 32;
constexpr Duration kRingLife = 1s;
// Searching a whole pool is slow, so a failure is believed for this long.
constexpr Duration kFullLife = 500ms;

}  // namespace

Allocator::Allocator(Context& context, const table::Table& table, const mesh::Mesh& mesh, Loans& loans)
    : context_(context),
      table_(table),
      mesh_(mesh),
      loans_(loans),
      ring_stale_(context.now),
      full_until_(context.now) {}

void Allocator::set_aside(Mac phone, Ipv4 address, Duration how_long) {
  if (context_.now >= next_prune_) {
    std::erase_if(reserved_, [&](const auto& entry) { return entry.second.until <= context_.now; });
    std::erase_if(last_reserved_, [&](const auto& entry) { return !offered(entry.first, entry.second); });
    next_prune_ = context_.now + 1s;
  }
  if (std::max(reserved_.size(), last_reserved_.size()) >= kMaxReserved) return;
  if (phone != Mac{}) {
    const Ipv4 last = std::exchange(last_reserved_[phone], address);
    if (offered(phone, last)) reserved_.erase(last);
  }
  reserved_[address] = {phone, context_.now + how_long};
}

bool Allocator::offered(Mac phone, Ipv4 address) const {
  const auto found = reserved_.find(address);
  return found != reserved_.end() && found->second.phone == phone && found->second.until > context_.now;
}

bool Allocator::set_aside_for_other(Mac phone, Ipv4 address) const {
  const auto found = reserved_.find(address);
  return found != reserved_.end() && found->second.phone != phone && found->second.until > context_.now;
}

bool Allocator::may_claim_another(Mac phone) const {
  const table::ClaimList records = table_.claims().of(phone);
  std::vector<Ipv4> tied_up;
  for (const Claim& record : records) {
    const bool ties_up = record.live(context_.now) || record.state == Claim::State::declined;
    if (ties_up && std::ranges::count(tied_up, record.address) == 0) tied_up.push_back(record.address);
  }
  return tied_up.size() < kMaxTiedUpByPhone && records.size() < kMaxRecordsOfPhone &&
         table_.claims().size() < table::Claims::kMaxRecords / 2;
}

bool Allocator::resting(Mac phone, Ipv4 address) const {
  return std::ranges::any_of(table_.claims().at(address), [&](const Claim& record) {
    if (record.until <= context_.now || record.live(context_.now)) return false;
    if (record.state == Claim::State::declined) return true;
    return record.phone != phone && (!record.ended() || table_.clock().since(record.ended_at) < table::kRest);
  });
}

bool Allocator::available(Mac phone, Ipv4 address) const {
  if (!context_.settings.pool.leasable(address)) return false;
  const table::Standing standing = table_.standing(phone, address);
  if (standing.rival || standing.revoked()) return false;
  // A location that has come before its lease shows that the address is in use.
  const table::Location location = table_.location(address);
  const bool awaited = location.known() && table_.age(location) < 3s && table_.claims().at(address).empty();
  return !awaited && !loans_.borrower(address) && !set_aside_for_other(phone, address) &&
         !resting(phone, address);
}

void Allocator::avoid(Mac phone, Ipv4 address) {
  if (!set_aside_for_other(phone, address)) set_aside({}, address, 1s);
  if (opposed_.size() == kMaxOpposed) opposed_.pop_front();
  opposed_.emplace_back(phone, address);
}

// An objection can stand for many seconds, and the phone would make the same wish at every try.
bool Allocator::may_wish_for(Mac phone, Ipv4 address) const {
  return available(phone, address) && std::ranges::count(opposed_, std::pair(phone, address)) == 0;
}

// An address that was given up is left for its last holder while there are others.
bool Allocator::unused(Mac phone, Ipv4 address) const {
  return !table_.location(address).known() && table_.claims().at(address).empty() &&
         available(phone, address);
}

std::optional<Ipv4> Allocator::own_address(Mac phone, std::optional<Ipv4> wish) const {
  std::optional<Claim> best;
  const auto preference = [&](const Claim& c) {
    return std::tuple(c.live(context_.now), c.address == wish, !c.recalled, c.renewed);
  };
  for (const Claim& record : table_.claims().of(phone)) {
    const table::Standing standing = table_.standing(phone, record.address);
    const bool kept = standing.own ? !standing.rival || (standing.holds() && standing.sure)
                                   : may_wish_for(phone, record.address);
    if (kept && (!best || preference(record) > preference(*best))) best = record;
  }
  if (best) return best->address;
  const auto last = last_reserved_.find(phone);
  if (last != last_reserved_.end() && offered(phone, last->second) && available(phone, last->second))
    return last->second;
  return std::nullopt;
}

const Allocator::Ring& Allocator::ring() {
  if (context_.now < ring_stale_) return ring_;
  ring_.clear();
  for (const RouterId id : mesh_.known()) ring_.emplace_back(point(id), id);
  std::ranges::sort(ring_);
  ring_stale_ = context_.now + kRingLife;
  return ring_;
}

Allocator::Arc Allocator::arc_of(Anchor anchor) {
  const uint32_t size = context_.settings.pool.size();
  const RouterId id = mesh_.id_of(anchor);
  const auto next = std::ranges::upper_bound(ring(), std::pair(point(id), id));
  return {point(id), (next == ring_.end() ? ring_.front().first + size : next->first) - point(id)};
}

Anchor Allocator::steward(Ipv4 address) {
  if (loans_.borrowed(address)) return kSelf;
  const std::pair at(context_.settings.pool.index(address), RouterId{UINT64_MAX});
  const auto after = std::ranges::upper_bound(ring(), at);
  for (size_t back = 1; back <= ring_.size(); ++back) {
    const auto anchor =
        mesh_.find(ring_[(after - ring_.begin() + ring_.size() - back) % ring_.size()].second);
    if (anchor && (*anchor == kSelf || mesh_.next_hop(*anchor))) return *anchor;
  }
  return kSelf;
}

// From a random start, so that two routers searching the same stretch at once seldom meet.
std::optional<Ipv4> Allocator::search(Mac phone, Arc arc, uint32_t tries, Test wanted) {
  const Pool& pool = context_.settings.pool;
  const uint32_t start = context_.random.next();
  for (uint32_t i = 0; i < std::min(tries, arc.size); ++i) {
    const Ipv4 address = pool.at((arc.first + (uint64_t{start} + i) % arc.size) % pool.size());
    if ((this->*wanted)(phone, address)) return address;
  }
  return std::nullopt;
}

// The lender must confirm, so a near one is quicker. Single draws keep borrowers from all finding an
// arc's last few addresses.
std::optional<Ipv4> Allocator::borrow(Mac phone) {
  for (size_t circle = kFewestLenders; circle < 2 * mesh_.reachable(); circle *= 2) {
    const std::vector<Anchor> lenders = mesh_.nearest(circle);
    for (size_t i = 0; !lenders.empty() && i < kTriesAtEachDistance; ++i) {
      const Arc arc = arc_of(lenders[context_.random.below(lenders.size())]);
      if (arc.size < kSmallestLent) continue;
      if (const auto found = search(phone, arc, 1, &Allocator::unused)) return found;
    }
  }
  return std::nullopt;
}

void Allocator::on_borrow(RouterId from) {
  std::vector<Ipv4> spare;
  for (size_t i = 0; i < Loans::kAddresses && !scarce(); ++i) {
    const auto found = search(kNobody, arc_of(kSelf), kMaxArcSearch, &Allocator::unused);
    if (found && std::ranges::count(spare, *found) == 0) spare.push_back(*found);
  }
  loans_.lend(from, spare);
}

std::optional<Ipv4> Allocator::free_address(Mac phone) {
  const Pool& pool = context_.settings.pool;
  auto found = search(phone, arc_of(kSelf), kMaxArcSearch, &Allocator::unused);
  if (found) return found;
  if (const auto sample = loans_.wanted() ? borrow(phone) : std::nullopt) loans_.ask(steward(*sample));
  while ((found = loans_.take())) {
    if (unused(phone, *found)) return found;
  }
  found = borrow(phone);
  const Arc whole{0, pool.size()};
  for (uint32_t i = 0; !found && i < kRandomTries; ++i) found = search(phone, whole, 1, &Allocator::unused);
  return found ? found : search(phone, whole, whole.size, &Allocator::available);
}

std::optional<Ipv4> Allocator::choose(Mac phone, std::optional<Ipv4> wish) {
  auto address = own_address(phone, wish);
  if (!address) {
    if (!may_claim_another(phone)) {
      context_.count("refused_too_many_addresses");
      return std::nullopt;
    }
    if (wish && may_wish_for(phone, *wish)) {
      address = wish;
    } else if (context_.now >= full_until_) {
      address = free_address(phone);
      if (!address) full_until_ = context_.now + kFullLife;
    }
  }
  if (address) {
    set_aside(phone, *address);
  } else {
    context_.problem("pool_full", fmt::format("the pool {} is full", to_string(context_.settings.pool.ipv4)));
  }
  return address;
}

}  // namespace tidemesh::leasing
