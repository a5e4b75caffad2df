#pragma once

#include <map>

#include "admin/reception.hpp"
#include "base/address.hpp"
#include "linux/io/worker.hpp"

namespace tidemesh::os {

// What the access radios' drivers count, which hostapd passes on only in part. A thread reads it, since a
// driver may ask its firmware.
class Airwaves {
 public:
  static constexpr Duration kPeriod = 15s;

  // Since it associated. The counts wrap.
  struct Station {
    int8_t dbm = 0;
    uint32_t frames = 0;
    std::optional<uint32_t> retries;
    std::optional<uint32_t> lost;
    uint32_t bytes_down = 0;
    uint32_t bytes_up = 0;
    Time associated;
    Time heard;
  };
  struct Reading {
    Time at;
    std::map<Mac, Station> stations;
    uint64_t listened_ms = 0;
    uint64_t busy_ms = 0;
  };
  struct Phone {
    admin::Reception reception;
    uint32_t kbps = 0;  // both ways
  };
  struct Radio {
    std::map<Mac, Phone> phones;
    std::optional<uint8_t> busy_percent;

    static Radio between(const Reading& earlier, const Reading& later, Time now);
    // The medians, over the phones that have been heard lately, and their number.
    std::pair<admin::Reception, size_t> typical() const;
  };

  explicit Airwaves(EventLoop& loop) : reader_(loop) {}

  // Those that are left out are forgotten.
  void read(const std::vector<std::string>& interfaces);
  Radio radio(const std::string& interface) const;
  // Each by the radio that heard it last.
  std::map<Mac, Phone> phones() const;

 private:
  using Readings = std::map<std::string, Reading>;

  Readings earlier_;
  Readings latest_;
  Worker reader_;
};

}  // namespace tidemesh::os
