#include "leasing/nearby.hpp"

namespace tidemesh::leasing {
namespace {

// About two hops, which is as far as nearly every roam goes.
constexpr size_t kRouters = 16;
// After a power cut they are all recalled, which takes memory.
constexpr size_t kMostPhones = 4096;
// A phone may be waiting for the write.
constexpr size_t kMostInAWrite = 512;
constexpr Duration kLookEvery = 5s;
// The disk may have room for what must be saved, and no more.
constexpr Duration kRestAfterFailure = 1h;

// Only a new record can give its address another winner.
std::optional<Claim> lasting_winner(const table::ClaimList& records, Time now) {
  const auto lease = table::winner(records, now);
  if (!lease || !lease->firm() || !lease->running()) return std::nullopt;
  const auto outlives = [&](const Claim& other) { return other.live(lease->lapses()); };
  return std::ranges::any_of(records, outlives) ? std::nullopt : lease;
}

}  // namespace

Nearby::Nearby(Context& context, const table::Table& table, const mesh::Mesh& mesh, Store& store)
    : context_(context),
      table_(table),
      mesh_(mesh),
      store_(store),
      copied_(context.settings.pool.size()),
      current_(copied_),
      next_look_(context.now) {
  store.carry(*this);
}

void Nearby::on_claim_merged(const Claim& record) {
  if (!copied_[index(record.address)]) return;
  current_[index(record.address)] = false;
  std::erase(syncing_, record.address);
  // A release frees no address, and is too common to be worth a new file.
  if (record.yields() || record.given_up()) return store_.note(record);
  if (record.ended()) store_.end_spares(record);
}

std::vector<Claim> Nearby::take() {
  if (context_.now < next_look_) return {};
  std::vector<Claim> leases;
  wanted_ = 0;
  std::vector<table::Table::Tail> routers;
  for (const Anchor anchor : mesh_.nearest(kRouters)) routers.push_back({anchor});
  const std::vector<table::Move> all = table_.moves_in(routers);
  for (auto next = all.begin(); next != all.end();) {
    const auto first = next;
    next =
        std::find_if(first, all.end(), [&](const table::Move& each) { return each.anchor != first->anchor; });
    const std::span phones(first, next);
    if (wanted_ + phones.size() > kMostPhones) continue;
    wanted_ += phones.size();
    for (const table::Move& phone : phones) {
      if (saved(phone.address) || leases.size() == kMostInAWrite) continue;
      const auto lease = lasting_winner(table_.claims().at(phone.address), context_.now);
      if (!lease) continue;
      leases.push_back(*lease);
      syncing_.push_back(phone.address);
      copied_[index(phone.address)] = true;
    }
  }
  if (leases.size() < kMostInAWrite) next_look_ = context_.now + kLookEvery;
  return leases;
}

void Nearby::on_written(bool saved) {
  for (const Ipv4 address : std::exchange(syncing_, {})) current_[index(address)] = saved;
  if (!saved) next_look_ = context_.now + kRestAfterFailure;
}

}  // namespace tidemesh::leasing
