#pragma once

#include "base/token_bucket.hpp"
#include "leasing/allocator.hpp"
#include "table/readiness.hpp"

namespace tidemesh::leasing {

// Proves that this router is in a fragment of ten, by asking nine others just now. A count of routes
// proves nothing: it is stale after a cut.
class Quorum {
 public:
  static constexpr size_t kRouters = 10;

  enum class Outcome : uint8_t { confirmed, too_few, rival };
  using Done = std::function<void(Outcome)>;

  // What is to be granted. A router objects if another phone has the address, or is about to.
  struct Grant {
    Ipv4 address;
    Mac phone;
    bool patient = false;  // it is worth waiting for routers that are not ready yet
  };

  Quorum(Context& context, const table::Table& table, const table::Readiness& readiness, Allocator& allocator,
         mesh::Mesh& mesh);

  bool within_reach() const { return mesh_.reachable() >= kRouters; }
  // Calls `done` once, perhaps before it returns.
  void gather(std::optional<Grant> grant, Done done);

  void on_neighbour_up();
  void on_confirm(RouterId from, Reader& in);
  void on_confirmed(RouterId from, Reader& in);

 private:
  static constexpr size_t kMaxPetitions = 32;  // in one round

  enum class Answer : uint8_t { none, yes, not_ready };

  struct Petition {
    std::optional<Grant> grant;
    Done done;                        // empty once it has been called
    std::optional<RouterId> steward;  // of the address, if it is new to the phone
  };
  struct Candidate {
    RouterId id;
    bool far = false;  // a steward beyond the nearest routers, which is shown only its own addresses
    Answer answer = Answer::none;
    // It was within reach by the first of these, and still at the second.
    Time from = kNever;
    Time to = Time::min();

    bool sees(const Petition& petition) const { return !far || petition.steward == id; }
  };
  struct Round {
    std::vector<Petition> petitions;
    // Fixed at the start, so that routers which join later cannot make up the number. Stewards come first.
    std::vector<Candidate> candidates;
    size_t stewards = 0;
    size_t asked = 0;
    std::vector<Time> attempts;      // when each was sent
    Time linked = Time::min();       // when a link of one of these routers last came up
    std::optional<Duration> proved;  // how long that took
    Timer retry;
  };

  void begin_round();
  void choose_candidates(Round& round);
  void ask(uint32_t nonce, Duration interval);
  void send(uint32_t nonce, const Round& round, const Candidate& candidate);
  bool objects(RouterId asker, const Grant& grant);
  static Time moment(const Round& round);
  static void start_again(Round& round, Time linked);
  bool conclude(uint32_t nonce);

  Context& context_;
  const table::Table& table_;
  const table::Readiness& readiness_;
  Allocator& allocator_;
  mesh::Mesh& mesh_;
  std::deque<Petition> waiting_;  // at most kMaxWaiting
  TokenBucket pace_;
  Time next_round_ = Time::min();
  Time linked_ = Time::min();
  Timer round_timer_;
  std::map<uint32_t, Round> rounds_;  // at most kDeadline / kRoundGap
  uint32_t next_nonce_ = 0;
};

}  // namespace tidemesh::leasing
