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

void Ownership::on_message(Environment& env, RouterId from, const Message& message) {
  std::visit(
      [&]<typename Kind>(const Kind& value) {
        if constexpr (std::is_same_v<Kind, Loan>) {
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
