#pragma once

#include "ownership/environment.hpp"

namespace tidemesh::ownership {

// Asks every router in reach whether another phone has a claim on an address. That shows in a round trip what
// minutes of silence otherwise would.
class Canvass {
 public:
  // Each address costs a letter to each router, so a larger district waits instead.
  static constexpr size_t kMostRouters = 256;

  // False unless every router that may be handing the address out, or renewing it, can be asked.
  static bool can_clear(const Environment& env, Ipv4 address, Mac phone);
  // Not yet, but only because a router has just come.
  static bool is_early(const Environment& env, Ipv4 address, Mac phone);
  // What this router's own table and disk have to say.
  static Duration quiet_for(const Environment& env, const AskQuiet& question);

  Canvass(Environment& env, const AskQuiet& question);

  void ask_again(Environment& env) const;
  // False if the answer leaves room for another phone's lease.
  bool take(const Environment& env, RouterId from, const Quiet& answer);

  uint32_t number() const { return question_.number; }
  bool done() const { return unheard_.empty(); }
  bool hopeless(const Environment& env, Duration patience) const;

  auto fields() { return std::tie(question_, began_, unheard_); }

 private:
  AskQuiet question_;
  Time began_;
  std::vector<RouterId> unheard_;  // at most kMostRouters
};

}  // namespace tidemesh::ownership
