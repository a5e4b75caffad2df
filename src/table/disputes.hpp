#pragma once

#include <bitset>
#include <boost/dynamic_bitset.hpp>
#include <set>

#include "table/flood.hpp"
#include "table/messages.hpp"

namespace tidemesh::table {

// Lets conflicting claims overtake the backlog of a large merge.
//
// Each end of the link names the addresses of the grants that the other lacks, which takes a fifteenth of
// their bytes. Where both have news of one address, they send those claims, and every router passes them on.
// All of them come by the logs as well, so whatever is missed here is only later. If a neighbour is lost
// before its logs have come, this router publishes the claims that it took from there.
class Disputes {
 public:
  Disputes(Context& context, Table& table, const Flood& flood, mesh::Mesh& mesh)
      : context_(context), table_(table), flood_(flood), mesh_(mesh) {}

  // All the neighbour's marks are known.
  void on_session_synced(NeighbourId neighbour);
  void on_session_closed(NeighbourId neighbour);
  void on_claim_merged(const Claim& record);
  // It comes before catch-up, to have the first use of each link's budget.
  Time poll();

  using Message = std::variant<Disputed, DisputedHeard>;
  void on_message(NeighbourId neighbour, const Disputed& disputed);
  void on_message(NeighbourId neighbour, const DisputedHeard& heard);

 private:
  using Addresses = boost::dynamic_bitset<>;  // by their places in the pool

  struct Merge {
    Time review_at;      // it is over if the logs are then nearly level
    Addresses unshared;  // this side has claims on them that the other lacks, and has not been sent
    Addresses to_name;
    Addresses named;  // by the other side
    std::optional<LogId> unread = LogId{kSelf, kGrants};
  };
  struct Sent {
    uint32_t number = 0;
    Buffer message;
    unsigned attempts = 0;
    Time due;
  };
  struct Early {
    Claim record;
    std::optional<NeighbourId> from;  // until its session closes
  };
  struct Peer {
    std::set<std::pair<Ipv4, Mac>> owed;  // at most kMostOwed
    std::vector<Sent> under_way;          // at most kWindow
  };

  bool is_large_merge(NeighbourId neighbour) const;
  Merge& merge_with(NeighbourId neighbour);
  void read_some_logs(NeighbourId neighbour, Merge& merge);
  void owe(NeighbourId neighbour, const Claim& record);
  void take_addresses(NeighbourId neighbour, Reader in);
  void take_claims(NeighbourId neighbour, Reader in);
  void review_early_claims();
  Buffer write_claims(Peer& peer) const;
  bool prepare(NeighbourId neighbour, Peer& peer);
  Time send(NeighbourId neighbour, Peer& peer);

  Context& context_;
  Table& table_;
  const Flood& flood_;
  mesh::Mesh& mesh_;
  std::bitset<babel::kMaxNeighbours> synced_;
  std::map<NeighbourId, Merge> merges_;
  std::map<NeighbourId, Peer> peers_;
  std::vector<Early> early_;  // at most kMostEarly
  Time review_at_ = kNever;
  uint32_t last_number_ = 0;
};

}  // namespace tidemesh::table
