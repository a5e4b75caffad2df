#pragma once

#include "leasing/quorum.hpp"

namespace tidemesh::leasing {

// Notices when two phones claim one address, reports it, and revokes the loser's claims.
class Conflicts {
 public:
  Conflicts(Context& context, table::Table& table, const table::Readiness& readiness, Quorum& quorum,
            const mesh::Mesh& mesh);

  void on_claim_merged(const table::Claim& merged);
  // Revokes what it can now: a loser whose verdict has stood for a moment, and a firm one only after ten
  // routers have answered.
  void settle(Ipv4 address);
  // Whether the loser is about to be revoked. A firm one is not, for want of ten routers.
  bool revoking(const table::Claim& loser) const;

  // News has only just begun to come from across a merge, and the rest of it may change a verdict.
  bool merging() const;

  std::vector<ConflictView> view() const;

 private:
  struct Report {
    Mac winner;
    Time since;
    bool reversed = false;        // the winner had been named as a loser
    std::optional<Time> doubted;  // a merge may bring doubt about a verdict that has stood for long
  };
  struct Open {
    bool proving = false;
    Timer timer;
  };

  std::vector<table::Claim> losers(Ipv4 address) const;
  void notice_merge(const table::Claim& record);
  void report(Ipv4 address, Mac winner, Mac loser, bool reversed);
  void report_unseen_later(Ipv4 address);
  bool proving(Ipv4 address) const;
  bool doubtful(Mac winner, const table::Claim& loser) const;
  bool ripe(const table::Claim& loser) const;
  void settle_later(Ipv4 address);
  std::optional<table::Claim> abandoned(Ipv4 address) const;
  void revoke(Ipv4 address, bool proved);

  Context& context_;
  table::Table& table_;
  const table::Readiness& readiness_;
  Quorum& quorum_;
  const mesh::Mesh& mesh_;
  std::map<std::pair<Ipv4, Mac>, Report> reports_;  // by loser; at most kMaxConflicts
  std::map<Ipv4, Open> open_;                       // at most kMaxConflicts
  std::map<Ipv4, Timer> unseen_;                    // at most kMaxConflicts
  Time merged_ = Time::min();                       // when late news last began to come
  Time last_late_news_ = Time::min();
};

}  // namespace tidemesh::leasing
