#pragma once

#include <map>

#include "access/server.hpp"

namespace tidemesh::access {

// The stations that the access point lists, and what each needs from the radio when it comes or goes.
class Associations {
 public:
  static constexpr size_t kMaxStations = 8192;

  Associations(Context& context, const Server::Authority& authority);

  bool empty() const { return stations_.empty(); }
  bool lists(Mac phone) const { return stations_.contains(phone); }

  void on_station(Mac phone, StationEvent event, Time arrived);
  void on_heard(Mac phone, Time arrived);
  void on_seen_elsewhere(Mac phone, Duration ago);

 private:
  struct Station {
    Time heard = Time::min();
    Timer announce;
    Timer clear;
  };

  void announce_gateway(Mac phone, size_t sent);

  Context& context_;
  const Server::Authority& authority_;
  std::map<Mac, Station> stations_;
};

}  // namespace tidemesh::access
