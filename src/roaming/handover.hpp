#pragma once

#include <bitset>

#include "base/token_bucket.hpp"
#include "core/messages.hpp"
#include "mesh/borders.hpp"
#include "roaming/whereabouts.hpp"
#include "table/flood.hpp"

namespace tidemesh::roaming {

using table::Location;
using table::Move;

struct HandedOver {
  static constexpr Topic kTopic = Topic::handed_over;
  Ipv4 address;
  table::Stamp version = 0;
  auto fields() { return std::tie(address, version); }
};

// The sender will not outbid the location that the receiver is holding back.
struct Conceded {
  static constexpr Topic kTopic = Topic::conceded;
  Ipv4 address;
  table::Stamp version = 0;
  auto fields() { return std::tie(address, version); }
};

// Express handover: carries a new location to the old router at once, ahead of the flood.
//
// Each router on the way installs it before passing it on, and installs it only on the word of its own
// next hop toward the new router, asking for that if the notice came by another way. So once the old
// router has it, so has the whole path that its packets will take, and it sends on those that the phone
// missed.
class Handover {
 public:
  using Message = std::variant<HandedOver, Outbid, Conceded>;
  // Told that a location published here loses to one that the flood has not brought, and may never.
  using OnBeaten = std::function<void(const Outbid& by)>;

  Handover(Context& context, table::Table& table, table::Flood& flood, mesh::Mesh& mesh,
           const babel::Speaker& speaker, const mesh::Borders& borders, OnBeaten on_beaten);

  // `seen` is when the phone showed that it is here.
  void begin(const Move& move, Anchor old_router, Mac phone, Time seen);
  // The table has refused a location.
  void on_outdated(const Move& move, Location winner);
  // The flood is holding a location back from the table.
  void on_usurper(const Move& move);

  void on_handover(mesh::NeighbourId neighbour, Reader& in);
  void on_ask_installed(mesh::NeighbourId neighbour, Reader& in);
  void on_message(RouterId from, const HandedOver& answer);
  void on_message(RouterId from, const Outbid& by);
  void on_message(RouterId /*from*/, const Conceded& answer) {
    flood_.on_conceded(answer.address, answer.version);
  }

 private:
  struct Notice {
    Move move;
    std::optional<Anchor> old_router;  // nothing in an answer to ask_installed
    Mac phone;                         // zeros if `old_router` is really a border
    Time seen;                         // at the new router
    uint8_t hops_left = UINT8_MAX;

    bool for_border() const { return phone == Mac{}; }
    Notice onward(Anchor toward) const {
      return {move, toward, phone, seen, static_cast<uint8_t>(hops_left - 1)};
    }
  };
  // About one location that routers are holding back.
  struct Questions {
    Time first;
    Time last;
  };
  struct Waiting {
    Notice notice;
    std::bitset<babel::kMaxNeighbours> askers;
    Time until;
  };
  // A neighbour that had to ask for a location, since the notice had come to it by another way.
  struct Asker {
    mesh::NeighbourId neighbour;
    Time until;
  };
  struct Unanswered {
    table::Stamp version = 0;
    Timer retry;
  };

  void send(mesh::NeighbourId neighbour, const Notice& notice, table::Mark from);
  void send(mesh::NeighbourId neighbour, const Notice& notice);
  void write_move(const table::Codec& codec, Writer& out, const Move& move) const;
  std::optional<Move> read_move(const table::Codec& codec, Reader& in) const;
  void tell(Anchor router, const Message& news);
  bool installed(const Move& move) const { return table_.mark({move.anchor, table::kLocations}) >= move.seq; }
  Outbid outbid(Anchor loser, Ipv4 address, Location winner) const;
  bool ask_next_hop(const Move& move, Anchor old_router);
  Waiting* wait_for(const Notice& notice, Anchor old_router);
  void remember_asker(Anchor new_router, Anchor old_router, mesh::NeighbourId neighbour);
  std::optional<mesh::NeighbourId> last_asker(Anchor new_router, Anchor old_router) const;
  void repeat(const Notice& notice, Duration interval);
  void tell_border(const Notice& notice);
  bool held_too_long(const Outbid& by);
  bool affords_extra(mesh::NeighbourId neighbour);
  void send_ahead(const Notice& notice);
  void on_installed(const Notice& notice, Location before);
  void replay(const Notice& notice, std::optional<mesh::NeighbourId> next_hop);
  void pass_on(const Notice& notice, Location before);

  Context& context_;
  table::Table& table_;
  table::Flood& flood_;
  mesh::Mesh& mesh_;
  const babel::Speaker& speaker_;
  const mesh::Borders& borders_;
  OnBeaten on_beaten_;
  std::map<Move, Waiting> waiting_;                          // at most kMaxUnderWay
  std::map<std::pair<Ipv4, table::Stamp>, Questions> held_;  // at most kMaxUnderWay
  std::map<Ipv4, Unanswered> unanswered_;                    // at most kMaxUnderWay
  std::map<std::pair<Anchor, Anchor>, Asker> askers_;        // by new and old router; at most kMaxUnderWay
  table::Run run_;
  TokenBucket complaints_{20, 20};
  // A crowd's notices would fill the few links to its border, and Followers serve a crowd better.
  TokenBucket border_notices_{1, 4};
  TokenBucket extras_{15, 10};  // any router's notices that go to a border, or ahead
};

}  // namespace tidemesh::roaming
