#include "table/claims.hpp"

#include <utility>

#include <tuple>

namespace tidemesh::table {

Claims::Claims(std::function<RouterId(Anchor)> id_of) : id_of_(std::move(id_of)) {
  for (auto& heads : heads_) heads.assign(16, kEnd);
}

uint64_t Claims::key_of(Index index, const Claim& claim) {
  return index == kByAddress ? claim.address.value : claim.phone.number();
}

ClaimList Claims::collect(Index index, uint64_t key) const {
  ClaimList found;
  for (uint32_t i = first(index, key); i != kEnd; i = entries_[i].next[index]) {
    if (key_of(index, entries_[i].claim) == key) found.push_back(entries_[i].claim);
  }
  return found;
}

ClaimList Claims::at(Ipv4 address) const { return collect(kByAddress, address.value); }

ClaimList Claims::of(Mac phone) const { return collect(kByPhone, phone.number()); }

const Claim* Claims::find(Ipv4 address, LogId log, Mark seq) const {
  for (uint32_t i = first(kByAddress, address.value); i != kEnd; i = entries_[i].next[kByAddress]) {
    if (entries_[i].seq == seq && entries_[i].log == log) return &entries_[i].claim;
  }
  return nullptr;
}

const Claim* Claims::youngest(Ipv4 address) const {
  const Claim* found = nullptr;
  for (uint32_t i = first(kByAddress, address.value); i != kEnd; i = entries_[i].next[kByAddress]) {
    const Claim& claim = entries_[i].claim;
    if (claim.address == address && (found == nullptr || claim.granted > found->granted)) found = &claim;
  }
  return found;
}

std::vector<Claim> Claims::slice(uint32_t number, uint32_t count) const {
  std::vector<Claim> found;
  const auto& heads = heads_[kByAddress];
  for (size_t head = number % heads.size(); head < heads.size(); head += count) {
    for (uint32_t i = heads[head]; i != kEnd; i = entries_[i].next[kByAddress]) {
      if (mix(entries_[i].claim.address.value) % count == number) found.push_back(entries_[i].claim);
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

bool Claims::merge(const Claim& record, LogId log, Mark seq) {
  const Entry fresh{.claim = record, .log = log, .seq = seq};
  bool superseded = false;
  for (uint32_t i = first(kByAddress, record.address.value); i != kEnd;) {
    const uint32_t next = entries_[i].next[kByAddress];
    if (supersedes(entries_[i], fresh)) {
      superseded = true;
    } else if (supersedes(fresh, entries_[i])) {
      erase(i);
    }
    i = next;
  }
  if (!superseded) insert(fresh);
  return !superseded;
}

void Claims::insert(const Entry& entry) {
  if (!free_.empty()) {
    entries_[free_.back()] = entry;
    link(free_.back());
    free_.pop_back();
    return;
  }
  entries_.push_back(entry);
  if (entries_.size() <= heads_[0].size()) return link(entries_.size() - 1);
  for (auto& heads : heads_) heads.assign(heads.size() * 2, kEnd);
  for (uint32_t i = 0; i < entries_.size(); ++i) link(i);
}

void Claims::link(uint32_t position) {
  Entry& entry = entries_[position];
  for (const Index index : {kByAddress, kByPhone}) {
    entry.next[index] = std::exchange(heads_[index][bucket(key_of(index, entry.claim))], position);
  }
}

void Claims::erase(uint32_t position) {
  Entry& entry = entries_[position];
  for (const Index index : {kByAddress, kByPhone}) {
    uint32_t* link = &heads_[index][bucket(key_of(index, entry.claim))];
    while (*link != position) link = &entries_[*link].next[index];
    *link = entry.next[index];
  }
  entry.seq = 0;
  free_.push_back(position);
}

std::vector<Claim> Claims::sweep(Time now, size_t parts) {
  std::vector<Claim> freed;
  for (size_t left = (entries_.size() + parts - 1) / parts; left > 0; --left) {
    if (++swept_ >= entries_.size()) swept_ = 0;
    const Entry& entry = entries_[swept_];
    if (entry.seq == 0 || entry.claim.until > now) continue;
    freed.push_back(entry.claim);
    erase(swept_);
  }
  return freed;
}

}  // namespace tidemesh::table
