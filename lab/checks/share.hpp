#pragma once

#include <set>

#include "checks/inquiry.hpp"
#include "ownership/ring.hpp"

namespace tidemesh::lab {

// The addresses that a router could give to a new phone for all of some time: those of the routers in its
// fragment, and of routers that have been gone for minutes.
class Share {
 public:
  Share(const Inquiry& inquiry, RouterIndex router, Duration from, Duration to);

  size_t size() const { return size_; }
  bool contains(Ipv4 address) const {
    return ring_.contains(address) && owners_.contains(ring_.owner(address));
  }

 private:
  ownership::Ring ring_;
  std::set<RouterId> owners_;
  size_t size_ = 0;
};

}  // namespace tidemesh::lab
