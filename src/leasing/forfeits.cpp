#include "leasing/forfeits.hpp"

#include "base/chore.hpp"
#include "ownership/endings.hpp"

namespace tidemesh::leasing {

using table::Claim;

void Forfeits::on_request(const access::LeaseRequest& request) {
  if (!request.by_dhcp() || !request.has_no_lease()) return;
  began_afresh_[request.phone] = {context_.now - request.waited};
  // No lease from before then is left.
  const Duration lease = context_.settings.lease;
  if (take_chore(context_.now, prune_at_, lease / 4))
    std::erase_if(began_afresh_,
                  [&](const auto& entry) { return entry.second.began < context_.now - lease; });
  if (began_afresh_.size() <= kMaxPhones) return;
  // Many go at once, or each phone of a crowd would cost a search.
  Time oldest = context_.now;
  for (const auto& [phone, start] : began_afresh_) oldest = std::min(oldest, start.began);
  const Time limit = oldest + (context_.now - oldest) / 4;
  std::erase_if(began_afresh_, [&](const auto& entry) { return entry.second.began <= limit; });
}

void Forfeits::on_ack(Mac phone, Ipv4 address) {
  const auto found = began_afresh_.find(phone);
  if (found != began_afresh_.end() && !found->second.given) found->second.given = address;
}

// Travel and disks only make a lease seem granted later than it was.
bool Forfeits::replaced(const Claim& lease) const {
  const auto found = began_afresh_.find(lease.phone);
  if (found == began_afresh_.end()) return false;
  const FreshStart& start = found->second;
  return start.given.value_or(lease.address) != lease.address && lease.granted() < start.began;
}

std::optional<Mac> Forfeits::forfeited_by(Ipv4 address, bool loser_is_here) const {
  const table::ClaimList records = env_.claims_at(address);
  const auto winner = records.size() > 1 ? table::winner(records, context_.now) : std::nullopt;
  if (!winner) return std::nullopt;
  // Among a thousand routers some clock is always wrong, so only that of the phones' own router counts.
  const table::Location location = table_.location(address);
  const bool hosted = loser_is_here || (location.known() && location.anchor == kSelf);
  bool contested = false;
  for (const Claim& record : records) {
    if (!record.live(context_.now) || record.yields()) continue;
    if (record.phone != winner->phone) {
      contested = contested || !env_.ran_out(record);
    } else if (!replaced(record) && !(hosted && env_.ran_out(record))) {
      return std::nullopt;
    }
  }
  return contested ? std::optional(winner->phone) : std::nullopt;
}

void Forfeits::review_rivals(Mac phone) {
  for (const Claim& record : env_.claims_of(phone)) {
    const auto rival = record.live(context_.now) ? forfeited_by(record.address, true) : std::nullopt;
    if (rival && rival != phone) ownership::release(env_, *rival, record.address);
  }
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
