#pragma once

#include <map>

#include "base/token_bucket.hpp"
#include "core/messages.hpp"
#include "mesh/borders.hpp"
#include "roaming/heirs.hpp"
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

// Express handover: carries a new location to the old router at once, ahead of the flood, or to its heir.
//
// Each router on the way installs it, and so turns the packets that pass there. The old router turns the
// rest, and sends on those that the phone missed.
class Handover {
 public:
  using Message = std::variant<HandedOver, Outbid, Conceded>;
  // Told that a location published here loses to one that the flood has not brought, and may never.
  using OnBeaten = std::function<void(const Outbid& by)>;

  Handover(Context& context, table::Table& table, table::Flood& flood, mesh::Mesh& mesh,
           const babel::Speaker& speaker, const mesh::Borders& borders, const Heirs& heirs,
           OnBeaten on_beaten);

  // `seen` is when the phone showed that it is here.
  void begin(const Move& move, Anchor old_router, Mac phone, Time seen);
  // The table has refused a location.
  void on_outdated(const Move& move, Location winner);
  // The flood is holding a location back from the table.
  void on_usurper(const Move& move);

  void on_handover(mesh::NeighbourId neighbour, Reader& in);
  void on_message(RouterId from, const HandedOver& answer);
  void on_message(RouterId from, const Outbid& by);
  void on_message(RouterId /*from*/, const Conceded& answer) {
    flood_.on_conceded(answer.address, answer.version);
  }

 private:
  struct Notice {
    Move move;
    Anchor toward = kSelf;
    Mac phone;  // zeros if it is for a border, and not the old router
    Time seen;  // at the new router
    uint8_t hops_left = UINT8_MAX;

    bool for_border() const { return phone == Mac{}; }
  };
  // About one location that routers are holding back.
  struct Questions {
    Time first;
    Time last;
  };
  struct Unanswered {
    Notice notice;
    Duration interval{};
    Timer retry;
  };

  void send(mesh::NeighbourId neighbour, const Notice& notice);
  void tell(Anchor router, const Message& news);
  Outbid outbid(Anchor loser, Ipv4 address, Location winner) const;
  void repeat(const Notice& notice, Duration interval);
  void tell_border(const Notice& notice);
  bool held_too_long(const Outbid& by);
  void replay(const Notice& notice);
  void pass_on(Notice notice);
  void answer(Notice notice, Location before);

  Context& context_;
  table::Table& table_;
  table::Flood& flood_;
  mesh::Mesh& mesh_;
  const babel::Speaker& speaker_;
  const mesh::Borders& borders_;
  const Heirs& heirs_;
  OnBeaten on_beaten_;
  std::map<std::pair<Ipv4, table::Stamp>, Questions> held_;  // at most kMaxUnderWay
  std::map<Ipv4, Unanswered> unanswered_;                    // at most kMaxUnderWay
  TokenBucket complaints_{20, 20};
  // A crowd's notices would fill the few links to its border.
  TokenBucket border_notices_{1, 4};
  TokenBucket extras_{150, 30};  // any router's notices that go to a border
};

}  // namespace tidemesh::roaming
