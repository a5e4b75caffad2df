#pragma once

#include <map>

#include "leasing/leasing.hpp"
#include "roaming/presence.hpp"

namespace tidemesh::roaming {

// From the router of a phone that is barred from an address, to the router of the phone that wins it.
struct Challenge {
  static constexpr Topic kTopic = Topic::challenge;
  table::Claim winner;  // only its name and last renewal
  auto fields() {
    return std::tie(winner.address, winner.phone, winner.generation, winner.nonce, winner.renewed);
  }
  bool is_of(const table::Claim& claim) const {
    return winner.same_claim(claim) && winner.renewed == claim.renewed;
  }
};

struct Ruling : Challenge {
  static constexpr Topic kTopic = Topic::ruling;
  bool gives_way = false;
  auto fields() { return std::tuple_cat(Challenge::fields(), std::tie(gives_way)); }
};

// Keeps a lease that has been released from beating one in use. Before a phone is refused or thrown off, the
// winner's router is asked, since the news of a RELEASE, or of a new lease after it, may still be on its way.
//
// The outcome is a record in the table, so the winner still follows from the claims alone.
class Challenges {
 public:
  static constexpr Duration kLongestWait = 2s;
  static constexpr size_t kMaxOpen = 1024;

  using Message = std::variant<Challenge, Ruling>;

  Challenges(Context& context, const table::Table& table, mesh::Mesh& mesh, leasing::Leasing& leases,
             const Presence& presence)
      : context_(context), table_(table), mesh_(mesh), leases_(leases), presence_(presence) {}

  // How long to wait before calling again. Zero means that the phone may be judged by the table as it is.
  Duration challenge(Mac phone, Ipv4 address);

  void on_message(RouterId from, const Challenge& challenge);
  void on_message(RouterId from, const Ruling& ruling);

 private:
  // One that this router has made.
  struct Open {
    Challenge question;
    Mac loser;
    Time began;
    Time needed;  // last
    bool over = false;
    Timer retry;
  };

  std::optional<Anchor> host_of(Mac phone) const;
  Anchor judge_of(const table::Claim& winner) const;
  void ask(Open& open);

  Context& context_;
  const table::Table& table_;
  mesh::Mesh& mesh_;
  leasing::Leasing& leases_;
  const Presence& presence_;
  std::map<Ipv4, Open> open_;  // at most kMaxOpen; beyond that a winner stands unasked
};

}  // namespace tidemesh::roaming
