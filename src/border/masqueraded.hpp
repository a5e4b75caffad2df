#pragma once

#include "linux/kernel/tracked_entry.hpp"
#include "linux/kernel/tracked_flows.hpp"

namespace tidemesh::os {

// 0.5.0 masquerades, and the kernel forgets such a translation as soon as its address goes, if only for a
// moment. This remembers them, to put them back. Its calls take long, and throw if the kernel refuses.
class Masqueraded {
 public:
  // The first call takes all that phones have, since the kernel does not say how it made them. Later ones
  // drop those that have ended.
  void look(const Pool& pool);
  bool may_remain() const { return !taken_ || !all_.empty(); }
  void forget(const Unwanted& unwanted);
  void restore();

 private:
  struct Translation {
    Tuple inside;
    Ipv4 address;
    uint32_t mark = 0;  // these two in network byte order
    uint32_t timeout = 0;
    uint16_t port = 0;
    uint8_t missed = 0;  // looks in a row
  };

  static Request request_for(const Translation& translation);

  std::vector<Translation> all_;  // in order; the kernel's table bounds it
  bool taken_ = false;
};

}  // namespace tidemesh::os
