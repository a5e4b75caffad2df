#include "ownership/ownership.hpp"

namespace tidemesh::ownership {
namespace {

// After a blackout every claim is recalled, so one that leads only because it is running would fall behind.
// The loser is not ended, since its own running record may be beyond a cut. The winner is saved too, or a
// router that starts alone would know only the loser.
void save_outcomes(Environment& env, Ipv4 address) {
  const table::ClaimList records = env.claims_at(address);
  for (const Claim& loser : records) {
    if (!loser.recalled() || !loser.live(env.now())) continue;
    for (const Claim& winner : records) {
      if (winner.phone == loser.phone || !winner.live(env.now()) || !outranks(winner, loser)) continue;
      Claim recalled = winner;
      recalled.deadline = loser.deadline;
      if (outranks(recalled, loser)) continue;
      Claim doubted = loser;
      doubted.doubted = true;
      env.note(winner);
      env.note(doubted);
    }
  }
}

}  // namespace

void Ownership::on_claim_merged(Environment& env, const Claim& record) {
  if (env.keeps(Safeguard::saved_outcome)) save_outcomes(env, record.address);
  steward.on_claim_merged(env, record);
}

void Ownership::on_disk_read(Environment& env, std::span<const Claim> disk) {
  for (const Claim& record : disk) {
    if (record.until <= env.now()) {
      if (env.keeps(Safeguard::kept_lapse)) lapses.on_spent(env, record);
      // An earlier run may have done so.
      lapses.concede(env, record.address);
    } else if (record.state == Claim::State::lent) {
      steward.recall(record);
    } else if (!covers(env.claims_at(record.address), record)) {
      env.publish(record);
    }
  }
}

void Ownership::on_ready(Environment& env) {
  lapses.tell_stewards(env);
  steward.on_timeout(env);
  granter.on_ready(env);
}

void Ownership::on_message(Environment& env, RouterId from, const Message& message) {
  const auto take = [&](const std::vector<Lapse>& heard) {
    for (const Lapse& lapse : heard) {
      lapses.add(env, lapse);
      if (env.ring().contains(lapse.address)) lapses.concede(env, lapse.address);
    }
  };
  if (const auto* welcome = std::get_if<Welcome>(&message); welcome && env.keeps(Safeguard::kept_lapse))
    take(welcome->lapses);
  std::visit(
      [&]<typename Kind>(const Kind& value) {
        if constexpr (std::is_same_v<Kind, Loan> || std::is_same_v<Kind, Recall>) {
          granter.on_message(env, from, value);
        } else if constexpr (std::is_same_v<Kind, AskQuiet> || std::is_same_v<Kind, Quiet>) {
          steward.on_message(env, from, value, lapses);
        } else if constexpr (std::is_same_v<Kind, Lapsed>) {
          take(value.lapses);
        } else {
          steward.on_message(env, from, value);
        }
      },
      message);
}

void Ownership::on_timeout(Environment& env, std::optional<Mac> phone) {
  phone ? granter.on_timeout(env, *phone) : steward.on_timeout(env);
}

}  // namespace tidemesh::ownership
