#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>

#include "base/address.hpp"
#include "base/time.hpp"

namespace tidemesh::access {

// When the latest leases and renewals reached this router. A router that has stalled may read them before a
// RELEASE or DECLINE that came earlier, and was not meant for them.
class RecentClaims {
 public:
  static constexpr size_t kRemembered = 256;

  void add(Ipv4 address, Time now) { claims_.push_back({address, now}); }

  // Also true if too many have come since to tell: a lease that is not ended only runs out.
  bool since(Time time, Ipv4 address) const {
    if (claims_.full() && claims_.front().second > time) return true;
    return std::ranges::any_of(
        claims_, [&](const auto& claim) { return claim.first == address && claim.second > time; });
  }

 private:
  boost::circular_buffer<std::pair<Ipv4, Time>> claims_{kRemembered};
};

}  // namespace tidemesh::access
