#include "roaming/challenges.hpp"

#include "ownership/endings.hpp"
#include "roaming/silence.hpp"
#include "roaming/whereabouts.hpp"

namespace tidemesh::roaming {
namespace {

using table::Claim;

// Each repeat of a challenge draws one probe, so the winner's router needs no timer.
constexpr int kProbes = 4;
constexpr Duration kRetry = kAnswerWait / kProbes;
constexpr Duration kNextLook = 20ms;
constexpr size_t kClocksAsked = 32;

}  // namespace

Duration Challenges::challenge(Mac phone, Ipv4 address) {
  const table::Standing standing = table_.standing(phone, address);
  if (!standing.barred()) return 0s;
  const Mac winner = standing.rival.value().phone;
  const table::Stamp renewed = table_.standing(winner, address).renewed;
  const auto last = open_.find(address);
  if (last == open_.end() || last->second.question.winner != winner ||
      last->second.question.renewed != renewed || last->second.needed < context_.now - kMerge) {
    std::erase_if(open_, [&](const auto& entry) {
      return entry.first == address || entry.second.needed < context_.now - kMerge;
    });
    if (open_.size() == kMaxOpen) return 0s;
  }
  const auto [entry, first] = open_.try_emplace(address);
  Open& open = entry->second;
  open.loser = phone;
  open.needed = context_.now;
  // A winner that stood may since have fallen silent, or a clock may have been set.
  if (first || (open.upheld && open.began < context_.now - 2 * kLongestWait)) {
    open.question = {address, winner, renewed,
                     ownership::seems_unused(table_.claims().of(winner), address, context_.now),
                     over_by_wall_clock(standing.rival->deadline)};
    open.began = context_.now;
    // The caller is in the middle of judging by the table, which a ruling of this router's own would change.
    context_.after(open.retry, 0s, [this, &open] { ask(open); });
  }
  return open.upheld ? 0s : kNextLook;
}

// The last router in reach that any of its leases' locations names.
std::optional<Anchor> Challenges::host_of(Mac phone) const {
  table::Location last;
  for (const Claim& record : table_.claims().of(phone)) {
    const table::Location location = table_.location(record.address);
    if (record.live(context_.now) && location.version > last.version &&
        names_(location.phone, phone, record.address) &&
        (location.anchor == kSelf || mesh_.next_hop(location.anchor)))
      last = location;
  }
  return last.known() ? std::optional(last.anchor) : std::nullopt;
}

// The loser's location may have replaced the winner's. The router that published the claim then knows best
// what became of it, and any other at least has a second clock.
Anchor Challenges::judge_of(const Challenge& question) const {
  if (const auto host = host_of(question.winner)) return *host;
  const auto claim = table_.standing(question.winner, question.address).own;
  const auto origin = claim ? table_.claims().origin(*claim) : std::nullopt;
  if (origin && origin != kSelf && mesh_.next_hop(*origin)) return *origin;
  const std::vector<Anchor> nearest = mesh_.nearest(1);
  return nearest.empty() ? kSelf : nearest.front();
}

void Challenges::ask(Open& open) {
  if (context_.now >= open.began + kLongestWait) {
    if (!std::exchange(open.upheld, true)) context_.count("challenges_unanswered");
    return;
  }
  context_.after(open.retry, kRetry, [this, &open] { ask(open); });
  const Anchor judge = judge_of(open.question);
  if (judge != kSelf) return mesh_.send_routed(judge, encode(open.question));
  on_message(context_.id, Challenge(open.question));
}

void Challenges::on_message(RouterId /*from*/, const Ruling& ruling) {
  const auto found = open_.find(ruling.address);
  if (found == open_.end()) return;
  Open& open = found->second;
  if (open.question.winner != ruling.winner || open.question.renewed != ruling.renewed) return;
  open.retry.cancel();
  open.upheld = true;
  if (!ruling.gives_way || table_.standing(ruling.winner, ruling.address).renewed != ruling.renewed) return;
  context_.count("winners_gave_way");
  leases_.give_way(ruling.winner, ruling.address, open.loser);
}

std::optional<bool> Challenges::over_by_wall_clock(table::Reading deadline) const {
  const auto time = deadline.era != 0 ? context_.host.outside_time() : std::nullopt;
  const auto began = time ? eras_.began(deadline.era) : std::nullopt;
  const auto passed = began ? time->since({.wall = *began, .synchronised = true}) : std::nullopt;
  if (!passed) return std::nullopt;
  return table::Ticks(deadline.stamp) - *passed <= table::kRest + table::kMargin;
}

// Among a thousand routers some clock is always wrong. So only that of either phone's router can call a lease
// over, and the others can outvote it.
bool Challenges::over_by_either_clock(const Challenge& challenge, const Claim& record) const {
  return record.recalled() && (challenge.over == true || (over_by_wall_clock(record.deadline) == true &&
                                                          host_of(challenge.winner) == kSelf));
}

// From all over the fragment, since neighbours may share a time service that is wrong.
std::vector<RouterId> Challenges::other_clocks(RouterId asker) const {
  const std::vector<Anchor> all = mesh_.nearest(kMaxAnchors);
  std::vector<RouterId> found;
  for (size_t index = 0; index < all.size(); index += 1 + all.size() / kClocksAsked) {
    if (mesh_.id_of(all[index]) != asker) found.push_back(mesh_.id_of(all[index]));
  }
  return found;
}

// Nothing until half of those that were asked have answered.
std::optional<bool> Challenges::over_by_most_clocks(const Hearing& hearing, table::Reading deadline) const {
  if (2 * hearing.clocks.size() < other_clocks(hearing.asker).size()) return std::nullopt;
  const auto vote = [](std::optional<bool> over) { return int{over == true} - int{over == false}; };
  int lead =
      vote(over_by_wall_clock(deadline)) + (hearing.asker == context_.id ? 0 : vote(hearing.question.over));
  for (const auto& [router, over] : hearing.clocks) lead += vote(over);
  return lead > 0;
}

void Challenges::on_message(RouterId from, const AskClock& question) {
  mesh_.send_routed(
      from, encode(ClockSays{question.address, question.winner, over_by_wall_clock(question.deadline)}));
}

void Challenges::on_message(RouterId from, const ClockSays& answer) {
  const auto found = hearings_.find({answer.winner, answer.address});
  if (found != hearings_.end() && found->second.clocks.size() < kClocksAsked)
    found->second.clocks[from] = answer.over;
}

void Challenges::on_message(RouterId from, const Challenge& challenge) {
  if (!context_.settings.pool.leasable(challenge.address)) return;
  const table::Standing standing = table_.standing(challenge.winner, challenge.address);
  const auto ending = [&](const Claim& record) {
    return record.phone == challenge.winner && record.ended() && record.renewed >= challenge.renewed;
  };
  // Its ending has yet to reach the challenger.
  if ((!standing.own || (standing.own->yields() && standing.renewed > challenge.renewed)) &&
      std::ranges::any_of(table_.claims().at(challenge.address), ending))
    return rule(from, challenge, true);
  // This router is the one that is behind.
  if (!standing.own || standing.renewed < challenge.renewed) return;
  const table::ClaimList records = table_.claims().of(challenge.winner);
  const bool unused = (challenge.seems_unused && standing.renewed == challenge.renewed) ||
                      ownership::seems_unused(records, challenge.address, context_.now);
  const bool overdue = !unused && over_by_either_clock(challenge, *standing.own);
  const auto another = [&](const Claim& record) {
    return record.address != challenge.address && record.live(context_.now);
  };
  if (!unused && !overdue && std::ranges::none_of(records, another)) return rule(from, challenge, false);
  hear(from, challenge, unused, overdue ? std::optional(standing.own->deadline) : std::nullopt);
}

void Challenges::hear(RouterId asker, const Challenge& challenge, bool unused,
                      std::optional<table::Reading> deadline) {
  std::erase_if(hearings_,
                [&](const auto& entry) { return entry.second.began < context_.now - kLongestWait; });
  if (hearings_.size() == kMaxOpen) return;
  Hearing& hearing =
      hearings_.try_emplace({challenge.winner, challenge.address}, Hearing{context_.now}).first->second;
  hearing.asker = asker;
  hearing.question = challenge;
  if (hearing.answered_from == challenge.address) return rule(asker, challenge, false);
  for (const RouterId router : deadline ? other_clocks(asker) : std::vector<RouterId>()) {
    if (!hearing.clocks.contains(router))
      mesh_.send_routed(router, encode(AskClock{challenge.address, challenge.winner, deadline.value()}));
  }
  if (hearing.probes == kProbes) {
    const Time last_answer = std::max(hearing.next_probe, hearing.began + kAnswerWait - kRetry / 2);
    if (context_.now < silent_at(context_, last_answer)) return;
    if (hearing.answered_from || !deadline) return rule(asker, challenge, hearing.answered_from || unused);
    if (const auto over = over_by_most_clocks(hearing, *deadline)) rule(asker, challenge, *over);
    return;
  }
  if (context_.now < hearing.next_probe) return;
  ++hearing.probes;
  hearing.next_probe = context_.now + kRetry / 2;
  // A phone answers only for the address that it is using.
  for (const Claim& record : table_.claims().of(challenge.winner)) {
    if (record.live(context_.now)) server_.ask(challenge.winner, record.address);
  }
}

void Challenges::on_sighting(Mac phone, Ipv4 address) {
  for (auto each = hearings_.lower_bound({phone, {}}); each != hearings_.end() && each->first.first == phone;
       ++each) {
    Hearing& hearing = each->second;
    if (hearing.answered_from == hearing.question.address) continue;
    hearing.answered_from = address;
    if (address == hearing.question.address) rule(hearing.asker, hearing.question, false);
  }
}

void Challenges::rule(RouterId asker, const Challenge& challenge, bool gives_way) {
  const Ruling ruling{challenge, gives_way};
  asker == context_.id ? on_message(asker, ruling) : mesh_.send_routed(asker, encode(ruling));
}

}  // namespace tidemesh::roaming
