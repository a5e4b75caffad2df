#include "ownership/ownership.hpp"

namespace tidemesh::ownership {
namespace {

// Time stands still on a disk, so a lease there may have run out long ago. Another phone's grant that was
// stamped a whole lease after it proves that it has.
bool outlived(const Environment& env, const Claim& record) {
  return std::ranges::any_of(env.claims_at(record.address), [&](const Claim& other) {
    return other.phone != record.phone &&
           table::Ticks(int64_t{other.generation} - record.renewed) > env.settings().lease;
  });
}

}  // namespace

void Ownership::on_caught_up(Environment& env, std::span<const Claim> disk, bool restarted) {
  for (const Claim& record : disk) {
    if (record.until <= env.now() || outlived(env, record)) continue;
    if (record.state == Claim::State::lent) {
      steward.recall(record);
    } else if (!covers(env.claims_at(record.address), record)) {
      env.publish(record);
    }
  }
  steward.on_caught_up(env, restarted);
}

void Ownership::on_ready(Environment& env) {
  steward.on_timeout(env);
  granter.on_ready(env);
}

// A disk that starts out of reach brings back leases that have run out or been ended, and a firm one would
// beat the tentative lease that came after it. A router that saw it go says so.
void Ownership::on_claim_merged(Environment& env, const Claim& record) {
  steward.on_claim_merged(env, record);
  const table::ClaimList records = env.claims_at(record.address);
  if (records.size() < 2) return;
  for (Claim each : records) {
    const auto ends_it = [&](const Claim& last) {
      return last.same_claim(each) && last.renewed >= each.renewed;
    };
    if (!each.live(env.now()) || !env.standing(each.phone, each.address).rival ||
        std::ranges::none_of(freed, ends_it))
      continue;
    each.state = Claim::State::released;
    each.ended_at = std::max(env.stamp(), each.renewed);
    env.publish(each);
  }
}

void Ownership::on_claim_freed(const Claim& record) {
  if (record.state == Claim::State::tentative) return;
  if (freed.size() == kRemembered) freed.erase(freed.begin(), freed.begin() + kRemembered / 4);
  freed.reserve(kRemembered);
  freed.push_back(record);
}

void Ownership::on_message(Environment& env, RouterId from, const Message& message) {
  std::visit(
      [&]<typename Kind>(const Kind& value) {
        if constexpr (std::is_same_v<Kind, Loan> || std::is_same_v<Kind, Recall>) {
          granter.on_message(env, from, value);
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
