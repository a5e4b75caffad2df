#include "roaming/challenges.hpp"

#include "ownership/endings.hpp"
#include "roaming/whereabouts.hpp"

namespace tidemesh::roaming {
namespace {

using table::Claim;

constexpr Duration kRetry = 175ms;
constexpr Duration kNextLook = 20ms;

}  // namespace

Duration Challenges::challenge(Mac phone, Ipv4 address) {
  const table::Standing standing = table_.standing(phone, address);
  if (!standing.barred()) return 0s;
  const Claim& winner = standing.rival.value();
  const auto last = open_.find(address);
  if (last == open_.end() || !last->second.question.is_of(winner) ||
      last->second.needed < context_.now - kMerge) {
    std::erase_if(open_, [&](const auto& entry) {
      return entry.first == address || entry.second.needed < context_.now - kMerge;
    });
    if (open_.size() == kMaxOpen) return 0s;
  }
  const auto [entry, first] = open_.try_emplace(address);
  Open& open = entry->second;
  open.loser = phone;
  open.needed = context_.now;
  if (first) {
    open.question = {winner};
    open.began = context_.now;
    // The caller is in the middle of judging by the table, which a ruling of this router's own would change.
    context_.after(open.retry, 0s, [this, &open] { ask(open); });
  }
  return open.over ? 0s : kNextLook;
}

// The last router in reach that any of its leases' locations names.
std::optional<Anchor> Challenges::host_of(Mac phone) const {
  table::Location last;
  for (const Claim& record : table_.claims().of(phone)) {
    const table::Location location = table_.location(record.address);
    if (record.live(context_.now) && location.version > last.version &&
        presence_.names(location.phone, phone, record.address) &&
        (location.anchor == kSelf || mesh_.next_hop(location.anchor)))
      last = location;
  }
  return last.known() ? std::optional(last.anchor) : std::nullopt;
}

// The loser's location may have replaced the winner's. The router that published the claim then knows best
// what became of it.
Anchor Challenges::judge_of(const Claim& winner) const {
  if (const auto host = host_of(winner.phone)) return *host;
  const auto origin = table_.claims().origin(winner);
  return origin && mesh_.next_hop(*origin) ? *origin : kSelf;
}

void Challenges::ask(Open& open) {
  if (context_.now >= open.began + kLongestWait) {
    open.over = true;
    return context_.count("challenges_unanswered");
  }
  context_.after(open.retry, kRetry, [this, &open] { ask(open); });
  const Anchor judge = judge_of(open.question.winner);
  if (judge != kSelf) return mesh_.send_routed(judge, encode(open.question));
  on_message(context_.id, Challenge(open.question));
}

void Challenges::on_message(RouterId from, const Challenge& challenge) {
  const Claim& winner = challenge.winner;
  if (!context_.settings.pool.leasable(winner.address)) return;
  const auto gives_way = ownership::let_go(table_.claims().at(winner.address), winner, context_.now);
  if (!gives_way) return;
  // Its RELEASE may have been read late.
  const bool in_use = presence_.address_hosted(winner.phone) == winner.address;
  const Ruling ruling{challenge, *gives_way && !in_use};
  from == context_.id ? on_message(from, ruling) : mesh_.send_routed(from, encode(ruling));
}

void Challenges::on_message(RouterId /*from*/, const Ruling& ruling) {
  const Claim& winner = ruling.winner;
  const auto found = open_.find(winner.address);
  if (found == open_.end() || !found->second.question.is_of(winner)) return;
  Open& open = found->second;
  open.retry.cancel();
  open.over = true;
  const auto best = table_.standing(winner.phone, winner.address).own;
  if (!ruling.gives_way || !best || !ruling.is_of(*best)) return;
  context_.count("winners_gave_way");
  leases_.give_way(winner.phone, winner.address, open.loser);
}

}  // namespace tidemesh::roaming
