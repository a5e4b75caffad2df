#pragma once

#include <list>
#include <map>

#include "linux/hostapd.hpp"

namespace tidemesh::os {

// Finds a router's hostapd control sockets, and joins what they say into one list of stations.
class AccessPoints final : Hostapd::Listener {
 public:
  using Handler = std::function<void(Time arrived, Mac phone, StationEvent event)>;

  static constexpr size_t kMaxStations = 8192;

  // Replies come to sockets whose paths begin with `own_prefix`.
  AccessPoints(EventLoop& loop, std::string own_prefix, Handler handler);

  // If `each` is false, one of the paths is enough, and the first is the likeliest: a bridge and its wired
  // ports have no hostapd.
  void look_at(std::vector<std::string> paths, bool each);
  Time poll(Time now);
  void deauthenticate(Mac phone);
  // Tells the handler of every station again, as listed.
  void list_again();

  const std::list<Hostapd>& sockets() const { return sockets_; }

 private:
  struct Station {
    const Hostapd* at = nullptr;
    Time reported;
    Time associated;
  };

  void on_station(const Hostapd& from, Time arrived, Mac phone, StationEvent event) override;
  void on_listed(const Hostapd& from, Time begun) override;

  std::vector<std::string> wanted_paths();
  void search();

  EventLoop& loop_;
  const std::string own_prefix_;
  const Handler handler_;
  std::map<std::string, bool> paths_;  // and whether a socket is expected there
  std::string likeliest_;
  std::list<Hostapd> sockets_;
  std::map<Mac, Station> stations_;
  unsigned opened_ = 0;
  Time next_search_;
};

}  // namespace tidemesh::os
