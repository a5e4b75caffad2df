#pragma once

#include <map>

#include "access/server.hpp"

namespace tidemesh::access {

// The stations that the access point lists, and what each needs from the radio when it comes.
class Associations {
 public:
  static constexpr size_t kMaxStations = 8192;
  static constexpr size_t kMaxPeers = 4;

  Associations(Context& context, const Server::Authority& authority);

  bool lists(Mac phone) const { return stations_.contains(phone); }
  // It lists other stations, but not this one.
  bool omits(Mac phone) const { return !stations_.empty() && !lists(phone); }

  void on_station(Mac phone, StationEvent event);
  void on_asked_for(Mac phone, Ipv4 peer, Duration ago);
  std::optional<Peers> peers_of(Mac phone) const;
  void on_peers(const Peers& peers);

 private:
  struct Station {
    std::vector<Ipv4> peers;  // the latest last
    Time asked_for_peer = Time::min();
    Timer announce;
  };

  void announce_after(Mac phone, Station& station, size_t sent);
  void announce(Mac phone, const Station& station);

  Context& context_;
  const Server::Authority& authority_;
  std::map<Mac, Station> stations_;
};

}  // namespace tidemesh::access
