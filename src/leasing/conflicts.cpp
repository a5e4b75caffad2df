#include "leasing/conflicts.hpp"

#include <utility>

namespace tidemesh::leasing {
namespace {

using table::Claim;

constexpr size_t kMaxConflicts = 4096;
// The loser's own router acts at once. The others stand by for an absent loser, and wait until a merge
// has brought everything, since the winner's release may still be on its way.
constexpr Duration kStandBy = 4s;
constexpr Duration kStandByPerRouter = 100ms;
// The merge that brought the winner may be about to bring a better claim of the loser's.
constexpr Duration kSecondThoughts = 200ms;
// Long enough for news to reach the winner's router and for its answer to come back.
constexpr Duration kDoubt = 3s;
// Older news has come across a merge.
constexpr Duration kLate = 1s;
// A router beyond the merge may have reached the opposite verdict while they were apart. Its revocation has
// crossed the district by then.
constexpr Duration kCrossing = 2s;
// However many merges come, those who wait have this long to act.
constexpr Duration kBetweenMerges = 300ms;
// Two leases closer together than this may come from one exchange, and then either may be in use.
constexpr Duration kOneExchange = 2s;

}  // namespace

Conflicts::Conflicts(Context& context, table::Table& table, const table::Readiness& readiness, Quorum& quorum,
                     const mesh::Mesh& mesh)
    : context_(context), table_(table), readiness_(readiness), quorum_(quorum), mesh_(mesh) {}

// Between claims that are known only from disks, there is no telling which had ended before the power went.
// So they are reported, once their phones have had time to be seen, but nobody is revoked.
void Conflicts::report_unseen_later(Ipv4 address) {
  if (unseen_.contains(address) || unseen_.size() == kMaxConflicts) return;
  context_.after(unseen_[address], kStandBy, [=, this] {
    unseen_.erase(address);
    const table::ClaimList records = table_.claims().at(address);
    const auto winner = table::holder(records, context_.now);
    for (const Claim& record : records) {
      if (record.live(context_.now) && record.phone != winner->phone)
        report(address, winner->phone, record.phone, false);
    }
  });
}

std::vector<Claim> Conflicts::losers(Ipv4 address) const {
  const table::ClaimList records = table_.claims().at(address);
  std::vector<Claim> found;
  for (const Claim& record : records) {
    const table::Standing standing(records, record.phone, context_.now);
    const bool listed = std::ranges::count(found, record.phone, &Claim::phone) > 0;
    if (standing.loses() && standing.contested() && !listed) found.push_back(*standing.own);
  }
  return found;
}

void Conflicts::notice_merge(const Claim& record) {
  if (table_.clock().since(std::max(record.renewed, record.ended_at)) <= kLate) return;
  const bool begins = std::exchange(last_late_news_, context_.now) < context_.now - kLate;
  if (begins && merged_ < context_.now - kCrossing - kBetweenMerges) merged_ = context_.now;
}

bool Conflicts::merging() const { return context_.now < merged_ + kCrossing; }

void Conflicts::on_claim_merged(const Claim& merged) {
  notice_merge(merged);
  const Ipv4 address = merged.address;
  const table::ClaimList records = table_.claims().at(address);
  if (records.size() < 2) return;
  const auto winner = table::holder(records, context_.now);
  const bool reversed = winner && reports_.erase({address, winner->phone}) > 0;
  // Each phone may have lost on its own side of a split, and then neither side's winner stands.
  for (auto it = reports_.lower_bound({address, {}}); it != reports_.end() && it->first.first == address;) {
    it = table_.standing(it->second.winner, address).revoked() ? reports_.erase(it) : std::next(it);
  }
  if (!winner) return;
  if (winner->recalled && table_.standing(winner->phone, address).rival) report_unseen_later(address);
  // The revocation may have overtaken the claim that it ended.
  for (const Claim& record : records) {
    const auto beat_it = [&](const Claim& claim) {
      return claim.phone == winner->phone && claim.state != Claim::State::revoked &&
             claim.granted <= record.ended_at;
    };
    if (record.state == Claim::State::revoked && record.phone != winner->phone &&
        (reversed || std::ranges::any_of(records, beat_it))) {
      report(address, winner->phone, record.phone, reversed);
    }
  }
  const std::vector<Claim> unsettled = losers(address);
  for (const Claim& loser : unsettled) {
    report(address, winner->phone, loser.phone, reversed);
    auto& doubted = reports_.at({address, loser.phone}).doubted;
    if (!doubted && doubtful(winner->phone, loser)) doubted = context_.now;
  }
  if (!unsettled.empty() && !open_.contains(address) && open_.size() < kMaxConflicts) settle_later(address);
}

void Conflicts::report(Ipv4 address, Mac winner, Mac loser, bool reversed) {
  const auto known = reports_.find({address, loser});
  if (known != reports_.end() && known->second.winner == winner) return;
  if (reports_.size() == kMaxConflicts) {
    reports_.erase(
        std::ranges::min_element(reports_, {}, [](const auto& entry) { return entry.second.since; }));
  }
  reports_[{address, loser}] = {winner, context_.now, reversed};
  context_.count("conflicts");
  context_.host.report({.kind = EventKind::conflict, .address = address, .phone = winner, .other = loser});
}

void Conflicts::settle_later(Ipv4 address) {
  const Duration spread = kStandByPerRouter * static_cast<int64_t>(mesh_.reachable());
  context_.after(open_[address].timer, context_.random.between(kStandBy, kStandBy + spread), [=, this] {
    if (readiness_.settled()) settle(address);
    if (losers(address).empty()) {
      open_.erase(address);
    } else {
      settle_later(address);
    }
  });
}

bool Conflicts::proving(Ipv4 address) const {
  const auto open = open_.find(address);
  return open != open_.end() && open->second.proving;
}

// A router would give the other verdict for lack of one of the winner's claims, or the winner may be using
// another address.
bool Conflicts::doubtful(Mac winner, const Claim& loser) const {
  return std::ranges::any_of(table_.claims().of(winner), [&](const Claim& claim) {
    return claim.live(context_.now) && (claim.address != loser.address || outranks(loser, claim));
  });
}

// Then, or if a router may lack the end of one of the loser's claims, its revocation or release is waited
// for.
bool Conflicts::ripe(const Claim& loser) const {
  const auto report = reports_.find({loser.address, loser.phone});
  if (merging()) return false;
  if (report == reports_.end()) return true;
  const auto& [winner, since, reversed, doubted] = report->second;
  const bool just_ended = std::ranges::any_of(table_.claims().at(loser.address), [&](const Claim& claim) {
    return claim.phone == loser.phone && claim.ended() && table_.clock().since(claim.ended_at) < kDoubt;
  });
  return context_.now - doubted.value_or(since) >=
         (doubtful(winner, loser) || just_ended || reversed ? kDoubt : kSecondThoughts);
}

bool Conflicts::revoking(const Claim& loser) const {
  return !loser.firm() || proving(loser.address) || (!ripe(loser) && quorum_.within_reach());
}

void Conflicts::settle(Ipv4 address) {
  if (!readiness_.ready()) return;
  const auto due = [&](const Claim& loser) { return ripe(loser); };
  if (!std::ranges::all_of(losers(address), due)) return;
  // Too few to revoke it, they still must not let it evict anyone.
  if (const auto winner = abandoned(address); winner && winner->firm() && !quorum_.within_reach())
    table_.end_claims(winner->phone, address, Claim::State::released, table::kRest);
  revoke(address, false);
  if (losers(address).empty() || proving(address) || !quorum_.within_reach()) return;
  if (!open_.contains(address)) settle_later(address);
  open_[address].proving = true;
  quorum_.gather(std::nullopt, [=, this](Quorum::Outcome outcome) {
    if (const auto open = open_.find(address); open != open_.end()) open->second.proving = false;
    if (outcome == Quorum::Outcome::confirmed && readiness_.ready()) revoke(address, true);
  });
}

// A phone that crossed a split may have taken a new lease there. Its old one must not evict anyone. The
// phone's own router knows which it is using; if that has not said, a refusal or the stamps are the best
// guess.
std::optional<Claim> Conflicts::abandoned(Ipv4 address) const {
  const auto winner = table::holder(table_.claims().at(address), context_.now);
  // It does not give way to a phone that has been refused, and so may have left the address as well.
  const auto was_refused = [&](const Claim& loser) {
    return std::ranges::any_of(table_.claims().at(address), [&](const Claim& record) {
      return record.phone == loser.phone && record.refusal();
    });
  };
  if (!winner || std::ranges::all_of(losers(address), was_refused)) return std::nullopt;
  table::Stamp last_here = 0;
  table::Stamp last_elsewhere = 0;
  bool refused = false;
  Time last_refusal = Time::min();  // by its end, which is a lease later on any clock
  for (const Claim& claim : table_.claims().of(winner->phone)) {
    refused = refused || (claim.address == address && claim.state == Claim::State::revoked);
    if (claim.address == address && claim.refusal()) last_refusal = std::max(last_refusal, claim.until);
    if (!claim.live(context_.now) || claim.recalled) continue;
    table::Stamp& last = claim.address == address ? last_here : last_elsewhere;
    last = std::max(last, claim.renewed);
  }
  // It has lost here before, and may have been refused. Only a firm lease that was surely given since counts.
  const bool given_since = winner->firm() && winner->until > last_refusal;
  if (refused && !given_since) return winner;
  // The rest is a guess, on which too few routers may not end a firm lease.
  if (winner->firm() && !quorum_.within_reach()) return std::nullopt;
  const bool moved = table::Ticks(int64_t{last_elsewhere} - last_here) > kOneExchange;
  return moved || (refused && last_elsewhere > 0) ? winner : std::nullopt;
}

// A winner that seems to have left the address loses after all. If it is using it, it is then refused like
// any loser, where a release would leave the duplicate standing.
void Conflicts::revoke(Ipv4 address, bool proved) {
  std::vector<Claim> doomed = losers(address);
  std::erase_if(doomed, [&](const Claim& loser) { return !ripe(loser); });
  if (const auto winner = abandoned(address); winner && !doomed.empty()) doomed = {*winner};
  for (const Claim& claim : doomed) {
    if (claim.firm() && !proved) continue;
    // Across a split, it may have renewed for a whole lease from now.
    table_.end_claims(claim.phone, address, Claim::State::revoked, context_.settings.lease + table::kRest);
  }
}

std::vector<ConflictView> Conflicts::view() const {
  std::vector<ConflictView> views;
  for (const auto& [key, report] : reports_) {
    const auto& [address, loser] = key;
    views.push_back({.kind = ConflictView::Kind::address,
                     .address = address,
                     .winner = report.winner,
                     .loser = loser,
                     .settled = !table_.standing(loser, address).loses(),
                     .age = std::chrono::floor<Seconds>(context_.now - report.since)});
  }
  return views;
}

}  // namespace tidemesh::leasing
