#pragma once

#include <array>

#include "core/host.hpp"

namespace tidemesh::os {

// Judges an upstream by the rounds of checks in which it gave a sign of life.
class UplinkVerdict {
 public:
  // Ends a round. `routed` says whether the uplink has a carrier and a default route.
  void on_round(bool routed);
  void on_echo();
  // Phones have had replies from the internet, or the route is all that is asked for.
  void on_proof();
  Upstream state() const { return state_; }

 private:
  uint32_t patience() const;

  Upstream state_ = Upstream::down;
  uint32_t silent_ = 0;      // rounds since any sign of life
  uint32_t since_echo_ = 0;  // and since an answer to a ping
  // The rounds between the last few answers, which show a gateway that rations them.
  std::array<uint32_t, 5> gaps_{};
  uint32_t successes_ = 0;
  uint32_t successes_needed_ = 1;
};

}  // namespace tidemesh::os
