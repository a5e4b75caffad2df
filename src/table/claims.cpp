#include "table/claims.hpp"

#include <tuple>
#include <utility>

namespace tidemesh::table {

Claims::Claims(std::function<RouterId(Anchor)> id_of) : id_of_(std::move(id_of)) {
  for (auto& heads : heads_) heads.assign(16, kEnd);
}

uint64_t Claims::key_of(Index index, const Claim& claim) {
  return index == kByAddress ? claim.address.value : claim.phone.number();
}

ClaimList Claims::collect(Index index, uint64_t key) const {
  ClaimList found;
  for (Position i = first(index, key); i != kEnd; i = entry(i).next[index]) {
    if (key_of(index, entry(i).claim) == key) found.push_back(entry(i).claim);
  }
  return found;
}

ClaimList Claims::at(Ipv4 address) const { return collect(kByAddress, address.value); }

ClaimList Claims::of(Mac phone) const { return collect(kByPhone, phone.number()); }

const Claim* Claims::youngest(Ipv4 address) const {
  const Claim* found = nullptr;
  for (Position i = first(kByAddress, address.value); i != kEnd; i = entry(i).next[kByAddress]) {
    const Claim& claim = entry(i).claim;
    if (claim.address != address || claim.ended()) continue;
    if (found == nullptr || std::tie(claim.granted, claim.phone) > std::tie(found->granted, found->phone)) {
      found = &claim;
    }
  }
  return found;
}

std::vector<Claim> Claims::slice(uint32_t number, uint32_t count) const {
  std::vector<Claim> found;
  const auto& heads = heads_[kByAddress];
  for (size_t head = number % heads.size(); head < heads.size(); head += count) {
    for (Position i = heads[head]; i != kEnd; i = entry(i).next[kByAddress]) {
      if (mix(entry(i).claim.address.value) % count == number) found.push_back(entry(i).claim);
    }
  }
  return found;
}

bool Claims::covers(const Claim& record) const {
  return std::ranges::any_of(at(record.address), [&](const Claim& held) {
    if (!held.same_claim(record)) return voids(held, record);
    const auto order = compare_records(held, record);
    return order == 0 || (order > 0 && may_replace(held, record));
  });
}

bool Claims::supersedes(const Entry& a, const Entry& b) const {
  if (!a.claim.same_claim(b.claim)) return voids(a.claim, b.claim);
  auto order = compare_records(a.claim, b.claim);
  if (order == 0) {
    // If two routers kept different copies, a third could be told by each to skip the other's.
    const auto source = [&](const Entry& e) { return std::tuple(id_of_(e.log.origin), e.log.lane, e.seq); };
    order = source(a) <=> source(b);
  }
  return order >= 0 && may_replace(a.claim, b.claim);
}

std::optional<Claims::Position> Claims::merge(const Claim& record, LogId log, Mark seq) {
  const Entry fresh{.claim = record, .log = log, .seq = seq};
  bool superseded = false;
  for (Position i = first(kByAddress, record.address.value); i != kEnd;) {
    const Position next = entry(i).next[kByAddress];
    if (supersedes(entry(i), fresh)) {
      superseded = true;
    } else if (supersedes(fresh, entry(i))) {
      erase(i);
    }
    i = next;
  }
  return superseded ? std::nullopt : std::optional(insert(fresh));
}

// Adds one free entry, when there is none.
void Claims::grow() {
  if (const size_t buckets = heads_[0].size(); end_ == buckets + buckets / 4) {
    for (auto& heads : heads_) {
      heads = std::vector<Position>();  // so that the old and the new are never held together
      heads.assign(2 * buckets, kEnd);
    }
    for (Position i = 0; i < end_; ++i) link(i);
  }
  if (end_ % kPageSize == 0) pages_.push_back({std::make_unique<std::array<Entry, kPageSize>>()});
  entry(end_).next[0] = std::exchange(free_, end_);
  ++end_;
}

Claims::Position Claims::insert(const Entry& fresh) {
  if (free_ == kEnd) grow();
  const Position position = std::exchange(free_, entry(free_).next[0]);
  entry(position) = fresh;
  link(position);
  ++size_;
  Time& first_spent = pages_[position / kPageSize].first_spent;
  first_spent = std::min(first_spent, fresh.claim.until);
  return position;
}

void Claims::link(Position position) {
  Entry& linked = entry(position);
  for (const Index index : {kByAddress, kByPhone}) {
    linked.next[index] = std::exchange(heads_[index][bucket(key_of(index, linked.claim))], position);
  }
}

void Claims::erase(Position position) {
  Entry& erased = entry(position);
  for (const Index index : {kByAddress, kByPhone}) {
    Position* link = &heads_[index][bucket(key_of(index, erased.claim))];
    while (*link != position) link = &entry(*link).next[index];
    *link = erased.next[index];
  }
  erased.seq = 0;
  erased.next[0] = std::exchange(free_, position);
  --size_;
}

std::vector<Claim> Claims::sweep(Time now, size_t parts) {
  std::vector<Claim> freed;
  for (size_t number = sweeps_++ % parts; number < pages_.size(); number += parts) {
    Page& page = pages_[number];
    if (page.first_spent > now) continue;
    page.first_spent = kNever;
    for (Position i = number * kPageSize; i < (number + 1) * kPageSize; ++i) {
      if (entry(i).seq == 0) continue;
      if (entry(i).claim.until > now) {
        page.first_spent = std::min(page.first_spent, entry(i).claim.until);
      } else {
        freed.push_back(entry(i).claim);
        erase(i);
      }
    }
  }
  return freed;
}

}  // namespace tidemesh::table
