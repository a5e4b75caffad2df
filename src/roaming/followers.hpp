#pragma once

#include "base/token_bucket.hpp"
#include "core/messages.hpp"
#include "table/flood.hpp"

namespace tidemesh::roaming {

// Asks for word of each phone that leaves the lost router for one of the others.
struct Follow {
  static constexpr Topic kTopic = Topic::follow;
  RouterId lost;
  std::vector<RouterId> new_routers;
  uint8_t hops_left = 0;
  auto fields() { return std::tie(lost, new_routers, hops_left); }
};

// Stands in for the express handover when the old router is lost.
//
// Its phones' packets then end wherever its trail does, and only those routers know that it is there. So each
// of them follows the lost router's phones: it tells its next hop toward each router that they may go to,
// which tells its own. Locations come back down those paths ahead of the flood. Every router on the way has
// them from its next hop, so none has to ask.
class Followers {
 public:
  using Message = std::variant<Follow>;

  Followers(Context& context, table::Table& table, table::Flood& flood, mesh::Mesh& mesh)
      : context_(context), table_(table), flood_(flood), mesh_(mesh) {}

  // Any phone's location has gone from one router to another.
  void on_roam(Anchor from, table::Location to);
  void on_message(mesh::NeighbourId neighbour, const Follow& wish);
  void on_followed(mesh::NeighbourId neighbour, Reader& in);

 private:
  struct Branch {
    Anchor lost = kSelf;
    Anchor new_router = kSelf;
    mesh::NeighbourId follower = 0;
    auto operator<=>(const Branch&) const = default;
  };
  // Locations are much shorter than a frame's headers, so on a busy link they wait and travel together.
  struct Outlet {
    std::set<Anchor> logs;
    TokenBucket frames{50, 4};
  };

  std::vector<Anchor> surroundings() const;
  void follow(Anchor lost, Anchor new_router);
  void pass_on(const Follow& wish);
  void send_due();
  void send(mesh::NeighbourId neighbour, Anchor origin);
  void sweep_later();

  Context& context_;
  table::Table& table_;
  table::Flood& flood_;
  mesh::Mesh& mesh_;
  std::map<Branch, Time> branches_;  // until when; at most kMaxBranches
  std::map<Anchor, Time> renewals_;  // by lost router: when this one must tell its surroundings again
  std::map<mesh::NeighbourId, Outlet> outlets_;
  TokenBucket wishes_{5, 10};
  bool taking_ = false;  // a location that came by a branch
  table::Run run_;
  Timer sending_;
  Timer sweeping_;
};

}  // namespace tidemesh::roaming
