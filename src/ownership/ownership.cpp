#include "ownership/ownership.hpp"

namespace tidemesh::ownership {

void Ownership::on_disk_read(Environment& env, std::span<const Claim> disk) {
  for (const Claim& record : disk) {
    if (record.until <= env.now()) continue;
    if (record.state == Claim::State::lent) {
      steward.recall(record);
    } else if (!covers(env.claims_at(record.address), record)) {
      env.publish(record);
    }
  }
}

void Ownership::on_ready(Environment& env) {
  steward.on_timeout(env);
  granter.on_ready(env);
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
