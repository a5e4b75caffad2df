#include "leasing/forfeits.hpp"

#include "base/chore.hpp"
#include "ownership/endings.hpp"

namespace tidemesh::leasing {

using table::Claim;

void Forfeits::on_request(const access::LeaseRequest& request) {
  if (!request.by_dhcp() || !request.has_no_lease()) return;
  began_afresh_[request.phone] = context_.now - request.waited;
  // No lease from before then is left.
  const Duration lease = context_.settings.lease;
  if (take_chore(context_.now, prune_at_, lease / 4))
    std::erase_if(began_afresh_, [&](const auto& entry) { return entry.second < context_.now - lease; });
  if (began_afresh_.size() <= kMaxPhones) return;
  // Many go at once, or each phone of a crowd would cost a search.
  Time oldest = context_.now;
  for (const auto& [phone, began] : began_afresh_) oldest = std::min(oldest, began);
  const Time limit = oldest + (context_.now - oldest) / 4;
  std::erase_if(began_afresh_, [&](const auto& entry) { return entry.second <= limit; });
}

// Travel and disks only make a lease seem granted later than it was.
bool Forfeits::replaced(const Claim& lease) const {
  const auto afresh = began_afresh_.find(lease.phone);
  if (afresh == began_afresh_.end() || lease.granted() >= afresh->second) return false;
  return std::ranges::any_of(env_.claims_of(lease.phone), [&](const Claim& other) {
    return other.address != lease.address && other.live(context_.now) && other.granted() > lease.granted();
  });
}

std::optional<Mac> Forfeits::forfeited_by(Ipv4 address) const {
  const table::ClaimList records = env_.claims_at(address);
  const auto winner = records.size() > 1 ? table::winner(records, context_.now) : std::nullopt;
  if (!winner) return std::nullopt;
  bool contested = false;
  for (const Claim& record : records) {
    if (!record.live(context_.now) || record.yields()) continue;
    if (record.phone != winner->phone) {
      contested = contested || !env_.ran_out(record);
    } else if (!replaced(record) && !env_.ran_out(record)) {
      return std::nullopt;
    }
  }
  return contested ? std::optional(winner->phone) : std::nullopt;
}

void Forfeits::review(Ipv4 address) {
  if (waiting_.size() == kMaxWaiting || !forfeited_by(address)) return;
  waiting_.insert(address);
  if (timer_.due() != kNever) return;
  context_.after(timer_, 0s, [this] {
    for (const Ipv4 each : std::exchange(waiting_, {})) {
      if (const auto phone = forfeited_by(each)) ownership::release(env_, *phone, each);
    }
  });
}

}  // namespace tidemesh::leasing
