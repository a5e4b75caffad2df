#pragma once

#include <boost/circular_buffer.hpp>

#include "core/host.hpp"

namespace tidemesh::os {

// Judges an upstream by the rounds of checks in which it gave a sign of life.
class UplinkVerdict {
 public:
  // Ends a round. `routed` says whether the uplink has a carrier and a default route. Unless it is `pinged`,
  // it can only show life when phones use it, and is given longer.
  void on_round(bool routed, bool pinged = true);
  void on_echo();
  void on_late_echo() { unheard_ = 0; }
  // Phones have had replies from the internet, or the route is all that is asked for.
  void on_proof();
  Upstream state() const { return state_; }
  // It used to answer pings, and has given no sign of life for a long while.
  bool silent() const;
  // It has answered pings on this route, but not lately, whatever else proves it.
  bool misses_echoes() const { return since_echo_ >= patience(); }
  // It has no route, or one that has only just come and has yet to prove itself.
  bool on_trial() const;

 private:
  uint32_t patience() const;

  Upstream state_ = Upstream::down;
  uint32_t routed_ = 0;                 // rounds since it had no route
  uint32_t unproven_ = 0;               // since a prompt sign of life
  std::optional<uint32_t> unheard_;     // since any, once it has answered a ping
  std::optional<uint32_t> since_echo_;  // since an answer to a ping
  // The rounds between the last few answers, which show a gateway that rations them.
  boost::circular_buffer<uint32_t> gaps_{5};
  uint32_t alive_ = 0;  // rounds since the first sign of life that followed a silence
  uint32_t probation_ = 1;
};

}  // namespace tidemesh::os
