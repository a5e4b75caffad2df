#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace tidemesh::lab {

class Phone;
class Site;

// A router's Wi-Fi side, which keeps its list of stations as hostapd does. It bridges nothing between phones.
class AccessPoint {
 public:
  // How long a station that left silently stays listed.
  static constexpr Duration kInactivity = 300s;

  explicit AccessPoint(Site& site) : site_(site) {}

  std::vector<Mac> stations() const;
  Time listed_since(Mac mac) const { return listed_.at(mac).since; }

  // False if it still listed the station, and so reports nothing.
  bool associate(Phone& phone);
  // The station stays listed until `noticed` has passed.
  void leave(Phone& phone, Duration noticed);
  void deauthenticate(Mac mac);
  void on_timeout(Mac mac);
  void forget_stations() { listed_.clear(); }

  void from_phone(Buffer frame);
  void to_phones(Bytes frame);

 private:
  struct Listing {
    Time since;
    Time until;
  };

  void report(Mac mac, bool connected);

  Site& site_;
  std::map<Mac, Listing> listed_;
  boost::container::flat_multimap<uint64_t, Phone*> associated_;  // by MAC address, which clones share
};

}  // namespace tidemesh::lab
