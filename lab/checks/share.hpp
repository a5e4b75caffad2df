#pragma once

#include <vector>

#include "checks/inquiry.hpp"

namespace tidemesh::lab {

// The addresses that a router could give to a new phone for all of some time: those of the routers in its
// fragment, and of routers that have been gone for minutes. The arcs are worked out from the manual, so that
// one which the router's own ring loses is missed.
class Share {
 public:
  Share(const Inquiry& inquiry, RouterIndex router, Duration from, Duration to);

  size_t size() const { return size_; }
  bool contains(Ipv4 address) const;

 private:
  struct Arc {
    uint32_t first = 0;  // an offset into the pool, from which it may go round
    uint32_t size = 0;
  };

  Pool pool_;
  std::vector<Arc> arcs_;
  size_t size_ = 0;
};

}  // namespace tidemesh::lab
