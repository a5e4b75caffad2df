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
  bool contains(Ipv4 address) const { return arc_of(address) != nullptr; }
  // Its owner, and any former owner, are in the fragment.
  bool backs(Ipv4 address) const { return contains(address) && arc_of(address)->backed; }

 private:
  struct Arc {
    uint32_t first = 0;  // an offset into the pool, from which it may go round
    uint32_t size = 0;
    bool backed = false;
  };

  const Arc* arc_of(Ipv4 address) const;

  Pool pool_;
  std::vector<Arc> arcs_;
  size_t size_ = 0;
};

// For how long the router may keep an address from others after its lease has run out, in case it was renewed
// unheard. Zero if leases are short and every router is heard.
Duration long_rest(const Inquiry& inquiry, RouterIndex router, Duration from, Duration to);

// Those that the router may have had to ask for the address in that time: its owner, and the routers before
// that on the ring, as far as the first that was in the fragment throughout.
std::vector<RouterIndex> stewards(const Inquiry& inquiry, RouterIndex router, Ipv4 address, Duration from,
                                  Duration to);

}  // namespace tidemesh::lab
