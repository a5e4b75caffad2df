#pragma once

#include "ownership/granter.hpp"
#include "ownership/steward.hpp"

namespace tidemesh::ownership {

// One router's part in deciding who has which address. It is a plain value, with no timers or callbacks, so
// that the model in tests/model can copy it and search all its states.
struct Ownership {
  Granter granter;
  Steward steward;
  Lapses lapses;

  void on_disk_read(Environment& env, std::span<const Claim> disk);
  void on_ready(Environment& env);
  void on_claim_merged(Environment& env, const Claim& record);
  void on_message(Environment& env, RouterId from, const Message& message);
  void on_timeout(Environment& env, std::optional<Mac> phone);

  auto fields() { return std::tie(granter, steward, lapses); }
};

}  // namespace tidemesh::ownership
