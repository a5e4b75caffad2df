#pragma once

#include <map>

#include "core/host.hpp"

namespace tidemesh::os {

// The addresses whose leases have run out, but whose connections a border still keeps. A new holder's first
// packets outrun its lease, so this tells its flows from the last holder's.
class Overdue {
 public:
  explicit Overdue(Forwarding& forwarding) : forwarding_(forwarding) {}

  void watch(Time now, Ipv4 address);
  void forget(Ipv4 address) { watched_.erase(address); }
  void poll(Time now);
  // The fingerprints of those that have begun since the lease ran out, and only just.
  std::vector<uint32_t> flows_of_new_holder(Ipv4 address, Mac phone) const;

 private:
  static constexpr size_t kMost = 8192;

  struct Watch {
    std::vector<uint32_t> earlier;  // its flows at the look before the last, in order
    std::vector<uint32_t> last;
    Time due;
    bool last_holder_is_here = false;  // it has begun a flow since
  };

  std::vector<uint32_t> settled_flows(Ipv4 address) const;

  Forwarding& forwarding_;
  std::map<Ipv4, Watch> watched_;
};

}  // namespace tidemesh::os
